package wal

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"meterline/internal/storage/vfs"
)

// tearAtEveryStep loses power before each change that work makes to the disk, and requires the entries that last says are synced.
func tearAtEveryStep(t *testing.T, disk *vfs.Memory, last *uint64, work func()) {
	disk.SetHook(func(op vfs.Op, name string) error {
		if op.Mutates() {
			torn := disk.Clone()
			torn.Tear(4 << 10)
			if l := open(t, torn, Options{}); l.Group(1).Last().Index < *last {
				t.Fatalf("before %s of %s: %d entries were synced, and %d are left", op, name, *last, l.Group(1).Last().Index)
			}
		}
		return nil
	})
	work()
	disk.SetHook(nil)
}

func TestATornSectorTakesNoSyncedEntry(t *testing.T) {
	// The released program left its log ending inside a sector.
	for name, disk := range map[string]*vfs.Memory{"new": vfs.NewMemory(), "released": diskWith(t, versionOne(t))} {
		t.Run(name, func(t *testing.T) {
			var synced uint64
			tearAtEveryStep(t, disk, &synced, func() {
				for start := range 6 {
					l := open(t, disk, Options{SegmentBytes: 16 << 10, PadBytes: 4 << 10})
					for i := range start + start%3*4 {
						push(l.Group(1), 200+700*i)
						commit(t, l)
						synced++
					}
					if start%3 == 0 {
						must(t, l.Close())
					} else {
						disk.Kill()
					}
				}
			})
		})
	}
}

func TestNothingIsSyncedIntoAFileThatHasLostItsName(t *testing.T) {
	for harm, do := range map[string]func(name string) error{
		"deleted": os.Remove,
		"replaced": func(name string) error {
			data, err := os.ReadFile(name)
			return errors.Join(err, os.WriteFile(name+".new", data, 0o600), os.Rename(name+".new", name))
		},
	} {
		for file := range 2 {
			t.Run(fmt.Sprint(harm, file), func(t *testing.T) {
				root := t.TempDir()
				disk, err := vfs.OpenDir(root)
				must(t, err)
				defer disk.Close()
				began := time.Now()
				disk.Clock = func() time.Duration { return time.Since(began) }
				l := open(t, disk, Options{SegmentBytes: 8 << 10})
				for range 3 {
					push(l.Group(1), 100)
					commit(t, l)
				}
				// The log then goes by the folder's edition.
				time.Sleep(30 * time.Millisecond)
				must(t, l.stream.checkNames())
				names, _ := filepath.Glob(path.Join(root, testDir, "*"))
				must(t, do(names[file]))
				push(l.Group(1), 100)
				ticket := l.Submit()
				if synced, err := l.Sync(); !errors.Is(err, ErrDetached) || synced == ticket {
					t.Fatalf("Sync gave ticket %d of %d, and %v", synced, ticket, err)
				}
				if restored, err := l.Audit(); err != nil || len(restored) != 1 {
					t.Fatalf("Audit gave %v, %v", restored, err)
				}
				commit(t, l)
				must(t, l.Close())
				again := open(t, disk, Options{})
				defer again.Close()
				if again.Damaged() || again.Group(1).Last().Index != 4 {
					t.Errorf("damaged %v, last %v", again.Damaged(), again.Group(1).Last())
				}
			})
		}
	}
}

func TestDamageIsReportedUntilAUnitIsSynced(t *testing.T) {
	for harm, do := range map[string]func(*vfs.Memory, *Log){
		"a bad byte": func(disk *vfs.Memory, _ *Log) { must(t, disk.Corrupt(firstFile, 30)) },
		"the last file cut short while in use": func(disk *vfs.Memory, l *Log) {
			files := disk.Files()
			last, err := disk.Open(files[len(files)-1])
			must(t, err)
			must(t, errors.Join(last.Truncate(0), last.Sync()))
			_, _ = l.Audit()
		},
	} {
		disk, l := severalFiles(t)
		do(disk, l)
		for start := range 3 {
			disk.Tear(1)
			if l = open(t, disk, Options{}); !l.Damaged() {
				t.Fatalf("start %d has forgotten %s", start, harm)
			}
		}
		l.Group(1).SetMeta([]byte("suspect"))
		commit(t, l)
		if disk.Tear(1); open(t, disk, Options{}).Damaged() {
			t.Errorf("%s is still reported", harm)
		}
	}
}

func TestACleanedFileStaysGoneAfterAPowerCut(t *testing.T) {
	disk, l := severalFiles(t)
	l.Group(1).Trim(l.Group(1).Last(), nil)
	for range 3 {
		l.Maintain(relogAtOnce)
		l.Submit()
		_, err := l.Sync()
		must(t, err)
	}
	must(t, l.Clean())
	if files := disk.Synced(testDir).Files(); l.Start() == 0 || files[0] != l.stream.folder.path(l.Start()) {
		t.Errorf("the log starts at %x, but a power cut leaves %v", l.Start(), files)
	}
}

func TestAnUnreadableSectorIsDamage(t *testing.T) {
	for sector := range int64(3) {
		disk := vfs.NewMemory()
		l := open(t, disk, Options{})
		for range 3 {
			push(l.Group(1), 100)
			commit(t, l)
		}
		disk.Kill()
		disk.MakeUnreadable(firstFile, sector*4<<10)
		if l = open(t, disk, Options{}); !l.Damaged() || l.Group(1).Last().Index != uint64(sector) {
			t.Fatalf("sector %d: damaged %v, last %v", sector, l.Damaged(), l.Group(1).Last())
		}
		push(l.Group(1), 100)
		commit(t, l)
		disk.Kill()
		if l = open(t, disk, Options{}); l.Damaged() || l.Group(1).Last().Index != uint64(sector)+1 {
			t.Errorf("sector %d, second start: damaged %v, last %v", sector, l.Damaged(), l.Group(1).Last())
		}
	}
}

func TestAPowerCutWhileAFullDiskOpensTakesNoSyncedEntry(t *testing.T) {
	disk, _ := threeUnits(t, 3)
	disk.SetCapacity(0)
	disk.SetHook(func(vfs.Op, string) error {
		torn := disk.Clone()
		torn.Tear(4 << 10)
		if last := open(t, torn, Options{}).Group(1).Last().Index; last != 3 {
			t.Errorf("%d of 3 synced entries are left", last)
		}
		return nil
	})
	open(t, disk, Options{})
}

func TestAFullDiskOpensDurablyAfterAFailedSync(t *testing.T) {
	disk, _ := threeUnits(t, 3)
	l := open(t, disk, Options{})
	push(l.Group(1), 100)
	commit(t, l)
	disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return syscall.EIO
		}
		return nil
	})
	push(l.Group(1), 100)
	l.Seal()
	l.Submit()
	if _, err := l.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v", err)
	}
	disk.SetHook(nil)
	disk.Kill()
	disk.SetCapacity(0)
	reported := open(t, disk, Options{}).Group(1).Last().Index
	if disk.Tear(4 << 10); reported != 5 || open(t, disk, Options{}).Group(1).Last().Index != reported {
		t.Errorf("the log opened with %d entries, and not with 5 that outlast a power cut", reported)
	}
}
