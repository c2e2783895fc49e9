package follow

import (
	"slices"
	"strings"
	"sync"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// fetchSeries is how many series a reader notes at a time.
const fetchSeries = 128

// expectSeries is how far ahead it asks for their memory.
const expectSeries = 4

// Run is from one to block.MaxPoints points of one series.
type Run struct {
	Feeder, Meter, Channel string
	Times                  []int64
	Values                 []float64
}

// Reader yields a selection of a table in key order. Its caller may be slow, and may
// write to what it is given, so it decodes a run at a time and holds no lock between calls.
type Reader struct {
	table *Table
	sel   keys.Selection
	// under begins the keys that are selected, less the table's prefix.
	under string
	// last is the key of the last series that was fetched.
	last string
	// at is the place of the next, while the table has among series.
	at, among int
	// fetching is how many series it notes at a time.
	fetching int
	done     bool
	err      error

	// These are the table's as of the last fetch. The series before next have been begun.
	series []series
	next   int
	names  string
	memory memory
	// These are what is still to be read of the current series.
	blocks []byte
	flat   [tiers]bool
	window block.Window
	// hints say where the window lay in the last flat points of each tier.
	hints [tiers]block.Hint
	// decoded counts the blocks so far.
	decoded int
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// Read starts a reader. The selection's span is a meter's or covers the feeder's, and its window begins no sooner than the copy.
// It returns nil if the table cannot answer after all.
func (t *Table) Read(sel keys.Selection) *Reader {
	if t.queued.Load() > 0 && !t.change(nil) || t.failed.Load() {
		return nil
	}
	r := readers.Get().(*Reader)
	if r.table, r.sel, r.window.From, r.fetching = t, sel, sel.From, fetchSeries; keys.OneMeter(sel.Span) {
		r.under = sel.Span.Start.Series[len(t.prefix):]
	}
	return r
}

// Freeze is for before the first Next. The reader then gives nothing that the table takes in later.
func (r *Reader) Freeze() {
	r.fetching = maxTableBytes
	r.fetch()
}

// Next sets out to a run that is valid until the next call. It returns false at the end, or after an error.
func (r *Reader) Next(out *Run) bool {
	for r.err == nil && (r.flat[latest] || r.flat[older] || len(r.blocks) > 0 || r.nextSeries()) {
		s := &r.series[r.next-1]
		if len(r.blocks) > 0 {
			out.Times, out.Values = r.nextBlock(s)
		} else {
			in := latest
			if r.flat[older] {
				in = older
			}
			r.flat[in], r.window.To = false, r.sel.To
			out.Times, out.Values = r.window.DecodeFlat(&s.flat[in], r.memory.words[in], &r.hints[in])
		}
		if len(out.Times) > 0 {
			out.Feeder, out.Meter, out.Channel = r.table.Feeder, s.meter(r.names), s.channel(r.names)
			return true
		}
	}
	return false
}

func (r *Reader) nextBlock(s *series) ([]int64, []float64) {
	var b block.Block
	b, r.blocks, _ = block.Cut(r.blocks)
	r.window.To = min(r.sel.To, s.cut)
	if first, last := b.Times(); first >= r.window.To || last < r.sel.From {
		return nil, nil
	}
	r.decoded++
	times, values, err := r.window.Decode(b)
	if err != nil {
		r.err = undecodable(r.table.prefix+s.key(r.names), err)
	}
	return times, values
}

// nextSeries moves to the next that may have points to read.
func (r *Reader) nextSeries() bool {
	for r.next < len(r.series) || r.fetch() {
		s := &r.series[r.next]
		if r.next++; r.next+expectSeries < len(r.series) {
			r.expect(&r.series[r.next+expectSeries])
		}
		if channel := s.channel(r.names); keys.IsExchangeChannel(channel) || len(r.sel.Channels) > 0 && !slices.Contains(r.sel.Channels, channel) {
			continue
		}
		if r.sel.From < s.cut {
			r.blocks, r.flat[older] = s.blocks.of(r.memory.blocks), s.flat[older].Len() > 0
		}
		if r.flat[latest] = s.cut < r.sel.To; r.flat[latest] || r.flat[older] || len(r.blocks) > 0 {
			return true
		}
	}
	return false
}

func (r *Reader) expect(s *series) {
	if r.sel.From < s.cut {
		s.flat[older].Expect(r.memory.words[older], r.hints[older])
	}
	if s.cut < r.sel.To {
		s.flat[latest].Expect(r.memory.words[latest], r.hints[latest])
	}
}

// fetch notes the next series, and reports whether there are any. It gives latest points to those that lack them.
func (r *Reader) fetch() bool {
	if r.done {
		return false
	}
	t := r.table
	t.mu.RLock()
	r.note(r.ahead())
	t.mu.RUnlock()
	if r.under == "" && lacksLatest(r.series) {
		t.change(r.makeLatest) // if it fails, what has been noted is still right
	}
	if r.done = len(r.series) < r.fetching; !r.done {
		r.last, r.at = r.series[r.fetching-1].key(r.names), r.at+r.fetching
	}
	return len(r.series) > 0
}

func (s *series) lacksLatest() bool { return s.cut == keys.MaxTime && s.blocks.size > 0 }

func lacksLatest(list []series) bool {
	for i := range list {
		if list[i].lacksLatest() {
			return true
		}
	}
	return false
}

func (r *Reader) makeLatest(e *editor) error {
	t, ahead := r.table, r.ahead()
	for i := range ahead {
		if s := &ahead[i]; s.lacksLatest() {
			if err := e.write(t, s, run.Points{}); err != nil {
				return err
			}
		}
	}
	r.note(ahead)
	return nil
}

// ahead needs the lock. It goes by key if series have been added since the last fetch. None is ever removed.
func (r *Reader) ahead() []series {
	t, names := r.table, r.table.names.String()
	if len(t.series) != r.among {
		if r.at, r.among = t.seek(max(r.under, r.last)), len(t.series); r.last != "" {
			r.at++
		}
	}
	ahead := t.series[r.at:min(r.at+r.fetching, len(t.series))]
	for i := 0; r.under != "" && i < len(ahead); i++ {
		if !strings.HasPrefix(ahead[i].key(names), r.under) {
			return ahead[:i]
		}
	}
	return ahead
}

func (r *Reader) note(ahead []series) {
	r.series, r.next, r.names, r.memory = append(r.series[:0], ahead...), 0, r.table.names.String(), r.table.memory
}

// Err says why the reader ended early.
func (r *Reader) Err() error { return r.err }

// Close must be called once.
func (r *Reader) Close() {
	if r.under == "" && 4*r.decoded > r.among {
		r.table.deepReads.Add(1)
	}
	*r = Reader{series: r.series[:0], window: r.window}
	readers.Put(r)
}
