package store

import (
	"cmp"
	"slices"
	"sync"
	"weak"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

const (
	// rollCallBytes bounds each of the two generations that an engine keeps.
	rollCallBytes = 32 << 20
	// maxRollCalls bounds those of one key.
	maxRollCalls = 512
)

// rollCall is the last reading before `to` of each series in a span, as of the log index `through` or later. Once added it never changes.
type rollCall struct {
	span    keys.Span
	through uint64
	to      int64
	// newest is the latest time in parts.
	newest int64
	parts  []rollCallPart
	bytes  int
}

// rollCallPart is the body of a digest of the keys before end.
type rollCallPart struct {
	body []byte
	end  keys.Key
}

// reach returns how far into span c can answer. Where the span ends inside a series, c's reading of it may be too late.
func (c *rollCall) reach(span keys.Span) keys.Key {
	if span.End.Less(c.span.End) {
		return keys.First(span.End.Series)
	}
	return c.span.End
}

type rollCallKey struct {
	store               weak.Pointer[Store]
	epoch, lastDeletion uint64
	channels            string
}

// rollCalls has two generations, so that those in use stay and the rest fade.
type rollCalls struct {
	mu            sync.Mutex
	recent, older map[rollCallKey][]*rollCall
	bytes         int
}

// find returns the best roll call for the start of sel, or nil.
func (c *rollCalls) find(key rollCallKey, sel *keys.Selection) (best *rollCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, generation := range [...][]*rollCall{c.recent[key], c.older[key]} {
		for _, call := range generation {
			if call.newest >= sel.To || !call.span.Contains(sel.Span.Start) || !sel.Span.Start.Less(call.reach(sel.Span)) {
				continue
			}
			if best == nil || cmp.Or(call.reach(sel.Span).Compare(best.reach(sel.Span)), cmp.Compare(call.to, best.to), cmp.Compare(call.through, best.through)) > 0 {
				best = call
			}
		}
	}
	if best != nil && !slices.Contains(c.recent[key], best) {
		c.put(key, best)
	}
	return best
}

// add drops those that call outdoes, but for the one that it was made from, which serves a client whose clock is behind.
func (c *rollCalls) add(key rollCallKey, call, base *rollCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if calls := c.recent[key]; len(calls) > 0 {
		c.recent[key] = slices.DeleteFunc(calls, func(old *rollCall) bool {
			return old != base && call.span.Covers(old.span) && old.through <= call.through && old.to <= call.to
		})
	}
	c.put(key, call)
}

func (c *rollCalls) put(key rollCallKey, call *rollCall) {
	const overhead = 512
	size := call.bytes + len(key.channels) + overhead
	if c.bytes += size; c.recent == nil || c.bytes > rollCallBytes {
		c.recent, c.older, c.bytes = map[rollCallKey][]*rollCall{}, c.recent, size
	}
	calls := append(c.recent[key], call)
	c.recent[key] = slices.Delete(calls, 0, max(len(calls)-maxRollCalls, 0))
}

// rollCallCursor gives a roll call's readings as runs, for the series that meet a span.
type rollCallCursor struct {
	span    keys.Span
	parts   []rollCallPart
	records digest.Reader
	time    [1]int64
	value   [1]float64
	run     run.Run
}

func (c *rollCallCursor) Next() *run.Run {
	for !c.records.Next() || string(c.records.Series()) < c.span.Start.Series {
		for c.records.Done() && len(c.parts) > 0 {
			if part := c.parts[0]; c.span.Start.Less(part.end) {
				c.records = digest.NewReader(part.body)
			}
			c.parts = c.parts[1:]
		}
		if c.records.Done() {
			return nil
		}
	}
	r := &c.run
	r.Series = c.records.Series()
	c.time[0], c.value[0] = c.records.Reading()
	if end := c.span.End; string(r.Series) > end.Series || string(r.Series) == end.Series && c.time[0] >= end.Time {
		return nil
	}
	r.First, r.Last, r.Times, r.Values = c.time[0], c.time[0], c.time[:], c.value[:]
	return r
}

func (c *rollCallCursor) Err() error { return nil }
