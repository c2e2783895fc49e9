// Package ordering keeps a call that arrives late from undoing a later one.
//
// A call may arrive long after its sender gave it up. A write names a committed entry that its sender
// had seen, and whatever began after the sender gave up lies beyond that entry. So the leader lets
// no write change a point that was written beyond it. An entry commits in the place where it was
// proposed or never, and so the check needs neither a clock nor a word in the log.
//
// A leader keeps a trail of its latest writes, and compares a new one with those beyond its entry:
// by their outlines, then by their series and times, and last by their values. It goes without
// whichever of these the machine has had to forget, so the bounds on memory decide only how often writes are turned back.
package ordering

import (
	"hash/maphash"
	"slices"
	"sort"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// Trail is what one leader remembers of its range's writes and deletes. It is not goroutine-safe.
type Trail struct {
	memory *Memory
	// first is the leader's first entry.
	first uint64
	// Between them, blurs and steps have every write, in the order of their marks.
	blurs []blur
	steps []*Step
	// entries counts those that have been ended.
	entries uint64
	deletes deletes
	ranks   ranks
}

// Step is a write that has been given its place.
type Step struct {
	trail *Trail
	// mark is the first index that no seat can have committed when it was proposed.
	mark, entry uint64
	// The footprint's lists, and points, are nil once forgotten.
	Footprint
	points       batch.Batch
	bringsMeters bool
	fate         fate
	// These are set when it is settled.
	index uint64
	at    time.Duration
	// wantedAfter is the entry that its sender had seen, or zero if no write may give way to it.
	wantedAfter uint64
	rank        uint64
}

type fate uint8

const (
	pending fate = iota
	saved
	unsaved
)

// Piece is a write that waits for its place.
type Piece struct {
	ID        WriteID
	Points    batch.Batch
	Footprint *Footprint
	// Seen and BeganBy are the indexes in a protocol.WritePiece. Deleted is the latest delete that the sender knew of.
	Seen, BeganBy, Deleted uint64
	// Stores is false if it only shuts out other writes. No write gives way to one that is Firm.
	Stores, Firm bool
	// Unlisted says that it may have been given up before the directory listed all of its meters.
	Unlisted bool
}

// Order is where a piece belongs.
type Order uint8

// The orders.
const (
	InThisEntry Order = iota
	InALaterEntry
	// AfterThoseInFlight holds up the writes behind it too, or some entry might always be in flight.
	AfterThoseInFlight
	TurnedBack
	// Answered is never the trail's. The leader has found that the piece needs no place.
	Answered
)

// Placed is a piece that goes in this entry.
type Placed struct {
	// Step must be settled once the entry is applied or declined.
	Step *Step
	// Points are to be logged. Own leaves out those that have taken a later write's value, and may be nil.
	Points, Own batch.Batch
}

// Place judges a piece that would follow all others. mark is the first index that no seat can have committed.
//
// It may count as earlier than a write whose sender was still there after it began, and then takes that one's
// values. To turn it back each time could starve it. Any other may have been given up, and must not win.
func (t *Trail) Place(p *Piece, mark uint64) (Placed, Order) {
	later := t.steps[sort.Search(len(t.steps), func(i int) bool { return t.steps[i].mark > t.outlived(p) }):]
	if t.meetsBlur(p) || p.Unlisted && t.meetsNewcomer(p, later) {
		return Placed{}, TurnedBack
	}
	rivals, known := t.rivals(p, later)
	if !known {
		return Placed{}, TurnedBack
	}
	placed, order := Placed{Points: p.Points, Own: p.Points}, InThisEntry
	if len(rivals) > 0 {
		placed, order = t.placeAmong(p, rivals)
	}
	if order == InThisEntry {
		placed.Step = &Step{trail: t, mark: mark, entry: t.entries, Footprint: *p.Footprint, points: slices.Clone(placed.Points), bringsMeters: p.Footprint.pairs != nil}
		if !p.Firm {
			placed.Step.wantedAfter, placed.Step.rank = p.Seen, t.rankOf(p)
		}
		t.steps = append(t.steps, placed.Step)
		t.memory.keepFootprint(placed.Step)
	}
	return placed, order
}

// EndEntry says that the next piece to be placed begins another entry.
func (t *Trail) EndEntry() { t.entries++ }

// maxCompared series cost about what a second call does. A piece that has yet to be turned back is
// not compared with more, unless it is large: its sender has not heard from the range for long.
const maxCompared, comparedPerSeries = 64 << 10, 256

// rivals returns the steps that may have a key of p's.
func (t *Trail) rivals(p *Piece, steps []*Step) (rivals []*Step, known bool) {
	own, find := p.Footprint, &t.memory.finder
	find.reset(own.series)
	allowance := maxCompared + comparedPerSeries*len(own.series)
	for _, s := range steps {
		if !p.Stores || !s.meets(own.timeSpan) || s.fate == unsaved || s.fate == saved && s.index <= p.Deleted || !s.keys.Overlaps(own.keys) {
			continue
		}
		if allowance -= len(s.series) + stepOverhead; allowance < 0 && p.BeganBy == 0 {
			return nil, false
		}
		if s.series == nil || find.shares(s.series, func(mine, theirs int) bool { return own.times[mine].meets(s.times[theirs]) }) {
			rivals = append(rivals, s)
		}
	}
	return rivals, true
}

// MayHaveWritten is false only if no write with one of the points' keys was proposed beyond the entry at after, and saved up to the one at upTo.
func (t *Trail) MayHaveWritten(points batch.Batch, after, upTo uint64) bool {
	footprint, _ := FootprintOf(points, false)
	for i, b := range t.blurs {
		if b.mark > after && (i == 0 || t.blurs[i-1].mark <= upTo) && b.times.meets(footprint.timeSpan) && b.newest >= footprint.oldest {
			return true
		}
	}
	beyond := func(mark uint64) int {
		return sort.Search(len(t.steps), func(i int) bool { return t.steps[i].mark > mark })
	}
	rivals, known := t.rivals(&Piece{Footprint: footprint, Stores: true}, t.steps[beyond(after):beyond(max(after, upTo))])
	return !known || len(rivals) > 0
}

// Contended returns the positions of the series for which a piece may have been turned back. It is only a hint.
func (t *Trail) Contended(points batch.Batch, f *Footprint, seen uint64) (positions []uint32) {
	find, shared, allowance := &t.memory.finder, map[uint64]bool{}, maxCompared
	find.reset(f.series)
	for _, s := range slices.Backward(t.steps) {
		if allowance -= len(s.series) + stepOverhead; s.mark <= seen || allowance < 0 {
			break
		}
		find.shares(s.series, func(mine, theirs int) bool {
			if s.bringsMeters || f.times[mine].meets(s.times[theirs]) {
				shared[f.series[mine]] = true
			}
			return false
		})
	}
	for reader, at := points.Reader(), uint32(0); len(shared) > 0 && reader.Next(); at++ {
		if shared[maphash.Bytes(seed, reader.Series())] {
			positions = append(positions, at)
		}
	}
	return positions
}

func (t *Trail) placeAmong(p *Piece, rivals []*Step) (Placed, Order) {
	points := batch.NewOverlay(p.Points)
	// Once it has given way to one step, it is before all that follow.
	rank := t.rankOf(p)
	for len(rivals) > 0 && rivals[0].rank != 0 && rivals[0].rank < rank {
		rivals = rivals[1:]
	}
	for _, later := range rivals {
		switch {
		case later.fate == pending:
		case later.points == nil:
			return Placed{}, TurnedBack
		case t.mayPrecede(p, later):
			points.Adopt(later.points)
		case points.Differs(later.points):
			return Placed{}, TurnedBack
		}
	}
	first := slices.IndexFunc(rivals, func(s *Step) bool { return s.fate == pending && points.Differs(s.points) })
	switch {
	case first >= 0 && !t.mayPrecede(p, rivals[first]): // to wait for it would gain nothing
		return Placed{}, TurnedBack
	case first >= 0 && rivals[first].entry < t.entries:
		return Placed{}, AfterThoseInFlight
	case first >= 0:
		return Placed{}, InALaterEntry
	case !points.Changed():
		return Placed{Points: p.Points, Own: p.Points}, InThisEntry
	}
	all, own := points.Batches()
	if len(all) > protocol.MaxPieceBytes {
		return Placed{}, TurnedBack
	}
	return Placed{Points: all, Own: own}, InThisEntry
}

// meetsNewcomer reports whether one of the steps may have brought a meter of p's to its feeder.
//
// A delete by meter, or a correction with no feeder, shuts out earlier writes only under the feeders that the directory lists.
// But a first attempt carries its points before their entries are written, and is let in if the store has their meters when it arrives.
// So it is turned back, once, if one of those may have come beyond the entry that the sender had seen.
func (t *Trail) meetsNewcomer(p *Piece, steps []*Step) bool {
	find := &t.memory.finder
	find.reset(nil)
	return slices.ContainsFunc(steps, func(s *Step) bool {
		if !s.bringsMeters || !s.keys.Overlaps(p.Footprint.keys) {
			return false
		}
		if find.hashes == nil {
			find.reset(pairsOf(p.Points))
		}
		return s.pairs == nil || find.shares(s.pairs, func(int, int) bool { return true })
	})
}

// Settle takes those of the step's own points that the entry at index has saved, or nil.
func (s *Step) Settle(now time.Duration, index uint64, stored batch.Batch) {
	if s.index, s.at = index, now; stored == nil {
		s.fate, s.points = unsaved, nil
		s.trail.blurForgotten()
		return
	}
	if s.fate = saved; string(stored) != string(s.points) {
		s.points = slices.Clone(stored)
	}
	s.trail.memory.keepPoints(s)
}

// End lets go of what the machine's memory does not count.
func (t *Trail) End() {
	for _, s := range t.steps {
		if s.fate == pending {
			s.points = nil
		}
	}
	*t = Trail{}
}
