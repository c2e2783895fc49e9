package vfs

import (
	"errors"
	"path"
)

// TempSuffix ends the name of the file that WriteAtomic fills first. A crash
// can leave one behind; the next write of the same name replaces it.
const TempSuffix = ".tmp"

// WriteAtomic replaces a file durably. After a crash or an error the name holds
// all of the old contents or all of the new. Calls for one name must not overlap.
func WriteAtomic(fs FS, name string, data []byte) error {
	temp := name + TempSuffix
	f, err := fs.Create(temp)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err == nil {
		err = fs.Rename(temp, name)
	}
	if err != nil {
		_ = fs.Remove(temp) // Only to give the space back; err says what matters.
		return err
	}
	return fs.SyncDir(path.Dir(name))
}

// ReadFile returns a copy of the whole file.
func ReadFile(fs FS, name string) ([]byte, error) {
	f, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	data := make([]byte, size)
	if _, err := f.ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}
