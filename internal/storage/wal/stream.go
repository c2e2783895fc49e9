package wal

import (
	"errors"
	"io/fs"
	"sort"
	"sync"
	"sync/atomic"

	"meterline/internal/storage/vfs"
)

// stream is the sealed part of the log: files, followed by a queue of units.
type stream struct {
	folder  folder
	options Options

	// expunged is the position below which no file is to begin. It only rises.
	expunged atomic.Int64

	// syncing is held by sync and close, and guards what only they use.
	syncing sync.Mutex
	failure error    // final
	retired *segment // takes no more units, since it is to be expunged or ends inside a block
	marked  bool     // a closing mark would prove nothing new, or could be false
	wasFull bool     // the latest write found no room
	noted   bool     // the folder has the note of the damage that Open found
	// checked is the state of the folder in which all files last had their names, if that is known.
	checked vfs.Edition

	// cleaning is held by clean and close.
	cleaning sync.Mutex
	closed   bool

	// mu guards the rest, and is never held during a disk call.
	mu       sync.Mutex
	segments []*segment
	queue    []*unit
	synced   int64  // the position where the files end and queue starts
	ticket   uint64 // of the last synced unit
	keep     int64  // likewise
}

func (s *stream) enqueue(u *unit) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = append(s.queue, u)
}

func (s *stream) syncedEnd() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.synced
}

func (s *stream) syncedTicket() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.ticket
}

func (s *stream) diskBytes() (total int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, seg := range s.segments {
		total += seg.size
	}
	return total
}

// segmentAfter returns the number of the first file that starts above position.
// It needs mu.
func (s *stream) segmentAfter(position int64) int {
	return sort.Search(len(s.segments), func(i int) bool { return s.segments[i].start > position })
}

// boundaryAfter returns the end of the file that holds position, unless that
// file is still being written.
func (s *stream) boundaryAfter(position int64) (int64, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := s.segmentAfter(position); i < len(s.segments) {
		return s.segments[i].start, true
	}
	return 0, false
}

// readAt reads from the unit or file that holds a position. If that is no
// longer live, clean may have deleted the file, or may close it meanwhile.
func (s *stream) readAt(p []byte, position int64) (int, error) {
	s.mu.Lock()
	if position >= s.synced {
		defer s.mu.Unlock()
		i := sort.Search(len(s.queue), func(i int) bool { return s.queue[i].end() > position })
		return s.queue[i].readAt(p, position)
	}
	next, end := s.segmentAfter(position), s.synced
	if next == 0 {
		s.mu.Unlock()
		return 0, fs.ErrNotExist
	}
	if next < len(s.segments) {
		end = s.segments[next].start
	}
	file, start := s.segments[next-1].file, s.segments[next-1].start
	s.mu.Unlock()
	return file.ReadAt(p[:min(int64(len(p)), end-position)], position-start)
}

// clean counts a file as gone only once no crash can bring it back, since a purge relies on that.
func (s *stream) clean() error {
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	if s.closed {
		return ErrClosed
	}
	s.mu.Lock()
	dead := s.segments[:max(s.segmentAfter(s.keep)-1, 0)]
	s.mu.Unlock()
	for _, seg := range dead {
		if err := s.folder.remove(seg); err != nil {
			return err
		}
	}
	if len(dead) == 0 {
		return nil
	}
	if err := s.folder.fs.SyncDir(s.folder.dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mu.Lock()
	s.segments = s.segments[len(dead):]
	s.mu.Unlock()
	_ = closeAll(dead) // Nothing in them matters now.
	return nil
}

func (s *stream) close() error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	if s.closed {
		return nil
	}
	s.writeClosingMark()
	s.closed, s.failure = true, ErrClosed
	return closeAll(s.segments)
}
