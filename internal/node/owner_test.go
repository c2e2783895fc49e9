package node

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/vfs"
)

func openNode(disk vfs.FS) (*Node, error) {
	return Open(Config{
		Disk: disk, Rand: rand.New(rand.NewPCG(1, 1)), Heartbeat: DefaultHeartbeat, Tuning: replica.DefaultTuning(), Logger: slog.New(slog.DiscardHandler),
		WallClock: func() int64 { return 0 },
	}, time.Second)
}

func openFolder(disk vfs.FS) error {
	n, err := openNode(disk)
	if err != nil {
		return err
	}
	return n.Close()
}

func folderWithPoints(t *testing.T, clusterID string) *vfs.Memory {
	disk := vfs.NewMemory()
	stores, err := store.Open(disk, storeDir, store.Options{})
	if err == nil {
		stores.Create(cluster.RootRange, keys.Everything)
		_, err = stores.Flush()
		err = errors.Join(err, stores.Close(), saveIdentity(disk, "a", cluster.Settings{ID: clusterID}, format.Latest), openFolder(disk))
	}
	if err != nil {
		t.Fatal(err)
	}
	return disk
}

func TestPointsOfAnotherClusterAreRefused(t *testing.T) {
	original := folderWithPoints(t, "one")
	separated := original.Clone()
	if _, _, err := Separate(separated, "drill"); err != nil || openFolder(separated) != nil {
		t.Fatalf("a separated folder gave %v, and then %v", err, openFolder(separated))
	}
	for _, other := range []*vfs.Memory{folderWithPoints(t, "two"), separated} {
		disk := original.Clone()
		var err error
		for _, name := range disk.Files() {
			if path.Dir(name) == storeDir {
				err = errors.Join(err, disk.Remove(name))
			}
		}
		for _, name := range other.Files() {
			if content, _ := vfs.ReadFile(other, name); path.Dir(name) == storeDir {
				err = errors.Join(err, vfs.WriteAtomic(disk, name, content))
			}
		}
		if err != nil {
			t.Fatal(err)
		}
		before := disk.Files()
		if err := openFolder(disk); err == nil || !strings.Contains(err.Error(), "points/ belongs to cluster") || !slices.Equal(disk.Files(), before) {
			t.Errorf("opening gave %v, and %v became %v", err, before, disk.Files())
		}
	}
}

func TestStoredNamesOfOwnersAreRead(t *testing.T) {
	disk := folderWithPoints(t, "5f2af16af2e4f7aa")
	for _, dir := range []string{"log", "points"} {
		if !slices.Contains(disk.Files(), dir+"/cluster-5f2af16af2e4f7aa") || checkOwner(disk, dir, "another") == nil {
			t.Errorf("%s has no owner among %v", dir, disk.Files())
		}
	}
}
