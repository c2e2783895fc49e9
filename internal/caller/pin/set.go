// Package pin is a client's part in pinned reads: it takes pins that agree, says where they are, and lets them go.
//
// Pins agree if they were all taken in one interval in which none of their ranges had a stir: a delete, a new debt or a payment.
// An attempt has three rounds, each of one call to every node. It marks how far the ranges have come, takes the pins, and checks
// that no stir has come after its mark. Safety rests on that check alone, and on no clock.
//
// The first attempt holds nothing up. Once one has met a stir, the next have the leaders put theirs off.
// journal/pinned-reads.md has the reasons, and experiments/pins a model.
package pin

import (
	"cmp"
	"fmt"
	"sort"
	"sync"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var exchanges = keys.Space(keys.SpaceExchanges)

// Set is views of some keys that agree on where each reading is filed. A read that has them goes by their own routes,
// so splits and moves of seats do not concern it. It reads the directory as it is, and fails for other points than theirs.
type Set struct {
	query protocol.PinID
	// stretches ascend.
	stretches []stretch
	// times bounds those of their points.
	times keys.Selection
	// whole has the encoded ids of the meters that had no point on any other keys. They ascend.
	whole []string
	// ids has what each node calls its pins, and nodes all that may have any.
	ids   map[string]protocol.PinID
	nodes []string
	// Forgoable says that its reader can check for itself what it reads without them. forgone is why it has had to.
	Forgoable bool
	forgone   string

	mu sync.Mutex
	// passed is the key before which no more will be read.
	passed keys.Key
	// wake is that of the Renewal.
	wake func()
}

// stretch is some keys of one range. The seats of its route are the keepers that have pinned them. If there are none, reason says why.
type stretch struct {
	route  cluster.Route
	reason string
	// earliest and latest bound the entries at which they did.
	earliest, latest whereabouts.Stamp
}

// from returns the stretches that end after a key.
func (p *Set) from(key keys.Key) []stretch {
	return p.stretches[sort.Search(len(p.stretches), func(i int) bool { return key.Less(p.stretches[i].route.Span.End) }):]
}

// Governs reports whether a key is read from the set, which may be nil. Exchanges are if they were ordered.
func (p *Set) Governs(key keys.Key) bool {
	return p != nil && (keys.PointSpace.Contains(key) || exchanges.Contains(key) && p.next(exchanges) != nil)
}

// Next returns the route of the first pinned range that has any of a span, or nil. If it has no seats, unpinned says why.
func (p *Set) Next(span keys.Span) (_ *cluster.Route, unpinned string) {
	if s := p.next(span); s != nil {
		return &s.route, s.reason
	}
	return nil, ""
}

// On returns what a scan must name to the node at addr.
func (p *Set) On(addr string) protocol.PinID { return p.ids[addr] }

func (p *Set) next(span keys.Span) *stretch {
	if rest := p.from(span.Start); len(rest) > 0 && rest[0].route.Span.Overlaps(span) {
		return &rest[0]
	}
	return nil
}

// Stamps bounds the entries at which some keys of one range were pinned. It fails if any were not.
func (p *Set) Stamps(span keys.Span) (earliest, latest whereabouts.Stamp, err error) {
	for s := p.next(span); s != nil; s = p.next(span) {
		if len(s.route.Seats) == 0 {
			return 0, 0, fmt.Errorf("%w: cannot read %s: %s", route.ErrUnavailable, s.route.Span, s.reason)
		}
		earliest, latest, span.Start = min(cmp.Or(earliest, s.earliest), s.earliest), max(latest, s.latest), s.route.Span.End
	}
	return earliest, latest, nil
}

// Forgo is for when some cannot be read. It reports whether all the keys are now to be read as they are.
// To pin only those again would not do, since they may have a reading that has since been deleted from others.
func (p *Set) Forgo(reason string) bool {
	if p.Forgoable {
		p.forgone = cmp.Or(p.forgone, reason)
	}
	return p.Forgoable
}

// Forgone returns why they were, or nothing. The set may be nil.
func (p *Set) Forgone() string {
	if p == nil {
		return ""
	}
	return p.forgone
}

// Marks returns how far the ranges of points had come.
func (p *Set) Marks() (marks []changes.Mark) {
	for _, s := range p.stretches {
		if len(s.route.Seats) > 0 && keys.PointSpace.Overlaps(s.route.Span) {
			marks = append(marks, changes.Mark{Span: s.route.Span, Index: s.earliest.Index()})
		}
	}
	return marks
}

// Pass lets go of the ranges that end by a key. It does not wait for that.
func (p *Set) Pass(key keys.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.passed.Less(key) {
		p.passed = key
	}
}
