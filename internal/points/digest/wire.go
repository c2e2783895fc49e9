package digest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// A frame's body is a version byte, records, and a checksum. A record is a key and either
// some rows or a payload, which in summaries is a block's stored hours.
// docs/internals/formats/digest.md gives every byte.
const (
	version      = 4
	rowBytes     = 7 * 8
	checksumSize = 4
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed digest")
	errChecksum  = fmt.Errorf("%w: checksum mismatch", errMalformed)
)

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendPayloadRecord(dst, key, payload []byte) []byte {
	return appendCounted(append(appendCounted(dst, key), 0), payload)
}

func appendRecord(dst, key []byte, rows []Row) []byte {
	dst = binary.AppendUvarint(appendCounted(dst, key), uint64(len(rows)))
	at := len(dst)
	dst = slices.Grow(dst, len(rows)*rowBytes)[:at+len(rows)*rowBytes]
	for i := range rows {
		r, out := &rows[i], (*[rowBytes]byte)(dst[at+i*rowBytes:])
		binary.LittleEndian.PutUint64(out[0:], uint64(r.Start))
		binary.LittleEndian.PutUint64(out[8:], uint64(r.Count))
		for j, value := range [...]float64{r.Min, r.Max, r.Sum, r.First, r.Last} {
			binary.LittleEndian.PutUint64(out[16+8*j:], math.Float64bits(value))
		}
	}
	return appendCounted(dst, nil)
}

func seal(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

func isSealed(body []byte) bool {
	end := len(body) - checksumSize
	return end >= 1 && crc32.Checksum(body[:end], castagnoli) == binary.LittleEndian.Uint32(body[end:])
}

// Reader steps through the records of a body that has passed Check.
type Reader struct {
	rest, key, rows, payload []byte
}

// NewReader returns a Reader placed before the first record.
func NewReader(body []byte) Reader { return Reader{rest: body[1 : len(body)-checksumSize]} }

// Next moves to the next record.
func (r *Reader) Next() bool {
	key, rest, ok := cutCounted(r.rest, 1)
	if ok {
		r.rows, rest, ok = cutCounted(rest, rowBytes)
	}
	if ok {
		r.payload, rest, ok = cutCounted(rest, 1)
	}
	if ok {
		r.key, r.rest = key, rest
	}
	return ok
}

// Done reports whether no record is left.
func (r *Reader) Done() bool { return len(r.rest) == 0 }

func cutCounted(b []byte, itemBytes int) (items, rest []byte, ok bool) {
	n, width := binary.Uvarint(b)
	if width <= 0 || n > uint64((len(b)-width)/itemBytes) {
		return nil, nil, false
	}
	end := width + int(n)*itemBytes
	return b[width:end], b[end:], true
}

// Size returns the bytes of the current record.
func (r *Reader) Size() int { return len(r.key) + len(r.rows) + len(r.payload) }

// Series returns the current record's key, which points into the body.
func (r *Reader) Series() []byte { return r.key }

// usualHours is room for the hours of a block of readings 10 s apart.
const usualHours = 16

// AppendRows appends the current record's rows. Their last bucket may go on in the next record.
func (r *Reader) AppendRows(dst []Row) []Row {
	if len(r.payload) > 0 {
		hours, start := block.Hours(r.payload).Append(make([]block.Summary, 0, usualHours))
		for i, hour := range hours {
			if hour.Count > 0 {
				dst = append(dst, Row{Start: start + int64(i)*block.Hour, Summary: hour})
			}
		}
		return dst
	}
	dst = slices.Grow(dst, len(r.rows)/rowBytes)
	for rest := r.rows; len(rest) > 0; rest = rest[rowBytes:] {
		in := (*[rowBytes]byte)(rest)
		float := func(at int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(in[at:])) }
		dst = append(dst, Row{Start: int64(binary.LittleEndian.Uint64(in[0:])), Summary: block.Summary{
			Count: int(binary.LittleEndian.Uint64(in[8:])),
			Min:   float(16), Max: float(24), Sum: float(32), First: float(40), Last: float(48),
		}})
	}
	return dst
}

// Check reports whether body is a sound digest of the given kind, of series that meet covered.
func Check(body []byte, kind Kind, covered keys.Span) error {
	if !isSealed(body) {
		return errChecksum
	}
	if body[0] != version {
		return fmt.Errorf("digest version %d is unknown: the node may be newer than this client", body[0])
	}
	var previous []byte
	var reached int64
	r := NewReader(body)
	for r.Next() {
		order := bytes.Compare(previous, r.key)
		sound, last := order < 0, reached
		switch {
		case kind == Totals:
			sound = r.soundInTotal(covered) && (sound || r.key[0] == totalTag)
		case kind == Stepped:
			sound = false
		case kind == Latest:
			sound = sound && r.within(covered) && len(r.rows) == 0 && len(r.payload) == 8*pointWords
		case kind == Courses:
			sound = sound && r.within(covered) && len(r.rows) == 0 && len(r.payload) == 8*courseWords
		case kind == Stays:
			sound = sound && r.within(covered) && r.hasStays()
		case kind == Ends && len(r.rows) == 0:
			sound = sound && r.within(covered) && r.hasEnds()
		case kind == Fringes:
			sound = sound && r.within(covered) && r.hasEdges()
		case kind.Lists() || kind == Entries || kind == SharedEntries:
			sound = sound && r.within(covered) && len(r.rows)+len(r.payload) == 0
		default:
			var first int64
			first, last, sound = r.starts()
			sound = sound && r.within(covered) && (order < 0 || order == 0 && reached <= first)
		}
		if !sound {
			return fmt.Errorf("%w: a bad record for %q", errMalformed, r.key)
		}
		if r.key[0] != totalTag {
			previous, reached = r.key, last
		}
	}
	if len(r.rest) > 0 {
		return errMalformed
	}
	return nil
}

// within reports whether the current record's key is that of a series which meets covered.
func (r *Reader) within(covered keys.Span) bool {
	_, _, _, ok := keys.Cut(r.key)
	return ok && covered.Start.Series <= string(r.key) && string(r.key) <= covered.End.Series
}

// starts returns when the current record's first and last bucket begin, if it has some, in time order and with none empty.
func (r *Reader) starts() (first, last int64, ok bool) {
	if len(r.rows) == 0 {
		if rows := r.AppendRows(make([]Row, 0, usualHours)); len(rows) > 0 {
			return rows[0].Start, rows[len(rows)-1].Start, true
		}
		return 0, 0, false
	}
	number := func(at int) int64 { return int64(binary.LittleEndian.Uint64(r.rows[at:])) }
	for at := 0; at < len(r.rows); at += rowBytes {
		if number(at+8) <= 0 || at > 0 && number(at) <= number(at-rowBytes) {
			return 0, 0, false
		}
	}
	return number(0), number(len(r.rows) - rowBytes), len(r.payload) == 0
}
