package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strconv"
	"strings"

	"meterline/internal/storage/vfs"
)

// segment is one file: the log from position start to the next file's start.
type segment struct {
	start      int64
	size       int64 // of the file, padding included
	file       vfs.File
	wasReserve bool
	// salvager is how Open reads it.
	salvager vfs.Salvager
	// replaced are its earlier files, deleted from outside. A read may still be using one.
	replaced []vfs.File
}

func (s *segment) close() error {
	for _, file := range s.replaced {
		_ = file.Close() // It has no name.
	}
	return s.file.Close()
}

// folder is where the segments are.
type folder struct {
	fs  vfs.FS
	dir string
}

// segmentSuffix is not .log, which people and their scripts take for text that can be deleted.
const segmentSuffix = ".wal"

func segmentName(start int64) string { return fmt.Sprintf("%016x%s", start, segmentSuffix) }

func (f folder) path(start int64) string { return path.Join(f.dir, segmentName(start)) }

// openAll returns the segments in order, even with an error, for the caller to
// close. Other files are left alone.
func (f folder) openAll() ([]*segment, error) {
	names, err := f.fs.List(f.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var segments []*segment
	for _, name := range names {
		start, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 62)
		if err != nil || name != segmentName(int64(start)) {
			continue
		}
		s := &segment{start: int64(start)}
		if s.file, err = f.fs.Open(f.path(s.start)); err != nil {
			return segments, err
		}
		segments, s.salvager.File = append(segments, s), s.file
		if s.size, err = s.file.Size(); err != nil {
			return segments, err
		}
	}
	return segments, nil
}

// create makes an empty segment with a durable name.
func (f folder) create(start int64) (*segment, error) {
	file, err := f.fs.Create(f.path(start))
	if err != nil {
		return nil, err
	}
	if err := f.fs.SyncDir(f.dir); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &segment{start: start, file: file}, nil
}

// put durably makes or replaces a segment's file, in one step.
func (f folder) put(start int64, content []byte) (vfs.File, error) {
	if err := vfs.WriteAtomic(f.fs, f.path(start), content); err != nil {
		return nil, err
	}
	return f.fs.Open(f.path(start))
}

// removeDrafts deletes what a crash has left of a put, since no purge would find it.
func (f folder) removeDrafts() error {
	names, err := f.fs.List(f.dir)
	for _, name := range names {
		if strings.HasSuffix(name, vfs.TempSuffix) {
			err = errors.Join(err, f.fs.Remove(path.Join(f.dir, name)))
		}
	}
	return err
}

func (f folder) remove(s *segment) error {
	if err := f.fs.Remove(f.path(s.start)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func closeAll(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.close())
	}
	return err
}
