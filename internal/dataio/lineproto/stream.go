package lineproto

import (
	"errors"
	"fmt"
	"hash/maphash"
	"strconv"
)

var errCutShort = errors.New("it has no line end and no whole timestamp, so the input may have been cut short; if it is whole, end the line")

// Stream checks a line against those before it, for input that has no length and lines that take the present time.
// A nil Stream checks nothing.
type Stream struct {
	hasLines      bool
	lastTimestamp int64
	// stamped has the line that was given the time stampedAt, by the hash of each of its series.
	stamped   map[uint64]int
	stampedAt int64
	hash      maphash.Hash
}

func (s *Stream) noteLine(timestamp int64, given bool) {
	if s == nil {
		return
	}
	if s.hasLines = true; given {
		s.lastTimestamp = timestamp
	}
}

// checkLast judges a line with no end. A lone one was likely typed so.
func (s *Stream) checkLast(l *line) error {
	if s == nil || !s.hasLines {
		return nil
	}
	if !l.hasTime || len(strconv.FormatInt(l.timestamp, 10)) < len(strconv.FormatInt(s.lastTimestamp, 10)) {
		return errCutShort
	}
	return nil
}

// claim refuses a point that would replace an earlier line's only because both got one time. That time must never fall.
func (s *Stream) claim(p *point, lineNumber int) error {
	if s == nil {
		return nil
	}
	if s.stamped == nil || p.time != s.stampedAt {
		s.stamped, s.stampedAt = map[uint64]int{}, p.time
	}
	s.hash.Reset()
	for _, name := range [...][]byte{p.feeder, p.meter, p.channel} {
		_, _ = s.hash.Write(name)
		_ = s.hash.WriteByte(0)
	}
	series := s.hash.Sum64()
	if first, taken := s.stamped[series]; taken && first != lineNumber {
		return fmt.Errorf("with no timestamp, %.64q would replace the reading of line %d, which got the same time; add timestamps", p.channel, first)
	}
	s.stamped[series] = lineNumber
	return nil
}
