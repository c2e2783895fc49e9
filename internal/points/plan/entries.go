package plan

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// What a keeper's steps send in a frame is a list of entries. Each is a kind, a series key and the rest.
// docs/internals/formats/digest.md gives every byte.
const (
	// readingsEntry is a block of readings that have passed the last step.
	readingsEntry = iota
	// rowsEntry is rows that have passed all steps but the top.
	rowsEntry
	// groupsEntry, plus the number of a stage, is one lane of that stage's unfinished groups.
	groupsEntry
	// outOfRangeEntry says that the frame's arithmetic has overflowed or underflowed. Its key is empty.
	outOfRangeEntry = groupsEntry + MaxSteps
)

var errEntry = errors.New("a keeper's groups are malformed")

func appendCounted(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

func appendFloat(dst []byte, x float64) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(x))
}

// appendTimes takes a byte for each of evenly spaced times.
func appendTimes(dst []byte, times []int64) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(times)))
	var last, step int64
	for _, t := range times {
		dst, last, step = binary.AppendVarint(dst, t-last-step), t, t-last
	}
	return dst
}

// appendSized appends a block of some points after its length, which has a fixed width so that the block is made in place.
func appendSized(dst []byte, times []int64, values []float64) []byte {
	at := len(dst)
	dst = block.Append(append(dst, 0, 0, 0, 0), times, values)
	binary.LittleEndian.PutUint32(dst[at:], uint32(len(dst)-at-4))
	return dst
}

func appendBlock(dst, series []byte, b block.Block) []byte {
	return append(binary.LittleEndian.AppendUint32(appendCounted(append(dst, readingsEntry), series), uint32(len(b))), b...)
}

func appendReadings(dst, series []byte, p run.Points) []byte {
	for at := 0; at < len(p.Times); at += block.MaxPoints {
		end := min(at+block.MaxPoints, len(p.Times))
		dst = appendSized(appendCounted(append(dst, readingsEntry), series), p.Times[at:end], p.Values[at:end])
	}
	return dst
}

func appendRows(dst, series []byte, times []int64, figures []float64) []byte {
	dst = appendTimes(appendCounted(append(dst, rowsEntry), series), times)
	for _, figure := range figures {
		dst = appendFloat(dst, figure)
	}
	return dst
}

// appendGroups empties one of stage i's tables. Its stretch, if it has one, is that of a series.
func (p *pipeline) appendGroups(dst []byte, i int, series []byte, t *table) []byte {
	for _, l := range t.lanes {
		dst = appendTimes(appendCounted(appendCounted(append(dst, byte(groupsEntry+i)), l.key), series), l.times)
		for at, c := range l.cells {
			op := p.stages[i].Measures[at%t.cells].Op
			if dst = binary.AppendUvarint(dst, uint64(c.count)); c.count > 0 && op != Count {
				dst = appendFloat(dst, c.value)
			}
			if c.count > 0 && op >= First {
				dst = appendFloat(dst, c.beside)
			}
		}
		for at := range l.tallies {
			dst = p.appendTally(dst, &l.tallies[at])
		}
	}
	t.reset()
	return dst
}

// appendTally has blocks carry the values, with their running count in place of times.
func (p *pipeline) appendTally(dst []byte, t *tally) []byte {
	slots := t.sorted()
	dst = binary.AppendUvarint(dst, uint64((len(slots)+block.MaxPoints-1)/block.MaxPoints))
	for some := range slices.Chunk(slots, block.MaxPoints) {
		p.kept.Reset()
		var count int64
		for _, s := range some {
			count += s.count
			p.kept.Times, p.kept.Values = append(p.kept.Times, count), append(p.kept.Values, s.value)
		}
		dst = appendSized(dst, p.kept.Times, p.kept.Values)
	}
	return dst
}

// entries reads them. It yields zeros once it is bad, so that callers need check only now and then.
type entries struct {
	rest []byte
	bad  bool
}

func (e *entries) require(sound bool) bool {
	if !sound {
		e.rest, e.bad = nil, true
	}
	return !e.bad
}

func (e *entries) take(n uint64) (b []byte) {
	if e.require(n <= uint64(len(e.rest))) {
		b, e.rest = e.rest[:n], e.rest[n:]
	}
	return b
}

func (e *entries) count() uint64 {
	n, width := binary.Uvarint(e.rest)
	if !e.require(width > 0 && n <= math.MaxInt64) {
		return 0
	}
	e.rest = e.rest[width:]
	return n
}

func (e *entries) float() float64 {
	if b := e.take(8); !e.bad {
		return math.Float64frombits(binary.LittleEndian.Uint64(b))
	}
	return 0
}

func isSeries(key []byte) bool {
	_, _, _, ok := keys.Cut(key)
	return ok && key[0] == keys.SpacePoints
}

// head reads an entry's kind and key.
func (e *entries) head() (kind int, series []byte) {
	kind, series = int(e.count()), e.take(e.count())
	e.require(isSeries(series))
	return kind, series
}

func (e *entries) appendTimes(times []int64) []int64 {
	var last, step int64
	for n := e.count(); n > 0; n-- {
		change, width := binary.Varint(e.rest)
		if !e.require(width > 0) {
			break
		}
		e.rest, step = e.rest[width:], step+change
		last += step
		times = append(times, last)
	}
	return times
}

func (e *entries) appendFigures(figures []float64, n int) []float64 {
	for ; n > 0 && !e.bad; n-- {
		figures = append(figures, e.float())
	}
	return figures
}

func (e *entries) block() block.Block {
	if size := e.take(4); !e.bad {
		return e.take(uint64(binary.LittleEndian.Uint32(size)))
	}
	return nil
}

// points replaces p by those of the next block.
func (e *entries) points(p *run.Points) {
	p.Reset()
	b := e.block()
	e.require(len(b) > 0 && b.Verify() == nil && p.Append(&run.Run{Block: b}) == nil)
}
