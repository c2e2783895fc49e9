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

// Run is from one to block.MaxPoints points of one series.
type Run struct {
	Feeder, Meter, Channel string
	Times                  []int64
	Values                 []float64
}

// Reader yields a selection of a table in key order. Its caller may be slow, and may
// write to what it is given, so it decodes a block at a time and holds no lock between calls.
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
	tiers  [tiers][]byte
	// blocks are those of the current series that are still to be read.
	blocks [tiers][]byte
	window block.Window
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
	for r.err == nil {
		if len(r.blocks[older])+len(r.blocks[latest]) == 0 && !r.nextSeries() {
			break
		}
		s, b := &r.series[r.next-1], block.Block(r.blocks[latest])
		if r.window.To = r.sel.To; len(r.blocks[older]) == 0 {
			r.blocks[latest] = r.blocks[latest][:0]
		} else {
			b, r.blocks[older], _ = block.Cut(r.blocks[older])
			r.window.To = min(r.sel.To, s.cut)
			if first, last := b.Times(); first >= r.window.To || last < r.sel.From {
				continue
			}
		}
		if times, values, err := r.window.Decode(b); err != nil {
			r.err = undecodable(r.table.prefix+s.key(r.names), err)
		} else if len(times) > 0 {
			out.Feeder, out.Meter, out.Channel, out.Times, out.Values = r.table.Feeder, s.meter(r.names), s.channel(r.names), times, values
			return true
		}
	}
	return false
}

// nextSeries moves to the next that has blocks to read.
func (r *Reader) nextSeries() bool {
	for r.next < len(r.series) || r.fetch() {
		s := &r.series[r.next]
		r.next++
		if channel := s.channel(r.names); keys.IsExchangeChannel(channel) || len(r.sel.Channels) > 0 && !slices.Contains(r.sel.Channels, channel) {
			continue
		}
		if r.sel.From < s.cut {
			r.blocks[older] = s.blocks[older].of(r.tiers[older])
		}
		if s.cut < r.sel.To {
			r.blocks[latest] = s.blocks[latest].of(r.tiers[latest])
		}
		if len(r.blocks[older])+len(r.blocks[latest]) > 0 {
			return true
		}
	}
	return false
}

// fetch notes the next series, and reports whether there are any. It gives a latest block to those that lack one.
func (r *Reader) fetch() bool {
	if r.done {
		return false
	}
	t := r.table
	t.mu.RLock()
	r.note(r.ahead())
	t.mu.RUnlock()
	if r.under == "" && slices.ContainsFunc(r.series, lacksLatest) {
		t.change(r.makeLatest) // if it fails, what has been noted is still right
	}
	if r.done = len(r.series) < r.fetching; !r.done {
		r.last, r.at = r.series[r.fetching-1].key(r.names), r.at+r.fetching
	}
	return len(r.series) > 0
}

func lacksLatest(s series) bool { return s.cut == keys.MaxTime && s.blocks[older].size > 0 }

func (r *Reader) makeLatest(e *editor) error {
	t, ahead := r.table, r.ahead()
	for i := range ahead {
		if s := &ahead[i]; lacksLatest(*s) {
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
	r.series, r.next, r.names, r.tiers = append(r.series[:0], ahead...), 0, r.table.names.String(), r.table.tiers
}

// Err says why the reader ended early.
func (r *Reader) Err() error { return r.err }

// Close must be called once.
func (r *Reader) Close() {
	*r = Reader{series: r.series[:0], window: r.window}
	readers.Put(r)
}
