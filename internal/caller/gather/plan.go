package gather

import (
	"slices"
	"sort"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	defaultScattered = 24
	// A carried write needs carriedBeats at least.
	carriedBeats = 4
	// FullPiece points in one piece dwarf the cost of its entry, and gain nothing by meeting others.
	FullPiece = 512
	// A plan is fetched again after leastPlanLife, and planLifePerRange more, as large clusters change slowly.
	leastPlanLife, longestPlanLife = 2 * time.Second, 30 * time.Second
	planLifePerRange               = 10 * time.Millisecond
	// youngPlanLife is the least of one that writes may be waiting on.
	youngPlanLife = 2 * flow.Late
)

// plans keeps the latest protocol.GatherPlan.
type plans struct {
	mu sync.Mutex
	// plan is replaced and never changed.
	plan    *protocol.GatherPlan
	renewAt time.Duration
	// youngAt is when one last had a Youth.
	youngAt time.Duration
}

// get returns nil if no node has been asked yet. If it says to renew the plan, no other caller is told so for a while.
func (p *plans) get(now time.Duration) (plan *protocol.GatherPlan, renew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if renew = now >= p.renewAt; renew {
		p.renewAt = now + leastPlanLife
	}
	return p.plan, renew
}

func (p *plans) latest() *protocol.GatherPlan {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.plan
}

func (p *plans) learn(now time.Duration, plan *protocol.GatherPlan) {
	if plan == nil || !slices.IsSortedFunc(plan.Spans, func(a, b protocol.GatherSpan) int { return a.Start.Compare(b.Start) }) {
		plan = new(protocol.GatherPlan)
	}
	if len(plan.Spans) > 0 {
		plan.Spans[0].Start = keys.Everything.Start
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	life := min(leastPlanLife+time.Duration(plan.Ranges)*planLifePerRange, longestPlanLife)
	if youth, young := plan.Youth.Get(); young {
		life, p.youngAt = min(youngPlanLife+time.Duration(max(plan.Ranges, youth.Nodes))*time.Millisecond, flow.Memory), now
	} else if p.youngAt != 0 { // the top of the tree takes a while to settle
		life = min(life, max(now-p.youngAt, leastPlanLife))
	}
	p.plan, p.renewAt = plan, now+life
}

// leastTimeout is the shortest with which a write is gathered.
func leastTimeout(plan *protocol.GatherPlan) time.Duration {
	if len(plan.Crews) > 0 {
		return carriedBeats * plan.Pace
	}
	return 2 * plan.Pace
}

// width counts the cached ranges that some sorted points meet, up to enough, and the points that meet none.
func (c *Sender) width(points *batch.Builder, enough int) (ranges, unplaced int) {
	for i := 0; i < points.Len() && ranges < enough; {
		at := c.router.Lookup(points.Key(i))
		next := points.Search(at.Span.End)
		if at.Route == nil {
			unplaced += next - i
		} else {
			ranges++
		}
		i = max(next, i+1)
	}
	return ranges, unplaced
}

// spanAt returns the position of a key's span, in a plan that has some.
func spanAt(plan *protocol.GatherPlan, key keys.Key) int {
	return sort.Search(len(plan.Spans), func(i int) bool { return key.Less(plan.Spans[i].Start) }) - 1
}

// sharesOf cuts sorted points at the spans of a plan that has some.
func sharesOf(plan *protocol.GatherPlan, points *batch.Builder) (shares []*Share) {
	spans := plan.Spans
	for from := 0; from < points.Len(); from = shares[len(shares)-1].To {
		next := spanAt(plan, points.Key(from)) + 1
		s := &Share{Number: len(shares), From: from, To: points.Len(), position: next - 1, Span: keys.Span{Start: spans[next-1].Start, End: keys.Everything.End}, Gatherers: spans[next-1].Gatherers}
		if next < len(spans) {
			s.To, s.Span.End = points.Search(spans[next].Start), spans[next].Start
		}
		if len(plan.Crews) > 0 { // the next span's are a last resort, since the ranges are too many to call
			s.Gatherers = slices.Concat(s.Gatherers, spans[next%len(spans)].Gatherers)
		}
		shares = append(shares, s)
	}
	return shares
}
