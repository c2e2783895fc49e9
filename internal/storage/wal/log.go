// Package wal is the one log that all of a machine's Raft groups share, so that
// one fsync serves them all.
//
// The log is an endless stream of bytes, cut into files that are deleted oldest
// first. Each record states one fact outright (a group's hard state, its
// metadata, its base, or the entry at one index), and the last statement of a
// fact wins. So a live record can be copied forward at any time to free an old
// file, and replaying any unbroken stretch of the stream gives, for each group,
// either exactly its state at the end of that stretch or a visible lack of some
// fact. docs/internals/formats/log.md has the bytes and the recovery rules.
//
// The package starts no goroutines and reads no clock. One goroutine, the loop,
// makes all calls but Sync, Clean, Audit and Fetch.Read, and never waits for a disk write.
package wal

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meterline/internal/cluster"
)

var (
	// ErrCorrupt means that stored bytes are not those written. Opening the log
	// again drops them.
	ErrCorrupt = errors.New("log is corrupt")
	// ErrDetached means that a file was deleted or replaced from outside. Sync can be called again after Audit.
	ErrDetached = errors.New("a log file was deleted or replaced while in use")
	// ErrClosed is returned by Sync and Clean after Close.
	ErrClosed = errors.New("log is closed")
)

// Options sets sizes in bytes. Zero means the default.
type Options struct {
	// SegmentBytes is the least size at which a file is closed (1 MiB). Files grow
	// with the log, to 64 times this.
	SegmentBytes int64
	// CacheBytes bounds the recent entries kept in memory (8 MiB).
	CacheBytes int64
	// RelogBytes is how much one Maintain may copy on a quiet log (2 MiB). On a
	// busy one it may copy up to 8 times this.
	RelogBytes int64
	// PadBytes is how many zeros are written ahead of small units (256 KiB), so
	// that their syncs need not record a new file size. Negative means none.
	PadBytes int64
	// BlockBytes is how much an interrupted write may spoil around itself (4 KiB). It is at most 16 KiB.
	BlockBytes int64
	// Reserves is how many files of SegmentBytes Stock keeps for a full disk (none).
	Reserves int
}

func (o Options) withDefaults() Options {
	return Options{
		SegmentBytes: cmp.Or(o.SegmentBytes, 1<<20),
		CacheBytes:   cmp.Or(o.CacheBytes, 8<<20),
		RelogBytes:   cmp.Or(o.RelogBytes, 2<<20),
		PadBytes:     cmp.Or(o.PadBytes, 256<<10),
		BlockBytes:   cmp.Or(o.BlockBytes, 4<<10),
		Reserves:     o.Reserves,
	}
}

// Log holds the Raft state of many groups.
type Log struct {
	options Options
	stream  *stream // the only part that Sync and Clean touch

	groups  map[cluster.RangeID]*Group
	changed []*Group // those with facts to log at the next Seal
	cache   cache

	open   *unit  // the changes since the last Seal; nil if there are none yet
	sealed int64  // the position at which open starts
	ticket uint64 // of the last Seal
	// submitted is the end of the log at the last Submit, and origin some position at which a block begins.
	submitted, origin int64

	keep        int64  // no live record lies below this position
	maintained  int64  // the end of the log after the last Maintain
	relogTicket uint64 // of the last unit to which Maintain added copies
	relogs      int    // the fetches that Maintain waits for

	unsettled           leftovers
	damaged, readFailed bool
}

// Groups returns all groups, by id.
func (l *Log) Groups() []*Group {
	return slices.SortedFunc(maps.Values(l.groups), func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
}

// Group returns a group, making an empty one if it is missing. A new group is
// stored from its first change on, and is never deleted.
func (l *Log) Group(id cluster.RangeID) *Group {
	g := l.groups[id]
	if g == nil {
		g = &Group{log: l, id: id}
		l.groups[id] = g
	}
	return g
}

// Lookup returns a group, or nil if it is missing.
func (l *Log) Lookup(id cluster.RangeID) *Group { return l.groups[id] }

// write adds a record to the open unit and returns the position of its end.
func (l *Log) write(r *record) int64 {
	if l.open == nil {
		l.open = newUnit(l.sealed)
	}
	l.open.add(r)
	return l.open.end()
}

// end returns the position after all records so far.
func (l *Log) end() int64 {
	if l.open == nil {
		return l.sealed
	}
	return l.open.end()
}

// Seal makes all changes since the last Seal one atomic unit and returns its
// ticket, or the last ticket again if nothing changed. The first unit after
// Open has ticket 1.
func (l *Log) Seal() uint64 {
	for _, g := range l.changed {
		g.writeFacts()
	}
	l.changed = l.changed[:0]
	if u := l.open; u != nil {
		l.ticket++
		u.ticket, u.keep = l.ticket, l.keep
		l.open, l.sealed = nil, u.end()
		l.stream.enqueue(u)
	}
	return l.ticket
}

// Submit is Seal, and lets Sync have all units so far. It fills their last block, since a later write
// into that could spoil them. So it is to be called only when a Sync is about to begin.
func (l *Log) Submit() uint64 {
	if l.Seal(); l.sealed > l.submitted {
		u := newFiller(l.sealed, l.origin, l.options.BlockBytes)
		u.ticket, u.keep = l.ticket, l.keep
		l.sealed, l.submitted = u.end(), u.end()
		l.stream.enqueue(u)
	}
	return l.ticket
}

// Sync makes every unit submitted before the call durable. It returns the last
// durable ticket, with an error too. After a vfs.Shortage or ErrDetached nothing is lost and
// Sync can be called again; any other error is final for this Log.
func (l *Log) Sync() (ticket uint64, err error) { return l.stream.sync() }

// Clean deletes the files that synced units have made dead. It may run while
// Sync does, and may be called again after an error.
func (l *Log) Clean() error { return l.stream.clean() }

// Unsynced returns the size of the records that wait in memory for Sync. The
// caller bounds it, by taking no more work while it is high.
func (l *Log) Unsynced() int64 { return l.end() - l.stream.syncedEnd() }

// DiskBytes returns the size of the log's files.
func (l *Log) DiskBytes() int64 { return l.stream.diskBytes() }

// Damaged reports that Open lost synced units to corruption or to a missing
// file. Each group is then in a state that it had at some Seal, or is absent.
// Every Open reports it until the first unit after one is durable, so that unit must record what follows from it.
func (l *Log) Damaged() bool { return l.damaged }

// ReadFailed reports that Entries or Maintain could not read an entry back. The
// log may be unable to reclaim space until it is opened again.
func (l *Log) ReadFailed() bool { return l.readFailed }

// Close releases the files, after waiting for a running Sync or Clean. Units
// that were not synced are dropped.
func (l *Log) Close() error { return l.stream.close() }
