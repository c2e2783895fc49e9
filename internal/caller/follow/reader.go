package follow

import (
	"slices"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store/prefetch"
)

// A reader fetches up to fetchSeries series or about fetchPoints points at a time, which stay in the processor's cache.
const fetchSeries, fetchPoints = 64, 1024

// fetchAhead is how many series ahead the processor is told to load.
const fetchAhead = 6

// Run is from one to block.MaxPoints points of one series.
type Run struct {
	Meter, Channel string
	Times          []int64
	Values         []float64
}

// Reader yields a selection of a copy in key order. Its caller may be slow, and may
// write to what it is given, so it copies points out and holds no lock between calls.
type Reader struct {
	copy *Copy
	sel  keys.Selection
	// last is the key of the last series that was looked at, and at its place then, plus one.
	last           string
	at             int
	oneMeter, done bool

	runs   []Run
	next   int
	times  []int64
	values []float64
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Read starts a reader. The selection's span is the feeder's or a meter's, and its window begins no sooner than the copy.
func (c *Copy) Read(sel keys.Selection) *Reader {
	r := readers.Get().(*Reader)
	*r = Reader{copy: c, sel: sel, oneMeter: keys.OneMeter(sel.Span), runs: r.runs[:0], times: r.times, values: r.values}
	return r
}

// Next returns nil at the end. A run is valid until the next call.
func (r *Reader) Next() *Run {
	for r.next == len(r.runs) {
		if r.done {
			return nil
		}
		r.fetch()
	}
	r.next++
	return &r.runs[r.next-1]
}

func (r *Reader) fetch() {
	r.copy.mu.RLock()
	defer r.copy.mu.RUnlock()
	all, sel := r.copy.series, &r.sel
	if r.at == 0 {
		r.at = seek(all, sel.Span.Start.Series)
	} else if all[r.at-1].key != r.last {
		r.at = seek(all, r.last) + 1
	}
	rest := all[r.at:]
	if r.oneMeter {
		rest = rest[:seek(rest, sel.Span.End.Series)]
	}
	decoding := len(rest) > 0 && len(rest[0].blocks) > 0 && sel.From < rest[0].times[0]
	runs, times, values, i := r.runs[:0], r.times[:0], r.values[:0], 0
	for ; i < min(len(rest), fetchSeries) && len(times) < fetchPoints; i++ {
		if i+fetchAhead < len(rest) {
			ahead := &rest[i+fetchAhead]
			prefetch.Slice(ahead.times[:min(len(ahead.times), decodedRoom)])
			prefetch.Slice(ahead.values[:min(len(ahead.values), decodedRoom)])
			if decoding {
				prefetch.Slice(ahead.blocks[:min(len(ahead.blocks), 1<<10)])
			}
		}
		s, n := &rest[i], len(times)
		if keys.IsExchangeChannel(s.channel) || len(sel.Channels) > 0 && !slices.Contains(sel.Channels, s.channel) {
			continue
		}
		for times, values = s.appendPoints(times, values, sel.From, sel.To); n < len(times); n += block.MaxPoints {
			runs = slices.Grow(runs, 1)[:len(runs)+1]
			run, end := &runs[len(runs)-1], min(n+block.MaxPoints, len(times))
			run.Meter, run.Channel, run.Times, run.Values = s.meter, s.channel, times[n:end:end], values[n:end:end]
		}
	}
	if r.done = i == len(rest); !r.done {
		r.at, r.last = r.at+i, rest[i-1].key
	}
	r.runs, r.next, r.times, r.values = runs, 0, times, values
}

// Close must be called once.
func (r *Reader) Close() {
	clear(r.runs[:cap(r.runs)])
	r.copy = nil
	readers.Put(r)
}
