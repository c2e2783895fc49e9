package store

import (
	"bytes"
	"slices"
	"sync"
	"time"
	"weak"

	"meterline/internal/digest"
	"meterline/internal/keys"
	"meterline/internal/run"
)

// A series' last reading may lie in any file, so finding every series' takes a walk
// through all of them. The engine therefore keeps each such answer, as a roll call.
// The next scan of the same keys reads that, and then only what it cannot have seen:
// the layers with later writes, and later times in the others.
//
// Writes only ever add or replace points. Whatever takes one away must raise the
// view's epoch, which retires the store's roll calls.

// rollCallBytes bounds each of the two generations that an engine keeps.
const rollCallBytes = 32 << 20

// rollCall is the last reading before `to` of each series, as of the log index `through` or later.
type rollCall struct {
	through uint64
	to      int64
	// newest is the latest time in bodies, which are those of a digest.
	newest int64
	bodies [][]byte
	bytes  int
}

type rollCallKey struct {
	store    weak.Pointer[Store]
	epoch    uint64
	span     keys.Span
	channels string
}

// rollCalls has two generations, so that those in use stay and the rest fade.
type rollCalls struct {
	mu sync.Mutex
	// Each key has its latest roll call and the one before, which serves a client whose clock is behind.
	recent, older map[rollCallKey][2]*rollCall
	bytes         int
}

// find returns a roll call that has no reading at or after to, or nil.
func (c *rollCalls) find(key rollCallKey, to int64) *rollCall {
	c.mu.Lock()
	defer c.mu.Unlock()
	pair, recent := c.recent[key]
	if !recent {
		pair = c.older[key]
	}
	for _, call := range pair {
		if call != nil && call.newest < to {
			if !recent {
				c.put(key, call)
			}
			return call
		}
	}
	return nil
}

func (c *rollCalls) add(key rollCallKey, call *rollCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(key, call)
}

func (c *rollCalls) put(key rollCallKey, call *rollCall) {
	const keyBytes = 256
	if c.bytes += call.bytes + keyBytes + len(key.channels); c.recent == nil || c.bytes > rollCallBytes {
		c.recent, c.older, c.bytes = map[rollCallKey][2]*rollCall{}, c.recent, call.bytes
	}
	pair := c.recent[key]
	// Scans that ran side by side, or a question about the past, must not push out the one that suits the present.
	if pair[0] != nil && (pair[0].through > call.through || pair[0].to > call.to) {
		pair[1] = call
	} else {
		pair = [2]*rollCall{call, pair[0]}
	}
	c.recent[key] = pair
}

// calling is a roll call that a scan is making.
type calling struct {
	key rollCallKey
	rollCall
}

// useRollCall spares a scan for last readings all that an earlier one found. The scan has not started.
func (sc *Scan) useRollCall() {
	r := &sc.reader
	// A meter's few pages are not worth the room.
	if r.newestOnly = true; r.sel.From != keys.MinTime || keys.OneMeter(r.sel.Span) {
		return
	}
	key := rollCallKey{store: weak.Make(sc.store), epoch: sc.view.epoch, span: r.sel.Span}
	for _, channel := range r.sel.Channels {
		key.channels += channel + "\x00"
	}
	outdated := slices.ContainsFunc(r.layers, func(l *layer) bool { return l != &r.live })
	if call := r.engine.rollCalls.find(key, r.sel.To); call != nil {
		r.layers, outdated = call.among(r.layers, &r.live, r.sel)
	}
	if outdated {
		sc.calling = &calling{key, rollCall{through: sc.through, to: r.sel.To, newest: keys.MinTime}}
	}
}

// among puts c above the held layers that it has seen, and releases those that can add nothing to it.
// It is outdated if a new roll call would save reading some other layer than the live head.
func (c *rollCall) among(layers []*layer, live *layer, sel keys.Selection) (kept []*layer, outdated bool) {
	for sel.From = c.to; len(layers) > 0 && layers[0] != live && layers[0].through <= c.through; layers = layers[1:] {
		if l := layers[0]; sel.From >= sel.To || !l.meets(&sel) {
			releaseLayers(layers[:1])
		} else {
			rest := *l
			rest.calledTo = &c.to
			kept, outdated = append(kept, &rest), outdated || l.file != nil && l.times.last < sel.To || uint64(sel.To-c.to) > uint64(time.Hour)
		}
	}
	outdated = outdated || len(layers) > 0 && layers[0] != live
	return append(append(kept, &layer{rollCall: c, span: sel.Span}), layers...), outdated
}

// note adds a piece to the roll call that is being made.
func (sc *Scan) note(piece *Piece) {
	c, body := sc.calling, bytes.Clone(piece.Parts[0])
	for records := digest.NewReader(body); records.Next(); {
		at, _ := records.Reading()
		c.newest = max(c.newest, at)
	}
	c.bodies, c.bytes = append(c.bodies, body), c.bytes+len(body)
	if c.bytes > rollCallBytes {
		sc.calling = nil
	} else if piece.Last {
		sc.reader.engine.rollCalls.add(c.key, &c.rollCall)
	}
}

// rollCallCursor gives a roll call's readings as runs.
type rollCallCursor struct {
	bodies  [][]byte
	records digest.Reader
	time    [1]int64
	value   [1]float64
	run     run.Run
}

func (c *rollCallCursor) Next() *run.Run {
	for !c.records.Next() {
		if len(c.bodies) == 0 {
			return nil
		}
		c.records, c.bodies = digest.NewReader(c.bodies[0]), c.bodies[1:]
	}
	c.time[0], c.value[0] = c.records.Reading()
	r := &c.run
	r.Series, r.First, r.Last, r.Times, r.Values = c.records.Series(), c.time[0], c.time[0], c.time[:], c.value[:]
	return r
}

func (c *rollCallCursor) Err() error { return nil }
