package usage

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

func evict(file *os.File) error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }

// Unmap takes from some running processes the pages that they have mapped of the folders' files.
func Unmap(pids []int, dirs []string) (err error) {
	for _, pid := range pids {
		for _, dir := range dirs {
			if failure := unmap(pid, dir); !errors.Is(failure, unix.ESRCH) && !errors.Is(failure, os.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	return err
}

func unmap(pid int, dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	defer unix.Close(process)
	mappings, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	for line := range strings.Lines(string(mappings)) {
		var span struct{ start, length uintptr }
		if _, err := fmt.Sscanf(line, "%x-%x", &span.start, &span.length); err != nil || !strings.Contains(line, " "+dir+"/") {
			continue
		}
		span.length -= span.start
		// Any other error means that the process has unmapped the file since.
		if _, _, errno := unix.Syscall6(unix.SYS_PROCESS_MADVISE, uintptr(process), uintptr(unsafe.Pointer(&span)), 1, unix.MADV_PAGEOUT, 0, 0); errno == unix.EPERM || errno == unix.ENOSYS {
			return fmt.Errorf("paging out process %d: %w", pid, errno)
		}
	}
	return err
}
