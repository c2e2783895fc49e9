package route

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A query in key order has read the whole empty feeder before it asks for another, so a reading that moves meanwhile can only come twice.
// It therefore remembers the times that it has given with no feeder. A named feeder's point at one of those was written during the query, and is left out.
// Last readings and summaries need a mender for that. Without one, a summary is sure unless a series has the same bucket both ways.

// maxGivenBytes bounds that memory. A series takes about 60 bytes, and a point up to two more unless its times are even.
const maxGivenBytes = 32 << 20

// given is the times of the empty feeder's points or buckets in an answer so far.
type given struct {
	// records has for each run its meter and channel, counted, and a block of its times.
	records []byte
	starts  []uint32
	// unsure means that a reading may have come twice, if any has moved.
	unsure bool

	times, rowTimes []int64
	values          []float64
}

// newGiven returns nil for a request whose answer it could not vouch for.
func newGiven(request *Request) *given {
	if spec := request.Digest; request.Looked != nil || spec != nil && spec.Kind != digest.Summaries && !request.mends() {
		return nil
	}
	return new(given)
}

// sure reports whether the answer so far has no reading twice.
func (g *given) sure(q *Query) bool {
	// Beside a gap a copy may be one that was replaced before the query began.
	return g != nil && !g.unsure && !q.draining && len(q.gaps) == 0 && q.idRule.joins()
}

func withoutFeeder(series []byte) []byte { return series[len(keys.FirstID(series)):] }

// pass takes the next run of the query's points, and reports whether any is left.
func (g *given) pass(q *Query, series []byte, run *Columns) bool {
	if !g.sure(q) {
		return true
	}
	if run.Feeder == "" {
		g.add(withoutFeeder(series), run.Times)
		return true
	}
	g.each(withoutFeeder(series), run.Times[0], run.Times[len(run.Times)-1], func(earlier []int64) {
		kept := 0
		for i, at := range run.Times {
			if _, repeats := slices.BinarySearch(earlier, at); !repeats {
				run.Times[kept], run.Values[kept], kept = at, run.Values[i], kept+1
			}
		}
		run.Times, run.Values = run.Times[:kept], run.Values[:kept]
	})
	return len(run.Times) > 0
}

// within returns the first and last time that has been given of a series' meter and channel, with from <= time < to.
func (g *given) within(q *Query, series []byte, from, to int64) (first, last int64, found bool) {
	if !g.sure(q) {
		return 0, 0, false
	}
	first = to
	g.each(withoutFeeder(series), from, to-1, func(times []int64) {
		i, _ := slices.BinarySearch(times, from)
		if j, _ := slices.BinarySearch(times, to); i < j {
			first, last = min(first, times[i]), times[j-1]
		}
	})
	return first, last, first < to
}

// passRows is pass for a summary that has no mender.
func (g *given) passRows(q *Query, part *Part) {
	if !g.sure(q) || q.mender != nil || len(part.Rows) == 0 {
		return
	}
	g.rowTimes = g.rowTimes[:0]
	for i := range part.Rows {
		g.rowTimes = append(g.rowTimes, part.Rows[i].Start)
	}
	if part.Feeder == "" {
		g.add(withoutFeeder(q.all.series), g.rowTimes)
		return
	}
	g.each(withoutFeeder(q.all.series), g.rowTimes[0], g.rowTimes[len(g.rowTimes)-1], func(earlier []int64) {
		for _, at := range g.rowTimes {
			_, repeats := slices.BinarySearch(earlier, at)
			g.unsure = g.unsure || repeats
		}
	})
}

var noValues [block.MaxPoints]float64

func (g *given) add(name []byte, times []int64) {
	for some := range slices.Chunk(times, block.MaxPoints) {
		g.starts = append(g.starts, uint32(len(g.records)))
		g.records = append(binary.LittleEndian.AppendUint16(g.records, uint16(len(name))), name...)
		g.records = block.Append(g.records, some, noValues[:len(some)])
	}
	if len(g.records)+4*len(g.starts) > maxGivenBytes {
		*g = given{unsure: true}
	}
}

func (g *given) record(i int) (name []byte, times block.Block) {
	end := len(g.records)
	if i+1 < len(g.starts) {
		end = int(g.starts[i+1])
	}
	record := g.records[g.starts[i]:end]
	nameEnd := 2 + binary.LittleEndian.Uint16(record)
	return record[2:nameEnd], record[nameEnd:]
}

// each visits those ascending times of a meter's channel that may lie from first to last.
func (g *given) each(name []byte, first, last int64, visit func(times []int64)) {
	for i := sort.Search(len(g.starts), func(i int) bool {
		other, times := g.record(i)
		if order := bytes.Compare(other, name); order != 0 {
			return order > 0
		}
		_, end := times.Times()
		return end >= first
	}); i < len(g.starts); i++ {
		other, times := g.record(i)
		if start, _ := times.Times(); start > last || !bytes.Equal(other, name) {
			return
		}
		g.times, g.values, _ = times.Decode(g.times[:0], g.values[:0]) // it was made here
		visit(g.times)
	}
}
