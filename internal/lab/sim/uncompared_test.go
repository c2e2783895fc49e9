package sim

import (
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

// pollOfFeederA has a reading of more meters than a leader sends back at once.
func pollOfFeederA(minute time.Duration) (points []point) {
	for meter := range 40 {
		points = append(points, point{keys.Series{Feeder: feederA, Meter: "polled" + strconv.Itoa(meter), Channel: "kw"}, int64(minute * time.Minute)})
	}
	return points
}

// leaveNoWholeKeeper has one keeper of feederA's range lose its history, and pauses the other two, which it returns.
func (s *oneReading) leaveNoWholeKeeper() (whole []*machine) {
	s.scattered = 1 // or the sender would take a gatherer that waits for a silent one
	s.complain(s.write(s.sender, pollOfFeederA(1)))
	s.runFor(3 * time.Second) // for the log to be trimmed
	t := s.settled(s.rangeA)
	emptied, whole := t.keepers[0], []*machine{t.leader, t.keepers[1]}
	s.weather.intercept = func(_ *machine, x *exchange) bool {
		return x.method == protocol.MethodCopy && routetest.Decode[protocol.CopyRequest](x.request).Hole.Span.Overlaps(t.Span)
	}
	emptied.stop(true)
	emptied.restore(vfs.NewMemory())
	emptied.start()
	s.until("the emptied keeper votes", func() bool { return emptied.serves(s.rangeA) })
	s.runFor(3 * time.Second)
	for _, m := range whole {
		m.paused = true
	}
	s.runFor(2 * failoverLimit)
	// A piece that goes to the paused leader is in doubt, which no leader can settle until a keeper is whole.
	s.until("the gatherer knows who is left", func() bool { return s.write(s.sender, pollOfFeederA(2)[:1]) == nil })
	if emptied.keepsWhole(&cluster.Route{Descriptor: t.Descriptor}) {
		s.failf("the story is stuck before a keeper has a hole")
	}
	return whole
}

func TestALeaderThatCannotCompareAddsFirstWaitsForAWholeKeeper(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		whole, direct := s.leaveNoWholeKeeper(), 0
		s.sender.carry = func(addr string, x *exchange) {
			if s.call(addr, x); x.method == protocol.MethodWrite {
				direct++
			}
		}
		for _, m := range whole {
			s.after(100*time.Millisecond, m.resume)
		}
		if s.complain(s.write(s.sender, pollOfFeederA(3))); direct > 0 {
			s.failf("a sender has made %d calls of its own to a range that soon had a whole keeper", direct)
		}
	})
}

func TestARangeWithNoWholeKeeperStillTakesScatteredWrites(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		whole := s.leaveNoWholeKeeper()
		s.complain(s.write(s.sender, pollOfFeederA(3)))
		began := s.now
		if s.complain(s.write(s.sender, pollOfFeederA(4))); s.now > began+time.Second {
			s.failf("the next write has waited again, for %v", s.now-began)
		}
		for _, m := range whole {
			m.resume()
		}
		s.complain(s.read())
	})
}

// A witness that bridges a partition leads for as long as that lasts.
func TestSmallPiecesKeepNoLargeOneWaitingForAWholeKeeper(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		whole := s.leaveNoWholeKeeper()
		s.complain(s.write(s.sender, pollOfFeederA(3)))
		for minute := time.Duration(4); minute < 8; minute++ {
			s.complain(s.write(s.sender, []point{under(feederA, minute)}))
			began := s.now
			if s.complain(s.write(s.sender, pollOfFeederA(minute))); s.now > began+time.Second {
				s.failf("a large write has waited again after a small one, for %v", s.now-began)
			}
		}
		for _, m := range whole {
			m.resume()
		}
	})
}

func TestTheLastWholeKeeperSettlesAPointInDoubtThoughItIsLeaving(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		last := s.leaveNoWholeKeeper()[0]
		last.resume()
		join(s.world)
		join(s.world) // a leave needs five others that answer
		last.leaving = true
		s.until("the leave has begun", func() bool {
			own, _ := last.node.Seats.Peers.Machine(last.self.Name)
			return own.Leaving
		})
		s.runFor(failoverLimit)
		s.complain(s.putInDoubt(false, func() {}))
		s.require(values{feederA: ownValue}, "an acknowledged write is missing")
	})
}

// The range cannot tell this delete from one that took the write's own point.
func TestKnownBugADeleteBeforeAWriteCanLeaveItsPointsInDoubt(t *testing.T) {
	knownbug.Shows(t, symptomOf(t, rememberAll, func(w *world) error {
		s := w.stageOneReading(declared.IDsPerFeeder, 0)
		s.save(under(feederA, theReading), ownValue)
		s.deleteOn(feederA, "relayed")
		s.awaitOpening()
		return s.putInDoubt(false, func() {})
	}))
}

func TestALeaderThatCannotCompareSavesAPointInDoubtThatNothingHasWritten(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.leaveNoWholeKeeper()
		s.learnEraOfThisTerm()
		s.complain(s.putInDoubt(false, func() {}))
	})
}

func TestALeaderThatCannotCompareLetsNoPointInDoubtUndoACorrection(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.leaveNoWholeKeeper()
		s.learnEraOfThisTerm()
		s.requireUnknown(s.putInDoubt(false, func() { s.save(under(feederA, theReading), otherValue) }))
	})
}

func TestKnownBugALeaderThatCannotCompareLeavesOldReadingsInDoubt(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, symptomOf(t, rememberAll, func(w *world) error {
		s := w.stageOneReading(declared.IDsPerFeeder, 0)
		s.leaveNoWholeKeeper()
		return s.putInDoubt(false, func() {})
	}))
}

// learnEraOfThisTerm gives the sender an era of this term. The stage has later readings than the one that is offered, as a live range has not.
func (s *oneReading) learnEraOfThisTerm() {
	s.deleteOn(feederA, "bystander")
	s.runFor(10 * time.Second) // for the longest pause between raises
	for minute := range time.Duration(3) {
		s.complain(s.write(s.sender, pollOfFeederA(20+minute)))
	}
}
