package gather

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/wire/protocol"
)

const (
	// After rangePatience, the points of a range that does not answer go back to their senders, who may reach it.
	// One that is only busy is waited for, since they would add to its load.
	rangePatience = flow.Memory
	// In a large cluster, no piece goes to a second seat sooner than hedgeAfter.
	hedgeAfter = rangePatience / 2
)

// flight is the Task that takes a relay's ready points to their ranges, with one piece for each.
type flight struct {
	write.Job
	// Departure is guarded by relay.mu.
	Departure
	relay *relay
	// cargo is nil until it has left.
	*cargo
	rounds write.Rounds
	// roll is set if the points are directory entries.
	roll *roll
	// vouched are the places whose meters the gatherer had listed as it left.
	vouched []vouchedRun

	// times are the relay's as it left.
	times  timetable
	leftAt time.Duration
	// dueAt is when the next of its points is overdue.
	dueAt time.Duration
	// legs has the pieces that have been sent, and not yet ended. endings are those that have, but still have points aboard.
	legs    map[*write.Piece]*leg
	jamming []*leg
	endings []ending
	// It has had widest pieces at most. It had so many at the last step, and another number at movedAt.
	widest, pieces int
	movedAt        time.Duration
	timed, done    bool
}

// leg is a piece's way to its range.
type leg struct {
	piece *write.Piece
	to    cluster.RangeID
	// hedgedAt is when it was first free to go to a second seat.
	hedgedAt time.Duration
	// jams means that it counts in its range's jam, and abandoned that its points have gone back for want of an answer.
	jams, abandoned bool
}

// Over implements Task.
func (f *flight) Over(net route.Network) { f.Net = net }

// Life implements Task. It may skip two beats, and take an offer as it leaves.
func (f *flight) Life() time.Duration { return 3*LongestBeat + WaveLife }

// Done reports whether all its points have left it.
func (f *flight) Done() bool { return f.done }

// Err is always nil, since each point has its own fate.
func (f *flight) Err() error { return nil }

// Step waits for the time to leave, and then takes in replies and makes the calls that are due.
func (f *flight) Step(now time.Duration) {
	if f.Begin(now); f.done || f.cargo == nil && !f.depart() {
		return
	}
	r, rounds := f.relay, &f.rounds
	r.mu.Lock()
	rounds.Collect(true)
	f.expire()
	r.mu.Unlock()
	if rounds.Failure == nil {
		rounds.Send()
	}
	looked := f.lookUp()

	r.mu.Lock()
	f.takeLookUps(looked)
	f.sweep()
	f.unloadEndings(false)
	if !f.timed && 2*f.aboard <= len(f.refs) {
		f.noteHalfAnswered()
	}
	r.schedule(now, false)
	f.Due(r.expire(now))
	r.mu.Unlock()
	if f.aboard == 0 || rounds.Failure != nil {
		f.Close(nil)
	}
}

// depart reports whether the time has come, and there are points to take.
func (f *flight) depart() bool {
	r := f.relay
	r.mu.Lock()
	if f.Now >= f.LeaveAt && r.skipsBeat(f.Now) {
		f.LeaveAt = r.departure(f.Now, false)
	}
	if f.Due(r.expire(f.Now)); !f.Leaves(&f.Env) {
		r.mu.Unlock()
		return false
	}
	boarded := r.board()
	if r.next = nil; len(boarded) == 0 {
		r.mu.Unlock()
		f.done = true
		r.gatherer.End(f)
		return false
	}
	if r.noteDeparture(f.Now); r.readyPoints > 0 { // it is full
		r.schedule(f.Now, true)
		r.next.LeaveBy(f.Now)
	}
	f.times, f.leftAt, f.dueAt, f.legs = r.timetable, f.Now, boarded[0].dueAt(), map[*write.Piece]*leg{}
	r.mu.Unlock()

	if r.entries {
		f.roll = newRoll(boarded)
	}
	var rivals []ref
	f.cargo, rivals = stow(boarded)
	if f.Deadline = f.Now + answerBy; !r.entries {
		f.vouched = r.gatherer.vouchers.among(f.Now, &f.merged)
	}
	f.rounds.Proxy, f.rounds.Repeatable, f.rounds.OnEnded, f.rounds.OnSaved = f, true, f.noteEnded, f.noteSaved
	f.rounds.Init(&f.Job, &f.merged)
	f.rounds.BeginRound()

	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range rivals {
		r.settle(p, protocol.Alone)
	}
	return true
}

