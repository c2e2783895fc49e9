package query

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/pin"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// An answer that is too long to hold back, or has been found suspect, is made from pins. Those agree on where each reading is filed, so it needs no check.
//
// The directory is read as it is. A meter's entry is saved before its first point on a feeder and is never removed, so any listing
// that follows the pins has all that they have.

// narrowPinnings is how often a query tries to pin only the keys that it needs. Then it pins all.
const narrowPinnings = 2

// maxFollowed bounds the meters whose other feeders are looked up for that.
const maxFollowed = 1 << 17

// footprint is what a query must pin.
type footprint struct {
	// spans are disjoint, and have all the points that can bear on the answer.
	spans keys.Spans
	// meters may be read on any feeder that the directory comes to list. The spans have all that it lists now.
	meters []string
	// near, if set, are the feeders that a plan's Near leaves to be read.
	near *keys.Spans
}

var wholeFootprint = footprint{spans: keys.Spans{allPoints}}

// pin has all later reads of some keys, and of no other points, go by pins. find may name more keys once they have been taken. It returns the footprint that they have.
func (r *run) pin(within keys.Selection, partial bool, find func() footprint) (footprint, error) {
	order := pin.Order{Spans: find().spans, From: within.From, To: within.To}
	if partial {
		order.IsDown = func(span keys.Span) bool { return r.outages.Cover(r.host.Router().Router, r.host.Now(), span) }
	}
	for tries := 1; ; tries++ {
		if err := r.takePins(order); err != nil || slices.Equal(order.Spans, wholeFootprint.spans) {
			return wholeFootprint, err
		}
		found := find()
		_, more := order.Spans.Divide(found.spans)
		if len(more) == 0 {
			r.pins.HoldWhole(found.meters)
			return found, nil
		}
		if order.Spans = append(order.Spans, more...).Disjoint(); tries == narrowPinnings {
			order.Spans = wholeFootprint.spans
		}
		r.unpin()
	}
}

func (r *run) takePins(order pin.Order) error {
	// A delete takes exchanges after their readings, so pinned readings could otherwise outlast theirs.
	if r.total != nil && r.total.Increase && !r.facts.Unread {
		order.Spans = slices.Concat(keys.Spans{exchange.Space}, order.Spans)
	}
	router, d := r.host.Router().Router, r.host.Drive(r.ctx)
	defer d.End()
	order.For = protocol.TokenName(r.host.OnBehalfOf(r.ctx))
	pinning := pin.Take(router, d, order)
	for !pinning.Done() {
		d.Advance(pinning)
	}
	r.ended.Add(pinning.Trace())
	pins := pinning.Set()
	if r.pins = pins; pinning.Err() == nil {
		r.host.Beside(r.ctx, func(net route.Network) route.Operation { return pins.Renewal(router, net) })
	}
	return pinning.Err()
}

// unpin may be repeated.
func (r *run) unpin() {
	if r.pins == nil || r.lent {
		return
	}
	// A program may exit once its answer has ended, so the prompt nodes are waited for.
	d := r.host.Drive(context.WithoutCancel(r.ctx))
	defer d.End()
	release := r.pins.Release(r.host.Router().Router, d)
	for !release.Done() {
		d.Advance(release)
	}
	if sequel := release.Sequel(); sequel != nil {
		r.host.Beside(context.Background(), sequel)
	}
	r.pins = nil
}

// pin has the source begin anew.
func (s *source) pin() (err error) {
	s.reads, s.enough = 0, 0
	s.pinned, err = s.run.pin(s.request.Reach(), s.request.Partial, s.footprint)
	if err == nil {
		s.run.pins.Forgoable = !s.request.Partial // which is better served by one gap
	}
	return err
}

// looksLong reports whether a total of each meter has too many rows to be held back. It then begins with pins, or its search would be made twice.
func (s *source) looksLong() bool {
	request, spec := &s.request, s.request.Digest
	if s.search == nil || spec.Group != digest.EachMeter || s.steps != nil || s.enough > 0 || s.run.pins != nil || request.From == keys.MinTime || request.To == keys.MaxTime {
		return false
	}
	room := s.run.host.HeldBytes() / (pieceBytes + rowBytes*int(spec.Buckets.Count(request.From, request.To)))
	switch {
	case len(request.Meters) > 0:
		return len(request.Meters) > max(room, read.FewListed)
	case !spec.JoinsFeeders() || !request.ManyFeeders && (!spec.Absences || !spec.HasUniqueIDs()):
		return false // it needs none
	}
	rows := s.run.readWhatIsLeft(read.Request{Spans: request.Spans, Channels: request.Channels, From: request.From, To: request.To, Digest: &digest.Spec{Kind: digest.Channels}})
	defer rows.Close()
	for room >= 0 && rows.Next() {
		room--
	}
	return room < 0
}

// checkForgone is for an answer that has lost its pins and gone on without them.
func (s *source) checkForgone() error {
	pins := s.run.pins
	s.run.unpin()
	s.filing = &filing{run: s.run, within: s.request.Reach(), marks: pins.Marks(), wasPinned: true}
	err := s.check()
	if isSuspect(err) && s.streaming {
		return fmt.Errorf("%w: readings were deleted or filed under another feeder during the query, which had lost its pins: %s", route.ErrUnavailable, pins.Forgone())
	}
	return err
}

// footprint is all points unless the directory and the keepers have told all that a narrower one rests on.
func (s *source) footprint() footprint {
	request, r := &s.request, s.run
	if s.pinsAll {
		return wholeFootprint
	}
	f, known := footprint{spans: keys.Spans(request.Spans).Disjoint(), meters: request.Meters}, true
	if len(request.Meters) > 0 {
		f.spans, known = r.feedersOf(request.Meters, keys.Spans{allPoints})
	} else if len(s.near) > 0 {
		f.spans, known = r.feedersOf(s.near, f.spans)
		f.near = new(f.spans)
	}
	// Even with ids per feeder, an exchange may be judged by the readings on the feeder that it was declared for.
	if known && len(request.Meters) == 0 && request.Digest != nil && request.Digest.Increase && !slices.Equal(f.spans, wholeFootprint.spans) {
		known = r.addOtherFeeders(&f, request.Channels)
	}
	if !known {
		return wholeFootprint
	}
	return f
}

// addOtherFeeders adds the meters of a footprint's spans, and the feeders that those have also been on.
func (r *run) addOtherFeeders(f *footprint, channels []string) (known bool) {
	if len(f.spans) == 0 {
		return true
	}
	rows := r.readWhatIsLeft(read.Request{Spans: f.spans, Channels: channels, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.Meters}})
	for len(f.meters) <= maxFollowed && rows.Next() {
		f.meters = append(f.meters, strings.Clone(rows.Digested().Meter))
	}
	if rows.End() != nil || len(f.meters) > maxFollowed {
		return false
	}
	for some := range slices.Chunk(f.meters, MetersPerLook) {
		feeders, known := r.feedersOf(some, keys.Spans{allPoints})
		if !known {
			return false
		}
		f.spans = slices.Concat(f.spans, feeders).Disjoint()
	}
	return true
}

// readsInOrder reports whether a request comes to no key again once it has passed it. A meter's other feeders may lie anywhere.
func readsInOrder(request *read.Request) bool {
	return len(request.Meters) == 0 && !request.TakesCensus() && (request.Digest == nil || !request.Digest.Absences)
}
