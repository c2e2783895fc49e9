package vfs

import (
	"errors"
	"io"
	"io/fs"
	"path"
)

// TempSuffix ends the name of the file that WriteAtomic fills first. A crash
// can leave one behind; the next write of the same name replaces it.
const TempSuffix = ".tmp"

// WriteAtomic replaces a file durably. After a crash or an error the name holds
// all of the old contents or all of the new. Calls for one name must not overlap.
func WriteAtomic(disk FS, name string, data []byte) error {
	temp := name + TempSuffix
	f, err := disk.Create(temp)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = disk.Rename(temp, name)
	}
	if err != nil {
		_ = disk.Remove(temp) // Only to give the space back; err says what matters.
		return err
	}
	return disk.SyncDir(path.Dir(name))
}

// ReadFile returns a copy of the whole file.
func ReadFile(disk FS, name string) ([]byte, error) {
	return readFile(disk, name, func(f File) io.ReaderAt { return f })
}

func readFile(disk FS, name string, reader func(File) io.ReaderAt) ([]byte, error) {
	f, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := reader(f).ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}

// Touch durably makes an empty file, which a full disk still has room for. It keeps one that exists.
func Touch(disk FS, name string) error {
	f, err := disk.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		f, err = disk.Create(name)
	}
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), disk.SyncDir(path.Dir(name)))
}
