package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/lab/knownbug"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A keeper tells the other seats who leads, and is handed the lead before that arrives.
func TestLateNewsFromBeforeAHandOverCostsNoLeader(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r := w.settled(pointsRange)
		heir := r.keepers[0]
		own, _ := r.SeatOn(heir.self.Name)
		late := map[*machine]replica.Message{}
		w.weather.withhold = func(from, to *machine, e *node.Envelope) bool {
			if at := slices.IndexFunc(e.Seats, func(m replica.Message) bool { return m.Kind == replica.KindNews && m.Range == pointsRange }); from == heir && at >= 0 {
				late[to] = e.Seats[at]
			}
			return false
		}
		w.until("all have had news", func() bool {
			for _, seat := range r.Seats {
				if seat.ID != own.ID {
					ask := replica.Message{Kind: replica.KindNoSeat, Range: pointsRange, From: seat.ID, To: own.ID}
					heir.now(func() { heir.node.Seats.Step(heir.clock(), seat.Node, &ask) })
				}
			}
			return len(late) == len(r.Seats)-1
		})
		w.weather.withhold = nil
		w.until("the heir leads", func() bool {
			now := w.settled(pointsRange)
			now.leader.now(func() {
				for _, led := range now.leader.node.Seats.Led(now.leader.clock()) {
					if led.Descriptor.ID == pointsRange {
						led.Transfer(own.ID)
					}
				}
			})
			return now.leader == heir
		})
		w.runFor(200 * time.Millisecond)
		for _, m := range w.machines {
			if news, ok := late[m]; ok {
				m.now(func() {
					before, _ := m.node.Seats.Route(pointsRange)
					m.node.Seats.Step(m.clock(), heir.self, &news)
					if after, _ := m.node.Seats.Route(pointsRange); after.Leader != before.Leader {
						w.failf("%s has given up its leader", m)
					}
				})
			}
		}
	})
}

func TestKnownBugADebtStopsTheQueriesOfItsOwnFeeder(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, calm, func(w *world) error {
		j := w.newJoiners(declared.IDsUndeclared)
		w.splitAt(pointsRange, keys.EmptyFeeder.End)
		j.mustWrite(j.point("", 0, 0))
		defer j.owe(j.point("20", 0, 0))()
		own := allJoined()
		own.Spans = []keys.Span{keys.Feeders("20", "20")}
		return j.tryRead(own)
	}))
}

func TestKnownBugALogThatLacksAKeeperFillsOnRoomyDisks(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, func(w *world) { calm(w); w.shape.tuning.MaxLogBytes = 8 << 10 }, func(w *world) error {
		r := w.settled(pointsRange)
		r.keepers[0].stop(true)
		for _, m := range r.witnesses {
			m.flushLag = time.Hour
		}
		w.underLoad(func() { w.runFor(60 * time.Second) })
		if err := w.write(w.clients[0], w.spread()); says(err, "the log is full") {
			return err
		}
		return nil
	}))
}

func TestKnownBugWritesWaitForKeepersThatLag(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, func(w *world) {
		calm(w)
		s := &w.shape
		s.tuning.MessageBytes, s.tuning.MaxLogBytes, s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 100, 1<<30, 1<<30, time.Hour
		s.tuning.MaxHeadBytes, s.log.SegmentBytes, s.log.RelogBytes = 1<<30, 1<<20, 1<<30
	}, func(w *world) error {
		r := w.settled(pointsRange)
		for _, m := range r.witnesses {
			m.flushLag = time.Hour // or the log might be trimmed, and the keepers skip what they lack
		}
		w.weather.cut.part(r.keepers, append(r.witnesses, r.leader))
		for range 2500 {
			w.complain(w.write(w.clients[0], w.spread()))
		}
		w.weather.cut, w.shape.leastSync = links{}, 300*time.Millisecond
		w.runFor(time.Second)
		for _, m := range r.witnesses {
			m.stop(true)
		}
		w.runFor(failoverLimit)
		return w.tryService("beside keepers that lag")
	}))
}

// The second split leaves the debt with the first one's new half, or passes it on.
func TestAForgottenWritersDebtIsFollowedThroughTwoSplits(t *testing.T) {
	for _, feeder := range []string{"20", "30"} {
		if err := symptomOf(t, func(w *world) { calm(w); w.shape.tuning.RetryWriters = 8 }, func(w *world) (outcome error) {
			j, named := w.newJoiners(declared.IDsUndeclared), w.splitAt(pointsRange, keys.EmptyFeeder.End)
			j.mustWrite(j.point("", 0, 0))
			held, ended, calls := false, false, map[*route.Call]bool{}
			w.holdsUpJobs = func(call *route.Call) bool {
				held, calls[call] = held || call.Method == protocol.MethodTicket, true
				return call.Method == protocol.MethodTicket
			}
			j.write(j.clients[1], []point{j.point(feeder, 0, 0)}, func(err error) {
				if outcome, ended = err, true; err == nil && w.holdsUpJobs != nil {
					w.failf("a write is acknowledged before its debt is paid")
				}
			})
			w.until("the payer is held up", func() bool { return held })
			writing := 2 * w.shape.tuning.RetryWriters
			for range writing {
				w.newClient().write(readingOn("5", "7"), func(error) { writing-- })
			}
			w.until("the writer is evicted", func() bool { return writing == 0 })
			// Only the payers of the halves that have passed the debt on may finish.
			early := maps.Clone(calls)
			middle := w.splitAt(named, keys.Feeders("20", "20").Start)
			if feeder == "30" {
				early = maps.Clone(calls)
			}
			w.splitAt(middle, keys.Feeders("30", "30").Start)
			w.holdsUpJobs = func(call *route.Call) bool { return call.Method == protocol.MethodTicket && !early[call] }
			w.runFor(300 * time.Millisecond)
			w.holdsUpJobs = nil
			w.until("the write has ended", func() bool { return ended })
			j.requireOnly(j.point(feeder, 0, 0))
			return outcome
		}); err != nil {
			t.Errorf("on feeder %s: %v", feeder, err)
		}
	}
}
