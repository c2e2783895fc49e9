package gather

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Entries is the stage of a registration that offers its entries to the gatherers of the directory's spans.
// An entry may be saved late or twice, so it is never in doubt.
type Entries struct {
	scatter
	offering *entryOffers
}

// entryOffers is that stage once it has its shares.
type entryOffers struct {
	*Dispatch
	registration *write.Registration
	heard        func(entries []string, fate protocol.Fate, reply *protocol.GatherReply)
	// offers has a count for each share.
	offers []int
}

// OfferEntriesOf begins that stage for a gatherer. heard is given the entries that are Saved, or come back Alone, as the answers come.
func (c *Sender) OfferEntriesOf(job *write.Job, g *write.Registration, heard func(entries []string, fate protocol.Fate, reply *protocol.GatherReply)) *Entries {
	return c.newEntries(job, g, WaveLife-LongestBeat, heard)
}

func (c *Sender) newEntries(job *write.Job, g *write.Registration, timeout time.Duration, heard func([]string, protocol.Fate, *protocol.GatherReply)) *Entries {
	e := &Entries{scatter: scatter{Job: job, sender: c, rounds: g.Listing, timeout: timeout, forEntries: true, undecided: true}}
	e.begin = func(d *Dispatch) write.Stage {
		d.Begun, e.offering = true, &entryOffers{Dispatch: d, registration: g, heard: heard, offers: make([]int, len(d.Shares))}
		return e.offering
	}
	return e
}

// Unlisted returns the entries that no gatherer has saved. unheard means that they are all with gatherers still.
func (e *Entries) Unlisted() (entries *batch.Builder, unheard bool) {
	all, offered := e.rounds.Points, e.offering != nil && len(e.offering.Shares) > 0
	entries = all.Subset(func(i int) bool { return !offered || e.offering.IsLeft(i) })
	return entries, offered && entries.Len() == all.Len()
}

// Step implements Stage.
func (o *entryOffers) Step(maySend bool) (over bool) {
	if len(o.Shares) == 0 {
		return true
	}
	o.Listen(o, maySend)
	for _, sh := range o.Shares {
		if maySend && o.IsDue(sh) {
			o.send(sh)
		}
	}
	if o.SendParcels(); !o.Sweep() {
		return false
	}
	o.Rounds.SetPoints(o.Rounds.Points.Subset(o.IsLeft))
	return true
}

func (o *entryOffers) send(sh *Share) {
	if sh.Ended = !o.PassSuspects(sh); sh.Ended {
		o.StepAgain()
		return
	}
	request := o.NewRequest(sh)
	request.Span, request.IDs, request.Notify = sh.Span.Intersect(keys.DirectorySpace), o.registration.IDs, o.registration.Notify
	_ = request.Era.Set(o.Router, 0) // before version 7 there are no fences to tell of
	if o.Load(request, sh, protocol.Again) {
		o.offers[sh.Number]++
		o.Ask(sh, request, false)
	}
}

// Take implements Taker.
func (o *entryOffers) Take(sh *Share, reply *protocol.GatherReply, path Path) {
	switch {
	case path == CourierLost:
		// A gatherer's entries hold up writes that have no time for a second silent courier. Gatherers are few enough to do without.
		if o.heard != nil && reply.Fault.Code != protocol.Moved {
			sh.crew = nil
		}
		return
	case reply.Fault.Code == protocol.OK:
		o.takeOutcome(sh, reply)
	default:
		o.TakeRefusal(sh, reply.Fault)
	}
	sh.Ended = sh.Ended || o.offers[sh.Number] >= maxOffers && reply.Fault.Code != protocol.Overloaded
}

func (o *entryOffers) takeOutcome(sh *Share, reply *protocol.GatherReply) {
	var saved, alone []string
	for i := range o.Judge(sh, protocol.Again, reply) {
		switch o.Fates[i] {
		case protocol.Saved:
			saved = append(saved, o.Rounds.Points.Key(i).Series)
		case protocol.Alone:
			alone = append(alone, o.Rounds.Points.Key(i).Series)
		default:
		}
	}
	if sh.Ended = !o.Has(sh, protocol.Again); len(saved) > 0 {
		o.registration.NoteFence(o.fenceOf(reply))
	}
	if len(saved) > 0 && o.heard != nil {
		o.heard(saved, protocol.Saved, reply)
	}
	if len(alone) > 0 && o.heard != nil {
		o.heard(alone, protocol.Alone, reply)
	}
}

// fenceOf returns the directory's fence as a reply's entries met it, if it tells that.
func (o *entryOffers) fenceOf(reply *protocol.GatherReply) (fence format.Field[format.V7, protocol.Fence]) {
	if era, told := reply.Listed.Get(); told {
		_ = fence.Set(o.Router, protocol.Fence{Era: whereabouts.Stamp(era)}) // with none, a piece closes its range
	}
	return fence
}

// AwaitsOutcome implements Stage.
func (o *entryOffers) AwaitsOutcome() bool { return false }

// MaybeSaved implements Stage.
func (o *entryOffers) MaybeSaved() bool { return false }
