package wal

import (
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"meterline/internal/storage/vfs"
)

func severalFiles(t *testing.T) (*vfs.Memory, *Log) {
	disk := vfs.NewMemory()
	l := open(t, disk, Options{SegmentBytes: 200, PadBytes: -1})
	for range 5 {
		push(l.Group(1), 150)
		commit(t, l)
	}
	return disk, l
}

func TestFilesDeletedWhileInUseAreWrittenAgain(t *testing.T) {
	disk, l := severalFiles(t)
	deleted := disk.Files()
	for _, name := range deleted {
		must(t, disk.Remove(name))
	}
	if restored, err := l.Audit(); err != nil || !slices.Equal(restored, deleted) {
		t.Fatalf("deleted %v, and the audit gave %v, %v", deleted, restored, err)
	}
	push(l.Group(1), 1)
	commit(t, l)
	want := readBack(t, l)
	disk.Crash(rand.New(rand.NewPCG(1, 1)))
	if l := open(t, disk, Options{}); l.Damaged() || !readBack(t, l).equal(want) {
		t.Errorf("the log ends at %v", l.Group(1).Last())
	}
}

func TestAFileCutShortWhileInUseIsNoticed(t *testing.T) {
	disk, l := severalFiles(t)
	file, err := disk.Open(firstFile)
	must(t, err)
	must(t, file.Truncate(0))
	if _, err := l.Audit(); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

func TestWhatFollowsDamageIsSetAside(t *testing.T) {
	disk, l := severalFiles(t)
	before := l.DiskBytes()
	disk.Kill()
	must(t, disk.Corrupt(firstFile, 30))
	l = open(t, disk, Options{})
	aside, err := vfs.ListAside(disk, testDir)
	must(t, err)
	after := l.DiskBytes()
	for _, name := range aside {
		content, err := vfs.ReadFile(disk, name)
		must(t, err)
		after += int64(len(content))
	}
	if !l.Damaged() || after != before {
		t.Errorf("%d bytes became %d, in %v", before, after, disk.Files())
	}
}

func TestAShortageOnlyDelaysASync(t *testing.T) {
	for _, shortage := range []error{syscall.EDQUOT, syscall.EMFILE} {
		disk, l := severalFiles(t)
		disk.SetHook(func(vfs.Op, string) error { return shortage })
		push(l.Group(1), 150)
		l.Submit()
		if _, err := l.Sync(); !errors.Is(err, shortage) {
			t.Fatalf("got %v", err)
		}
		disk.SetHook(nil)
		commit(t, l)
	}
}
