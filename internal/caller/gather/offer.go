package gather

import (
	"cmp"
	"slices"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/wire/protocol"
)

// This is the sender's side of the relay. A share's points are offered as adds, with the newest era that the client knows.
// An answer tells for good what that offer does, unless it is Doubted. Such a point keeps its era, in every later offer and at its range.

const (
	// maxOffers bounds how often a share is offered, but for refusals.
	maxOffers = 5
	// A range that keeps closing may outrun every era. A direct write needs none, so points take a newer one only maxRenewals times.
	maxRenewals = 2
	// A write that runs out of time in over one of its spans in fewLate narrows the client's window. Fewer may be waiting for a range that is down, unless one was refused for load.
	fewLate = 8
)

// offers is the stage of a write at which relays have its points.
type offers struct {
	*Dispatch
	// all has what it knows of each share, by its number.
	all []offering
	// doubts is nil until a point is in doubt. It then has the era of each that has been, and zero for the others.
	doubts []whereabouts.Stamp
	// cutOff are the gatherers that have not reached some points' ranges.
	cutOff []string
}

// offering is a share's part in that.
type offering struct {
	permitted bool
	// loaded means that its call has points, and era is theirs. No range passes an add of era zero, so such an offer only learns the era.
	loaded bool
	era    whereabouts.Stamp
	// count is how many of its offers have been taken, or may have been. So many of those with an era have had points that were stale.
	count, stale int
	// failed counts the times that a gatherer has left it in doubt.
	failed int
}

func newOffers(d *Dispatch) *offers {
	o := &offers{Dispatch: d, all: make([]offering, len(d.Shares))}
	for _, sh := range d.Shares {
		o.all[sh.Number].permitted = !d.Carried && d.PassSuspects(sh) && d.sender.permits.take(d.Now, sh.Gatherers[0], d.Pace)
	}
	return o
}

// Step implements Stage.
func (o *offers) Step(maySend bool) (over bool) {
	if len(o.Shares) == 0 {
		return true
	}
	if !o.PassesThrottle() {
		return false
	}
	o.Listen(o, maySend)
	o.Begun = o.Begun || o.mayBegin()
	for _, sh := range o.Shares {
		if maySend && o.IsDue(sh) {
			o.send(sh)
		}
	}
	if o.SendParcels(); !o.Sweep() {
		return false
	}
	o.Rounds.SetParts(o.left())
	return true
}

// mayBegin offers nothing while a gatherer is too busy, so that an overload refuses whole writes.
// By way of couriers, permits would double a write's trips. The client's window does their job.
func (o *offers) mayBegin() bool {
	return o.Carried || !slices.ContainsFunc(o.Shares, func(sh *Share) bool { return !o.all[sh.Number].permitted && o.AwaitsLeave(sh) })
}

func (o *offers) send(sh *Share) {
	own := &o.all[sh.Number]
	if sh.Ended = !o.PassSuspects(sh); sh.Ended {
		o.StepAgain()
		return
	}
	if own.permitted && !o.Begun {
		return
	}
	request := o.NewRequest(sh)
	own.era, own.loaded = o.eraFor(sh), o.Begun
	o.Rounds.Fail(request.Era.Set(o.Router, protocol.EraStamp(own.era)))
	if o.Rounds.Failure == nil && (!own.loaded || o.Load(request, sh, protocol.Again)) {
		o.Ask(sh, request, own.count == 0)
	}
}

// eraFor returns that of a share's next offer. Those of its points that are in doubt have all had the same.
func (o *offers) eraFor(sh *Share) whereabouts.Stamp {
	for i := sh.From; i < sh.To && o.doubts != nil; i++ {
		if o.Fates[i] == protocol.Again && o.doubts[i] != 0 {
			return o.doubts[i]
		}
	}
	return o.sender.newestEra()
}

// Take implements Taker.
func (o *offers) Take(sh *Share, reply *protocol.GatherReply, path Path) {
	own := &o.all[sh.Number]
	o.sender.hearEra(reply)
	switch {
	case reply.Fault.Code != protocol.OK && path == CourierLost:
	case reply.Fault.Code != protocol.OK:
		o.TakeRefusal(sh, reply.Fault)
	case own.loaded:
		if !o.Carried && len(reply.Unsaved) == 0 && !reply.Strained {
			o.sender.permits.keep(o.Now, sh.Gatherers[0])
		}
		own.count++
		o.takeOutcome(sh, reply, path)
	default:
		own.permitted = true
	}
}

