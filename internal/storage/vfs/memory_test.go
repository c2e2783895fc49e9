package vfs

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
)

const absent = "(absent)"

func afterCrash(disk *Memory, seed uint64, name string) string {
	twin := disk.Clone()
	twin.Crash(rand.New(rand.NewPCG(seed, 0)))
	data, err := ReadFile(twin, name)
	if errors.Is(err, fs.ErrNotExist) {
		return absent
	}
	return string(get(data, err))
}

// outcomes returns, sorted, all that a power loss can leave under a name.
func outcomes(t *testing.T, disk *Memory, name string) []string {
	seen := map[string]bool{}
	for seed := range uint64(1000) {
		got := afterCrash(disk, seed, name)
		if seen[got] = true; got != afterCrash(disk, seed, name) {
			t.Fatalf("seed %d gave two different results", seed)
		}
	}
	return slices.Sorted(maps.Keys(seen))
}

func wantOutcomes(t *testing.T, disk *Memory, name string, want ...string) {
	t.Helper()
	if got := outcomes(t, disk, name); !slices.Equal(got, want) {
		t.Errorf("a crash can leave %q, want %q", got, want)
	}
}

func TestCrashKeepsOnlyWhatWasSynced(t *testing.T) {
	disk := NewMemory()
	f := create(t, disk, "f", "ab")
	must(t, f.Sync())
	wantOutcomes(t, disk, "f", absent, "ab")
	must(t, disk.SyncDir("."))
	wantOutcomes(t, disk, "f", "ab")

	get(f.WriteAt([]byte("cd"), 2))
	disk.Kill()
	if err := f.Sync(); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("a killed handle synced: %v", err)
	}
	wantFile(t, disk, "f", "abcd")
	wantOutcomes(t, disk, "f", "ab", "ab\x00\x00", "ab\x00d", "abc", "abc\x00", "abcd")

	f = get(disk.Open("f"))
	must(t, f.Sync())
	must(t, f.Truncate(1))
	must(t, disk.Remove("f"))
	wantOutcomes(t, disk, "f", absent, "a", "abcd")
}

func TestFailedSyncDropsWritesForGood(t *testing.T) {
	disk := NewMemory()
	f := create(t, disk, "f", "ab")
	must(t, disk.SyncDir("."))
	disk.SetHook(func(Op, string) error { return syscall.EIO })
	if err := f.Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Sync returned %v", err)
	}
	disk.SetHook(nil)
	must(t, f.Sync())
	wantFile(t, disk, "f", "ab")
	wantOutcomes(t, disk, "f", "\x00\x00")
}

func TestFullDiskTakesWhatFits(t *testing.T) {
	disk := NewMemory()
	disk.SetCapacity(5)
	f := create(t, disk, "f", "abc")
	if n, err := f.WriteAt([]byte("defg"), 3); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("WriteAt = %d, %v", n, err)
	}
	get(f.WriteAt([]byte("A"), 0))
	if err := WriteAtomic(disk, "f", []byte("x")); !errors.Is(err, syscall.ENOSPC) || len(disk.Files()) != 1 {
		t.Errorf("WriteAtomic returned %v and left %q", err, disk.Files())
	}
	wantFile(t, disk, "f", "Abcde")
}

func TestCorruptReachesMapsButNotClones(t *testing.T) {
	disk := NewMemory()
	must(t, WriteAtomic(disk, "f", []byte{1, 2}))
	mapped, twin := get(get(disk.Open("f")).Map()), disk.Clone()
	must(t, disk.Corrupt("f", 1))
	if mapped[1] != 0xfd || disk.Corrupt("f", 2) == nil {
		t.Errorf("the map reads %x, or a byte past the end was corrupted", mapped)
	}
	wantOutcomes(t, disk, "f", "\x01\xfd")
	wantFile(t, twin, "f", "\x01\x02")
}

func TestWriteAtomicSurvivesACrashAtEveryStep(t *testing.T) {
	disk := NewMemory()
	must(t, WriteAtomic(disk, "f", []byte("old")))
	disk.SetHook(func(op Op, _ string) error {
		if op == OpSyncDir {
			wantOutcomes(t, disk, "f", "newer", "old")
		} else {
			wantOutcomes(t, disk, "f", "old")
		}
		return nil
	})
	must(t, WriteAtomic(disk, "f", []byte("newer")))
	wantOutcomes(t, disk, "f", "newer")
}
