// Package chunk lays out blocks with their series keys, the same way in a
// segment file and in a scan reply, so that stored bytes can be sent as they are.
//
// A chunk is records in key order. A record is the length of a series key as a
// uvarint, the key, and a block. Length 0 repeats the series of the record before.
package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// ErrMalformed reports bytes that are not a chunk.
var ErrMalformed = errors.New("malformed chunk")

// AppendHeader appends what goes before a block. A nil series means the same as before.
func AppendHeader(dst, series []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(series))), series...)
}

// Reader steps through a chunk without copying it. It checks framing only:
// checksums and order are the caller's to check.
type Reader struct {
	rest   []byte
	series []byte
	block  block.Block
	err    error
}

// NewReader returns a Reader placed before the first record.
func NewReader(chunk []byte) Reader { return Reader{rest: chunk} }

// Next moves to the next record. It returns false at the end or on an error.
func (r *Reader) Next() bool {
	if len(r.rest) == 0 {
		return false
	}
	length, start := uint64(r.rest[0]), 1
	if length >= 0x80 {
		length, start = binary.Uvarint(r.rest)
	}
	if start <= 0 || length > keys.MaxSeriesLength || int(length) > len(r.rest)-start {
		return r.fail(errors.New("bad series length"))
	}
	end := start + int(length)
	if length > 0 {
		r.series = r.rest[start:end:end]
	} else if r.series == nil {
		return r.fail(errors.New("the first record names no series"))
	}
	if size := block.UsualSize(r.rest[end:]); size > 0 {
		r.block, r.rest = r.rest[end:end+size], r.rest[end+size:]
		return true
	}
	var err error
	if r.block, r.rest, err = block.Cut(r.rest[end:]); err != nil {
		return r.fail(err)
	}
	return true
}

// Endings is a set of bytes, with which the series that are wanted end.
type Endings [4]uint64

// EndingsOf returns those of some channels. It reports false if a series may end with any byte.
func EndingsOf(channels []string) (e Endings, ok bool) {
	for _, channel := range channels {
		if channel == "" {
			return e, false
		}
		last := channel[len(channel)-1]
		e[last>>6] |= 1 << (last & 63)
	}
	return e, len(channels) > 0
}

// PassOver goes quickly past the next series that have none of the endings, but never past the chunk's last. Next must follow.
func (r *Reader) PassOver(wanted *Endings) {
	rest, from := r.rest, 0
	for at := 0; at < len(rest) && rest[at] < 0x80; {
		end := at + 1 + int(rest[at])
		if end > len(rest) || end == 1 {
			break
		}
		if last := rest[end-1]; end > at+1 {
			if from = at; wanted[last>>6]>>(last&63)&1 != 0 {
				break
			}
		}
		size := block.UsualSize(rest[end:])
		if size == 0 {
			break
		}
		at = end + size
	}
	r.rest = rest[from:]
}

func (r *Reader) fail(cause error) bool {
	*r = Reader{err: fmt.Errorf("%w: %w", ErrMalformed, cause)}
	return false
}

// Series returns the current record's series key, which points into the chunk.
func (r *Reader) Series() []byte { return r.series }

// Block returns the current record's block, which points into the chunk.
func (r *Reader) Block() block.Block { return r.block }

// Rest returns the bytes after the current record.
func (r *Reader) Rest() []byte { return r.rest }

// Err returns the error that stopped Next, if any.
func (r *Reader) Err() error { return r.err }
