package wal

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"meterline/internal/storage/vfs"
)

// A reserve is a file of zeros that becomes the log's next when the disk is full. Room that is freed for the log
// goes to whatever is filling the disk. A reserve is only renamed and overwritten, so its room is never free.
const reserveSuffix = ".reserve"

// IsReserve reports whether a file in the log's folder is one that may come to be written.
func IsReserve(name string) bool { return strings.HasSuffix(name, reserveSuffix) }

// Stock makes the reserves that are missing. Any one goroutine may call it, while the disk has ample room.
func (l *Log) Stock() error {
	if l.options.Reserves == 0 {
		return nil
	}
	f := l.stream.folder
	names, err := f.fs.List(f.dir)
	for i := 0; err == nil && i < l.options.Reserves; i++ {
		if name := fmt.Sprint(i, reserveSuffix); !slices.Contains(names, name) {
			err = vfs.WriteAtomic(f.fs, path.Join(f.dir, name), make([]byte, l.options.SegmentBytes))
		}
	}
	return err
}

// OnReserve reports whether the file that is being written was a reserve.
func (l *Log) OnReserve() bool {
	s := l.stream
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.segments) > 0 && s.segments[len(s.segments)-1].wasReserve
}

// takeReserve goes on in a reserve, if there is one that could help. It needs syncing.
func (s *stream) takeReserve() error {
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	f := s.folder
	names, err := f.fs.List(f.dir)
	at := slices.IndexFunc(names, IsReserve)
	if err != nil || at < 0 {
		return err
	}
	if n := len(s.segments); n > 0 && s.segments[n-1].start == s.synced {
		if s.segments[n-1].wasReserve {
			return nil // what waits is too much for any
		}
		_ = s.segments[n-1].close() // Nothing in it was synced, and its name is about to be taken.
		s.mu.Lock()
		s.segments = s.segments[:n-1]
		s.mu.Unlock()
	}
	// From here on the next file may exist, so the last must not grow.
	if n := len(s.segments); n > 0 {
		s.retired = s.segments[n-1]
	}
	seg := &segment{start: s.synced, wasReserve: true}
	if err = s.checkNames(); err == nil {
		err = f.fs.Rename(path.Join(f.dir, names[at]), f.path(seg.start))
	}
	if err == nil {
		seg.file, err = f.fs.Open(f.path(seg.start))
	}
	if err != nil {
		return err
	}
	if seg.size, err = seg.file.Size(); err == nil {
		err = f.fs.SyncDir(f.dir)
	}
	if err != nil {
		return errors.Join(err, seg.close())
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.segments = append(s.segments, seg)
	return nil
}
