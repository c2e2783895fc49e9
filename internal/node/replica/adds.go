package replica

import (
	"math"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// An add changes no value, so anyone may send it, late or twice. journal/relay.md has the rules.
//
// It is compared with the store apart from the loop, and then counts as sent by someone who had seen that much of the log,
// so a write in between turns it back. All else is judged as it takes its place in an entry, and the log turns it back if a closing comes first.

// Adds is what a leader knows of a piece of them. Positions are among the series of the piece as it was sent.
type Adds struct {
	protocol.Adds
	offered batch.Batch
	// store is the one that they were compared with, or nil.
	store *store.Store
	store.Comparison
	// vouched would be among Unregistered, but for a gatherer's word.
	vouched []uint32
	// back go to their senders.
	back []uint32
	// kept is how many points are in neither that nor Unregistered.
	kept int
	// unwritten says that points in doubt need no comparison, since no offer of them has been saved.
	unwritten bool
}

// CompareAdds makes a write one of adds, and takes its range's store or nil. Any goroutine may call it.
func (w *Write) CompareAdds(adds protocol.Adds, st *store.Store) {
	w.Adds = &Adds{Adds: adds, offered: w.Batch, store: st, kept: batch.Batch(w.Batch).Len()}
	if st != nil {
		w.Adds.Comparison = st.Compare(w.Batch)
	} else {
		w.Adds.Unknown = PointSeries(w.Batch)
	}
}

// SetAside leaves out of a gatherer's adds the series that the comparison has ruled out. Any goroutine may call it.
func (w *Write) SetAside(vouched protocol.Vouched) {
	a := w.Adds
	a.Unregistered = difference(a.Unregistered, a.Unknown)
	if listed, says := w.Listing.Get(); says && !listed.Familiar && vouched.AskedAt != 0 {
		unlisted := difference(a.Unregistered, vouched.Positions)
		a.vouched, a.Unregistered = difference(a.Unregistered, unlisted), unlisted
	}
	if w.Stored, w.Vouched = max(a.Through, 1), len(a.vouched) > 0; w.Vouched {
		w.Checked = vouched.AskedAt
	} else {
		w.Listing = format.Field[format.V7, protocol.Listing]{}
	}
	w.leaveOut(union(a.Differing, a.Unknown))
}

// Kept returns how many of the points were not left out.
func (a *Adds) Kept() int { return a.kept }

// leaveOut sends some more series back, and makes the batch of what is left. If nothing is, the batch stays, and is never proposed.
func (w *Write) leaveOut(back []uint32) {
	a := w.Adds
	a.back = union(a.back, back)
	a.Unregistered = difference(a.Unregistered, a.back)
	if rest := a.offered.Without(union(a.back, a.Unregistered)); rest == nil {
		a.kept = 0
	} else {
		w.Batch, a.kept = rest, rest.Len()
		w.Trace()
	}
}

func (w *Write) isGathered() bool { return w.Adds != nil && !w.Adds.InDoubt }

// markAdds gives a write what the log and the trail need to know of its adds. It fails before version 7.
func (s *seat) markAdds(w *Write) error {
	if w.Adds.InDoubt {
		return w.Adder.Set(s.state, rangestate.Sender)
	}
	w.Since = s.state.Applied.Index
	return w.Adder.Set(s.state, rangestate.Gatherer)
}

// seenBy returns the entry beyond which a write of their keys turns adds back.
func (s *seat) seenBy(w *Write) uint64 {
	if w.Adds.unwritten {
		return s.indexOf(w.Seen)
	} else if w.Adds.InDoubt {
		return min(w.Adds.Through, s.indexOf(w.Seen))
	}
	return w.Adds.Through
}

// trustsComparison is false of a store that the seat does not feed, such as one from before an accepted loss.
func (s *seat) trustsComparison(a *Adds) bool {
	return a.store != nil && a.store == s.store && s.isKeeper() && a.Through <= s.state.Applied.Index && a.Through >= s.state.LossAccepted
}

// judgeAdds takes a write that would follow all others. Unless it settles the write, what is left of that may be proposed.
func (s *seat) judgeAdds(w *Write) (_ protocol.WriteResult, settled bool) {
	if w.Adds.InDoubt {
		return s.judgeInDoubt(w)
	}
	return s.judgeGathered(w)
}

func (s *seat) judgeInDoubt(w *Write) (_ protocol.WriteResult, settled bool) {
	a := w.Adds
	switch {
	case s.state.Retries.Judge(&w.Write) == rangestate.Repeated: // while this attempt was queued
		return protocol.WriteResult{Fault: s.fault(protocol.Unknown, "an earlier attempt has just been saved")}, true
	case !s.trustsComparison(a) || len(a.Unknown) > 0:
		if a.unwritten = s.isUnwritten(a); a.unwritten {
			return protocol.WriteResult{}, false
		}
		return s.deferAdds("this leader cannot compare the points with what the range holds"), true
	case len(a.Differing) > 0:
		return protocol.WriteResult{Fault: s.fault(protocol.Differs, "a point that may have been saved has another value")}, true
	}
	switch {
	case !s.mayHaveRemoved(a, nil):
		return protocol.WriteResult{}, false
	case s.mayHaveRemoved(a, a.Equal):
		return s.oldEra(s.state.Fences().Adds.Era, "a point that may have been saved may also have been deleted since"), true
	case a.Through < s.state.Erased.Deleted:
		return s.deferAdds("there has been a delete since the points were compared"), true
	}
	return protocol.WriteResult{}, false
}

// isUnwritten reports whether nothing has written the keys since their era began. Under other ids, they may have been saved on another feeder.
func (s *seat) isUnwritten(a *Adds) bool {
	after, _, known := s.state.RemovableAdds(a.Era)
	return known && s.state.Doubted.Index() <= after && !s.leader.trail.MayHaveWritten(a.offered, after, math.MaxUint64)
}

// mayHaveRemoved reports whether a gatherer can have saved one of the points, other than those held, before a removal that covers it.
// An era does not say that a delete ended before the write began. But the trail may show that nothing wrote the key between the two.
func (s *seat) mayHaveRemoved(a *Adds, held []store.Place) bool {
	covered := s.underRemovals(a, held)
	if covered.Len() == 0 {
		return false
	}
	points, next := covered.Encode(nil, 0, covered.Len(), math.MaxInt)
	after, upTo, known := s.state.RemovableAdds(a.Era)
	return !known || next < covered.Len() || s.leader.trail.MayHaveWritten(points, after, upTo)
}

// underRemovals leaves out the points that are held, and those that have expired and will not be stored.
func (s *seat) underRemovals(a *Adds, held []store.Place) *batch.Builder {
	removed, known := s.state.RemovedSince(a.Era)
	if !known {
		removed = []keys.Selection{keys.All(keys.Everything)}
	}
	oldest, covered := s.state.Erased.Retention.Oldest(), new(batch.Builder)
	removed = slices.DeleteFunc(removed, func(sel keys.Selection) bool { return sel.To <= oldest })
	for reader, position := a.offered.Reader(), uint32(0); len(removed) > 0 && reader.Next(); position++ {
		times, _ := reader.Points()
		added := make([]bool, len(times))
		for i := range removed {
			from, to := removed[i].Window(reader.Series())
			for at, _ := slices.BinarySearch(times, max(from, oldest)); at < len(times) && times[at] < to; at++ {
				if _, isHeld := slices.BinarySearchFunc(held, store.Place{Series: position, Time: times[at]}, store.Place.Compare); !isHeld && !added[at] {
					covered.Add(reader.Series(), times[at], 0)
					added[at] = true
				}
			}
		}
	}
	covered.Sort()
	return covered
}

func (s *seat) judgeGathered(w *Write) (_ protocol.WriteResult, settled bool) {
	a, fence := w.Adds, s.state.Fences().Adds
	if !s.trustsComparison(a) {
		a.Unknown, a.Unregistered = PointSeries(a.offered), nil
	} else if len(a.Unregistered) > 0 && s.willSoonKnowMeters(w.Stored) {
		return s.deferAdds("this leader does not know the range's meters yet"), true
	}
	shut, needed := []uint32(nil), a.Era
	if !fence.Passes(a.Era) {
		shut, needed = s.leader.closings.Judge(a.offered, a.Era)
	}
	if len(shut) > 0 {
		s.wantOpen()
	}
	if s.leader.waitsRatherThanSendBack(s.host.now, len(shut)+len(a.Unknown)) {
		return s.deferAdds("it is about to open to gathered points, or to pass the lead to a whole keeper"), true
	}
	if listed, _ := w.Listing.Get(); listed.Fence > needed {
		needed = listed.Fence
	}
	if needed > a.Era {
		return s.oldEra(max(needed, fence.Era), "the points were offered before a delete, or a change of turn"), true
	}
	w.Since = s.state.Applied.Index
	unvouched := s.withdrawVouching(w)
	if back := difference(union(shut, a.Unknown, s.beyondAdding(w)), a.back); len(back) > 0 || unvouched {
		w.leaveOut(back)
	}
	if a.kept == 0 {
		return s.result(w, rangestate.Saved), true
	}
	return protocol.WriteResult{}, false
}

// withdrawVouching asks for the meters again if their registration no longer counts, and reports whether it did.
func (s *seat) withdrawVouching(w *Write) bool {
	a := w.Adds
	if len(a.vouched) == 0 || !s.state.IsStale(&w.Write) {
		return false
	}
	a.Unregistered, a.vouched, w.Checked = union(a.Unregistered, a.vouched), nil, 0
	s.checkStored(w)
	return true
}

// beyondAdding returns the positions of the series that need more than this range, or that would hold up the others.
func (s *seat) beyondAdding(w *Write) []uint32 {
	points, retention := w.Adds.offered, s.retention()
	positions := union(s.state.Turns.WithRivals(points), s.state.Restores.Held(points))
	if s.state.Turns.MayLackRows(points) {
		positions = union(positions, points.Positions(func(series []byte, _ []int64) bool { return turns.Unnamed(series) }))
	}
	if w.hasOverduePoints(retention) {
		positions = union(positions, positionsBetween(points, retention.Held.Horizon, retention.UnexpiredFrom()))
	}
	if w.awaitsExpiry(retention, &s.expiryWait) {
		positions = union(positions, positionsBetween(points, retention.Held.Horizon, retention.OverdueHorizon()))
	}
	return positions
}

const (
	// A leader sends back fewBack series at once. More wait for addsPatience, in which a range usually opens or finds a whole keeper to lead it.
	// Each would bring its sender here, and a range hears from hundreds.
	fewBack      = 16
	addsPatience = time.Second
	// A leader waits again only once no such piece has come for patienceRenewed.
	patienceRenewed = 5 * time.Second
)

// adding is what a leader keeps for gatherers' adds.
type adding struct {
	// closings is nil until the first entry of the term is applied.
	closings *ordering.Closings
	// patientUntil ends the wait of the pieces that have many series to send back. No smaller piece shows that the cause has passed:
	// in a partial partition a witness keeps the lead, and they would each wait anew.
	patientUntil time.Duration
}

func (a *adding) waitsRatherThanSendBack(now time.Duration, series int) bool {
	if series <= fewBack {
		return false
	} else if a.patientUntil == 0 || now > a.patientUntil+patienceRenewed {
		a.patientUntil = now + addsPatience
	} else if now >= a.patientUntil {
		a.patientUntil = now // so it lasts for as long as such pieces keep coming
	}
	return now < a.patientUntil
}

// deferAdds keeps the piece with this leader. One that tried the other seats would be put in doubt by any that is silent.
func (s *seat) deferAdds(why string) protocol.WriteResult {
	return protocol.WriteResult{Fault: s.fault(protocol.Overloaded, why)}
}

func (s *seat) oldEra(era whereabouts.Stamp, why string) protocol.WriteResult {
	result := protocol.WriteResult{Fault: s.fault(protocol.OldEra, why), Index: s.state.Stamp()}
	_ = result.Added.Set(s.state, protocol.Added{Era: era}) // markAdds has checked the version
	return result
}

// describeAdds completes the answer to adds that are saved, but for those that were left out.
func (s *seat) describeAdds(a *Adds, result *protocol.WriteResult) {
	_ = result.Added.Set(s.state, protocol.Added{Back: a.back, Era: s.state.Fences().Adds.Era}) // markAdds has checked the version
	if !a.InDoubt && len(a.Unregistered) > 0 {
		result.Unregistered, result.Notify, result.IDs = a.Unregistered, s.state.Whereabouts != nil, s.state.Turns.Rule.IDs
	}
}

// mayClose reports whether a write's entry could turn back the gatherers' adds that are proposed behind it.
func (s *seat) mayClose(w *Write) bool {
	carried, carries := w.Listed.Get()
	return w.Kind == whereabouts.ShutOut || len(w.Joined) > 0 || carried.Era > s.state.Fences().Adds.Era ||
		w.Registered && w.Kind == whereabouts.Points && (!carries || len(s.state.Turns.Rows) > 0)
}

// followsClosing reports whether such an entry is on its way. Where meters keep moving, adds that did not wait for it might never pass.
func (s *seat) followsClosing() bool {
	return slices.ContainsFunc(s.leader.proposed, func(p proposal) bool { return p.mayClose })
}

// noteClosings keeps the leader's memory in step with an entry that it has just applied.
func (s *seat) noteClosings(command *rangestate.Command, effect *rangestate.Effect) {
	l, at, fence := s.leader, s.state.Applied.Index, s.state.Fences().Adds
	if l.closings == nil {
		if s.state.Applied.Term == l.term && format.Require(s.state, 7) == nil {
			l.closings = ordering.BeginClosings(fence.Era, fence.Closed)
		}
		return
	}
	switch change := command.Change; {
	case change != nil && change.Action == rangestate.Open:
		if opening, counts := s.state.Opened(change); counts && effect.Changed {
			l.closings.Open(opening.Era, opening.Through)
		}
	case change == nil && s.state.Doubted != s.state.Stamp():
		s.noteClosingWrites(command, effect)
	case fence.Closed != at:
	case change != nil && (change.Action == rangestate.Delete || change.Action == rangestate.Drop):
		l.closings.CloseSelections(at, change.Selections)
	default:
		l.closings.CloseAll(at)
	}
}

func (s *seat) noteClosingWrites(command *rangestate.Command, effect *rangestate.Effect) {
	l, at := s.leader, s.state.Applied.Index
	closed := s.state.Fences().Adds.Closed == at
	for _, i := range effect.Fencing {
		w := &command.Writes[i]
		if carried, _ := w.Listed.Get(); carried.Era != rangestate.Closing {
			l.closings.Raise(carried.Era)
		}
		if closed && !w.IsGathered() {
			l.closings.CloseMeters(at, w.Batch)
		}
	}
	if command.ShutsOut.IsZero() {
		return
	}
	own := slices.IndexFunc(l.proposed, func(p proposal) bool { return p.id == command.Proposal })
	if own < 0 {
		l.closings.CloseAll(at)
		return
	}
	for i := range l.proposed[own].writes {
		if w := &l.proposed[own].writes[i]; !w.logged() {
			l.closings.CloseMeters(at, w.Batch)
		}
	}
}

// union and difference take and return ascending positions, and change none.

func union(lists ...[]uint32) []uint32 {
	all := slices.Concat(lists...)
	slices.Sort(all)
	return slices.Compact(all)
}

func difference(all, unwanted []uint32) []uint32 {
	return slices.DeleteFunc(slices.Clone(all), func(position uint32) bool {
		_, found := slices.BinarySearch(unwanted, position)
		return found
	})
}
