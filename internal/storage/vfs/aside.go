package vfs

import (
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
)

// AsideSuffix ends the name of a file that is out of use because of an error. The same
// error may have struck the other copies, so it is kept until three are known to be sound.
const AsideSuffix = ".aside"

// SetAside takes a file out of use, and keeps its bytes. It needs no free space, and does not sync the folder.
func SetAside(disk FS, name string) error {
	aside, err := asideName(disk, name)
	if err != nil {
		return err
	}
	return disk.Rename(name, aside)
}

// CopyAside keeps bytes of a file that are about to be cut off or replaced. On a full disk it goes without, so that the node can start.
func CopyAside(disk FS, name string, data []byte) error {
	aside, err := asideName(disk, name)
	if err == nil {
		err = WriteAtomic(disk, aside, data)
	}
	if Full(err) {
		return nil
	}
	return err
}

// asideName returns a name that no earlier file has.
func asideName(disk FS, name string) (string, error) {
	taken, err := ListAside(disk, path.Dir(name))
	for name += AsideSuffix; slices.Contains(taken, name); {
		name += AsideSuffix
	}
	return name, err
}

// ListAside returns the full names of a folder's files that have been set aside.
func ListAside(disk FS, dir string) (aside []string, err error) {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if strings.HasSuffix(name, AsideSuffix) {
			aside = append(aside, path.Join(dir, name))
		}
	}
	return aside, err
}
