package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/knownbug"
	"meterline/internal/replica"
	"meterline/internal/vfs"
)

// freezeAndReplace freezes a machine's process, and leaves an empty disk in its place. The
// function that it returns ends whatever runs there by then, and wakes the first process.
func (w *world) freezeAndReplace(m *machine) (wake func()) {
	m.paused = true
	w.runFor(5 * time.Second) // until all its timers wait in the backlog
	frozen, disk := m.process, m.disk
	m.process, m.disk, m.lost = nil, vfs.NewMemory(), true
	return func() {
		m.stop(true)
		m.process, m.disk = frozen, disk
		m.resume()
	}
}

// wakeBesideTwo has a write saved without two machines, and wakes the first process on their side.
// It reports whether the three then answer a query, which must have the write.
func (w *world) wakeBesideTwo(m *machine, wake func(), two []*machine) (answered bool) {
	w.requireHealth()
	others := slices.DeleteFunc(slices.Clone(w.machines), func(other *machine) bool { return other == m || slices.Contains(two, other) })
	w.weather.cut.part(two, append(others, m))
	w.writeOn(append(others, m))
	for _, other := range others {
		other.paused = true
	}
	w.runFor(failoverLimit)
	w.weather.cut = links{}
	wake()
	w.lossAccepted = true // so that only answers are checked, and not the logs
	w.runFor(10 * time.Second)
	answered = w.read() == nil
	for _, other := range others {
		other.resume()
	}
	return answered
}

func TestAWokenProcessLosesNoWriteThatItsSuccessorSaved(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first, c, d, _, _ := w.seatsInTurn()
		wake := w.freezeAndReplace(first)
		first.start()
		for _, m := range []*machine{c, d} {
			w.requireHealth()
			m.stop(false)
			m.start()
		}
		if w.wakeBesideTwo(first, wake, []*machine{c, d}) {
			w.failf("three seats that lack a write have answered a query")
		}
		w.until("the first recovers", func() bool { return first.serves(pointsRange) })
		first.stop(false) // the two that were not restarted still ignore its start
		first.start()
		w.requireHealth()
		w.requireService("once the first has recovered")
	})
}

// With no leader the successor is cleared by a survey, which leaves no entry.
func TestAWokenProcessLosesNoWriteThatItsSuccessorSavedAfterABlackout(t *testing.T) {
	t.Parallel()
	var symptoms []error
	for i := range cluster.Voters {
		symptoms = append(symptoms, symptomOf(t, calm, func(w *world) (symptom error) {
			defer func() {
				found := recover()
				if words, _ := found.(violation); strings.HasPrefix(string(words), "a point is missing") {
					symptom = errors.New(string(words))
				} else if found != nil {
					panic(found)
				}
			}()
			in := slices.Concat(w.machines[i:], w.machines[:i])
			wake := w.freezeAndReplace(in[0])
			w.blackout()
			w.withholdAll(replica.KindRejoin)
			startAll(w.machines)
			w.wakeBesideTwo(in[0], wake, in[1:3])
			return nil
		}))
	}
	knownbug.Shows(t, errors.Join(symptoms...))
}

func TestANodeWhoseNameWasTakenRecoversThoughItsPeersHaveRestarted(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		first := w.machines[0]
		wake := w.freezeAndReplace(first)
		first.self.Addr += "0"
		w.byAddr[first.self.Addr] = first
		first.start()
		for _, m := range w.machines[1:cluster.Voters] {
			w.requireHealth()
			m.stop(false)
			m.start()
		}
		w.requireHealth()
		w.requireService("with the second process")
		first.self.Addr = first.self.Addr[:len(first.self.Addr)-1]
		wake()
		w.runFor(10 * time.Second)
		w.requireHealth()
		w.requireService("with the first process")
	})
}

// commitRejoinLate has the entry of a start that has ended commit without its seat, which a farewell has cleared since.
// It leaves one machine dead, and the restarted one cut off.
func (w *world) commitRejoinLate() (restarted *machine, others []*machine) {
	r := w.settled(pointsRange)
	leader, restarted, dead := r.leader, r.witnesses[0], r.witnesses[1]
	two := slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return m == leader || m == restarted || m == dead })
	dead.stop(true)
	w.runFor(failoverLimit)
	w.stopCleanly(restarted)

	w.weather.cut.part([]*machine{leader, restarted}, two)
	w.withholdAll(replica.KindRaft) // no election may write the entry off
	restarted.start()
	w.runFor(1500 * time.Millisecond)
	restarted.stop(false)

	w.weather.cut = links{}
	w.weather.cut.part([]*machine{leader}, w.machines)
	restarted.start()
	w.until("the farewell clears the seat", func() bool { return restarted.serves(pointsRange) })

	others = append(two, leader)
	w.weather.cut, w.weather.withhold = links{}, nil
	w.weather.cut.part([]*machine{restarted}, others)
	w.writeOn(others)
	return restarted, others
}

func TestALateRejoinEntryStopsNoRangeWithThreeSeatsUp(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		_, others := w.commitRejoinLate()
		w.weather.cut = links{}
		others[0].stop(true)
		w.runFor(failoverLimit)
		return w.tryService("with two machines down")
	}))
}
