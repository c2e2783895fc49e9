package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// beforeElection is shorter than any node takes to be given up for dead.
const beforeElection = 200 * time.Millisecond

// undecided is a range whose leader has been paused with a write under way.
type undecided struct {
	*target
	entry cluster.Position
	// before is the range's points without that write.
	before []string
}

// quietRange returns a range that has had no entry for a while, and so has none under way.
func (w *world) quietRange() (r *target) {
	var last cluster.Position
	w.until("the range is quiet", func() bool {
		was := last
		r = w.settled(pointsRange)
		w.runFor(2 * time.Second)
		last = r.leader.node.Log.Group(pointsRange).Last()
		return last == was
	})
	return r
}

// pauseInWrite pauses a leader whose last entry is on the disks of the chosen followers, and not on its own.
func (w *world) pauseInWrite(choose func(*target) []*machine) *undecided {
	w.complain(w.write(w.clients[0], w.spread())) // so that the next needs no directory entries
	u := &undecided{target: w.quietRange()}
	frames, _ := u.leader.openScan(u.target)
	u.before = w.drain(frames, u.Span)

	holders, log := choose(u.target), u.leader.node.Log.Group(pointsRange)
	for _, m := range slices.Concat(u.keepers, u.witnesses) {
		w.weather.jammed[[2]*machine{u.leader, m}] = !slices.Contains(holders, m)
	}
	u.leader.stalledUntil = w.now + 5*time.Second
	was := log.Last()
	var watch func()
	watch = func() {
		if u.entry = log.Last(); u.entry == was || u.leader.looping {
			w.after(50*time.Microsecond, watch)
		} else {
			u.leader.paused = true
		}
	}
	watch()
	w.clients[0].write(w.spread(), func(error) {})
	w.until("the followers have the entry", func() bool {
		return u.leader.paused && !slices.ContainsFunc(holders, func(m *machine) bool { return !m.hasSynced(pointsRange, u.entry) })
	})
	return u
}

// readWithin returns a keeper's points, or nil if its read check does not pass in time.
func (m *machine) readWithin(limit time.Duration, t *target) []string {
	request := protocol.ScanRequest{Range: t.ID, Selection: keys.Selection{Span: t.Span, From: keys.MinTime, To: keys.MaxTime}}
	var frames *node.Frames
	waiting := true
	m.now(func() {
		m.node.Seats.Read(m.clock(), t.ID, t.Span.Start, func(grant replica.ReadGrant) {
			if waiting && grant.Fault.Code == protocol.OK {
				frames = m.node.NewFrames()
				frames.Open(&request, &grant)
			}
		})
	})
	m.w.runUntil(limit, func() bool { return frames != nil })
	if waiting = false; frames == nil {
		return nil
	}
	return m.w.drain(frames, t.Span)
}

func (u *undecided) requireNoElection(w *world) {
	for _, m := range w.running() {
		if m.node.Log.Group(pointsRange).HardState().Term != u.entry.Term {
			w.failf("the story is stuck: %s has begun another term", m)
		}
	}
}

func TestAPausedLeadersLastEntryIsReadBeforeAnyElection(t *testing.T) {
	script(t, func(w *world) {
		u := w.pauseInWrite(func(r *target) []*machine { return append(r.witnesses, r.keepers[0]) })
		if got := u.keepers[0].readWithin(beforeElection, u.target); len(got) <= len(u.before) {
			w.failf("a keeper gave %d points, after a write on three seats had added to %d", len(got), len(u.before))
		}
		u.requireNoElection(w)
	})
}

func TestAnEntryOnTwoSeatsIsNotRead(t *testing.T) {
	script(t, func(w *world) {
		u := w.pauseInWrite(func(r *target) []*machine { return []*machine{r.keepers[0], r.witnesses[0]} })
		if got := u.keepers[0].readWithin(beforeElection, u.target); got != nil {
			w.failf("a keeper gave %d points while its last entry, on two disks, was undecided", len(got))
		}
		u.requireNoElection(w)
	})
}

// The keeper hears from seats whose logs are as long as its own, but hold a later leader's entries.
func TestAnOverwrittenEntryIsNotRead(t *testing.T) {
	script(t, func(w *world) {
		u := w.pauseInWrite(func(r *target) []*machine { return r.keepers[:1] })
		behind := u.keepers[:1]
		w.weather.cut.part(behind, w.machines)
		w.runFor(failoverLimit)
		next := w.aimAt(pointsRange)
		if next == nil {
			w.failf("three seats elected no leader")
		}
		clear(w.weather.cut)
		w.weather.cut.part(behind, []*machine{next.leader})
		for range 10 {
			// Once the lead has passed to a seat that reaches it, the keeper catches up and may answer.
			got := behind[0].readWithin(beforeElection, u.target)
			log := behind[0].node.Log.Group(pointsRange)
			if term, _ := log.Term(u.entry.Index); term == u.entry.Term && (got != nil || log.HardState().Commit >= u.entry.Index) {
				w.failf("a keeper has committed or read entry %v, which a later leader overwrote", u.entry)
			}
		}
		w.heal()
		w.requireService("after an entry was overwritten")
	})
}
