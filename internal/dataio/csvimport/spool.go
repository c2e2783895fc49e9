package csvimport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"meterline/internal/base/scratch"
)

// spoolBytes is how much a spool writes at a time.
const spoolBytes = 512 << 10

// spool is a sequence of entries that moves to a temporary file as it grows.
// A failure to write shows only on reading, since most spools are never read.
type spool struct {
	// recent follows what the file has, and ends with last, whose value is not kept.
	recent []byte
	last   entry
	// older may be on its way to the file, in which case writing is set.
	older   []byte
	writing chan error
	file    *os.File
	size    int64
	err     error
}

func (s *spool) spill() {
	if s.await(); s.file == nil && s.err == nil {
		s.file, s.err = scratch.File()
	}
	s.size, s.older, s.recent = s.size+int64(len(s.recent)), s.recent, s.older[:0]
	if s.err == nil {
		s.writing = make(chan error, 1)
		go func() {
			_, err := s.file.Write(s.older)
			s.writing <- err
		}()
	}
}

// await gives a full disk its room back at once.
func (s *spool) await() {
	if s.writing != nil {
		s.err = <-s.writing
		if s.writing = nil; s.err != nil {
			s.close()
		}
	}
}

func (s *spool) close() {
	if s.await(); s.file != nil {
		scratch.Discard(s.file)
		s.file = nil
	}
}

// entry is one point, with hashes in place of its names.
type entry struct {
	// series stands for the meter and the channel. feeder is zero if there is none.
	series uint64
	feeder uint32
	time   int64
	bits   uint64
	line   int
}

// An entry is stored as a byte of these flags, its value, and the fields that the entry before it does not imply.
const (
	newSeries = 1 << iota
	newTime
	nextLine
	otherLine

	maxEntryBytes = 1 + 8 + 12 + 8 + 8
)

// add appends an entry and, after it, any names.
func (s *spool) add(e *entry, names ...string) {
	order, start := binary.LittleEndian, len(s.recent)
	b, flags := order.AppendUint64(append(s.recent, 0), e.bits), byte(0)
	if e.series != s.last.series || e.feeder != s.last.feeder {
		b, flags = order.AppendUint32(order.AppendUint64(b, e.series), e.feeder), newSeries
	}
	if e.time != s.last.time {
		b, flags = order.AppendUint64(b, uint64(e.time)), flags|newTime
	}
	if e.line == s.last.line+1 {
		flags |= nextLine
	} else if e.line != s.last.line {
		b, flags = order.AppendUint64(b, uint64(e.line)), flags|otherLine
	}
	b[start] = flags
	s.recent, s.last.series, s.last.feeder, s.last.time, s.last.line = b, e.series, e.feeder, e.time, e.line
	for _, name := range names {
		s.recent = append(append(s.recent, name...), 0) // which no name holds
	}
	if len(s.recent) >= spoolBytes {
		s.spill()
	}
}

// each visits the entries in order, and fills names for each, which must be as many as were added.
func (s *spool) each(names []string, visit func(entry) error) error {
	failed := func(err error) error {
		return fmt.Errorf("the rows are out of order, and checking them for clashes takes temporary files: %w; set TMPDIR to a folder with room", err)
	}
	if s.await(); s.err != nil {
		return failed(s.err)
	}
	in := bufio.NewReaderSize(io.MultiReader(io.NewSectionReader(s.file, 0, s.size), bytes.NewReader(s.recent)), blockBytes)
	for e := (entry{}); ; {
		b, err := in.Peek(maxEntryBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return failed(err)
		} else if len(b) == 0 {
			return nil
		}
		_, _ = in.Discard(e.advance(b)) // they are in the buffer
		for i := range names {
			name, err := in.ReadSlice(0)
			if err != nil {
				return failed(err)
			}
			if name = name[:len(name)-1]; names[i] != string(name) {
				names[i] = string(name)
			}
		}
		if err := visit(e); err != nil {
			return err
		}
	}
}

// advance turns e into the entry that follows it, and returns that one's size.
func (e *entry) advance(stored []byte) int {
	order, flags := binary.LittleEndian, stored[0]
	b := stored[9:]
	e.bits = order.Uint64(stored[1:])
	if flags&newSeries != 0 {
		e.series, e.feeder, b = order.Uint64(b), order.Uint32(b[8:]), b[12:]
	}
	if flags&newTime != 0 {
		e.time, b = int64(order.Uint64(b)), b[8:]
	}
	if flags&nextLine != 0 {
		e.line++
	} else if flags&otherLine != 0 {
		e.line, b = int(order.Uint64(b)), b[8:]
	}
	return len(stored) - len(b)
}
