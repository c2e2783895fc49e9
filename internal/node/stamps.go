package node

import (
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"path"
	"slices"
	"strings"

	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// A stamp is an empty file whose name gives its own origin, and that of its folder. A copy keeps the name and
// has other origins, even if it is made of hard links. A running node keeps making new stamps, so a restore over
// the same files brings back one that was removed, which no tool can skip as unchanged or write in place.
const (
	stampPrefix = "stamp-"
	stampLayout = stampPrefix + "%x.%x.%x-%x.%x.%x"
	stampDraft  = "stamp.new"
)

func stampName(file, dir vfs.Origin) string {
	return fmt.Sprintf(stampLayout, file.Inode, file.Birth, file.Generation, dir.Inode, dir.Birth, dir.Generation)
}

func isStampOf(name string, file, dir vfs.Origin) bool {
	var f, d vfs.Origin
	_, err := fmt.Sscanf(name, stampLayout, &f.Inode, &f.Birth, &f.Generation, &d.Inode, &d.Birth, &d.Generation)
	return err == nil && f.Matches(file) && d.Matches(dir)
}

// listDir takes a missing folder for an empty one.
func listDir(disk vfs.FS, dir string, wanted func(name string) bool) ([]string, error) {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }), err
}

// listingOnce lists each folder only once, since that of points comes to hold tens of thousands of files.
type listingOnce struct {
	vfs.FS
	listed map[string][]string
}

func (l listingOnce) List(dir string) (_ []string, err error) {
	if l.listed[dir] == nil {
		if l.listed[dir], err = l.FS.List(dir); err != nil {
			delete(l.listed, dir)
		}
	}
	return slices.Clone(l.listed[dir]), err
}

func isStamp(name string) bool { return strings.HasPrefix(name, stampPrefix) }

// isAppendedTo picks the log's files and the manifest. All others are written once, and nothing is read without these.
func isAppendedTo(name string) bool {
	return path.Ext(name) == ".wal" || name == "manifest" || wal.IsReserve(name)
}

// copyID returns zero if the files are those that the node wrote. Otherwise it returns a number
// that stands for this copy until its stamps are renewed. A folder of an earlier format need have no stamps.
func copyID(disk vfs.FS, id identity) (uint64, error) {
	copied, sum := false, fnv.New64a()
	for _, dir := range ownedDirs {
		stamps, err1 := listDir(disk, dir, isStamp)
		data, err2 := listDir(disk, dir, isAppendedTo)
		if err := errors.Join(err1, err2); err != nil {
			return 0, err
		} else if len(stamps)+len(data) == 0 {
			continue
		}
		folder, err := disk.Stat(dir)
		if err != nil {
			return 0, err
		}
		copied = copied || len(stamps) == 0 && id.Format >= firstStamped
		_, _ = fmt.Fprint(sum, folder.Origin) // a hash takes all
		for _, name := range stamps {
			file, err := disk.Stat(path.Join(dir, name))
			if err != nil {
				return 0, err
			}
			copied = copied || !isStampOf(name, file.Origin, folder.Origin)
			_, _ = fmt.Fprint(sum, file.Origin)
		}
	}
	if !copied {
		return 0, nil
	}
	return sum.Sum64() | 1, nil
}

// renewStamps makes the files the node's own. It takes no space, and a crash leaves no original looking like a copy.
func renewStamps(disk vfs.FS) error {
	for _, dir := range ownedDirs {
		if err := renewStamp(disk, dir); err != nil {
			return err
		}
	}
	return nil
}

func renewStamp(disk vfs.FS, dir string) error {
	draft := path.Join(dir, stampDraft)
	created, err := disk.Create(draft)
	if err != nil {
		return err
	}
	file, err1 := disk.Stat(draft)
	folder, err2 := disk.Stat(dir)
	old, err3 := listDir(disk, dir, isStamp)
	if err := errors.Join(created.Close(), err1, err2, err3); err != nil {
		return err
	}
	name := stampName(file.Origin, folder.Origin)
	if err := disk.Rename(draft, path.Join(dir, name)); err != nil {
		return err
	}
	if err := disk.SyncDir(dir); err != nil {
		return err
	}
	for _, each := range old {
		if each != name {
			err = errors.Join(err, disk.Remove(path.Join(dir, each)))
		}
	}
	return errors.Join(err, disk.SyncDir(dir))
}

// unshare keeps a node from writing into a folder that was copied from its own by hard links, or the other way round.
func unshare(disk vfs.FS) error {
	for _, dir := range ownedDirs {
		names, err := listDir(disk, dir, isAppendedTo)
		for _, name := range names {
			err = errors.Join(err, vfs.Unshare(disk, path.Join(dir, name)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
