package history

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

const (
	version = 3

	// The manifest is written last, so that a record with calls missing cannot be opened.
	manifestFile  = "manifest.json"
	writesFile    = "writes.gob.zst"
	readsFile     = "reads.gob.zst"
	layoutsFile   = "layouts.gob.zst"
	erasuresFile  = "erasures.gob.zst"
	exchangesFile = "exchanges.gob.zst"
	// FaultsFile holds one Fault a line in JSON, so that any fault driver can write it.
	FaultsFile = "faults.jsonl"
)

type manifest struct {
	Version int       `json:"version"`
	Epoch   time.Time `json:"epoch"`
	Billing IDs       `json:"billing,omitempty"`
}

// Writer makes a record in a folder. It is safe for concurrent use, and reports errors at Close.
type Writer struct {
	Writes    Stream[Write]
	Reads     Stream[Read]
	Layouts   Stream[Layout]
	Faults    Stream[Fault]
	Erasures  Stream[Erasure]
	Exchanges Stream[Exchange]
	// Billing is set for a billing run.
	Billing IDs

	dir   string
	epoch time.Time
}

// Create starts a record in a folder that holds none.
func Create(dir string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	w := &Writer{dir: dir, epoch: time.Now()}
	err := errors.Join(
		w.Writes.create(dir, writesFile), w.Reads.create(dir, readsFile),
		w.Layouts.create(dir, layoutsFile), w.Faults.create(dir, FaultsFile),
		w.Erasures.create(dir, erasuresFile), w.Exchanges.create(dir, exchangesFile))
	return w, err
}

// Elapsed reads the record's clock.
func (w *Writer) Elapsed() time.Duration { return time.Since(w.epoch) }

// Now is Elapsed as a wall time, unmoved by changes to the system's clock.
func (w *Writer) Now() time.Time { return w.epoch.Add(w.Elapsed()) }

// Close finishes the record. Every call must have been added.
func (w *Writer) Close() error {
	if err := errors.Join(w.Writes.close(), w.Reads.close(), w.Layouts.close(), w.Faults.close(), w.Erasures.close(), w.Exchanges.close()); err != nil {
		return err
	}
	text, err := json.Marshal(manifest{Version: version, Epoch: w.epoch, Billing: w.Billing})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(w.dir, manifestFile), text, 0o644)
}

// Stream is one file of a record.
type Stream[T any] struct {
	mu      sync.Mutex
	encoder interface{ Encode(any) error }
	closers []io.Closer
	err     error
}

func (s *Stream[T]) create(dir, name string) error {
	file, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if name == FaultsFile {
		s.encoder, s.closers = json.NewEncoder(file), []io.Closer{file}
		return nil
	}
	packed, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(2))
	s.encoder, s.closers = gob.NewEncoder(packed), []io.Closer{packed, file}
	return err
}

// Add appends an item.
func (s *Stream[T]) Add(item *T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err == nil {
		s.err = s.encoder.Encode(item)
	}
}

func (s *Stream[T]) close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.closers {
		s.err = errors.Join(s.err, c.Close())
	}
	return s.err
}

// Open opens a finished record. Calls stay on disk until they are gone through.
func Open(dir string) (*History, error) {
	text, err := os.ReadFile(filepath.Join(dir, manifestFile))
	if err != nil {
		return nil, fmt.Errorf("no finished record: %w", err)
	}
	var m manifest
	if err := json.Unmarshal(text, &m); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestFile, err)
	}
	if m.Version != version {
		return nil, fmt.Errorf("the record has version %d, and this program reads version %d", m.Version, version)
	}
	h := &History{
		Epoch:   m.Epoch,
		Billing: m.Billing,
		Writes:  func(each func(*Write)) error { return unpack(dir, writesFile, each) },
		Reads:   func(each func(*Read)) error { return unpack(dir, readsFile, each) },
	}
	if text, err = os.ReadFile(filepath.Join(dir, FaultsFile)); err != nil {
		return nil, err
	}
	faults := json.NewDecoder(bytes.NewReader(text))
	faults.DisallowUnknownFields()
	return h, errors.Join(
		decodeAll(FaultsFile, faults.Decode, func(f *Fault) { h.Faults = append(h.Faults, *f) }),
		unpack(dir, erasuresFile, func(e *Erasure) { h.Erasures = append(h.Erasures, *e) }),
		unpack(dir, exchangesFile, func(e *Exchange) { h.Exchanges = append(h.Exchanges, *e) }),
		unpack(dir, layoutsFile, func(l *Layout) { h.Layouts = append(h.Layouts, *l) }))
}

func unpack[T any](dir, name string, each func(*T)) error {
	file, err := os.Open(filepath.Join(dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	unpacked, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacked.Close()
	return decodeAll(name, gob.NewDecoder(unpacked).Decode, each)
}

func decodeAll[T any](name string, decode func(any) error, each func(*T)) error {
	for {
		item := new(T)
		if err := decode(item); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		each(item)
	}
}
