package vfs

import (
	"errors"
	"io"
	"syscall"
)

const (
	sectorBytes = 4 << 10
	// More unreadable sectors than this are taken for a failure of the whole disk, which may pass.
	maxBadSectors = 8
	sectorTries   = 3
)

// Salvager reads a file with zeros in place of a few sectors that cannot be read, so that they count as damage
// like any other bad bytes. It fails as the file does unless the file's other sectors can be read.
type Salvager struct {
	File File
	bad  map[int64]bool
}

// Lost reports whether any zeros have stood in for a sector.
func (s *Salvager) Lost() bool { return len(s.bad) > 0 }

// ReadAt implements io.ReaderAt.
func (s *Salvager) ReadAt(p []byte, offset int64) (int, error) {
	n, failure := s.File.ReadAt(p, offset)
	if !errors.Is(failure, syscall.EIO) {
		return n, failure
	}
	for n = 0; n < len(p); {
		at := offset + int64(n)
		part := p[n:min(len(p), n+int(sectorBytes-at%sectorBytes))]
		read, err := s.insist(part, at)
		if errors.Is(err, syscall.EIO) && s.writeOff(at/sectorBytes) {
			clear(part)
		} else if err != nil {
			return n + read, err
		}
		n += len(part)
	}
	return n, nil
}

func (s *Salvager) insist(p []byte, offset int64) (n int, err error) {
	for range sectorTries {
		if n, err = s.File.ReadAt(p, offset); !errors.Is(err, syscall.EIO) {
			break
		}
	}
	return n, err
}

// writeOff reports whether a sector that has just failed is alone in that: some sector near it must read now.
func (s *Salvager) writeOff(sector int64) bool {
	if !s.bad[sector] && len(s.bad) == maxBadSectors {
		return false
	}
	for near := sector + maxBadSectors; near >= max(sector-maxBadSectors, 0); near-- {
		if n, _ := s.File.ReadAt(make([]byte, 1), near*sectorBytes); n > 0 && near != sector {
			if s.bad == nil {
				s.bad = map[int64]bool{}
			}
			s.bad[sector] = true
			return true
		}
	}
	return false
}

// Salvage is ReadFile by way of a Salvager.
func Salvage(disk FS, name string) ([]byte, error) {
	return readFile(disk, name, func(f File) io.ReaderAt { return &Salvager{File: f} })
}
