package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/storage/vfs"
)

func carries(e *node.Envelope, kind replica.Kind) bool {
	return slices.ContainsFunc(e.Seats, func(s replica.Message) bool { return s.Kind == kind })
}

// delay holds back a machine's packets of one kind to another, and all of its syncs, until release is called.
func (m *machine) delay(kind replica.Kind, to *machine) (release func() []*node.Envelope) {
	var held []*node.Envelope
	p := m.process
	p.divert = func(packets []node.Packet) {
		for _, packet := range packets {
			e, _ := node.DecodeEnvelope(packet.Data, format.Spoken())
			if packet.Addr == to.self.Addr && carries(e, kind) {
				held = append(held, e)
			} else {
				m.w.carry(m, packet)
			}
		}
	}
	return func() []*node.Envelope { p.divert = nil; return held }
}

// restoreAndPart gives a machine an old disk, and cuts it off from another as soon as it is cleared.
func (m *machine) restoreAndPart(image *vfs.Memory, from *machine) {
	w := m.w
	m.stop(true)
	m.restore(image)
	m.start()
	w.asSoonAs(func() bool { return m.serves(pointsRange) }, func() { w.weather.cut.part([]*machine{from}, []*machine{m}) })
}

// asSoonAs acts within a fraction of a message's time.
func (w *world) asSoonAs(due func() bool, act func()) {
	if due() {
		act()
	} else {
		w.after(100*time.Microsecond, func() { w.asSoonAs(due, act) })
	}
}

func (m *machine) receiveLate(envelopes ...*node.Envelope) {
	for _, e := range envelopes {
		m.now(func() { m.node.Receive(m.clock(), e) })
		m.w.runFor(100 * time.Millisecond)
	}
}

// Two seats vouch for an entry and then lose it. It reaches the keeper that counted them only afterwards.
func TestACensusCountsNoSeatThatHasSinceRestarted(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.quietRange()
		counter, other, losers := r.keepers[0], r.keepers[1], r.witnesses
		images := []*vfs.Memory{losers[0].disk.Clone(), losers[1].disk.Clone()}
		w.weather.jammed.part([]*machine{r.leader}, r.keepers)
		appends, answers := r.leader.delay(replica.KindAppend, counter), other.delay(replica.KindCounted, counter)
		before := r.leader.node.Log.Group(pointsRange).Last()
		w.clients[0].write(w.spread(), func(error) {})
		w.until("two seats have synced the entry", func() bool {
			return !slices.ContainsFunc(losers, func(m *machine) bool { return m.syncedEnds[pointsRange] == before || m.syncBegan != 0 })
		})
		r.leader.stop(true)

		// Nobody can be elected while the keeper's read waits.
		rest := []*machine{other, losers[0], losers[1]}
		w.weather.cut.part(rest, rest)
		counter.readWithin(5*time.Second, r)
		lateAppends, lateAnswers := appends(), answers()
		if len(lateAppends) == 0 || len(lateAnswers) == 0 {
			w.failf("the story is stuck: nothing was delayed")
		}

		clear(w.weather.cut)
		w.weather.cut.part([]*machine{counter}, []*machine{r.leader, other})
		r.leader.start()
		for i, m := range losers {
			m.restoreAndPart(images[i], counter)
		}
		w.until("the rest elect a leader", func() bool { return w.aimAt(pointsRange) != nil })
		counter.receiveLate(append(lateAppends, lateAnswers[len(lateAnswers)-1])...)
		w.heal()
		w.requireService("after two disks were restored")
	})
}

// A survey asks only voters, so a learner never hears that the seats which it counted have restarted.
func TestALearnerCountsNoSeatThatHasSinceRestarted(t *testing.T) {
	script(t, func(w *world) {
		w.complain(w.write(w.clients[0], w.spread()))
		w.holdDice(true) // or a move for balance may seat the spare first
		learner := w.spare()
		r := w.quietRange()
		late, other, losers := r.keepers[0], r.keepers[1], r.witnesses
		images := []*vfs.Memory{losers[0].disk.Clone(), losers[1].disk.Clone()}
		// The leader never hears that the learner is ready, so the move goes no further.
		w.weather.withhold = func(from, _ *machine, e *node.Envelope) bool {
			return from == learner && carries(e, replica.KindReport)
		}
		w.insist(pointsRange, "a move begins", func(r *target) bool { return r.move(losers[0], learner, true) })
		w.until("the learner is whole", func() bool {
			return learner.serves(pointsRange) && learner.keepsWhole(&cluster.Route{Descriptor: r.Descriptor})
		})
		w.runFor(2 * time.Second)

		var appends, questions []*node.Envelope
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			switch {
			case to == late && carries(e, replica.KindAppend):
				appends = append(appends, e)
			case to == late && carries(e, replica.KindCensus):
				questions = append(questions, e)
			default:
				return to == other && carries(e, replica.KindAppend) || from == learner && carries(e, replica.KindReport)
			}
			return true
		}
		r.leader.stalledUntil = w.now + time.Second
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
		r.leader.stop(true)

		// Nobody can be elected while the learner's read waits.
		voters := slices.Concat(r.keepers, losers)
		w.weather.cut.part(voters, voters)
		before := learner.node.Log.Group(pointsRange).HardState().Commit
		if learner.readWithin(5*time.Second, r) != nil || len(appends) == 0 || learner.node.Log.Group(pointsRange).Last().Index == before {
			w.failf("the story is stuck: no entry was left undecided")
		}

		w.weather.withhold = nil
		clear(w.weather.cut)
		w.weather.cut.part([]*machine{late}, []*machine{r.leader, other})
		w.weather.cut.part([]*machine{learner}, append(losers, r.leader, other))
		r.leader.start()
		for i, m := range losers {
			m.restoreAndPart(images[i], late)
		}
		w.until("the rest elect a leader", func() bool { return w.aimAt(pointsRange) != nil })
		late.receiveLate(slices.Concat(appends, questions)...)
		w.heal()
		w.requireService("after two disks were restored")
	})
}
