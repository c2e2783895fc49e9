package cli

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
)

// writeWhole gives a file its name only once all of it is on disk. After a
// failure, any earlier file of that name is untouched.
func writeWhole(path string, write func(io.Writer) error) error {
	path, err := followLinks(path)
	if err != nil {
		return err
	}
	if fd, ok := ownDescriptor(path); ok {
		return writeToDescriptor(fd, path, write)
	}
	mode := fs.FileMode(0o666)
	if info, err := os.Stat(path); err == nil {
		if !info.Mode().IsRegular() {
			return writeInPlace(path, write)
		}
		mode = info.Mode().Perm()
	}
	unfinished := filepath.Join(filepath.Dir(path), ".meterline-"+rand.Text()[:8]+".unfinished")
	file, err := os.OpenFile(unfinished, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close()); err == nil {
		err = os.Rename(unfinished, path)
	}
	if err != nil {
		_ = os.Remove(unfinished) // its name already says what it is
		return err
	}
	// Until its folder is synced, a power cut would bring the earlier file back. One that cannot be read cannot be synced.
	folder, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil
	}
	if err = cmp.Or(folder.Sync(), folder.Close()); errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}

// followLinks goes as far as a name that need not exist, or that of an open file.
func followLinks(path string) (string, error) {
	const maxLinks = 40
	for range maxLinks {
		// Not filepath.Dir, which would take ".." out before the links are known.
		dir, name := filepath.Split(path)
		if resolved, err := filepath.EvalSymlinks(dir + "."); err == nil {
			dir, path = resolved+string(filepath.Separator), filepath.Join(resolved, name)
		}
		target, err := os.Readlink(path)
		if _, open := ownDescriptor(path); open || err != nil {
			return path, nil
		}
		if path = target; !filepath.IsAbs(target) {
			path = dir + target
		}
	}
	return "", &fs.PathError{Op: "create", Path: path, Err: syscall.ELOOP}
}

func ownDescriptor(path string) (fd int, ok bool) {
	dir, name := filepath.Split(path)
	fd, err := strconv.Atoi(name)
	return fd, err == nil && (dir == "/dev/fd/" || dir == fmt.Sprintf("/proc/%d/fd/", os.Getpid()))
}

// writeToDescriptor is for names such as /dev/stdout, whose file the shell has opened and may have written to.
func writeToDescriptor(fd int, path string, write func(io.Writer) error) error {
	own, err := syscall.Dup(fd)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	file := os.NewFile(uintptr(own), path)
	return cmp.Or(write(file), syncIfFile(file), file.Close())
}

// syncIfFile does nothing for a pipe or a terminal.
func syncIfFile(out io.Writer) error {
	file, ok := out.(*os.File)
	if !ok {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	return file.Sync()
}

// writeInPlace is for pipes and devices, which a rename would replace.
func writeInPlace(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(write(file), file.Close())
}
