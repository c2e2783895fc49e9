package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"meterline/internal/points/keys"
	"meterline/internal/storage/store/segment"
	"meterline/internal/storage/vfs"
)

const segmentSuffix = ".seg"

// file is a finished segment file.
type file struct {
	set    *fileSet
	number uint64
	sum    uint32
	// outline is nil if the file has been doubted ever since the start.
	outline *segment.Outline
	index   cachedIndex
	// suspect says that some read of the file has failed, or its store was replaced. In place of being deleted, it is set aside.
	suspect atomic.Bool
	// repeatCheck is guarded by Engine.compactMu.
	repeatCheck repeatCheck
	// uses is guarded by Engine.usesMu.
	uses []use

	// holders counts the layers of live and saved views, scans and writers that
	// need the file. Once it is zero it stays zero, and the file is deleted.
	holders atomic.Int32
	// tainted says that it may hold deleted points.
	tainted atomic.Bool
	// erasure is the first of those deletions, but for the ones that only dropped replaced copies.
	erasure atomic.Pointer[Erasure]
	// replaced says that a merge has taken its place in some store.
	replaced atomic.Bool
	// waste is what scans have spent on this file, in points decoded, that a merge would have saved.
	waste atomic.Int64
	// frail says that the file's name or root is gone from the disk, so that it
	// could not be opened again. It stays open until it has been rewritten.
	frail atomic.Bool
	// unverified says that it was found on the disk, and has been read only up to verifiedTo, which Engine.scrubMu guards.
	unverified atomic.Bool
	verifiedTo keys.Key

	mu      sync.Mutex
	handle  vfs.File
	data    []byte
	readers int
	recent  bool
}

// fileSet owns the segment files of one folder, and keeps a bounded number mapped.
type fileSet struct {
	fs      vfs.FS
	dir     string
	maxOpen int
	// onGarbage asks for a call to sweep.
	onGarbage func()

	lastNumber    atomic.Uint64
	bytes, points atomic.Int64
	closed        atomic.Bool
	indexes       indexCache

	mu      sync.Mutex // taken before any file's
	open    []*file    // in order of eviction
	garbage []*file
	all     map[*file]bool // that are on the disk
	// unfinished are the numbers of the files that are being written.
	unfinished map[uint64]bool
}

func (s *fileSet) name(number uint64) string {
	return path.Join(s.dir, fmt.Sprintf("%010d%s", number, segmentSuffix))
}

func parseFileName(name string) (uint64, bool) {
	digits, ok := strings.CutSuffix(name, segmentSuffix)
	number, err := strconv.ParseUint(digits, 10, 64)
	return number, ok && err == nil
}

// begin returns the number of a new file, which must end in adopt or abandon.
func (s *fileSet) begin() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	number := s.lastNumber.Add(1)
	s.unfinished[number] = true
	return number
}

// abandon deletes an unfinished file. If it cannot, that is a stray.
func (s *fileSet) abandon(number uint64) {
	_ = s.fs.Remove(s.name(number))
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.unfinished, number)
}

// straysAmong returns the numbers of the listed files that nothing here knows of. No new file will have one.
func (s *fileSet) straysAmong(names []string) (strays []uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	known := maps.Clone(s.unfinished)
	for f := range s.all {
		known[f.number] = true
	}
	for _, name := range names {
		if number, ok := parseFileName(name); ok && !known[number] {
			s.reserve(number)
			strays = append(strays, number)
		}
	}
	return strays
}

// adopt returns a file with one holder, the caller.
func (s *fileSet) adopt(number uint64, index *segment.Index) *file {
	f := s.unread(number, index.Sum)
	f.setOutline(index.Outline)
	s.indexes.add(f, index)
	return f
}

// unread is adopt for a file whose index has not been read.
func (s *fileSet) unread(number uint64, sum uint32) *file {
	f := &file{set: s, number: number, sum: sum}
	f.holders.Store(1)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all[f] = true
	delete(s.unfinished, number)
	return f
}

func (f *file) setOutline(outline *segment.Outline) {
	f.outline = outline
	f.set.bytes.Add(outline.Size)
	f.set.points.Add(outline.Points)
}

