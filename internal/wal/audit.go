package wal

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"meterline/internal/vfs"
)

// Audit writes again the files that have been deleted from outside, and returns their names.
// A deleted file can still be read, written and synced, so nothing else would show that the next
// start lacks it. A file that has been cut short gives ErrCorrupt. It may run while Sync and Clean do.
func (l *Log) Audit() (restored []string, err error) {
	s := l.stream
	missing, err := s.missing()
	for _, seg := range missing {
		if err = s.restore(seg); err != nil {
			break
		}
		restored = append(restored, s.folder.path(seg.start))
	}
	return restored, err
}

func (s *stream) missing() (missing []*segment, err error) {
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	if s.closed {
		return nil, ErrClosed
	}
	s.mu.Lock()
	segments := slices.Clone(s.segments)
	s.mu.Unlock()
	names, err := s.folder.fs.List(s.folder.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, seg := range segments {
		s.mu.Lock()
		file, written := seg.file, seg.size
		s.mu.Unlock()
		if size, err := file.Size(); err != nil {
			return nil, err
		} else if size < written {
			return nil, fmt.Errorf("%w: %s was cut short while in use", ErrCorrupt, s.folder.path(seg.start))
		}
		if !slices.Contains(names, segmentName(seg.start)) {
			missing = append(missing, seg)
		}
	}
	return missing, nil
}

func (s *stream) restore(seg *segment) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	if s.failure != nil || !slices.Contains(s.segments, seg) {
		return s.failure
	}
	disk, name, content := s.folder.fs, s.folder.path(seg.start), make([]byte, seg.size)
	if _, err := io.ReadFull(io.NewSectionReader(seg.file, 0, seg.size), content); err != nil {
		return err
	}
	if err := disk.Mkdir(s.folder.dir); err != nil {
		return err
	}
	err := vfs.WriteAtomic(disk, name, content)
	var file vfs.File
	if err == nil {
		file, err = disk.Open(name)
	}
	if err != nil {
		// The copy may have the name, and must not pass for the file that takes the writes.
		if failure := disk.Remove(name); failure != nil && !errors.Is(failure, fs.ErrNotExist) {
			s.failure = failure
		}
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.file, seg.replaced = file, append(seg.replaced, seg.file)
	return nil
}
