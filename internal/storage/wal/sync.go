package wal

import (
	"errors"
	"fmt"
	"sync"

	"meterline/internal/storage/vfs"
)

const (
	// A file is closed at this share of the whole log, within limits. That keeps
	// an idle log small, and a large one's files few.
	segmentShare     = 8
	maxSegmentGrowth = 64

	// Padding doubles the bytes written, so it is used only where it saves
	// recording the file's size at least this many times.
	minWritesPerPad = 8

	// maxJoinedBytes of units are copied together, to be written at once.
	maxJoinedBytes = 256 << 10
)

// zeroPage is the unit of padding. One large write would have Linux cache it as
// one large page, all of which then counts as dirty at every small write.
var zeroPage [4 << 10]byte

func (s *stream) sync() (uint64, error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.mu.Lock()
	waiting := s.queue
	s.mu.Unlock()
	for len(waiting) > 0 && !waiting[len(waiting)-1].filler {
		waiting = waiting[:len(waiting)-1]
	}
	err := s.failure
	for err == nil && len(waiting) > 0 {
		var n int
		n, err = s.syncSome(waiting)
		// The caller hears of the first failure, so that it can free room and stop taking work.
		if vfs.Full(err) && s.wasFull {
			if err = s.takeReserve(); err == nil {
				n, err = s.syncSome(waiting)
			}
		}
		if s.wasFull = vfs.Full(err); err != nil {
			err = fmt.Errorf("write log: %w", err)
			// A retry writes all unsynced bytes again, so it is sound even when
			// it was the fsync that found no room and dropped them.
			if !vfs.Shortage(err) && !errors.Is(err, ErrDetached) {
				s.failure = err
			}
		}
		waiting = waiting[n:]
	}
	return s.ticket, err
}

// syncSome makes the first units of the queue durable, with one
// fsync of one file, and returns how many.
func (s *stream) syncSome(waiting []*unit) (int, error) {
	s.marked = true // Until this succeeds, nobody knows what follows the synced end.
	seg, limit, err := s.writableSegment(waiting[len(waiting)-1].keep)
	if err != nil {
		return 0, err
	}
	// The write would hide it, by making the file long again.
	if err := s.checkLength(seg); err != nil {
		return 0, err
	}
	n := 1
	for n < len(waiting) && (waiting[n].position-seg.start < limit || !waiting[n-1].filler) {
		n++
	}
	batch := waiting[:n]
	if err := s.write(seg, batch, limit); err != nil {
		return 0, err
	}
	if err := seg.file.Sync(); err != nil {
		return 0, err
	}
	if err := s.checkNames(); err != nil {
		return 0, err
	}
	if err := s.forgetDamage(); err != nil {
		return 0, err
	}
	s.marked = false

	s.mu.Lock()
	defer s.mu.Unlock()
	last := batch[n-1]
	s.synced, s.ticket, s.keep = last.end(), last.ticket, last.keep
	for _, u := range batch {
		u.release()
	}
	clear(s.queue[:n])
	s.queue = s.queue[n:]
	return n, nil
}

// writableSegment returns the file for the next unit and the size that fills it.
// A file is created only when all before it is durable. Files about to die, below
// keep, do not count, or a burst would leave an idle log with one large dead file.
func (s *stream) writableSegment(keep int64) (seg *segment, limit int64, err error) {
	least := s.options.SegmentBytes
	limit = min(max((s.synced-keep)/segmentShare, least), maxSegmentGrowth*least)
	s.mu.Lock()
	if n := len(s.segments); n > 0 {
		seg = s.segments[n-1]
	}
	s.mu.Unlock()
	if expunged := s.expunged.Load(); seg != nil && seg.start < expunged && expunged <= s.synced {
		s.retired = seg
	}
	if seg != nil && s.synced-seg.start < limit && seg != s.retired {
		return seg, limit, nil
	}
	// If this fails the file may still exist, so the last one must not grow. It
	// will not: the limit cannot rise until something more is synced.
	if err := s.checkNames(); err != nil { // the folder may have gone too
		return nil, 0, err
	}
	if seg, err = s.folder.create(s.synced); err != nil {
		return nil, 0, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, seg)
	return seg, limit, nil
}

func (s *stream) write(seg *segment, batch []*unit, limit int64) error {
	start, end := batch[0].position-seg.start, batch[len(batch)-1].end()-seg.start
	grows, size := end > seg.size, end-start
	for flags := uint8(flagAfterSync); len(batch) > 0; {
		n := 1
		for n < len(batch) && batch[n].end()-batch[0].position <= maxJoinedBytes {
			n++
		}
		for _, u := range batch[:n] {
			fillHeader(u.frame, u.position, flags)
			flags = 0
		}
		if err := s.writeJoined(seg, batch[:n]); err != nil {
			return err
		}
		batch = batch[n:]
	}
	if grows && size*minWritesPerPad <= s.options.PadBytes {
		return s.pad(seg, min(seg.size+s.options.PadBytes, limit))
	}
	return nil
}

func (s *stream) writeJoined(seg *segment, batch []*unit) error {
	first := batch[0]
	if len(batch) == 1 {
		return s.writeAt(seg, first.frame, first.position-seg.start)
	}
	room := joinRooms.Get().(*[maxJoinedBytes]byte)
	defer joinRooms.Put(room)
	joined := room[:0]
	for _, u := range batch {
		joined = append(joined, u.frame...)
	}
	return s.writeAt(seg, joined, first.position-seg.start)
}

var joinRooms = sync.Pool{New: func() any { return new([maxJoinedBytes]byte) }}

// pad extends a file with zeros. A nearly full disk just goes without.
func (s *stream) pad(seg *segment, size int64) (err error) {
	const page = int64(len(zeroPage))
	for seg.size < size && err == nil {
		err = s.writeAt(seg, zeroPage[:min(page-seg.size%page, size-seg.size)], seg.size)
	}
	if vfs.Full(err) {
		return nil
	}
	return err
}

func (s *stream) writeAt(seg *segment, b []byte, offset int64) error {
	n, err := seg.file.WriteAt(b, offset)
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.size = max(seg.size, offset+int64(n))
	return err
}

// writeClosingMark adds an empty frame, so that damage to the last units is not
// taken for a torn tail. It is only evidence, so errors do not matter.
func (s *stream) writeClosingMark() {
	if s.marked {
		return
	}
	seg := s.segments[len(s.segments)-1]
	mark := make([]byte, headerSize)
	fillHeader(mark, s.synced, flagAfterSync)
	if s.writeAt(seg, mark, s.synced-seg.start) == nil {
		_ = seg.file.Sync()
	}
}
