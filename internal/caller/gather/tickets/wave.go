package tickets

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A wave saves the points of many writes with one piece for each range. It cannot tell whether their senders are still there,
// so it does only what a late call of theirs could:
//
//   - It names only the entries that were known before its oldest ticket was given. Each sender wanted its points after those.
//   - What a range refuses, or wants registered, goes back to the senders. Those that are still there offer it again,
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
	longestWave  = gather.WaveLife - gather.LongestBeat
)

// Wave is the Task that saves some offers.
type Wave struct {
	write.Job
	boarding
	cargo
	gatherer  *Gatherer
	gathering *gathering
	// vouching are the registrations that it has made, for its sequel.
	vouching []voucher
	// contended means that a range has named series that later writes share.
	contended bool

	rounds write.Rounds
	// It had so many pieces left at the last step, and another number at movedAt.
	pieces              int
	movedAt, leftAt     time.Duration
	timed, behind, done bool
	// unreached means that it has given up on a range that may have saved its piece.
	unreached bool
	// offering is that of its latest registration, if its entries are gathered.
	offering *gather.Entries
	// late is its registration, if that is of many meters and has taken long.
	late *write.Registration
}

// voucher is the WritePiece.Registered of any piece that has only points of an earlier one, whose keys span covers.
type voucher struct {
	span       keys.Span
	registered whereabouts.Stamp
}

// Over implements Task.
func (w *Wave) Over(net route.Network) { w.Net = net }

// Life implements Task.
func (w *Wave) Life() time.Duration { return gather.WaveLife }

// Step waits for the wave to fill, and then takes in replies and makes the calls that are due.
func (w *Wave) Step(now time.Duration) {
	if w.done {
		return
	}
	r := &w.rounds
	if w.Begin(now); r.Identity == nil {
		if !w.gatherer.depart(w) {
			return
		}
		w.load(w.members)
		w.leftAt, w.Deadline, w.answerAt = now, now+longestWave, now+w.answerGap()
		switch r.Proxy, r.Registrar, r.Repeatable = w, w, w.oldest == nil; {
		case w.roll != nil:
			r.OnSaved = w.noteListed
		case r.Repeatable:
			r.OnSaved, r.Offers, r.Kind = w.noteRecalled, &w.tickets, whereabouts.Recall
		default:
			r.OnSaved, r.Offers = w.noteSaved, &w.tickets
		}
		r.Init(&w.Job, w.merged)
		r.BeginRound()
	}
	r.Collect(true)
	w.part()
	if r.Register(); r.Failure == nil {
		if r.Send(); w.part() {
			r.Send()
		}
	}
	influx := w.showsInflux()
	unsettled, unanswered := w.sweep()
	w.hurryLastPieces()
	if !w.timed && 2*unanswered <= w.merged.Len() {
		w.timed = true
		w.gatherer.halfAnswered(w)
	}
	if w.lookUp() && r.Complete() || r.Failure != nil || w.Due(w.Deadline) {
		w.Close(nil)
		return
	}
	w.gatherer.setBehind(w, influx || 2*unsettled > w.merged.Len() && unsettled > gather.FullPiece && w.Due(w.leftAt+wavePatience))
	if w.news && w.Due(w.answerAt) {
		w.answer()
	}
}