func (o *offers) takeOutcome(sh *Share, reply *protocol.GatherReply, path Path) {
	own := &o.all[sh.Number]
	var doubted []int
	renews := own.stale < maxRenewals
	if own.era != 0 && slices.ContainsFunc(reply.Unsaved, func(s protocol.Stretch) bool { return s.Fate == protocol.Stale }) {
		own.stale++
	}
	for i := range o.Judge(sh, protocol.Again, reply) {
		switch o.Fates[i] {
		case protocol.Saved, protocol.Expired, protocol.Again, protocol.Alone:
		case protocol.Stale:
			if renews && o.doubtOf(i) == 0 {
				o.Fates[i] = protocol.Again
			}
		default:
			doubted = append(doubted, i)
		}
	}
	if len(doubted) > 0 {
		fate := o.nextStep(sh, len(doubted), reply, path)
		if o.doubts == nil {
			o.doubts = make([]whereabouts.Stamp, len(o.Fates))
		}
		for _, i := range doubted {
			o.Fates[i], o.doubts[i] = fate, cmp.Or(o.doubts[i], own.era)
		}
	}
	sh.Ended = own.count >= maxOffers || !o.Has(sh, protocol.Again)
}

// nextStep says whether so many Doubted points are offered Again, and then chooses their gatherer, or go Alone.
//
// In a large cluster a gatherer that fails leaves hundreds of senders in doubt, and their calls would overwhelm its ranges' leaders.
// A sender may do better for itself only if the points are few, and their gatherer lives but has not reached their ranges, or is the second to fail.
// Many spans show a cluster in which even those would be hundreds.
func (o *offers) nextStep(sh *Share, points int, reply *protocol.GatherReply, path Path) protocol.Fate {
	own := &o.all[sh.Number]
	if path == CourierLost || reply.Reaches {
		return protocol.Again
	}
	onlyLost := slices.Equal(reply.Unsaved, DoubtAll().Unsaved)
	if !onlyLost {
		o.cutOff = append(o.cutOff, sh.Gatherers[0])
	}
	if own.failed++; !sh.HasCourier() || points < ManyPieces && (!reply.Gone || own.failed > 1 && len(o.all) < ManyPieces) {
		return protocol.Alone
	}
	if reply.Gone || !onlyLost {
		sh.PassOver()
	}
	return protocol.Again
}

func (o *offers) doubtOf(i int) whereabouts.Stamp {
	if o.doubts == nil {
		return 0
	}
	return o.doubts[i]
}

// left returns the points that the write must take to their ranges. Those in doubt come first, since time can only bring them corrections.
func (o *offers) left() (parts []write.Part) {
	var eras []whereabouts.Stamp
	for i, era := range o.doubts {
		if era != 0 && o.IsLeft(i) && !slices.Contains(eras, era) {
			eras = append(eras, era)
		}
	}
	for _, era := range append(eras, 0) {
		parts = append(parts, write.Part{Doubt: era, Points: o.Rounds.Points.Subset(func(i int) bool { return o.IsLeft(i) && o.doubtOf(i) == era })})
	}
	return parts
}

// AwaitsOutcome implements Stage.
func (o *offers) AwaitsOutcome() bool {
	return slices.ContainsFunc(o.Shares, func(sh *Share) bool { return sh.IsOut() && o.all[sh.Number].loaded })
}

// MaybeSaved implements Stage. It stays true to the write's end, since nothing takes an add back.
func (o *offers) MaybeSaved() bool { return o.doubts != nil || o.AwaitsOutcome() }

// Close implements Stage.
func (o *offers) Close() {
	// If the write has had its outcome, those ranges do answer. Its client's next writes would each be left in doubt there too.
	if o.Rounds.Complete() || o.Rounds.Failure != nil {
		for _, addr := range o.cutOff {
			o.sender.standings.shun(o.Now, addr, shunTime)
		}
	}
	if o.Passage != nil {
		refused := slices.ContainsFunc(o.Shares, func(sh *Share) bool { return sh.Refusals > 0 })
		o.Passage.TimedOut = o.Now >= o.Deadline
		o.Passage.Slow = o.Passage.TimedOut && o.couriersAreShort // the repeats of writes that need a stopped range must not fill the cluster
		hadTime := o.Now >= o.Passage.EnteredAt+carriedBeats*o.Pace
		o.Passage.Failed = o.Passage.TimedOut && hadTime && (refused || len(o.Shares) > max(len(o.all)/fewLate, 1))
	}
	o.Dispatch.Close()
}
