package target

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/zstd"

	"meterline/internal/lab/bench/workload"
)

// The peer's native export is 16 bytes that repeat the window, then a name and
// a block in turn, each behind a big-endian 32-bit length.
//
//	name:  channel, then each label and its value; every string ends with byte 1
//	block: first time, last time, first value   zigzag varints; times in ms
//	       rows                                 uvarint
//	       exponent                             zigzag varint; values are n * 10^exponent
//	       time coding, value coding, precision one byte each
//	       times, values                        each behind a uvarint length
//
// A column lists what follows its first number, in one of these codings.
const (
	zippedSecondSteps = 1
	oneStep           = 2
	constant          = 3
	zippedSteps       = 4
	secondSteps       = 5
	plainSteps        = 6
)

// Bounds on what a reply may make us allocate, far above the peer's own.
const maxNativeBytes, maxNativeRows = 4 << 20, 1 << 17

var unzipper, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxNativeBytes))

func decodeNative(body io.Reader, w window) error {
	s := newScratch(body)
	defer scratches.Put(s)
	if _, err := s.in.Discard(16); err != nil {
		return err
	}
	for {
		if _, err := s.in.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.readSized(); err != nil {
			return err
		}
		series, err := parseNativeName(s.raw)
		if err != nil {
			return err
		}
		if err := s.readSized(); err != nil {
			return err
		}
		if !s.decodeNativeBlock(s.raw) {
			return garbled("a block of meter %d cannot be decoded", series.Meter)
		}
		w.addMillis(series, s.times, s.values)
	}
}

func (s *scratch) readSized() error {
	header, err := s.in.Peek(4)
	if err != nil {
		return err
	}
	size := int(binary.BigEndian.Uint32(header))
	if size > maxNativeBytes {
		return garbled("a record of %d bytes", size)
	}
	_, _ = s.in.Discard(len(header))
	s.raw = slices.Grow(s.raw[:0], size)[:size]
	_, err = io.ReadFull(s.in, s.raw)
	return err
}

func parseNativeName(name []byte) (workload.Series, error) {
	next := func() (word []byte) {
		word, name, _ = bytes.Cut(name, []byte{1})
		return word
	}
	var feeder, meter []byte
	channel := next()
	for len(name) > 0 {
		switch label, value := next(), next(); string(label) {
		case "feeder":
			feeder = value
		case "meter":
			meter = value
		}
	}
	return parseSeries(feeder, meter, channel)
}

// cursor reads a block's fields. After a failure it yields zeros.
type cursor struct {
	rest   []byte
	failed bool
}

func (c *cursor) unsigned() uint64 {
	n, size := binary.Uvarint(c.rest)
	c.failed, c.rest = c.failed || size <= 0, c.rest[max(size, 0):]
	return n
}

func (c *cursor) signed() int64 { return unzigzag(c.unsigned()) }

func unzigzag(n uint64) int64 { return int64(n>>1) ^ -int64(n&1) }

func (c *cursor) take(size uint64) (field []byte) {
	if size > uint64(len(c.rest)) {
		c.failed = true
		return nil
	}
	field, c.rest = c.rest[:size], c.rest[size:]
	return field
}

func (s *scratch) decodeNativeBlock(block []byte) bool {
	c := cursor{rest: block}
	firstTime, _, firstValue := c.signed(), c.signed(), c.signed()
	rows, exponent, codings := c.unsigned(), c.signed(), c.take(3)
	times := c.take(c.unsigned())
	values := c.take(c.unsigned())
	if c.failed || rows == 0 || rows > maxNativeRows {
		return false
	}
	n := int(rows)
	s.times, s.ints, s.values = slices.Grow(s.times[:0], n)[:n], slices.Grow(s.ints[:0], n)[:n], slices.Grow(s.values[:0], n)[:n]
	if !s.decodeColumn(s.times, firstTime, codings[0], times) || !s.decodeColumn(s.ints, firstValue, codings[1], values) {
		return false
	}
	if exponent < 0 {
		divisor := math.Pow10(int(-exponent))
		for i, whole := range s.ints {
			s.values[i] = float64(whole) / divisor
		}
	} else {
		factor := math.Pow10(int(exponent))
		for i, whole := range s.ints {
			s.values[i] = float64(whole) * factor
		}
	}
	return true
}

func (s *scratch) decodeColumn(out []int64, first int64, coding byte, data []byte) bool {
	out[0] = first
	switch coding {
	case constant, oneStep:
		step, _ := binary.Varint(data)
		for i := range out {
			out[i] = first + int64(i)*step
		}
		return true
	case zippedSteps, zippedSecondSteps:
		var err error
		if s.unzipped, err = unzipper.DecodeAll(data, s.unzipped[:0]); err != nil {
			return false
		}
		data = s.unzipped
	case plainSteps, secondSteps:
	default:
		return false
	}
	// With second steps, each number adds to the step before. Otherwise it replaces it.
	var carry, step int64
	if coding == secondSteps || coding == zippedSecondSteps {
		carry = -1
	}
	at := 0
	for i := 1; i < len(out); i++ {
		if at >= len(data) {
			return false
		}
		// The peer's wait includes this loop, so the usual one-byte number gets a short cut.
		n, size := uint64(data[at]), 1
		if n >= 0x80 {
			if n, size = binary.Uvarint(data[at:]); size <= 0 {
				return false
			}
		}
		at += size
		step = step&carry + unzigzag(n)
		first += step
		out[i] = first
	}
	return at == len(data)
}
