package gather

import (
	"math"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The directory is in the order of meters, so a flight's new meters are scattered over all its ranges. In a large cluster the relay therefore
// offers their entries to the gatherers of the directory's spans, as a write offers its points. In a small one its own node has a relay for them.

const (
	// An enrolment goes on for enrolmentLife, though its points are answered sooner, so that their repeats find the meters listed.
	enrolmentLife = 10 * time.Second
	// A few meters wait only enrolmentPatience, which outlasts an election. Their senders may reach a range that its gatherer does not.
	enrolmentPatience = 2 * rangePatience
	// newcomerBytes is what a meter takes on its way to the directory, besides some copies of its ids.
	newcomerBytes, copiesOfIDs = 384, 8
)

// newcomer is a pair of feeder and meter that is being listed.
type newcomer struct {
	asking *asking
	by     *enrolment
	// waiting are its points.
	waiting []ref
}

// enrolment is the Task that lists one beat's new meters. relay.mu guards it until it has left.
type enrolment struct {
	write.Job
	Departure
	relay   *relay
	entries batch.Builder
	bytes   int
	// asked has the most that any leader has asked for, and the entries that are left.
	asked write.Registration
	// latest is shared by the newcomers of one answer.
	latest *asking
	// offering is set while other nodes have the entries.
	offering *Entries
	// here are those that this node has, and reply is its answer.
	here  *batch.Builder
	reply *protocol.GatherReply
	tempo Tempo
	// unheard counts the meters that it awaits.
	unheard            int
	patientUntil       time.Duration
	left, gaveUp, done bool
}

// enrol has the points at a place wait for their meter's entry, which a leader has asked for. It needs relay.mu.
func (f *flight) enrol(i int, answer ending) {
	r, g := f.relay, f.relay.gatherer
	series, time, _ := f.merged.Point(i)
	pair := turns.PairOf(series)
	if f.places[i].vouched { // something has changed since it was listed
		g.vouchers.drop(pair)
		f.leave(i, nil, r.turnBack)
		return
	}
	n := r.newcomers[string(pair)]
	if n == nil {
		if g.vouchers.holdsFor(series, time) { // it has been listed since the flight left
			f.leave(i, nil, func(p ref) { r.queue(p, ready) })
			return
		}
		n = r.enrolmentAt(f.Now).add(f.Now, series, answer)
		r.newcomers[string(pair)] = n
	}
	f.leave(i, nil, func(p ref) {
		if r.queue(p, waiting) {
			n.waiting = append(n.waiting, p)
		}
	})
}

// enrolmentAt returns the one that takes more meters.
func (r *relay) enrolmentAt(now time.Duration) *enrolment {
	if r.enrolling == nil {
		wait := r.Beat / 8 // its ranges answer at once, but not together
		if r.isLarge() {
			wait = r.gatherer.sender.Until(r.Beat, r.Beat*3/8) // in time for the couriers' trips
		}
		r.enrolling = &enrolment{
			Job: r.gatherer.writer.NewJob(nil), Departure: Departure{LeaveAt: now + wait}, relay: r, asked: write.Registration{IDs: declared.IDsPerFeeder}, tempo: r.Tempo,
		}
		r.gatherer.Start(r.enrolling)
	}
	return r.enrolling
}

func (e *enrolment) add(now time.Duration, series []byte, answer ending) *newcomer {
	r, result := e.relay, answer.result
	if from := (asking{answer.span, result.Index}); e.latest == nil || *e.latest != from {
		e.latest = &from
	}
	e.asked.Notify, e.asked.IDs = e.asked.Notify || result.Notify, write.JoinsMore(e.asked.IDs, result.IDs)
	var buffer [128]byte
	entry := keys.AppendDirectoryEntry(buffer[:0], series)
	e.entries.Add(entry, 0, 0)
	if e.bytes += newcomerBytes + copiesOfIDs*len(entry); e.bytes >= MaxWaveBytes/2 {
		r.enrolling = nil
		e.LeaveBy(now)
	} else if r.entryTraffic.Add(now, r.Beat, 1) < ManyPieces { // so few would meet no others on their way
		e.LeaveBy(now + r.Beat/8)
	}
	e.unheard++
	return &newcomer{asking: e.latest, by: e}
}

// Over implements Task.
func (e *enrolment) Over(net route.Network) { e.Net = net }

// Life implements Task.
func (e *enrolment) Life() time.Duration { return enrolmentLife + LongestBeat }

// Done reports whether none of its meters is awaited.
func (e *enrolment) Done() bool { return e.done }

// Err is always nil, since each point has its own fate.
func (e *enrolment) Err() error { return nil }

// Step waits for the time to leave, and then lets points go on as their meters are listed.
func (e *enrolment) Step(now time.Duration) {
	if e.done {
		return
	}
	r := e.relay
	e.Begin(now)
	r.mu.Lock()
	e.Due(r.expire(now))
	leaves, reply := !e.left && e.Leaves(&e.Env), e.reply
	if leaves && r.enrolling == e {
		r.enrolling = nil
	}
	if leaves {
		e.patientUntil = max(now+enrolmentPatience, r.warmAt)
	}
	r.mu.Unlock()
	switch {
	case leaves:
		e.depart()
	case reply != nil:
		e.takeOwn(reply)
		e.Close(nil)
		return
	}
	if o := e.offering; o != nil && o.Step(true) {
		rest := e.asked.Listing.Points
		e.endOffering()
		e.offerHere(rest) // no gatherer has taken those
	}
	if e.left && (e.offering == nil && e.here == nil || e.Due(e.Deadline) || e.givesUp()) {
		e.Close(nil)
	}
}

// givesUp reports whether the meters that are still awaited are left to their senders. If they are many it is load, to which those would add.
func (e *enrolment) givesUp() bool {
	e.gaveUp = e.relay.gatherer.Stopping() || e.unheard < ManyPieces && e.Due(e.patientUntil)
	return e.gaveUp
}

func (e *enrolment) depart() {
	g := e.relay.gatherer
	e.left, e.Deadline = true, e.Now+enrolmentLife
	g.Hold(e.bytes)
	if e.entries.Sort(); e.tempo.Pace < protocol.MaxWavePace {
		e.offerHere(&e.entries)
		return
	}
	e.asked.Listing = write.NewRepeatable(&e.Job, whereabouts.Points, &e.entries)
	e.offering = g.sender.OfferEntriesOf(&e.Job, &e.asked, e.hear)
}

func (e *enrolment) endOffering() {
	if e.offering != nil {
		e.offering.Close()
		e.asked.Listing.Close()
		e.offering = nil
	}
}

// offerHere hands the node's own relay those of some entries that are still awaited.
func (e *enrolment) offerHere(entries *batch.Builder) {
	r := e.relay
	r.mu.Lock()
	here := entries.Subset(func(i int) bool { return e.awaited(entries.Key(i).Series) != nil })
	if r.mu.Unlock(); here.Len() == 0 {
		return
	}
	e.here = here
	request := protocol.GatherRequest{Span: keys.DirectorySpace, Pace: e.tempo.Pace, IDs: e.asked.IDs, Notify: e.asked.Notify}
	request.Batch, _ = here.Encode(nil, 0, here.Len(), math.MaxInt32)
	format.Put(&request.Beat, protocol.Beat(e.tempo.Beat))
	_ = request.Era.Set(atVersion7, 0)
	r.gatherer.Take(&protocol.ParcelItem{Begun: true, Request: request}, func(reply *protocol.GatherReply) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if e.reply = reply; !e.done {
			e.Net.Wake()
		}
	})
}

