package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/replica"
	"meterline/internal/vfs"
)

// delay holds back a machine's packets of one kind to another, and all of its syncs, until release is called.
func (m *machine) delay(kind replica.Kind, to *machine) (release func() []*node.Envelope) {
	var held []*node.Envelope
	p, released := m.process, false
	var pump func()
	pump = func() {
		if p.dispatched = !released; released || m.process != p {
			return
		}
		for _, packet := range m.node.Flush(m.clock()) {
			e, _ := node.DecodeEnvelope(packet.Data)
			if packet.Addr == to.self.Addr && slices.ContainsFunc(e.Seats, func(s replica.Message) bool { return s.Kind == kind }) {
				held = append(held, e)
			} else {
				m.w.carry(m, packet)
			}
		}
		m.w.after(100*time.Microsecond, pump)
	}
	pump()
	return func() []*node.Envelope { released = true; return held }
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
		w.clients[0].write(w.spread(), func(error) {})
		w.runFor(100 * time.Millisecond)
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
			m.stop(true)
			m.restore(images[i])
			m.start()
			var watch func()
			watch = func() {
				if m.serves(pointsRange) {
					w.weather.cut.part([]*machine{counter}, []*machine{m})
				} else {
					w.after(100*time.Microsecond, watch)
				}
			}
			watch()
		}
		w.until("the rest elect a leader", func() bool { return w.aimAt(pointsRange) != nil })
		for _, e := range slices.Concat(lateAppends, lateAnswers[len(lateAnswers)-1:]) {
			counter.now(func() { counter.node.Receive(counter.clock(), e) })
			w.runFor(100 * time.Millisecond)
		}
		w.heal()
		w.requireService("after two disks were restored")
	})
}
