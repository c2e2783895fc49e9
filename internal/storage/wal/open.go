package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/storage/vfs"
)

// Open is Read and then Settle.
func Open(fs vfs.FS, dir string, o Options) (*Log, error) {
	l, err := Read(fs, dir, o)
	if err != nil {
		return nil, err
	}
	if err := l.Settle(); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// Read checks the whole log in a folder, and changes nothing on the disk. Settle
// must follow before Sync or Clean, and before anyone is told what the log holds.
func Read(fs vfs.FS, dir string, o Options) (*Log, error) {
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
	if l.damaged, err = s.folder.damageIsNoted(); err != nil || len(s.segments) == 0 {
		return err
	}
	r, used, err := bestReplay(s.segments)
	if err != nil {
		return err
	}
	last := s.segments[used-1]
	offset, valid := r.lastSync-last.start, r.end-r.lastSync
	tail := make([]byte, last.size-offset)
	if _, err := last.file.ReadAt(tail[:valid], offset); err != nil {
		return err
	}
	if _, err := last.salvager.ReadAt(tail[valid:], offset+valid); err != nil {
		return err
	}
	l.damaged = l.damaged || last.salvager.Lost() || !r.complete() || used < len(s.segments) || provesSync(tail[valid:], r.end)
	l.unsettled = leftovers{files: used, tail: tail[:valid], cut: tail[valid:], offset: offset}

	for id, replayed := range r.groups {
		if g, ok := replayed.finish(); ok {
			g.log, g.id = l, id
			l.groups[id] = &g
		}
	}
	s.synced, s.keep = r.end, r.keep
	l.sealed, l.submitted, l.maintained, l.keep = r.end, r.end, r.end, r.keep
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

// leftovers says where the sound log ends: in the last of so many files, with
// a tail that may not be durable.
type leftovers struct {
	files  int
	tail   []byte
	cut    []byte // what follows the tail
	offset int64  // of the tail in its file
}

// Settle makes the folder if it is missing, cuts off what follows the first bad
// frame, and makes the rest durable. After damage, what is cut off is set aside.
// An existing log needs no free space for it, if the system can read past its cache.
func (l *Log) Settle() error {
	if err := l.settle(); err != nil {
		return fmt.Errorf("open log in %s: %w", l.stream.folder.dir, err)
	}
	return nil
}

func (l *Log) settle() error {
	s, left := l.stream, l.unsettled
	l.unsettled = leftovers{}
	if err := s.folder.fs.Mkdir(s.folder.dir); err != nil {
		return err
	}
	if err := s.folder.removeDrafts(); err != nil {
		return err
	}
	if s.noted = l.damaged; l.damaged {
		if err := s.folder.noteDamage(); err != nil {
			return err
		}
		l.write(&record{typ: recordKeep, keep: l.keep}) // so that there is a unit to end the note, if no group has anything to record
	}
	if left.files == 0 {
		return nil
	}
	if err := s.cutAfter(left.files); err != nil {
		return err
	}
	if l.damaged && len(left.cut) > 0 {
		if err := vfs.CopyAside(s.folder.fs, s.folder.path(s.synced), left.cut); err != nil {
			return err
		}
	}
	if err := s.endWith(left.tail, left.offset); err != nil {
		return err
	}
	s.marked = len(left.tail) <= headerSize
	last := s.segments[len(s.segments)-1]
	// A block that holds only a closing mark has nothing to lose.
	if used := last.size % l.options.BlockBytes; used == 0 || used == headerSize && s.marked {
		l.origin = last.start
	} else {
		l.origin, s.retired = s.synced, last
	}
	return nil
}

// cutAfter durably sets aside all but the first n files, and makes those names durable.
func (s *stream) cutAfter(n int) error {
	for _, seg := range slices.Backward(s.segments[n:]) {
		if err := vfs.SetAside(s.folder.fs, s.folder.path(seg.start)); err != nil {
			return err
		}
		_ = seg.close() // Nothing was written through it.
		s.segments = s.segments[:len(s.segments)-1]
	}
	return s.folder.fs.SyncDir(s.folder.dir)
}

// endWith makes the log end durably with tail, which is at offset in its last file, so that no stale frame is left to line up with future ones.
//
// Syncing is not enough: after a failed fsync, Linux still serves the pages but counts them as clean.
// Yet the tail may as well have been acknowledged, and a write in place could spoil it. So it gets a file of its own.
func (s *stream) endWith(tail []byte, offset int64) error {
	last := s.segments[len(s.segments)-1]
	if len(tail) <= headerSize && offset%s.options.BlockBytes == 0 && !last.salvager.Lost() {
		return last.overwriteEnd(tail, offset)
	}
	file, err := s.folder.put(last.start+offset, tail)
	if vfs.Full(err) && s.folder.isAsRead(last, offset) {
		// Only a log that opens can free space.
		if failure := last.mendEnd(tail, offset); !errors.Is(failure, errors.ErrUnsupported) {
			return failure
		}
	}
	if err != nil {
		return err
	}
	if offset == 0 {
		_ = last.close() // It has no name.
		s.segments = s.segments[:len(s.segments)-1]
	}
	s.segments = append(s.segments, &segment{start: last.start + offset, size: int64(len(tail)), file: file})
	return nil
}

// isAsRead reports whether a failed put at an offset in the last file has taken no name.
func (f folder) isAsRead(last *segment, offset int64) bool {
	if offset == 0 {
		named, _ := last.file.Named()
		return named
	}
	names, err := f.fs.List(f.dir)
	return err == nil && !slices.Contains(names, segmentName(last.start+offset))
}

// mendEnd is overwriteEnd from the first byte that the disk lacks. A sync ends with a block, so that one holds nothing that was acknowledged.
func (seg *segment) mendEnd(tail []byte, offset int64) error {
	if err := seg.file.Sync(); err != nil {
		return err
	}
	stored := make([]byte, len(tail))
	n, err := seg.file.ReadStored(stored, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	same := 0
	for same < n && stored[same] == tail[same] {
		same++
	}
	if same == len(tail) && seg.size == offset+int64(same) {
		return nil
	}
	return seg.overwriteEnd(tail[same:], offset+int64(same))
}

func (seg *segment) overwriteEnd(tail []byte, offset int64) error {
	if _, err := seg.file.WriteAt(tail, offset); err != nil {
		return err
	}
	seg.size = offset + int64(len(tail))
	if err := seg.file.Truncate(seg.size); err != nil {
		return err
	}
	return seg.file.Sync()
}
