package digest

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"slices"

	"meterline/internal/block"
	"meterline/internal/keys"
)

// A frame's body is a version byte, records, and a checksum. A record is a key
// and some rows. docs/summaries.md gives every byte.
const (
	version      = 1
	rowBytes     = 7 * 8
	checksumSize = 4
	// totalTag begins the key of a channel's totals. No series key begins so.
	totalTag = 0xff
)

var (
	castagnoli   = crc32.MakeTable(crc32.Castagnoli)
	errMalformed = errors.New("malformed digest")
)

func appendRecord(dst, key []byte, rows []Row) []byte {
	dst = append(binary.AppendUvarint(dst, uint64(len(key))), key...)
	dst = binary.AppendUvarint(dst, uint64(len(rows)))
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
	return dst
}

func seal(body []byte) []byte {
	return binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))
}

// Reader steps through the records of a body that has passed Check.
type Reader struct {
	rest, key, rows []byte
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
		r.key, r.rest = key, rest
	}
	return ok
}

func cutCounted(b []byte, itemBytes int) (items, rest []byte, ok bool) {
	n, width := binary.Uvarint(b)
	if width <= 0 || n > uint64((len(b)-width)/itemBytes) {
		return nil, nil, false
	}
	end := width + int(n)*itemBytes
	return b[width:end], b[end:], true
}

// Series returns the current record's key, which points into the body.
func (r *Reader) Series() []byte { return r.key }

// Total returns the channel if the current record holds totals, and not a series.
func (r *Reader) Total() (channel []byte, ok bool) { return bytes.CutPrefix(r.key, []byte{totalTag}) }

// AppendRows appends the current record's rows.
func (r *Reader) AppendRows(dst []Row) []Row {
	dst = slices.Grow(dst, len(r.rows)/rowBytes)
	for rest := r.rows; len(rest) > 0; rest = rest[rowBytes:] {
		in := (*[rowBytes]byte)(rest)
		float := func(at int) float64 { return math.Float64frombits(binary.LittleEndian.Uint64(in[at:])) }
		dst = append(dst, Row{int64(binary.LittleEndian.Uint64(in[0:])), block.Summary{
			Count: int(binary.LittleEndian.Uint64(in[8:])),
			Min:   float(16), Max: float(24), Sum: float(32), First: float(40), Last: float(48),
		}})
	}
	return dst
}

// Check reports whether body is a sound digest of the given kind, of series that meet covered.
func Check(body []byte, kind Kind, covered keys.Span) error {
	end := len(body) - checksumSize
	if end < 1 || crc32.Checksum(body[:end], castagnoli) != binary.LittleEndian.Uint32(body[end:]) {
		return fmt.Errorf("%w: checksum mismatch", errMalformed)
	}
	if body[0] != version {
		return fmt.Errorf("digest version %d is unknown: the node may be newer than this client", body[0])
	}
	var previous []byte
	r := NewReader(body)
	for r.Next() {
		_, _, _, sound := keys.Cut(r.key)
		sound = sound && covered.Start.Series <= string(r.key) && string(r.key) <= covered.End.Series
		if _, total := r.Total(); total {
			sound = kind == Totals
		}
		if !sound || bytes.Compare(previous, r.key) >= 0 || kind.Lists() != (len(r.rows) == 0) || !ascending(r.rows) {
			return fmt.Errorf("%w: a bad record for %q", errMalformed, r.key)
		}
		previous = r.key
	}
	if len(r.rest) > 0 {
		return errMalformed
	}
	return nil
}

// ascending reports whether encoded rows are in time order, with none empty.
func ascending(rows []byte) bool {
	number := func(at int) int64 { return int64(binary.LittleEndian.Uint64(rows[at:])) }
	for at := 0; at < len(rows); at += rowBytes {
		if number(at+8) <= 0 || at > 0 && number(at) <= number(at-rowBytes) {
			return false
		}
	}
	return true
}
