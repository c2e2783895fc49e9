package digest

import (
	"bytes"
	"encoding/binary"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// MaxNames bounds each list of meters or series that travels in a Spec.
const MaxNames = 1 << 16

// maxShared bounds those that one call names.
const maxShared = 1 << 12

func (s *Steps) within(span keys.Span) *Steps {
	if s == nil {
		return nil
	}
	within := *s
	if within.Shared.Keys = metersWithin(s.Shared.Keys, span); len(within.Shared.Keys) > maxShared {
		within.Shared = SeriesSet{All: true}
	}
	return &within
}

func (s *Spec) takesSteps() bool {
	return s.Kind == Stepped || s.Kind == Latest || s.Kind == Totals && s.Group == EachMeter
}

// Stepper is the keeper's half of some Steps. It is given a frame's readings in key order, or else the last reading or the loads of each series that the frame has whole.
type Stepper interface {
	Begin(start keys.Key)
	AddRun(r *run.Run, from, to int64) error
	AddReading(series []byte, time int64, value float64)
	AddLoads(series []byte, loads []Load)
	// Size is as Builder.Size.
	Size() int
	// End returns the frame's entries, which are valid until Begin.
	End(end keys.Key) []byte
}

// StepWith gives the builder what it needs for a spec that has Steps.
func (b *Builder) StepWith(s Stepper) {
	// Where exchanges are left out, the client adds up some series of a frame, so that no group here is sure to be whole.
	if b.stepper = s; b.spec.Exchanges.LeftOutFrom == "" {
		b.totaler.stepper = s
	}
}

// appendEntries puts a stepper's entries after a sealed body, with their length and a checksum of all.
func appendEntries(body, entries []byte) []byte {
	return seal(binary.LittleEndian.AppendUint32(append(body, entries...), uint32(len(entries))))
}

// CutEntries takes the body of a frame whose spec has Steps apart.
func CutEntries(both []byte) (body, entries []byte, err error) {
	end := len(both) - 4 - checksumSize
	if end < 0 || !isSealed(both) {
		return nil, nil, errChecksum
	}
	size := binary.LittleEndian.Uint32(both[end:])
	if uint64(size) > uint64(end) {
		return nil, nil, errMalformed
	}
	return both[:end-int(size)], both[end-int(size) : end], nil
}

// sharer picks the directory entries of meters that have several. It keeps a frame's first and last too, whose meters may go on in others.
type sharer struct {
	// last is the entry before, if the frame has had one.
	last []byte
	sent bool
}

func (s *sharer) add(body, entry []byte) []byte {
	first := len(s.last) == 0
	again := !first && bytes.HasPrefix(entry, keys.FirstID(s.last))
	if again {
		body = s.end(body)
	}
	if s.last, s.sent = append(s.last[:0], entry...), first || again; s.sent {
		body = appendRecord(body, entry, nil)
	}
	return body
}

func (s *sharer) end(body []byte) []byte {
	if len(s.last) > 0 && !s.sent {
		body = appendRecord(body, s.last, nil)
	}
	s.last = s.last[:0]
	return body
}