// noteHalfAnswered lets the next flight follow at once, if the cores are idle. It needs relay.mu.
func (f *flight) noteHalfAnswered() {
	r := f.relay
	f.timed, r.ranges = true, f.widest
	r.noteHalfAnswered(f.Now - f.leftAt)
	r.schedule(f.Now, !r.carried && r.boarded > 0)
}

// expire answers for the points whose time is up. It needs relay.mu.
func (f *flight) expire() {
	if !f.Due(f.dueAt) {
		return
	}
	r, isDue := f.relay, func(p ref) bool { return f.Now >= p.dueAt() }
	r.expire(f.Now)
	withdrawn := make([]bool, f.merged.Len())
	for i := range withdrawn {
		f.leave(i, isDue, func(p ref) {
			withdrawn[i] = withdrawn[i] || !p.progress().doubted && !r.entries
			r.settle(p, protocol.Again)
		})
	}
	// Their senders have been promised that nothing will save those.
	for _, p := range f.rounds.Pieces {
		if slices.Contains(withdrawn[p.From:p.To], true) {
			f.requeue(p)
		}
	}
	f.dueAt = route.Forever
	for _, p := range f.refs {
		if p.load != nil {
			f.dueAt = min(f.dueAt, p.dueAt())
		}
	}
	f.Due(f.dueAt)
}

// sweep ends the pieces that the flight can take no further, and keeps others from following those that are stuck. It needs relay.mu.
func (f *flight) sweep() {
	r, rounds := f.relay, &f.rounds
	for _, p := range rounds.Later { // they did not fit
		f.requeue(p)
		r.schedule(f.Now, true)
	}
	if count := len(rounds.Pieces); count != f.pieces && count >= ManyPieces {
		f.movedAt = f.Now
	}
	f.pieces, f.widest = len(rounds.Pieces), max(f.widest, len(rounds.Pieces))
	isLate := f.Due(f.leftAt + f.times.jamAfter())
	rounds.Later, rounds.Pieces = nil, slices.DeleteFunc(rounds.Pieces, func(p *write.Piece) bool {
		switch leg := f.legs[p]; {
		case p.IsSettled():
		case f.isOutOfReach(p, leg):
			f.abandon(p, leg)
		case isLate && leg != nil && !leg.jams:
			if r.jams[leg.to] == nil {
				r.jams[leg.to] = new(jam)
			}
			r.jams[leg.to].pieces++
			leg.jams, f.jamming = true, append(f.jamming, leg)
		}
		return p.IsSettled()
	})
	f.clearJams()
}

// clearJams lets the points go on that have waited behind its pieces. It needs relay.mu.
func (f *flight) clearJams() {
	r := f.relay
	f.jamming = slices.DeleteFunc(f.jamming, func(leg *leg) bool {
		if !leg.piece.IsSettled() {
			return false
		}
		jam := r.jams[leg.to]
		r.release(jam.waiting, leg.abandoned)
		if jam.waiting, jam.pieces = nil, jam.pieces-1; jam.pieces == 0 {
			delete(r.jams, leg.to)
		}
		r.schedule(f.Now, !r.carried)
		return true
	})
}

// isOutOfReach reports whether a piece's senders might do better than this node.
func (f *flight) isOutOfReach(p *write.Piece, leg *leg) bool {
	// In a large cluster a leader has too few of one gatherer's pieces to show that it answers. It is only busy if its seats name it, and it answers a Hello.
	if f.times.isLarge() && p.ReferredAt != 0 && !f.Due(p.ReferredAt+rangePatience) {
		if p.LeaderAliveAt(&f.Env, f.leftAt+hedgeAfter) >= f.leftAt+hedgeAfter || !f.Due(f.leftAt+hedgeAfter+rangePatience) {
			return false
		}
	}
	// Each piece that is given back costs a call from every sender, so many that are being answered, however slowly, are waited for.
	if !f.Due(f.leftAt+rangePatience) || f.pieces >= ManyPieces && (f.times.carried || !f.Due(max(f.movedAt+rangePatience, f.times.warmAt))) {
		return false
	}
	if answers, congested := f.Router.LeaderOf(f.Now, p.Route); answers && (congested || p.HeldAt != 0) {
		return false
	}
	if !f.times.carried {
		return true
	}
	// Hundreds of senders would each have to find the range and connect to it, and could then only wait as the flight does.
	if (p.MayBeCutOff || p.HeardAt > f.leftAt) && f.hasManySenders(p) { // a leader that is only slow would never recover from their calls
		return false
	}
	silentSince := p.HeardAt
	if leg != nil && !p.MayBeCutOff {
		silentSince = max(silentSince, leg.hedgedAt)
	}
	return f.Due(silentSince+rangePatience) && (p.MayBeCutOff || f.Due(f.times.warmAt))
}

