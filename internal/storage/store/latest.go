package store

import (
	"bytes"
	"math"
	"slices"
	"time"
	"weak"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A series' last reading may lie in any file, so finding every series' takes a walk
// through all of them. The engine therefore keeps what such a scan finds, as a roll call.
// The next scan of those keys reads that, and then only what it cannot have seen:
// the layers with later writes, and later times in the others.
//
// Writes only ever add or replace points. Whatever takes one away must raise the
// view's epoch or lastDeletion, which retires the store's roll calls.

// calling is a roll call that a scan is making, and the one that it began from.
type calling struct {
	key        rollCallKey
	call, base *rollCall
}

// useRollCall spares a scan for last readings all that an earlier one found. The scan has not started.
func (sc *Scan) useRollCall() {
	r := &sc.reader
	// A meter's few pages are not worth the room, and nor is a pin, which is read once.
	if r.newestOnly = true; r.sel.From != keys.MinTime || keys.OneMeter(r.sel.Span) || sc.store.pinned {
		return
	}
	key := rollCallKey{store: weak.Make(sc.store), epoch: sc.view.epoch, lastDeletion: sc.view.lastDeletion}
	for _, channel := range r.sel.Channels {
		key.channels += channel + "\x00"
	}
	base := r.engine.rollCalls.find(key, &r.sel)
	if base != nil {
		r.layers = base.among(r.layers, &r.live, r.sel)
	}
	// A file with a reading dated far ahead would stay for ever, and so is no reason by itself.
	saved := func(l *layer) bool {
		return l != &r.live && l.rollCall == nil && (l.calledTo == nil || l.file != nil && l.times.last < r.sel.To || uint64(r.sel.To-*l.calledTo) > uint64(time.Hour))
	}
	if slices.ContainsFunc(r.layers, saved) {
		start := r.sel.Span.Start
		sc.calling = &calling{key, &rollCall{span: keys.Span{Start: start, End: start}, through: sc.through, to: r.sel.To, newest: keys.MinTime}, base}
	}
}

// among puts c above the held layers whose writes it has seen, and cuts those down to what they can add to it.
func (c *rollCall) among(layers []*layer, live *layer, sel keys.Selection) (kept []*layer) {
	called := keys.Span{Start: sel.Span.Start, End: c.reach(sel.Span)}
	later := keys.Selection{Span: called, From: c.to, To: sel.To}
	beyond := keys.Selection{Span: keys.Span{Start: called.End, End: sel.Span.End}, From: sel.From, To: sel.To}
	for ; len(layers) > 0 && layers[0] != live && layers[0].through <= c.through; layers = layers[1:] {
		l := layers[0]
		for _, wanted := range [...]*keys.Selection{&later, &beyond} {
			if wanted.From >= wanted.To || wanted.Span.Empty() || !l.meets(wanted) {
				continue
			}
			part := *l
			if part.span = l.span.Intersect(wanted.Span); wanted == &later {
				part.calledTo = &c.to
			}
			if kept = append(kept, &part); l.file != nil {
				l.file.holders.Add(1)
			}
		}
		releaseLayers(layers[:1])
	}
	return append(append(kept, &layer{rollCall: c, span: called, asOf: math.MaxUint64}), layers...)
}

// add takes the scan's next piece.
func (c *calling) add(piece *Piece) {
	call := c.call
	if call.span.End != piece.Covered.Start || call.bytes > rollCallBytes/4 {
		return
	}
	body := bytes.Clone(piece.Parts[0])
	for records := digest.NewReader(body); records.Next(); {
		at, _ := records.Reading()
		call.newest = max(call.newest, at)
	}
	call.span.End, call.parts = piece.Covered.End, append(call.parts, rollCallPart{body, piece.Covered.End})
	call.bytes += len(body) + len(piece.Covered.End.Series)
}

// end keeps as much as the scan came to, since a long walk takes several replies.
func (c *calling) end(e *Engine) {
	if c != nil && !c.call.span.Empty() {
		e.rollCalls.add(c.key, c.call, c.base)
	}
}
