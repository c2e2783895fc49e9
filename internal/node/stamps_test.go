package node

import (
	"errors"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCopy(t *testing.T, disk vfs.FS, want bool) {
	t.Helper()
	if got, err := IsCopy(disk); err != nil || got != want {
		t.Fatalf("it is a copy: %v, %v; want %v", got, err, want)
	}
}

func inFolder(t *testing.T, dir string, use func(vfs.FS)) {
	disk, err := vfs.OpenDir(dir)
	must(t, err)
	defer disk.Close()
	use(disk)
}

// Each command finds the folder as data, and as backup a copy from before its node last ran.
func TestToolsThatCopyAFolderAreNoticedAndOthersAreNot(t *testing.T) {
	for command, copied := range map[string]bool{
		"true": false,
		"mv data elsewhere && mkdir data && mv elsewhere/* data":     false,
		"chmod -R g+r data && touch data/log/*":                      false,
		"mkdir links && ln data/log/* links":                         false,
		"rm -r data/log":                                             false,
		"rm -r data && mv backup data":                               true,
		"cp -pR data now && rm -r data && cp -pR now data":           true,
		"tar cf data.tar data && rm -r data && tar xf data.tar":      true,
		"cp -pR backup/. data":                                       true,
		"rm -r data/log && cp -pR backup/log data":                   true,
		"cp -pR backup/points data":                                  true,
		"mv data/log links && mkdir data/log && ln links/* data/log": true,
		"rm data/log/stamp-*":                                        true,
	} {
		t.Run(command, func(t *testing.T) {
			root := t.TempDir()
			shell := func(command string) {
				cmd := exec.Command("sh", "-c", command)
				cmd.Dir = root
				if said, err := cmd.CombinedOutput(); err != nil {
					t.Fatalf("%v: %s", err, said)
				}
			}
			data := filepath.Join(root, "data")
			inFolder(t, data, func(disk vfs.FS) {
				must(t, errors.Join(saveIdentity(disk, "a", cluster.Settings{ID: "one"}, format.Latest), vfs.Touch(disk, "log/0.wal"), vfs.Touch(disk, "points/manifest")))
				shell("cp -pR data backup")
				must(t, renewStamps(disk))
			})
			time.Sleep(20 * time.Millisecond) // birth times go by the kernel's tick
			shell(command)
			inFolder(t, data, func(disk vfs.FS) {
				requireCopy(t, disk, copied)
				must(t, Moved(disk, false))
				requireCopy(t, disk, false)
			})
		})
	}
}

func TestANodeWritesToNoFileThatAnotherFolderShares(t *testing.T) {
	data, other := t.TempDir(), t.TempDir()
	inFolder(t, data, func(disk vfs.FS) {
		must(t, errors.Join(disk.Mkdir(logDir), vfs.WriteAtomic(disk, "log/0.wal", []byte("entries"))))
		must(t, errors.Join(exec.Command("ln", filepath.Join(data, "log/0.wal"), other).Run(), unshare(disk)))
		info, err := disk.Stat("log/0.wal")
		if content, _ := vfs.ReadFile(disk, "log/0.wal"); err != nil || info.Shared || string(content) != "entries" {
			t.Errorf("the file is %+v with %q: %v", info, content, err)
		}
	})
}

func TestAStoredStampIsComparedInWhatBothSidesKnow(t *testing.T) {
	const stored = "stamp-1a.2b.3c-4.5.0"
	dir := vfs.Origin{Inode: 4, Birth: 5, Generation: 6}
	for file, want := range map[vfs.Origin]bool{
		{Inode: 0x1a, Birth: 0x2b, Generation: 0x3c}: true,
		{Inode: 0x1a}:                   true,
		{Inode: 0x1a, Generation: 0x3d}: false,
		{Birth: 0x2b}:                   true,
		{Birth: 0x2c}:                   false,
		{Inode: 0x1a, Birth: 0x2c}:      false,
		{Inode: 0x1b, Birth: 0x2b}:      false,
	} {
		if isStampOf(stored, file, dir) != want {
			t.Errorf("%+v matches: %v", file, !want)
		}
	}
}

func TestACopyStaysOneHoweverOftenItIsStarted(t *testing.T) {
	disk := folderWithPoints(t, "one").Copy()
	must(t, errors.Join(openFolder(disk), openFolder(disk)))
	requireCopy(t, disk, true)
}

func TestARunningNodeDoesNotCoverUpARestoreIntoItsFolder(t *testing.T) {
	disk := folderWithPoints(t, "one")
	backup, err := listDir(disk, logDir, isStamp)
	must(t, err)
	n, err := openNode(disk)
	must(t, err)
	must(t, errors.Join(n.RenewStamps(), vfs.Touch(disk, logDir+"/"+backup[0])))
	if err := n.RenewStamps(); !errors.Is(err, errRestoredInUse) {
		t.Errorf("renewing gave %v", err)
	}
	must(t, n.Close())
	requireCopy(t, disk, true)
}

func TestNoPowerCutMakesAFolderLookLikeACopy(t *testing.T) {
	original, random := folderWithPoints(t, "one"), rand.New(rand.NewPCG(1, 1))
	for run := range 400 {
		disk, steps := original.Clone(), run%20
		disk.SetHook(func(op vfs.Op, _ string) error {
			if op.Mutates() {
				steps--
			}
			if steps < 0 {
				return errors.New("the power is off")
			}
			return nil
		})
		_ = renewStamps(disk)
		disk.SetHook(nil)
		disk.Crash(random)
		requireCopy(t, disk, false)
	}
}
