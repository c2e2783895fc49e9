// Package gather saves scattered writes together, so that a range gets one entry for the points of many.
//
// A Sender offers a write's points to a node for each span of keys. That node's Gatherer relays them to their ranges, as adds.
// In a large cluster the offers go by way of a courier, which is a Gatherer too.
package gather

import (
	"cmp"
	"sync/atomic"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/presplit"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// Sender is a client's side of gathering, and has what its scattered writes leave each other. Any goroutine may use it.
type Sender struct {
	router *route.Router
	// scattered is how many ranges a write must meet to be gathered.
	scattered int
	plans     plans
	former    FormerSender
	permits   permits
	standings standings
	throttle  throttle
	patience  patience
	turns     sampleTurns
	// era is the newest that it has heard of. A node shares it with its Gatherer.
	era atomic.Uint64
	// consignments.mu may be held while the router is used.
	consignments consignments
}

// NewSender returns one that gathers the writes which meet so many ranges, or a default number if that is zero.
func NewSender(router *route.Router, scattered int, former FormerSender) *Sender {
	return &Sender{router: router, former: former, scattered: cmp.Or(scattered, defaultScattered)}
}

// Offer implements Gathering.
func (c *Sender) Offer(r *write.Rounds, timeout time.Duration) write.Stage {
	if r.Points.Len() < c.scattered || !r.IsPlain() {
		return nil
	}
	enough := c.enoughRanges(r.Points)
	if ranges, unplaced := c.width(r.Points, enough); ranges+unplaced < enough && r.Points.Len() < presplit.LeastPoints {
		return nil
	}
	return &scatter{Job: r.Job, sender: c, rounds: r, timeout: timeout, undecided: true, begin: c.begin}
}

// begin chooses a write's way once it has a plan, and so has heard the cluster's version. It keeps to that way if the upgrade then finishes.
func (c *Sender) begin(d *Dispatch) write.Stage {
	if format.Require(c.router, format.V7{}.Version()) != nil {
		return c.former.Scatter(d)
	}
	return newOffers(d)
}

func (c *Sender) newestEra() whereabouts.Stamp { return whereabouts.Stamp(c.era.Load()) }

func (c *Sender) learnPlan(now time.Duration, plan *protocol.GatherPlan) {
	if plan != nil {
		era, _ := plan.Era.Get()
		c.learnEra(whereabouts.Stamp(era))
	}
	c.plans.learn(now, plan)
}

func (c *Sender) hearEra(reply *protocol.GatherReply) {
	era, _ := reply.Era.Get()
	c.learnEra(whereabouts.Stamp(era))
}

func (c *Sender) learnEra(era whereabouts.Stamp) {
	for known := c.era.Load(); known < uint64(era) && !c.era.CompareAndSwap(known, uint64(era)); {
		known = c.era.Load()
	}
}

// OfferEntries implements Gathering. A district's new meters may have ids from all over the directory. In a large cluster,
// to find and dial so many ranges can take a small node all of the write's time, and each repeat comes through another node.
func (c *Sender) OfferEntries(job *write.Job, g *write.Registration) write.Stage {
	entries, plan := g.Listing.Points, c.plans.latest()
	if entries.Len() < manyEntries || plan == nil || plan.Pace != protocol.MaxWavePace || len(plan.Spans) == 0 || len(sharesOf(plan, entries)) < min(manySpans, c.scattered) {
		return nil
	}
	return c.newEntries(job, g, job.Deadline-job.Now, nil)
}

// So many entries in so many spans are worth a wait for their waves.
const manyEntries, manySpans = 256, 4

// Carrying implements Gathering.
func (c *Sender) Carrying() bool { return c.throttle.inUse() }

// enoughRanges is how many some points must meet to be worth gathering.
func (c *Sender) enoughRanges(points *batch.Builder) int {
	return max(c.scattered, 2*points.Len()/FullPiece)
}
