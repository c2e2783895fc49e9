package wal

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

const (
	loadDirVariable = "METERLINE_TEST_LOG_DIR"
	loadGroups      = 20
	loadWindow      = 30 // entries that a group keeps
	loadStuck       = 1  // a group that takes loadWindow entries, and then nothing
)

var loadSizes = Options{SegmentBytes: 64 << 10, CacheBytes: 64 << 10, RelogBytes: 64 << 10, PadBytes: 32 << 10}

func loadEntry(id cluster.RangeID, index uint64) Entry {
	return entryFor(id, index, 50+int((uint64(id)*7919+index*104729)%4000))
}

// TestKilledUnderLoad runs the log as a node does, on a real disk with Sync and
// Clean on their own goroutines, in a process that is killed again and again.
func TestKilledUnderLoad(t *testing.T) {
	if dir := os.Getenv(loadDirVariable); dir != "" {
		runLoad(t, dir)
	}
	dir, rng := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	for range 5 {
		confirmed := loadUntilKilled(t, dir, 1+rng.IntN(60))
		disk, l := openDir(t, dir, loadSizes)
		state := readBack(t, l)
		if l.Damaged() || len(state) != loadGroups {
			t.Fatalf("damaged %v, %d groups", l.Damaged(), len(state))
		}
		// Every unit adds one entry to each group, so a torn unit would show.
		rounds := state[0].last().Index
		for id, g := range state {
			want := rounds
			if id == loadStuck {
				want = min(rounds, loadWindow)
			}
			if rounds < confirmed || g.last().Index != want || g.hard.Commit != want {
				t.Fatalf("%v is %v after %d rounds, %d confirmed", id, g, rounds, confirmed)
			}
			checkLoadEntries(t, id, g.entries)
		}
		must(t, l.Close())
		must(t, disk.Close())
	}
}

func checkLoadEntries(t *testing.T, id cluster.RangeID, entries []Entry) {
	for _, e := range entries {
		if !sameEntries([]Entry{e}, []Entry{loadEntry(id, e.Index)}) {
			t.Fatalf("entry %d of %v is wrong", e.Index, id)
		}
	}
}

func openDir(t testing.TB, dir string, o Options) (*vfs.Dir, *Log) {
	disk, err := vfs.OpenDir(dir)
	must(t, err)
	return disk, open(t, disk, o)
}

// loadUntilKilled returns the last round that the child reported as synced.
func loadUntilKilled(t *testing.T, dir string, syncs int) (confirmed uint64) {
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestKilledUnderLoad$")
	child.Env, child.Stderr = append(os.Environ(), loadDirVariable+"="+dir, "GORACE=halt_on_error=1"), os.Stderr
	out, err := child.StdoutPipe()
	must(t, err)
	must(t, child.Start())
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if _, err := fmt.Sscan(lines.Text(), &confirmed); err != nil {
			t.Errorf("child: %s", lines.Text())
		}
		if syncs--; syncs == 0 {
			must(t, child.Process.Kill())
		}
	}
	if err := child.Wait(); child.ProcessState.Exited() {
		t.Fatalf("the child ended by itself: %v", err)
	}
	return confirmed
}

// runLoad never returns. If the parent dies, printing ends the process.
func runLoad(t *testing.T, dir string) {
	disk, l := openDir(t, dir, loadSizes)
	defer disk.Close()
	first := l.Group(0).Last().Index
	sealed, synced := make(chan struct{}, 4), make(chan struct{}, 1)
	go func() {
		for range sealed {
			ticket, err := l.Sync()
			if err != nil {
				panic(err)
			}
			fmt.Println(first + ticket)
			select {
			case synced <- struct{}{}:
			default:
			}
		}
	}()
	go func() {
		for range synced {
			if err := l.Clean(); err != nil {
				panic(err)
			}
		}
	}()
	for round := first + 1; ; round++ {
		for id := range cluster.RangeID(loadGroups) {
			g := l.Group(id)
			if id != loadStuck || round <= loadWindow {
				g.Append([]Entry{loadEntry(id, round)})
				g.SetHardState(HardState{Term: 1, Commit: round})
			}
			if id != loadStuck && round > loadWindow {
				g.Trim(cluster.Position{Term: 1, Index: round - loadWindow}, nil)
			}
		}
		l.Maintain(relogAtOnce)
		l.Submit()
		sealed <- struct{}{}
		g := l.Group(cluster.RangeID(round % loadGroups))
		entries, err := g.Entries(g.Base().Index+1, g.Last().Index+1, 1<<20)
		must(t, err)
		checkLoadEntries(t, g.ID(), entries)
	}
}
