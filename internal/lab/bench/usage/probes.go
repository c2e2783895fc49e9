package usage

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// OfProcess reads a process on this machine from /proc, so it also works while that is paused.
func OfProcess(pid int) (Reading, error) {
	// Positions among the fields that follow the command's name, which may hold spaces.
	const userTicks, systemTicks, residentPages, ticksPerSecond = 11, 12, 21, 100
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return Reading{}, err
	}
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= residentPages {
		return Reading{}, fmt.Errorf("the status of process %d is too short", pid)
	}
	number := func(i int) int64 {
		n, _ := strconv.ParseInt(fields[i], 10, 64)
		return n
	}
	var read int64
	counts, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", pid)) // Not every kernel has it.
	if _, rest, found := strings.Cut(string(counts), "\nread_bytes:"); found {
		_, _ = fmt.Sscan(rest, &read)
	}
	var ofFiles int64
	pages, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	_, _ = fmt.Sscan(string(pages), new(int64), new(int64), &ofFiles)
	return Reading{
		OwnMemory:  (number(residentPages) - ofFiles) * int64(os.Getpagesize()),
		DiskBytes:  read,
		Process:    int64(pid),
		CPUSeconds: float64(number(userTicks)+number(systemTicks)) / ticksPerSecond,
		Memory:     number(residentPages) * int64(os.Getpagesize()),
	}, nil
}

// Metrics holds a page of Prometheus metrics, each summed over its labels.
type Metrics map[string]float64

// ParseMetrics reads the text format, passing over lines that it does not understand.
func ParseMetrics(page io.Reader) (Metrics, error) {
	metrics := Metrics{}
	lines := bufio.NewScanner(page)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		line := lines.Text()
		if value, err := strconv.ParseFloat(line[strings.LastIndexByte(line, ' ')+1:], 64); err == nil {
			metrics[line[:max(0, strings.IndexAny(line, "{ "))]] += value
		}
	}
	return metrics, lines.Err()
}

// Reading picks out the standard metrics of a process.
func (m Metrics) Reading() (Reading, error) {
	cpu, ok := m["process_cpu_seconds_total"]
	if !ok {
		return Reading{}, errors.New("the metrics do not include process_cpu_seconds_total")
	}
	return Reading{Process: 1 + int64(m["process_start_time_seconds"]), CPUSeconds: cpu, Memory: int64(m["process_resident_memory_bytes"])}, nil
}

// OwnCPU returns the CPU time that this process has used.
func OwnCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It cannot fail with these arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// eachFile visits the files under some folders that a running server is changing.
func eachFile(dirs []string, visit func(path string, entry fs.DirEntry) error) error {
	for _, dir := range dirs {
		err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				err = visit(path, entry)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// DiskBytes returns the disk space that the folders' files take. A file with several names counts once.
func DiskBytes(dirs []string) (total int64, err error) {
	const blockBytes = 512
	counted := map[uint64]bool{}
	err = eachFile(dirs, func(_ string, entry fs.DirEntry) error {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if stat := info.Sys().(*syscall.Stat_t); !counted[stat.Ino] {
			counted[stat.Ino] = true
			total += stat.Blocks * blockBytes
		}
		return nil
	})
	return total, err
}

// Evict drops the folders' files from the page cache, and no others. Pages that
// a process has mapped stay, so their server must be stopped, or Unmap come first. So do unsynced ones.
func Evict(dirs []string) error {
	return eachFile(dirs, func(path string, _ fs.DirEntry) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		return evict(file)
	})
}
