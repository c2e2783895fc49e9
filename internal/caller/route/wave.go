package route

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A wave saves the points of many writes with one piece for each range. It cannot tell whether their senders are still there,
// so it does only what a late call of theirs could:
//
//   - It names only the entries that were known before its oldest ticket was given. Each sender wanted its points after those.
//   - What a range turns back, or wants registered, goes back to the senders. Those that are still there offer it again,
//     to a sequel that begins after that answer or registration. Keys that are contended even then are left to their senders.
//   - It takes no turns. Points that need one are left to their senders.
//   - Of two values for a key, it keeps that of the later ticket. A write that began after another was given up has the later one, unless it is a spare.
//     If a spare's value would give way, the range's points all go back, to a sequel whose members overlap.
//
// Each piece has all that its members have in the range, and names their tickets. A sender that hears nothing recalls its own.
// experiments/gathering has the model, and journal/gathered-writes.md the reasons.

const (
	// After wavePatience, the points of a range that does not answer go back to their senders, who may reach it.
	// One that is only busy is waited for up to longestWave, since they would add to its load.
	wavePatience = flow.Memory
	longestWave  = 3 * time.Second
	// manyPieces are too many for each member to take to their ranges.
	manyPieces = 16
	// longestBeat bounds a wave's wait for offers.
	longestBeat = 2 * protocol.MaxWavePace
	// WaveLife bounds the time from a wave's first offer to its last answer.
	WaveLife = longestBeat + longestWave
)

// Wave is the Task that saves some offers.
type Wave struct {
	env
	boarding
	cargo
	gatherer  *Gatherer
	gathering *gathering
	// vouching are the registrations that it has made, for its sequel.
	vouching []voucher
	// contended means that a range has named series that later writes share.
	contended bool

	rounds rounds
	// It had so many pieces left at the last step, and another number at movedAt.
	pieces              int
	movedAt, leftAt     time.Duration
	timed, behind, done bool
	// unreached means that it has given up on a range that may have saved its piece.
	unreached bool
	// late is its registration, if that is of many meters and has taken long.
	late *registration
}

// voucher is the WritePiece.Registered of any piece that has only points of an earlier one, whose keys span covers.
type voucher struct {
	span       keys.Span
	registered whereabouts.Stamp
}

// indexes returns a committed entry of each cached range in span that has a recent one.
func (r *Router) indexes(now time.Duration, span keys.Span) map[cluster.RangeID]whereabouts.Stamp {
	r.routesMu.Lock()
	defer r.routesMu.Unlock()
	known := map[cluster.RangeID]whereabouts.Stamp{}
	for key := span.Start; key.Less(span.End) && key.Less(keys.Everything.End); {
		at := r.cache.lookup(key)
		if key = at.span.End; at.route != nil && (r.indexLife == 0 || now < at.staleAt) {
			known[at.route.ID] = at.committed()
		}
	}
	return known
}

// Over implements Task.
func (w *Wave) Over(net Network) { w.net = net }

// Life implements Task.
func (w *Wave) Life() time.Duration { return WaveLife }

// Step waits for the wave to fill, and then takes in replies and makes the calls that are due.
func (w *Wave) Step(now time.Duration) {
	if w.done {
		return
	}
	r := &w.rounds
	if w.begin(now); r.writer == nil {
		if !w.gatherer.depart(w) {
			return
		}
		w.load(w.members)
		w.leftAt, w.deadline, w.answerAt = now, now+longestWave, now+w.answerGap()
		switch r.wave, r.repeatable = w, w.oldest == nil; {
		case w.roll != nil:
			r.onSaved = w.noteListed
		case r.repeatable:
			r.onSaved, r.tickets, r.kind = w.noteRecalled, &w.tickets, whereabouts.Recall
		default:
			r.onSaved, r.tickets = w.noteSaved, &w.tickets
		}
		r.init(&w.env, w.merged)
		r.beginRound()
	}
	r.collect(true)
	w.part()
	if r.register(); r.failure == nil {
		if r.send(); w.part() {
			r.send()
		}
	}
	influx := w.showsInflux()
	unsettled, unanswered := w.sweep()
	w.hurryLastPieces()
	if !w.timed && 2*unanswered <= w.merged.Len() {
		w.timed = true
		w.gatherer.halfAnswered(w)
	}
	if w.lookUp() && r.complete() || r.failure != nil || w.due(w.deadline) {
		w.Close(nil)
		return
	}
	w.gatherer.setBehind(w, influx || 2*unsettled > w.merged.Len() && unsettled > fullPiece && w.due(w.leftAt+wavePatience))
	if w.news && w.due(w.answerAt) {
		w.answer()
	}
}