func (e *enrolment) takeOwn(reply *protocol.GatherReply) {
	var saved, alone []string
	for i, fate := range reply.Fates(e.here.Len()) {
		switch entry := e.here.Key(i).Series; {
		case reply.Fault.Code != protocol.OK || fate == protocol.Alone:
			alone = append(alone, entry)
		case fate == protocol.Saved:
			saved = append(saved, entry)
		}
	}
	e.hear(saved, protocol.Saved, reply)
	e.hear(alone, protocol.Alone, reply)
}

// hear takes Saved for entries whose meters have no other, and Alone for those that only their points' senders can register.
func (e *enrolment) hear(entries []string, fate protocol.Fate, reply *protocol.GatherReply) {
	r, g := e.relay, e.relay.gatherer
	fence, hasFence := reply.Listed.Get()
	g.sender.hearEra(reply)
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := fate == protocol.Saved && hasFence
	for _, entry := range entries {
		if n := e.awaited(entry); n != nil {
			pair := write.PairOfEntry(entry)
			e.unheard--
			if delete(r.newcomers, pair); listed {
				g.vouchers.add(e.Now, pair, voucher{n.asking, whereabouts.Stamp(fence)}, g.maxBytes/voucherShare)
			}
			r.release(n.waiting, !listed)
		}
	}
	r.schedule(e.Now, true)
}

// awaited needs relay.mu.
func (e *enrolment) awaited(entry string) *newcomer {
	if n := e.relay.newcomers[write.PairOfEntry(entry)]; n != nil && n.by == e {
		return n
	}
	return nil
}

// Close lets the points that still wait fly again, so that their leaders ask anew, unless it has given them up.
func (e *enrolment) Close(error) {
	if e.done {
		return
	}
	r, g := e.relay, e.relay.gatherer
	if e.endOffering(); e.left {
		g.Hold(-e.bytes)
	}
	r.mu.Lock()
	if e.done = true; r.enrolling == e {
		r.enrolling = nil
	}
	for i := 0; i < e.entries.Len() && e.unheard > 0; i++ {
		entry := e.entries.Key(i).Series
		if n := e.awaited(entry); n != nil {
			delete(r.newcomers, write.PairOfEntry(entry))
			r.release(n.waiting, e.gaveUp)
		}
	}
	r.schedule(e.Now, false)
	r.mu.Unlock()
	g.End(e)
}
