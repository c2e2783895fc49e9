package digest

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A record of a total has no rows. Its payload is loads or a Part, as 64-bit words.
const (
	loadWords, shareWords, pointWords, clipWords = 7, 5, 2, 2
	// The bits of a share's second word.
	reportedBit, estimatedBit = 1, 2
	// totalTag begins the key of some loads. The rest is a series key, in which the ids that are added over are empty.
	totalTag = 0xff
)

// overflowKey is the key of the only record in a frame whose total would be more than MaxRows.
var overflowKey = []byte{totalTag, totalTag}

func appendWords(dst []byte, integers []int64, floats ...float64) []byte {
	for _, n := range integers {
		dst = binary.LittleEndian.AppendUint64(dst, uint64(n))
	}
	for _, f := range floats {
		dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(f))
	}
	return dst
}

type words []byte

func (w words) integer(i int) int64 { return int64(binary.LittleEndian.Uint64(w[8*i:])) }
func (w words) float(i int) float64 { return math.Float64frombits(uint64(w.integer(i))) }

func appendLoads(dst []byte, loads []Load) []byte {
	for _, l := range loads {
		dst = appendWords(dst, []int64{l.Start, int64(l.Count), int64(l.Estimated)}, l.Min, l.Max, l.Sum, l.Held)
	}
	return dst
}

// AppendLoads appends those of the current record, which must be a channel's totals.
func (r *Reader) AppendLoads(dst []Load) []Load {
	for w := words(r.payload); len(w) >= 8*loadWords; w = w[8*loadWords:] {
		dst = append(dst, Load{w.integer(0), int(w.integer(1)), int(w.integer(2)), w.float(3), w.float(4), w.float(5), w.float(6)})
	}
	return dst
}

func appendPart(dst []byte, p *Part) []byte {
	for _, points := range []run.Points{p.Head, p.Tail} {
		dst = appendWords(binary.AppendUvarint(dst, uint64(len(points.Times))), points.Times, points.Values...)
	}
	dst = binary.AppendUvarint(dst, uint64(len(p.blocks)))
	for _, b := range p.blocks {
		dst = append(appendWords(dst, []int64{b.from, b.to}), b.Block...)
	}
	for _, s := range p.Shares {
		var bits int64
		if s.Reported {
			bits |= reportedBit
		}
		if s.Estimated {
			bits |= estimatedBit
		}
		dst = appendWords(dst, []int64{s.Start, bits}, s.Area, s.Covered, s.Length)
	}
	return dst
}

// ReadPart sets p to the current record, which must be of a series in a total. It reports whether that is sound.
func (r *Reader) ReadPart(p *Part) bool {
	rest := r.payload
	for _, points := range []*run.Points{&p.Head, &p.Tail} {
		items, later, ok := cutCounted(rest, 8*pointWords)
		n := len(items) / (8 * pointWords)
		points.Reset()
		for i := range n {
			points.Times, points.Values = append(points.Times, words(items).integer(i)), append(points.Values, words(items).float(n+i))
		}
		if rest = later; !ok || n > pauseContext || !ascends(points.Times, func(t int64) int64 { return t }) {
			return false
		}
	}
	rest, ok := p.readBlocks(rest)
	p.Shares = p.Shares[:0]
	for w := words(rest); len(w) >= 8*shareWords; w = w[8*shareWords:] {
		bits := w.integer(1)
		p.Shares = append(p.Shares, Share{Start: w.integer(0), Reported: bits&reportedBit != 0, Estimated: bits&estimatedBit != 0, Area: w.float(2), Covered: w.float(3), Length: w.float(4)})
	}
	return ok && len(rest)%(8*shareWords) == 0 && ascends(p.Shares, func(s Share) int64 { return s.Start })
}

func (p *Part) readBlocks(b []byte) (rest []byte, ok bool) {
	n, width := binary.Uvarint(b)
	if p.blocks = p.blocks[:0]; width <= 0 {
		return nil, false
	}
	for rest = b[width:]; n > 0 && len(rest) >= 8*clipWords; n-- {
		stored, later, err := block.Cut(rest[8*clipWords:])
		from, to := words(rest).integer(0), words(rest).integer(1)
		if err != nil || stored.Verify() != nil || from > to {
			return nil, false
		}
		p.blocks, rest = append(p.blocks, clippedBlock{stored, from, to}), later
	}
	return rest, n == 0
}

func ascends[T any](list []T, time func(T) int64) bool {
	for i := 1; i < len(list); i++ {
		if time(list[i]) <= time(list[i-1]) {
			return false
		}
	}
	return true
}

// Total returns the names of a total, if the current record holds its loads and not a series.
func (r *Reader) Total() (name keys.Series, ok bool) {
	key, ok := bytes.CutPrefix(r.key, []byte{totalTag})
	if ok {
		name, _ = keys.ParseSeries(key) // checked with its frame
	}
	return name, ok
}

// Overflowed reports whether the current record stands for a total of more than MaxRows.
func (r *Reader) Overflowed() bool { return slices.Equal(r.key, overflowKey) }

// soundInTotal checks the current record of a total.
func (r *Reader) soundInTotal(covered keys.Span) bool {
	if key, total := bytes.CutPrefix(r.key, []byte{totalTag}); total {
		return r.Overflowed() || keys.CheckSeries(key) == nil && len(r.rows) == 0 && len(r.payload)%(8*loadWords) == 0
	}
	return len(r.rows) == 0 && r.within(covered) && r.ReadPart(new(Part))
}