// sweep gives back the pieces that the wave can take no further, and counts the points of the rest, and of those whose ranges have not answered.
func (w *Wave) sweep() (unsettled, unanswered int) {
	r := &w.rounds
	for _, p := range r.later {
		w.giveBack(p, protocol.Alone) // a second round would have another sequence number
	}
	// Each piece that is given back costs a call from every member, so many that are being answered, however slowly, are waited for.
	if len(r.pieces) != w.pieces && len(r.pieces) >= manyPieces {
		w.movedAt = w.now
	}
	w.pieces = len(r.pieces)
	impatient := w.due(w.leftAt+wavePatience) && (len(r.pieces) < manyPieces || w.due(max(w.movedAt+wavePatience, w.gathering.warmAt)))
	r.later, r.pieces = nil, slices.DeleteFunc(r.pieces, func(p *piece) bool {
		switch stuck := !p.settled && impatient && !w.isOnlyBusy(p) && !w.keepsInInflux(p); {
		case p.settled:
		// Once a new leader has turned a piece back, its silent predecessor would only use up the time that carried writes have left.
		case p.returning && (!p.maybeSaved() || p.inDoubt() || (impatient || w.carried && p.turnedBack) && w.due(p.heardAt+flow.Silence)):
			w.giveBack(p, protocol.Again)
		case stuck && !w.doesBetterThanSenders(p):
			w.giveBack(p, protocol.Alone)
		case stuck: // which is no sign that the gatherer is behind
		default:
			// Known meters do not need the directory, and must not wait long for it.
			if p.unregistered != nil && !p.sifted && !p.maybeSaved() && w.due(w.leftAt+flow.Silence) {
				w.returnAllBut(p)
				p.sifted = true
			}
			if unsettled += p.to - p.from; p.unregistered == nil {
				unanswered += p.to - p.from
			}
		}
		return p.settled
	})
	return unsettled, unanswered
}

// hurryLastPieces has a carried wave hear soon who succeeds a silent leader. Its few calls stand for hundreds of writes.
func (w *Wave) hurryLastPieces() {
	if pieces := w.rounds.pieces; w.carried && len(pieces) < manyPieces && w.due(w.leftAt+wavePatience/2) {
		for _, p := range pieces {
			if answers, _ := w.router.leaderOf(w.now, p.route); !answers {
				p.nextAt = min(p.nextAt, w.now+flow.Silence)
				w.due(p.nextAt)
			}
		}
	}
}

// doesBetterThanSenders reports whether a piece is to stay with a wave of carried offers. Hundreds of senders would each have to find its
// range and connect to it, and could then only wait as the wave does. So they get it only if this node may be cut off from the range.
func (w *Wave) doesBetterThanSenders(p *piece) bool {
	return w.carried && (!w.due(p.heardAt+wavePatience) || !p.mayBeCutOff && !w.due(w.gathering.warmAt))
}

// isOnlyBusy reports whether a piece waits for a leader that answers and is behind, or for a directory whose leaders answer.
// Calls stand in line for a silent node too.
func (w *Wave) isOnlyBusy(p *piece) bool {
	if g := w.rounds.registration; p.unregistered != nil {
		return w.gathersEntries() || g != nil && g.listing != nil && !slices.ContainsFunc(g.listing.pieces, func(entries *piece) bool {
			answers, _ := w.router.leaderOf(w.now, entries.route)
			return !answers
		})
	}
	// In a large cluster a leader has too few of one gatherer's pieces to show that it answers, so its seats' word is taken.
	if w.pace == protocol.MaxWavePace && p.referredAt != 0 && !w.due(p.referredAt+wavePatience) {
		return true
	}
	answers, congested := w.router.leaderOf(w.now, p.route)
	return answers && (congested || p.heldAt != 0)
}

// leaderOf reports whether the node that leads a range, if one is known, has lately answered writes, and said that it is behind with them.
func (r *Router) leaderOf(now time.Duration, route *cluster.Route) (answers, congested bool) {
	if route == nil {
		return false, false
	}
	leader, _ := route.Seat(route.Leader)
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.health.byAddr[leader.Node.Addr]
	if n == nil {
		return false, false
	}
	congested = n.windows[flow.Write].Congested(now) && now < n.heardAt+wavePatience
	return congested || now < n.wroteAt+wavePatience, congested
}

// maySend reports whether a piece may go to a range, if only to ask for an index.
func (w *Wave) maySend(p *piece, at place) bool {
	if w.rounds.repeatable {
		return true
	}
	_, known := w.oldest.known[at.route.ID]
	p.returning = !known && !p.asksFirst(&w.env, at) || w.hasClash(p)
	return !p.returning && (p.batch != nil || p.tickets == nil || w.encodeRest(p))
}

