package wal

import (
	"bytes"
	"fmt"

	"meterline/internal/cluster"
)

// Entry is one Raft entry. Kind and Data are opaque.
type Entry struct {
	Term, Index uint64
	Kind        uint8
	Data        []byte
}

// HardState is what Raft must remember besides entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Group is one seat's state. It keeps the byte slices given to it and hands
// them out again, so nobody may modify them. An index out of range panics.
type Group struct {
	log *Log
	id  cluster.RangeID

	hard     HardState
	meta     []byte
	snapshot []byte
	index    index
	recent   []Entry // the cached end of the log
	// The cache has let go of the entries through evicted, and recent has those from retained on all the same.
	evicted, retained uint64

	stored bool             // all facts have been, or are about to be, logged
	dirty  [factCount]bool  // to be logged at the next Seal
	factAt [factCount]int64 // a position inside each fact's latest record
}

// ID returns the group's range.
func (g *Group) ID() cluster.RangeID { return g.id }

// Base returns the position just before the first entry.
func (g *Group) Base() cluster.Position { return g.index.base }

// Last returns the position of the last entry, or Base if there is none.
func (g *Group) Last() cluster.Position {
	last := g.index.last()
	term, _ := g.index.term(last)
	return cluster.Position{Term: term, Index: last}
}

// Term returns the term at an index from Base to Last.
func (g *Group) Term(index uint64) (uint64, bool) { return g.index.term(index) }

// Bytes returns the size of the Data of all entries.
func (g *Group) Bytes() int64 { return g.index.bytes }

// Snapshot returns the state at Base.
func (g *Group) Snapshot() []byte { return g.snapshot }

// Meta returns what SetMeta was last given.
func (g *Group) Meta() []byte { return g.meta }

// SetMeta stores a small value with the group.
func (g *Group) SetMeta(meta []byte) {
	if !bytes.Equal(meta, g.meta) {
		g.meta = meta
		g.touch(recordMeta)
	}
}

// HardState returns what SetHardState was last given.
func (g *Group) HardState() HardState { return g.hard }

// SetHardState stores the term, vote and commit index.
func (g *Group) SetHardState(hard HardState) {
	if hard != g.hard {
		g.hard = hard
		g.touch(recordHardState)
	}
}

// Append adds consecutive entries, in place of any from the first one's index
// on. That index must be above Base and at most one above Last.
func (g *Group) Append(entries []Entry) {
	if len(entries) == 0 {
		return
	}
	first := entries[0].Index
	if first <= g.index.base.Index || first > g.index.last()+1 {
		panic(g.outOfRange("append", first))
	}
	if !g.stored {
		g.touch(recordBase)
	}
	g.index.dropFrom(first)
	g.uncacheFrom(first)
	for _, e := range entries {
		if e.Index != g.index.last()+1 {
			panic(g.outOfRange("append", e.Index))
		}
		g.index.push(e.Term, g.writeEntry(recordEntry, e))
	}
	g.log.cache.add(g, entries)
}

// Trim drops the entries through base, which must not be below Base.
func (g *Group) Trim(base cluster.Position, snapshot []byte) {
	if base.Index < g.index.base.Index {
		panic(g.outOfRange("trim", base.Index))
	}
	g.index.dropThrough(base)
	g.uncacheThrough(base.Index)
	g.snapshot = snapshot
	g.touch(recordBase)
}

// Reset drops all entries. The new base may be anywhere.
func (g *Group) Reset(base cluster.Position, snapshot []byte) {
	g.index, g.recent, g.snapshot = index{base: base}, nil, snapshot
	g.touch(recordBase)
}

func (g *Group) outOfRange(action string, index uint64) string {
	return fmt.Sprintf("wal: %s at %d, but %v holds (%d, %d]", action, index, g.id, g.index.base.Index, g.index.last())
}

// touch has a fact logged at the next Seal. A group's first unit holds all of
// its facts, so that a replay can tell an empty fact from a lost one.
func (g *Group) touch(fact recordType) {
	if g.dirty == [factCount]bool{} {
		g.log.changed = append(g.log.changed, g)
	}
	g.dirty[fact] = true
	if !g.stored {
		g.stored, g.dirty = true, allFacts
	}
}

func (g *Group) writeFacts() {
	for fact := range factCount {
		if !g.dirty[fact] {
			continue
		}
		r := record{typ: fact, group: g.id, hard: g.hard, at: g.index.base, last: g.index.last(), data: g.factData(fact)}
		g.factAt[fact], g.dirty[fact] = g.log.write(&r)-1, false
	}
}

func (g *Group) factData(fact recordType) []byte {
	switch fact {
	case recordMeta:
		return g.meta
	case recordBase:
		return g.snapshot
	default:
		return nil
	}
}

func (g *Group) writeEntry(typ recordType, e Entry) location {
	end := g.log.write(&record{typ: typ, group: g.id, at: cluster.Position{Term: e.Term, Index: e.Index}, kind: e.Kind, data: e.Data})
	return locate(g.log.open.frame, end, len(e.Data))
}