// abandon leaves a piece's points to their senders. It needs relay.mu.
func (f *flight) abandon(p *write.Piece, leg *leg) {
	if leg != nil {
		leg.abandoned = true
	}
	if hear := f.relay.gatherer.OnReturn; hear != nil {
		hear("no_answer")
	}
	f.unloadAll(p, f.relay.abandon)
}

// requeue leaves a piece's points to a later flight. It needs relay.mu.
func (f *flight) requeue(p *write.Piece) {
	f.unloadAll(p, func(point ref) { f.relay.queue(point, ready) })
}

// unloadAll ends a piece. It needs relay.mu.
func (f *flight) unloadAll(p *write.Piece, then func(ref)) {
	p.Settle()
	for i := p.From; i < p.To; i++ {
		f.leave(i, nil, then)
	}
}

// MaySend implements Proxy.
func (f *flight) MaySend(p *write.Piece, at route.Place) bool {
	leg := f.legs[p]
	if leg == nil {
		return !f.joinsJam(p, at.Route.ID)
	}
	// A slow gatherer would take its own delay for its leaders' silence, and a slow cluster would get twice the calls.
	if f.times.isLarge() && leg.hedgedAt == 0 && f.places[p.From].open > 0 {
		if !f.Due(f.leftAt+hedgeAfter) || len(f.rounds.Pieces) >= max(f.widest/2, ManyPieces) {
			return false
		}
		leg.hedgedAt = f.Now
	}
	return true
}

// joinsJam has a piece's points wait outside the flight, if its range has yet to answer an earlier one's.
func (f *flight) joinsJam(p *write.Piece, to cluster.RangeID) bool {
	r := f.relay
	r.mu.Lock()
	defer r.mu.Unlock()
	jam := r.jams[to]
	if jam == nil || f.places[p.From].open > 0 { // which is a part of one that has been sent
		return false
	}
	f.unloadAll(p, func(point ref) {
		if r.queue(point, waiting) {
			jam.waiting = append(jam.waiting, point)
		}
	})
	return true
}

// Limit implements Proxy. It is called once for each attempt.
func (f *flight) Limit(p *write.Piece, next protocol.WritePiece) protocol.WritePiece {
	if f.legs[p] == nil {
		f.legs[p] = &leg{piece: p, to: next.Range}
	}
	era := ^whereabouts.Stamp(0)
	for i := p.From; i < p.To; i++ {
		f.places[i].open++
		era = min(era, f.places[i].era)
	}
	if f.roll == nil {
		_ = next.Adds.Set(atVersion7, protocol.Adds{Era: era})
		f.vouch(p, &next)
	}
	return next
}

// IsCarried implements Proxy.
func (f *flight) IsCarried() bool { return f.times.carried }

// Close gives back all points that are still aboard.
func (f *flight) Close(error) {
	if f.done {
		return
	}
	r := f.relay
	defer r.gatherer.End(f)
	r.mu.Lock()
	if f.done = true; f.cargo == nil {
		r.next, f.Closed = nil, true
		r.withdrawAll()
		r.mu.Unlock()
		return
	}
	f.unloadEndings(true)
	for i := range f.merged.Len() {
		f.leave(i, nil, r.abandon)
	}
	for _, leg := range f.jamming {
		leg.piece.Settle()
	}
	if f.clearJams(); !f.timed {
		f.noteHalfAnswered()
	}
	if r.enrolling != nil && !r.isLarge() { // no more will join it soon
		r.enrolling.LeaveBy(f.Now)
	}
	r.mu.Unlock()
	f.roll.close()
	f.rounds.Close()
	f.recycle()
}