// sweep gives back the pieces that the wave can take no further, and counts the points of the rest, and of those whose ranges have not answered.
func (w *Wave) sweep() (unsettled, unanswered int) {
	r := &w.rounds
	for _, p := range r.Later {
		w.giveBack(p, protocol.Alone) // a second round would have another sequence number
	}
	// Each piece that is given back costs a call from every member, so many that are being answered, however slowly, are waited for.
	if len(r.Pieces) != w.pieces && len(r.Pieces) >= gather.ManyPieces {
		w.movedAt = w.Now
	}
	w.pieces = len(r.Pieces)
	impatient := w.Due(w.leftAt+wavePatience) && (len(r.Pieces) < gather.ManyPieces || w.Due(max(w.movedAt+wavePatience, w.gathering.warmAt)))
	r.Later, r.Pieces = nil, slices.DeleteFunc(r.Pieces, func(p *write.Piece) bool {
		switch stuck := !p.IsSettled() && impatient && !w.isOnlyBusy(p) && !w.keepsInInflux(p); {
		case p.IsSettled():
		// Once a new leader has refused a piece, its silent predecessor would only use up the time that carried writes have left.
		case p.IsReturning() && (!p.MaybeSaved() || p.InDoubt() || (impatient || w.carried && p.IsRefused()) && w.Due(p.HeardAt+flow.Silence)):
			w.giveBack(p, protocol.Again)
		case stuck && !w.doesBetterThanSenders(p):
			w.giveBack(p, protocol.Alone)
		case stuck: // which is no sign that the gatherer is behind
		default:
			// Known meters do not need the directory, and must not wait long for it.
			if p.Unregistered != nil && !p.KnownLeft && !p.MaybeSaved() && w.Due(w.leftAt+flow.Silence) {
				w.returnAllBut(p)
				p.KnownLeft = true
			}
			if unsettled += p.To - p.From; p.Unregistered == nil {
				unanswered += p.To - p.From
			}
		}
		return p.IsSettled()
	})
	return unsettled, unanswered
}

// hurryLastPieces has a carried wave hear soon who succeeds a silent leader. Its few calls stand for hundreds of writes.
func (w *Wave) hurryLastPieces() {
	if pieces := w.rounds.Pieces; w.carried && len(pieces) < gather.ManyPieces && w.Due(w.leftAt+wavePatience/2) {
		for _, p := range pieces {
			if answers, _ := w.Router.LeaderOf(w.Now, p.Route); !answers {
				p.NextAt = min(p.NextAt, w.Now+flow.Silence)
				w.Due(p.NextAt)
			}
		}
	}
}

// doesBetterThanSenders reports whether a piece is to stay with a wave of carried offers. Hundreds of senders would each have to find its
// range and connect to it, and could then only wait as the wave does. So they get it only if this node may be cut off from the range.
func (w *Wave) doesBetterThanSenders(p *write.Piece) bool {
	return w.carried && (!w.Due(p.HeardAt+wavePatience) || !p.MayBeCutOff && !w.Due(w.gathering.warmAt))
}

// isOnlyBusy reports whether a piece waits for a leader that answers and is behind, or for a directory whose leaders answer.
// Calls stand in line for a silent node too.
func (w *Wave) isOnlyBusy(p *write.Piece) bool {
	if g := w.rounds.Registration; p.Unregistered != nil {
		return w.gathersEntries() || g != nil && g.Listing != nil && !slices.ContainsFunc(g.Listing.Pieces, func(entries *write.Piece) bool {
			answers, _ := w.Router.LeaderOf(w.Now, entries.Route)
			return !answers
		})
	}
	// In a large cluster a leader has too few of one gatherer's pieces to show that it answers, so its seats' word is taken.
	if w.Pace == protocol.MaxWavePace && p.ReferredAt != 0 && !w.Due(p.ReferredAt+wavePatience) {
		return true
	}
	answers, congested := w.Router.LeaderOf(w.Now, p.Route)
	return answers && (congested || p.HeldAt != 0)
}

// MaySend implements Proxy.
func (w *Wave) MaySend(p *write.Piece, at route.Place) bool {
	if w.rounds.Repeatable {
		return true
	}
	if _, known := w.oldest.known[at.Route.ID]; !known && !p.AsksFirst(&w.Env, at) || w.hasClash(p) {
		p.Return()
	}
	return !p.IsReturning() && (p.Batch != nil || p.Offers == nil || w.encodeRest(p))
}

