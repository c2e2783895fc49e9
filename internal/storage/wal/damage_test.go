package wal

import (
	"encoding/binary"
	"errors"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

var firstFile = folder{dir: testDir}.path(0)

// TestEveryCorruptByteGivesAnOldState uses a log whose first files are gone and
// whose live records have been copied forward.
func TestEveryCorruptByteGivesAnOldState(t *testing.T) {
	disk, o := vfs.NewMemory(), Options{SegmentBytes: 250, PadBytes: -1, BlockBytes: 8}
	l := open(t, disk, o)
	l.Group(1).SetMeta([]byte("tombstone"))
	past := []plainLog{{}}
	for round := range 45 {
		push(l.Group(2), 5)
		push(l.Group(3), 60)
		if g := l.Group(3); round%3 == 2 {
			g.Trim(g.Last(), []byte{byte(round)})
		}
		l.Maintain(relogAtOnce)
		commit(t, l)
		past = append(past, readBack(t, l))
	}
	must(t, l.Close())
	files, groupCounts := disk.Files(), map[int]int{}
	if len(files) < 3 || files[0] == firstFile {
		t.Fatalf("the test needs several files, and not the first: %q", files)
	}
	for _, name := range files {
		data, err := vfs.ReadFile(disk, name)
		must(t, err)
		for offset := range data {
			twin := disk.Clone()
			must(t, twin.Corrupt(name, int64(offset)))
			l := open(t, twin, o)
			got := readBack(t, l)
			if !slices.ContainsFunc(past, got.within) || !l.Damaged() && !got.equal(past[len(past)-1]) {
				t.Fatalf("%s, byte %d: damaged %v, state %v", name, offset, l.Damaged(), got)
			}
			groupCounts[len(got)]++
		}
	}
	if len(groupCounts) < 3 {
		t.Errorf("want runs that keep all, some and none of the groups; got %v", groupCounts)
	}
}

// threeUnits seals three entries of equal size, and syncs after those chosen.
func threeUnits(t *testing.T, syncAfter ...int) (disk *vfs.Memory, second int64) {
	disk = vfs.NewMemory()
	l := open(t, disk, Options{})
	for i := 1; i <= 3; i++ {
		push(l.Group(1), 100)
		if l.Seal(); slices.Contains(syncAfter, i) {
			commit(t, l)
		}
	}
	disk.Kill()
	return disk, l.Group(1).index.locations[1].position
}

func TestOnlyALaterSyncProvesCorruption(t *testing.T) {
	for damaged, syncs := range map[bool][]int{false: {1, 3}, true: {1, 2, 3}} {
		disk, second := threeUnits(t, syncs...)
		must(t, disk.Corrupt(firstFile, second))
		if l := open(t, disk, Options{}); l.Damaged() != damaged || l.Group(1).Last().Index != 1 {
			t.Errorf("syncs after %v: damaged %v, last %v", syncs, l.Damaged(), l.Group(1).Last())
		}
	}
}

func TestStaleFrameBehindATornOneStaysDead(t *testing.T) {
	disk, second := threeUnits(t, 1, 3)
	must(t, disk.Corrupt(firstFile, second))
	l := open(t, disk, Options{PadBytes: -1})
	push(l.Group(1), 100) // Ends exactly where the intact third frame began.
	commit(t, l)
	disk.Kill()
	if last := open(t, disk, Options{}).Group(1).Last(); last.Index != 2 {
		t.Errorf("last entry is %v, want 2", last)
	}
}

func TestReopeningDropsWhatAReadFoundCorrupt(t *testing.T) {
	readers := map[string]func(*Log){
		"Entries": func(l *Log) {
			if _, err := l.Group(1).Entries(1, 2, 0); !errors.Is(err, ErrCorrupt) {
				t.Errorf("Entries returned %v", err)
			}
		},
		"Maintain": func(l *Log) {
			for range 10 {
				push(l.Group(2), 5000)
				l.Group(2).Trim(l.Group(2).Last(), nil)
				commit(t, l)
			}
			l.Maintain(relogAtOnce)
			commit(t, l)
		},
	}
	for name, read := range readers {
		disk, o := vfs.NewMemory(), Options{CacheBytes: 1, SegmentBytes: 1000}
		l := open(t, disk, o)
		push(l.Group(1), 100)
		commit(t, l)
		must(t, disk.Corrupt(firstFile, l.Group(1).index.locations[0].position+50))
		read(l)
		must(t, l.Close())
		if reopened := open(t, disk, o); !l.ReadFailed() || !reopened.Damaged() || reopened.Lookup(1) != nil {
			t.Errorf("%s: read failed %v, damaged %v, state %v", name, l.ReadFailed(), reopened.Damaged(), readBack(t, reopened))
		}
	}
}

func TestReadErrorsDropNothing(t *testing.T) {
	disk, _ := threeUnits(t, 3)
	l := open(t, disk, Options{})
	disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return syscall.EIO
		}
		return nil
	})
	if _, err := l.Group(1).Entries(1, 2, 0); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrCorrupt) {
		t.Errorf("Entries returned %v", err)
	}
	must(t, l.Close())
	if _, err := Open(disk, testDir, Options{}); !errors.Is(err, syscall.EIO) {
		t.Errorf("Open returned %v", err)
	}
	disk.SetHook(nil)
	disk.SetCapacity(0) // Nor does opening need space.
	if l := open(t, disk, Options{}); l.Damaged() || l.Group(1).Last().Index != 3 {
		t.Errorf("damaged %v, last %v", l.Damaged(), l.Group(1).Last())
	}
}

func diskWith(t testing.TB, contents []byte) *vfs.Memory {
	disk := vfs.NewMemory()
	must(t, disk.Mkdir(testDir))
	must(t, vfs.WriteAtomic(disk, firstFile, contents))
	return disk
}

func TestNewerFormatIsRefusedAndLeftAlone(t *testing.T) {
	frame := make([]byte, headerSize)
	fillHeader(frame, 0, flagAfterSync)
	frame[2]++
	binary.LittleEndian.PutUint32(frame[12:], headerChecksum(frame, 0))
	disk := diskWith(t, frame)
	if _, err := Open(disk, testDir, Options{}); !errors.Is(err, format.ErrNewer) {
		t.Errorf("Open returned %v", err)
	}
	if after, _ := vfs.ReadFile(disk, firstFile); !slices.Equal(after, frame) {
		t.Errorf("the file became %x", after)
	}
}

// versionOne returns a file with every type of record. It must never be regenerated.
func versionOne(t testing.TB) []byte {
	contents, err := os.ReadFile(path.Join("testdata", "version1.wal"))
	must(t, err)
	return contents
}

func TestVersionOneStaysReadable(t *testing.T) {
	want := plainLog{
		1: {meta: []byte("tombstone")},
		0xfedcba9876543210: {
			hard: HardState{3, 1 << 63, 300}, snapshot: []byte("snapshot"), base: cluster.Position{Term: 2, Index: 300},
			entries: []Entry{{2, 301, 1, []byte("moved")}, {3, 302, 0, nil}},
		},
	}
	l := open(t, diskWith(t, versionOne(t)), Options{})
	if got := readBack(t, l); l.Damaged() || !maps.EqualFunc(got, want, plainGroup.equal) {
		t.Errorf("damaged %v, state %v", l.Damaged(), got)
	}
}
