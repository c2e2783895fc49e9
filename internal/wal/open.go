package wal

import (
	"fmt"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/vfs"
)

// Open reads and checks the whole log in a folder, which it makes if missing.
// It cuts off what follows the first bad frame, and makes the rest durable
// before it returns. It needs no free space to open an existing log.
func Open(fs vfs.FS, dir string, o Options) (*Log, error) {
	o = o.withDefaults()
	l := &Log{
		options: o,
		stream:  &stream{folder: folder{fs, dir}, options: o, marked: true},
		groups:  map[cluster.RangeID]*Group{},
		cache:   cache{limit: o.CacheBytes},
	}
	if err := l.recover(); err != nil {
		_ = closeAll(l.stream.segments)
		return nil, fmt.Errorf("open log in %s: %w", dir, err)
	}
	return l, nil
}

func (l *Log) recover() (err error) {
	s := l.stream
	if s.segments, err = s.folder.openAll(); err != nil {
		return err
	}
	if len(s.segments) == 0 {
		return nil
	}
	r, used, err := bestReplay(s.segments)
	if err != nil {
		return err
	}
	l.damaged = !r.complete() || used < len(s.segments)
	if err := s.cutAfter(used); err != nil {
		return err
	}
	lostSynced, err := settleTail(s.segments[used-1], r)
	if err != nil {
		return err
	}
	l.damaged = l.damaged || lostSynced

	for id, replayed := range r.groups {
		if g, ok := replayed.finish(); ok {
			g.log, g.id = l, id
			l.groups[id] = &g
		}
	}
	s.synced, s.keep, s.marked = r.end, r.keep, r.lastSync+headerSize >= r.end
	l.sealed, l.maintained, l.keep = r.end, r.end, r.keep
	l.raiseKeep(r.start) // Once this is synced, the missing start is no longer news.
	return nil
}

// bestReplay picks the stretch to recover, and counts the files up to its end.
//
// There is more than one stretch only if a file is bad or missing. A later one
// wins if it says that all before it is dead, as happens when a crash undoes
// some deletions. Otherwise nothing after the first break can be trusted to go
// with what precedes it.
func bestReplay(segments []*segment) (best *replay, used int, err error) {
	var r *replay
	for i, seg := range segments {
		if r == nil || r.end != seg.start {
			r = newReplay(seg.start)
		}
		limit := seg.start + seg.size
		if i+1 < len(segments) {
			limit = min(limit, segments[i+1].start)
		}
		if err := r.readSegment(seg, limit); err != nil {
			return nil, 0, fmt.Errorf("%s: %w", segmentName(seg.start), err)
		}
		if best == nil || best == r || r.complete() {
			best, used = r, i+1
		}
	}
	return best, used, nil
}

// cutAfter durably removes all but the first n files, and makes those names durable.
func (s *stream) cutAfter(n int) error {
	for _, seg := range slices.Backward(s.segments[n:]) {
		if err := s.folder.remove(seg); err != nil {
			return err
		}
		s.segments = s.segments[:len(s.segments)-1]
	}
	return s.folder.fs.SyncDir(s.folder.dir)
}

// settleTail makes the last file end durably where the replay did, so that no
// stale frame is left to line up with future ones. It reports whether what it
// cut off had been synced.
func settleTail(seg *segment, r *replay) (lostSynced bool, err error) {
	offset := r.lastSync - seg.start
	tail := make([]byte, seg.size-offset)
	if _, err := seg.file.ReadAt(tail, offset); err != nil {
		return false, err
	}
	valid := r.end - r.lastSync
	// Syncing is not enough: after a failed fsync, Linux still serves the pages
	// but counts them as clean. Writing them again makes them dirty.
	if _, err := seg.file.WriteAt(tail[:valid], offset); err != nil {
		return false, err
	}
	seg.size = offset + valid
	if err := seg.file.Truncate(seg.size); err != nil {
		return false, err
	}
	return provesSync(tail[valid:], r.end), seg.file.Sync()
}