// Limit implements Proxy.
func (w *Wave) Limit(p *write.Piece, next protocol.WritePiece) protocol.WritePiece {
	if w.rounds.Repeatable {
		return next
	}
	next.Tickets = cmp.Or(p.Offers, next.Tickets)
	known, vouched := w.oldest.known[next.Range], w.oldest.vouched
	next.Seen, next.Since = known, min(next.Since, known)
	span := w.rounds.SpanOf(p.From, p.To)
	if at := slices.IndexFunc(vouched, func(v voucher) bool { return v.span.Covers(span) }); at >= 0 {
		p.Registered = vouched[at].registered
		next.Registered = p.Registered
	} else if listed := w.gatherer.listings.among(w.Now, next.Batch, span, w.oldest.date); len(listed.Positions) > 0 {
		format.Put(&next.Vouched, listed)
	}
	return next
}

// TakeRefusal implements Proxy.
func (w *Wave) TakeRefusal(p *write.Piece, result *protocol.WriteResult) bool {
	switch result.Fault.Code {
	case protocol.Outdated, protocol.Overtaken, protocol.Forgotten:
		if w.rounds.Repeatable {
			return false
		}
		// A sequel has no BeganBy, so rivals could overtake every one. A sender can show that it overlaps them.
		if w.contended = w.contended || len(result.Contended) > 0; w.oldest.contended {
			w.barSendersOf(p, result.Contended)
		}
	case protocol.Unregistered:
		// A registration for the rest of a piece would vouch for the points that are set aside, which its range has not judged with them.
		if p.Offers == nil {
			return false
		}
	case protocol.Invalid, protocol.Restoring, protocol.Fenced, protocol.Undecided:
		w.Bar(p.From, p.To)
	default:
		return false
	}
	p.Refuse()
	p.Blamed = slices.Concat(result.Contended, result.Unregistered)
	return true
}

// IsCarried implements Proxy.
func (w *Wave) IsCarried() bool { return w.carried }

func (w *Wave) noteSaved(p *write.Piece, _ *cluster.Route, result *protocol.WriteResult) {
	w.markSaved(p, result.Horizon)
	w.gatherer.listings.drop(p.Batch)
}

func (w *Wave) giveBack(p *write.Piece, fate protocol.Fate) {
	if p.MaybeSaved() && w.roll == nil || w.rounds.Kind == whereabouts.Recall {
		fate, w.unreached = protocol.Doubted, w.unreached || !p.IsReturning()
	} else if fate == protocol.Again && p.Registered != 0 {
		w.vouching = append(w.vouching, voucher{w.rounds.SpanOf(p.From, p.To), p.Registered})
	}
	if hear := w.gatherer.host.OnReturn; hear != nil {
		hear(whyReturned(p))
	}
	p.Settle()
	w.markUnsaved(p, fate)
}

func whyReturned(p *write.Piece) string {
	switch {
	case p.AskedAt != 0:
		return "new_meter"
	case p.IsRefused():
		return "turned_back"
	case p.IsReturning():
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
	w.news, w.answerAt = false, w.Now+w.answerGap()
}

// answerGap parts its answers, each of which may bring a sequel, and costs a packet to every courier.
func (w *Wave) answerGap() time.Duration {
	if w.carried && w.roll == nil {
		return max(w.Pace, flow.Late)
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
	if w.gatherer.end(w); w.rounds.Identity == nil {
		for _, m := range w.members {
			m.answer(gather.Refuse(protocol.Unavailable, "it is stopping"))
		}
		return
	}
	fate := protocol.Alone
	if w.carried || w.Now < w.gathering.warmAt && len(w.rounds.Pieces) >= gather.ManyPieces {
		fate = protocol.Again
	}
	for _, p := range w.rounds.Pieces {
		if w.keepsInInflux(p) {
			w.giveBack(p, protocol.Again)
		} else {
			w.giveBack(p, fate)
		}
	}
	w.closeRoll(fate)
	w.rounds.Close()
	w.answer()
	w.unload()
}
