package wal

import (
	"fmt"
	"io"
	"slices"

	"meterline/internal/storage/vfs"
)

// Audit writes again the files that have been deleted or replaced from outside, and returns their names.
// Such a file can still be read, written and synced, so nothing else would show that the next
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
	for _, seg := range segments {
		if err := s.checkLength(seg); err != nil {
			return nil, err
		}
		if named, err := s.fileOf(seg).Named(); err != nil {
			return nil, err
		} else if !named {
			missing = append(missing, seg)
		}
	}
	return missing, nil
}

func (s *stream) fileOf(seg *segment) vfs.File {
	s.mu.Lock()
	defer s.mu.Unlock()
	return seg.file
}

// checkLength fails if a file has been cut short. The next Open would take that for a torn tail, so it is noted.
func (s *stream) checkLength(seg *segment) error {
	s.mu.Lock()
	file, written := seg.file, seg.size
	s.mu.Unlock()
	size, err := file.Size()
	if err != nil || size >= written {
		return err
	}
	if err := s.folder.noteDamage(); err != nil {
		return err
	}
	return fmt.Errorf("%w: %s was cut short while in use", ErrCorrupt, s.folder.path(seg.start))
}

// checkNames fails unless the next Open would find every file that is still needed. It needs syncing, which keeps those from being cleaned.
func (s *stream) checkNames() error {
	var edition vfs.Edition
	if editor, ok := s.folder.fs.(vfs.Editor); ok {
		edition = editor.Edition(s.folder.dir)
	}
	if edition != (vfs.Edition{}) && edition == s.checked {
		return nil
	}
	s.mu.Lock()
	live := s.segments[max(s.segmentAfter(s.keep)-1, 0):]
	s.mu.Unlock()
	for _, seg := range live {
		if named, err := seg.file.Named(); err != nil {
			return err
		} else if !named {
			return fmt.Errorf("%w: %s", ErrDetached, s.folder.path(seg.start))
		}
	}
	s.checked = edition
	return nil
}

func (s *stream) restore(seg *segment) error {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.cleaning.Lock()
	defer s.cleaning.Unlock()
	if s.failure != nil || !slices.Contains(s.segments, seg) {
		return s.failure
	}
	content := make([]byte, seg.size)
	if _, err := io.ReadFull(io.NewSectionReader(seg.file, 0, seg.size), content); err != nil {
		return err
	}
	if err := s.folder.fs.Mkdir(s.folder.dir); err != nil {
		return err
	}
	file, err := s.folder.put(seg.start, content)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	seg.file, seg.replaced = file, append(seg.replaced, seg.file)
	return nil
}
