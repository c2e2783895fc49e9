package wal

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

const testDir = "log"

// plainGroup is the model of a Group. Its slices are never modified.
type plainGroup struct {
	hard           HardState
	meta, snapshot []byte
	base           cluster.Position
	entries        []Entry
}

// plainLog is the model of a Log.
type plainLog map[cluster.RangeID]plainGroup

func (p plainGroup) last() cluster.Position {
	if n := len(p.entries); n > 0 {
		return cluster.Position{Term: p.entries[n-1].Term, Index: p.entries[n-1].Index}
	}
	return p.base
}

func sameEntries(a, b []Entry) bool {
	return slices.EqualFunc(a, b, func(a, b Entry) bool {
		return a.Term == b.Term && a.Index == b.Index && a.Kind == b.Kind && bytes.Equal(a.Data, b.Data)
	})
}

func (p plainGroup) equal(o plainGroup) bool {
	return p.hard == o.hard && p.base == o.base && bytes.Equal(p.meta, o.meta) &&
		bytes.Equal(p.snapshot, o.snapshot) && sameEntries(p.entries, o.entries)
}

func (p plainLog) equal(o plainLog) bool { return maps.EqualFunc(p, o, plainGroup.equal) }

// within reports whether p is o, perhaps with some groups absent.
func (p plainLog) within(o plainLog) bool {
	for id, g := range p {
		if other, ok := o[id]; !ok || !g.equal(other) {
			return false
		}
	}
	return true
}

func (p plainGroup) String() string {
	return fmt.Sprintf("{%v (%v, %v] meta %d snapshot %d}", p.hard, p.base, p.last(), len(p.meta), len(p.snapshot))
}

// readBack returns all that the log holds, having checked that its accessors agree.
func readBack(t testing.TB, l *Log) plainLog {
	all := plainLog{}
	for _, g := range l.Groups() {
		entries, err := g.Entries(g.Base().Index+1, g.Last().Index+1, math.MaxInt)
		must(t, err)
		p := plainGroup{g.HardState(), g.Meta(), g.Snapshot(), g.Base(), entries}
		var size int64
		for _, e := range entries {
			size += int64(len(e.Data))
			if term, ok := g.Term(e.Index); !ok || term != e.Term {
				t.Fatalf("%v: Term(%d) = %d, %v; want %d", g.ID(), e.Index, term, ok, e.Term)
			}
		}
		_, below := g.Term(p.base.Index - 1)
		_, above := g.Term(p.last().Index + 1)
		if g.Bytes() != size || g.Last() != p.last() || below || above {
			t.Fatalf("%v: Bytes %d, Last %v, terms outside %v %v; want %d and %v", g.ID(), g.Bytes(), g.Last(), below, above, size, p)
		}
		all[g.ID()] = p
	}
	return all
}

func must(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

func open(t testing.TB, fs vfs.FS, o Options) *Log {
	l, err := Open(fs, testDir, o)
	must(t, err)
	return l
}

// commit seals, syncs and cleans.
func commit(t testing.TB, l *Log) {
	want := l.Submit()
	got, err := l.Sync()
	must(t, err)
	if got != want {
		t.Fatalf("Sync returned ticket %d, want %d", got, want)
	}
	must(t, l.Clean())
}

// push appends one entry whose contents follow from its group and index.
func push(g *Group, size int) {
	g.Append([]Entry{entryFor(g.ID(), g.Last().Index+1, size)})
}

func entryFor(id cluster.RangeID, index uint64, size int) Entry {
	return Entry{Term: 1, Index: index, Data: bytes.Repeat([]byte{byte(uint64(id)*31 + index)}, size)}
}