// list returns the sorted names in the folder, which may be missing.
func (s *fileSet) list() ([]string, error) {
	names, err := s.fs.List(s.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (s *fileSet) readIndex(number uint64) (*segment.Index, error) {
	return s.readIndexOf(s.name(number))
}

func (s *fileSet) readIndexOf(name string) (*segment.Index, error) {
	handle, err := s.fs.Open(name)
	if err != nil {
		return nil, err
	}
	defer handle.Close()
	size, err := handle.Size()
	if err != nil {
		return nil, err
	}
	return segment.ReadIndex(handle, size)
}

// lost tells an error that is the file's fault from one that is the process's,
// such as running out of descriptors, which is no reason to doubt data.
func lost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || vfs.Damage(err) || errors.Is(err, segment.ErrCorrupt)
}

// tryHold fails if the file is already garbage.
func (f *file) tryHold() bool {
	for {
		n := f.holders.Load()
		if n == 0 || f.holders.CompareAndSwap(n, n+1) {
			return n > 0
		}
	}
}

func (f *file) release() {
	if f.holders.Add(-1) > 0 {
		return
	}
	f.set.mu.Lock()
	f.set.garbage = append(f.set.garbage, f)
	f.set.mu.Unlock()
	f.set.onGarbage()
}

// borrow returns the bytes of a held file, and its handle. They are valid until giveBack. It opens the file only if it may.
func (f *file) borrow(mayOpen bool) ([]byte, vfs.File, error) {
	f.mu.Lock()
	opening := f.handle == nil
	if opening && !mayOpen {
		f.mu.Unlock()
		return nil, nil, nil
	} else if opening {
		if err := f.mapIn(); err != nil {
			f.mu.Unlock()
			return nil, nil, err
		}
	}
	f.readers++
	f.recent = true
	data, handle := f.data, f.handle
	f.mu.Unlock()
	if opening {
		f.set.admit(f)
	}
	return data, handle, nil
}

func (f *file) mapIn() error {
	if f.set.closed.Load() {
		return ErrClosed
	}
	handle, err := f.set.fs.Open(f.set.name(f.number))
	if err != nil {
		return err
	}
	data, err := handle.Map()
	if err != nil {
		return errors.Join(err, handle.Close())
	}
	f.handle, f.data = handle, data
	return nil
}

func (f *file) giveBack() {
	f.mu.Lock()
	f.readers--
	f.mu.Unlock()
	if f.set.closed.Load() {
		f.mapOut()
	}
}

// mapOut closes the file unless it is being read.
func (f *file) mapOut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.handle != nil && f.readers == 0 {
		_ = f.handle.Close() // Nothing was written through it.
		f.handle, f.data = nil, nil
	}
}

// admit notes that f is open, and closes files that have not been read lately to make room.
func (s *fileSet) admit(f *file) {
	var victims []vfs.File
	s.mu.Lock()
	s.open = append(s.open, f)
	for tries := 2 * len(s.open); len(s.open) > s.maxOpen && tries > 0; tries-- {
		oldest := s.open[0]
		s.open = s.open[1:]
		// The loop takes s.mu to release files, so this must not wait for one that is being opened.
		if !oldest.mu.TryLock() {
			s.open = append(s.open, oldest)
			continue
		}
		if oldest.readers > 0 || oldest.recent || oldest.frail.Load() {
			s.open, oldest.recent = append(s.open, oldest), false
		} else if oldest.handle != nil {
			victims = append(victims, oldest.handle)
			oldest.handle, oldest.data = nil, nil
		}
		oldest.mu.Unlock()
	}
	s.mu.Unlock()
	for _, handle := range victims {
		_ = handle.Close() // Nothing was written through it.
	}
}

// sweep deletes the files that nothing holds. After an error, the next sweep tries them again.
func (s *fileSet) sweep() (swept bool, err error) {
	s.mu.Lock()
	garbage := s.garbage
	if s.garbage = nil; len(garbage) > 0 {
		s.open = slices.DeleteFunc(s.open, func(f *file) bool { return f.holders.Load() == 0 })
	}
	s.mu.Unlock()
	for _, f := range garbage {
		f.mapOut()
		s.indexes.remove(f)
		if failure := s.dispose(f.number, f.suspect.Load()); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	if len(garbage) == 0 {
		return false, nil
	}
	// A purge counts the files until no power cut can bring them back.
	if failure := s.fs.SyncDir(s.dir); !errors.Is(failure, fs.ErrNotExist) {
		err = errors.Join(err, failure)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err != nil {
		s.garbage = append(garbage, s.garbage...)
		return false, err
	}
	for _, f := range garbage {
		if delete(s.all, f); f.outline != nil {
			s.bytes.Add(-f.outline.Size)
			s.points.Add(-f.outline.Points)
		}
	}
	return true, nil
}

func (s *fileSet) dispose(number uint64, suspect bool) error {
	if suspect {
		return vfs.SetAside(s.fs, s.name(number))
	}
	return s.fs.Remove(s.name(number))
}

// close unmaps each file as soon as it has no reader.
func (s *fileSet) close() {
	s.closed.Store(true)
	s.mu.Lock()
	open := slices.Concat(s.open, s.garbage)
	s.mu.Unlock()
	for _, f := range open {
		f.mapOut()
	}
}
