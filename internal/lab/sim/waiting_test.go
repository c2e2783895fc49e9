package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/points/keys"
)

// symptomOf plays a story on a calm cluster, and returns the failure that it ends with.
func symptomOf(t *testing.T, reshape func(*world), story func(*world) error) error {
	t.Helper()
	return symptomOn(t, 1, reshape, story)
}

func symptomOn(t *testing.T, seed uint64, reshape func(*world), story func(*world) error) (symptom error) {
	t.Helper()
	_, err := play(seed, nil, func(w *world) {
		w.shape.zones, w.shape.tuning.MaxLogBytes, w.shape.tuning.RetryWriters = 0, 1<<20, 100
		w.shape.policy.RepairAfter, w.shape.think = time.Hour, 50*time.Millisecond
		reshape(w)
		w.found()
		w.underLoad(func() { w.runFor(2 * time.Second) })
		w.requireHealth()
		w.holdDice(true)
		symptom = story(w)
	})
	if err != nil {
		t.Fatal(err)
	}
	return symptom
}

func TestARangeReturnsFromABlackoutWithoutOneMachine(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		w.blackout()
		startAll(w.machines[1:])
		w.runFor(20 * time.Second)
		return w.read()
	}))
}

// The others cannot tell that the move has ended, so to them three of six are down. The manual states this limit.
func TestJustAfterAMoveTwoLossesAndTheOldSeatStopARangeAndLoseNothing(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		heir := w.spare()
		r := w.settled(pointsRange)
		old, ended := r.witnesses[0], false
		w.weather.withhold = func(from, _ *machine, _ *node.Envelope) bool {
			if from == r.leader && !ended {
				known, _ := from.node.Seats.Route(pointsRange)
				_, stays := known.SeatOn(old.self.Name)
				ended = !stays
			}
			return ended && from == r.leader
		}
		w.insist(pointsRange, "a move begins", func(now *target) bool { return now.move(old, heir, false) })
		w.until("the move ends", func() bool { return ended })
		for _, m := range []*machine{r.leader, r.keepers[0], old} {
			m.stop(true)
		}
		w.runFor(20 * time.Second)
		symptom := w.write(w.clients[0], w.spread())
		w.weather.withhold = nil
		startAll(w.machines)
		w.requireHealth()
		w.requireService("once they are back")
		return symptom
	}))
}

func TestWritesGoOnWhileAThirdKeeperIsCopied(t *testing.T) {
	must(t, symptomOf(t, shortLogs, func(w *world) error {
		r := w.settled(pointsRange)
		r.keepers[0].stop(true)
		for _, m := range r.witnesses {
			m.flushLag = 5 * time.Minute
		}
		w.underLoad(func() { w.runFor(40 * time.Second) })
		return w.write(w.clients[0], w.spread())
	}))
}

func TestALogThatLacksAKeeperStopsGrowingBeforeADiskIsFull(t *testing.T) {
	must(t, symptomOf(t, shortLogs, func(w *world) error {
		r := w.settled(pointsRange)
		r.keepers[0].stop(true)
		for _, m := range r.witnesses {
			m.flushLag = 5 * time.Minute
		}
		cramped := r.witnesses[0]
		free, total, _ := cramped.disk.Space()
		cramped.disk.SetCapacity(total - free + 8*w.shape.tuning.MaxLogBytes)
		w.underLoad(func() { w.runFor(40 * time.Second) })
		if err := w.write(w.clients[0], w.spread()); !says(err, "the log is full") || cramped.node.Machine().Full {
			return fmt.Errorf("a write gives %w, and the disk is full: %v", err, cramped.node.Machine().Full)
		}
		return nil
	}))
}

func TestWithNoDirectoryAMovedMeterNeedsNoEarlierFeeder(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, func(w *world) { calm(w); w.skipping = true }, func(w *world) error {
		w.splitAt(pointsRange, keys.Feeders("3", "3").Start)
		w.complain(w.write(w.clients[0], readingOn("5", "7")))
		w.awaitVouching("7", "5")
		writer := w.newClient()
		writer.detains = func(call *route.Call) bool { return stageOf(call) == noticeStage } // all that goes to the old range
		return w.write(writer, readingOn("1", "7"))
	}))
}
