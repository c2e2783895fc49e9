package main

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

// raftLog is the part of a Raft log that costs anything.
type raftLog interface {
	// add stages an entry and a new hard state.
	add(group, index uint64, data []byte)
	trim(group, through uint64, snapshot []byte)
	commit()
	// tick is the once-a-second upkeep.
	tick()
	// read returns how many bytes of data the group holds.
	read(group uint64) int
	close()
}

var engines = map[string]func(dir string) raftLog{
	"wal":       func(dir string) raftLog { return openWAL(dir, wal.Options{}) },
	"wal-nopad": func(dir string) raftLog { return openWAL(dir, wal.Options{PadBytes: -1}) },
	"pebble":    func(dir string) raftLog { return openPebble(dir, &pebble.Options{}) },
	// Entries are compressed already and mostly die young, so this one has a large
	// memtable, no compression and lazy compaction.
	"pebble-tuned": func(dir string) raftLog {
		o := &pebble.Options{MemTableSize: 64 << 20, L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, LBaseMaxBytes: 512 << 20}
		o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
		return openPebble(dir, o)
	},
}

type walLog struct {
	disk *vfs.Dir
	*wal.Log
}

func openWAL(dir string, o wal.Options) raftLog {
	disk := get(vfs.OpenDir(dir))
	return walLog{disk, get(wal.Open(disk, "log", o))}
}

func (l walLog) add(group, index uint64, data []byte) {
	g := l.Group(cluster.RangeID(group))
	g.Append([]wal.Entry{{Term: 1, Index: index, Data: data}})
	g.SetHardState(wal.HardState{Term: 1, Vote: math.MaxUint64, Commit: index})
}

func (l walLog) trim(group, through uint64, snapshot []byte) {
	l.Group(cluster.RangeID(group)).Trim(cluster.Position{Term: 1, Index: through}, snapshot)
}

func (l walLog) commit() {
	l.Submit()
	get(l.Sync())
}

func (l walLog) tick() {
	l.Maintain(func(fetch *wal.Fetch) { fetch.Read(); fetch.Relog() })
	must(l.Clean())
}

func (l walLog) read(group uint64) (size int) {
	g := l.Group(cluster.RangeID(group))
	for _, e := range get(g.Entries(g.Base().Index+1, g.Last().Index+1, math.MaxInt)) {
		size += len(e.Data)
	}
	return size
}

func (l walLog) close() {
	must(l.Close())
	must(l.disk.Close())
}

// pebbleLog keys entries by group and index, and trims with range deletions.
type pebbleLog struct {
	db         *pebble.DB
	batch      *pebble.Batch
	key, value []byte
}

const entryPrefix = 9 // term and kind

type silent struct{ pebble.Logger }

func (silent) Infof(string, ...any) {}

func openPebble(dir string, o *pebble.Options) raftLog {
	o.Logger, o.FormatMajorVersion = silent{pebble.DefaultLogger}, pebble.FormatNewest
	db := get(pebble.Open(dir, o))
	return &pebbleLog{db: db, batch: db.NewBatch()}
}

func appendKey(dst []byte, space byte, group, index uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(dst, space), group), index)
}

func (l *pebbleLog) set(space byte, group, index uint64, value []byte) {
	l.key = appendKey(l.key[:0], space, group, index)
	must(l.batch.Set(l.key, value, nil))
}

func (l *pebbleLog) add(group, index uint64, data []byte) {
	l.value = append(append(l.value[:0], make([]byte, entryPrefix)...), data...)
	l.set('e', group, index, l.value)
	l.set('h', group, 0, l.key[1:]) // As long as a hard state.
}

func (l *pebbleLog) trim(group, through uint64, snapshot []byte) {
	must(l.batch.DeleteRange(appendKey(nil, 'e', group, 0), appendKey(nil, 'e', group, through+1), nil))
	l.set('s', group, 0, snapshot)
}

func (l *pebbleLog) commit() {
	must(l.batch.Commit(pebble.Sync))
	must(l.batch.Close())
	l.batch = l.db.NewBatch()
}

func (l *pebbleLog) tick() {}

func (l *pebbleLog) read(group uint64) (size int) {
	it := get(l.db.NewIter(&pebble.IterOptions{LowerBound: appendKey(nil, 'e', group, 0), UpperBound: appendKey(nil, 'e', group+1, 0)}))
	var entries [][]byte
	for it.First(); it.Valid(); it.Next() {
		entries = append(entries, slices.Clone(it.Value()[entryPrefix:]))
	}
	must(it.Close())
	for _, data := range entries {
		size += len(data)
	}
	return size
}

func (l *pebbleLog) close() { must(l.db.Close()) }

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func get[T any](value T, err error) T {
	must(err)
	return value
}