// limit keeps an attempt to what the senders have vouched for.
func (w *Wave) limit(p *piece, next *protocol.WritePiece) {
	if w.rounds.repeatable {
		return
	}
	next.Tickets = cmp.Or(p.tickets, next.Tickets)
	known, vouched := w.oldest.known[next.Range], w.oldest.vouched
	if next.Seen, next.Since = known, min(next.Since, known); len(vouched) == 0 {
		return
	}
	span := w.rounds.spanOf(p.from, p.to)
	if at := slices.IndexFunc(vouched, func(v voucher) bool { return v.span.Covers(span) }); at >= 0 {
		p.registered = vouched[at].registered
		next.Registered = p.registered
	}
}

// takeRefusal reports whether an answer is one that only the senders can act on.
func (w *Wave) takeRefusal(p *piece, result *protocol.WriteResult) bool {
	switch result.Fault.Code {
	case protocol.Outdated, protocol.Overtaken, protocol.Forgotten:
		if w.rounds.repeatable {
			return false
		}
		// A sequel has no BeganBy, so rivals could overtake every one. A sender can show that it overlaps them.
		if w.contended = w.contended || len(result.Contended) > 0; w.oldest.contended {
			w.barSendersOf(p, result.Contended)
		}
	case protocol.Unregistered:
		// A registration for the rest of a piece would vouch for the points that are set aside, which its range has not judged with them.
		if p.tickets == nil {
			return false
		}
	case protocol.Invalid, protocol.Restoring, protocol.Fenced, protocol.Undecided:
		w.bar(p.from, p.to)
	default:
		return false
	}
	p.returning, p.turnedBack, p.blamed = true, true, slices.Concat(result.Contended, result.Unregistered)
	return true
}

func (w *Wave) noteSaved(p *piece, _ *cluster.Route, result *protocol.WriteResult) {
	w.markSaved(p, result.Horizon)
}

func (w *Wave) giveBack(p *piece, fate protocol.Fate) {
	if p.maybeSaved() && w.roll == nil || w.rounds.kind == whereabouts.Recall {
		fate, w.unreached = protocol.Doubted, w.unreached || !p.returning
	} else if fate == protocol.Again && p.registered != 0 {
		w.vouching = append(w.vouching, voucher{w.rounds.spanOf(p.from, p.to), p.registered})
	}
	if hear := w.gatherer.OnReturn; hear != nil {
		hear(p.whyReturned())
	}
	p.search.close()
	p.settled = true
	w.markUnsaved(p, fate)
}

func (p *piece) whyReturned() string {
	switch {
	case p.askedAt != 0:
		return "new_meter"
	case p.turnedBack:
		return "turned_back"
	case p.returning:
		return "new_range"
	}
	return "no_answer"
}

// answer replies to the members whose points all have a fate, so that a stuck range holds up only the writes that need it.
func (w *Wave) answer() {
	var ready []*member
	w.members = slices.DeleteFunc(w.members, func(m *member) bool {
		judged := w.judge(m)
		if judged {
			ready = append(ready, m)
		}
		return judged
	})
	if len(ready) > 0 && w.roll == nil {
		w.gatherer.giveTickets(w, ready)
	}
	for _, m := range ready {
		m.reply.Horizon, m.reply.Reaches = w.horizon, !w.unreached && w.oldest != nil
		m.answer(&m.reply)
	}
	w.news, w.answerAt = false, w.now+w.answerGap()
}

// answerGap parts its answers, each of which may bring a sequel, and costs a packet to every courier.
func (w *Wave) answerGap() time.Duration {
	if w.carried && w.roll == nil {
		return max(w.pace, flow.Late)
	}
	return flow.Late
}

// Done reports whether every member has been answered.
func (w *Wave) Done() bool { return w.done }

// Err is always nil, since each member has its own outcome.
func (w *Wave) Err() error { return nil }

// Close gives back all points that have no fate yet.
func (w *Wave) Close(error) {
	if w.done {
		return
	}
	w.done = true
	if w.gatherer.end(w); w.rounds.writer == nil {
		for _, m := range w.members {
			m.answer(refuseToGather(protocol.Unavailable, "it is stopping"))
		}
		return
	}
	fate := protocol.Alone
	if w.carried || w.now < w.gathering.warmAt && len(w.rounds.pieces) >= manyPieces {
		fate = protocol.Again
	}
	for _, p := range w.rounds.pieces {
		if w.keepsInInflux(p) {
			w.giveBack(p, protocol.Again)
		} else {
			w.giveBack(p, fate)
		}
	}
	w.closeRoll(fate)
	w.rounds.close()
	w.answer()
	w.unload()
}
