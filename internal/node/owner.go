package node

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"meterline/internal/storage/vfs"
)

// Every cluster has the same first ranges, so a log or points that came from another
// would pass for this one's. An empty file in each of the two folders says whose they are.
const ownerPrefix = "cluster-"

var ownedDirs = [...]string{logDir, storeDir}

func ownersOf(disk vfs.FS, dir string) (clusters []string, err error) {
	names, err := disk.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, ok := strings.CutPrefix(name, ownerPrefix); ok {
			clusters = append(clusters, id)
		}
	}
	return clusters, err
}

// checkOwner refuses a folder that names any cluster but the given ones. One that names none is older than such names.
func checkOwner(disk vfs.FS, dir string, own ...string) error {
	owners, err := ownersOf(disk, dir)
	for _, owner := range owners {
		if !slices.Contains(own, owner) {
			return fmt.Errorf("%s/ belongs to cluster %s, but %s to cluster %s; put back this folder's own, or empty the folder to join as a new disk", dir, owner, identityFile, own[0])
		}
	}
	return err
}

// claimDirs makes a cluster the one owner of both folders.
func claimDirs(disk vfs.FS, cluster string) error {
	for _, dir := range ownedDirs {
		owners, err := ownersOf(disk, dir)
		if err != nil {
			return err
		} else if slices.Equal(owners, []string{cluster}) {
			continue
		}
		err = disk.Mkdir(dir)
		for _, owner := range owners {
			err = errors.Join(err, disk.Remove(path.Join(dir, ownerPrefix+owner)))
		}
		if err == nil {
			err = vfs.Touch(disk, path.Join(dir, ownerPrefix+cluster))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
