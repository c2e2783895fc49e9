package csvimport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

// spoolBytes is how much a spool writes at a time.
const spoolBytes = 256 << 10

// spool is a sequence of bytes that moves to a temporary file as it grows.
// A failure to write shows only on reading, since most spools are never read.
type spool struct {
	// recent is the caller's to append to, and follows what the file has.
	recent []byte
	// older may be on its way to the file, in which case writing is set.
	older   []byte
	writing chan error
	file    *os.File
	size    int64
	err     error
}

// spill is to be called after appending.
func (s *spool) spill() {
	if len(s.recent) < spoolBytes {
		return
	}
	if s.await(); s.file == nil && s.err == nil {
		if s.file, s.err = os.CreateTemp("", "meterline-import-"); s.err == nil {
			_ = os.Remove(s.file.Name()) // so that not even a kill leaves it behind
		}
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
		_ = s.file.Close()
		_ = os.Remove(s.file.Name()) // for systems that keep an open file's name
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

const entryBytes = 36

// add appends an entry and, after it, any names.
func (s *spool) add(e entry, names ...string) {
	order := binary.LittleEndian
	s.recent = order.AppendUint64(order.AppendUint64(order.AppendUint64(order.AppendUint64(s.recent, e.series), uint64(e.time)), e.bits), uint64(e.line))
	s.recent = order.AppendUint32(s.recent, e.feeder)
	for _, name := range names {
		s.recent = append(append(s.recent, name...), 0) // which no name holds
	}
	s.spill()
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
	for order := binary.LittleEndian; ; {
		b, err := in.Peek(entryBytes)
		if len(b) == 0 && err == io.EOF {
			return nil
		} else if err != nil {
			return failed(err)
		}
		e := entry{order.Uint64(b), order.Uint32(b[32:]), int64(order.Uint64(b[8:])), order.Uint64(b[16:]), int(order.Uint64(b[24:]))}
		_, _ = in.Discard(entryBytes) // they are in the buffer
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
