package sim

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// tellInDoubt tells a story twice. Without couriers a point in doubt goes straight to its range, and with them it is first offered again.
func tellInDoubt(t *testing.T, story func(*oneReading)) {
	t.Helper()
	t.Parallel()
	for name, couriers := range map[string]int{"gathered": 0, "carried": 1} {
		t.Run(name, func(t *testing.T) {
			tellShaped(t, rememberAll, func(w *world) {
				s := w.stageOneReading(declared.IDsPerFeeder, couriers)
				s.save(under(feederA, theReading-1), 0)
				story(s)
			})
		})
	}
}

// putInDoubt has the sender's first offer break off, after it was saved or before it arrived. The sender goes on once others have acted.
func (s *oneReading) putInDoubt(saved bool, meanwhile func()) (outcome error) {
	var offer *exchange
	s.sender.carry = func(addr string, x *exchange) {
		if offer != nil {
			s.call(addr, x)
		} else if offer = x; saved {
			s.resend(addr, x)
		}
	}
	holds := true
	s.sender.detains = func(*route.Call) bool { return holds && offer != nil }
	s.beginPut(s.sender, under(feederA, theReading), ownValue, func(err error) { outcome = err })
	before := s.counts["offers saved"]
	s.until("the offer is made", func() bool { return offer != nil && (!saved || s.counts["offers saved"] > before) })
	meanwhile()
	if holds = false; !s.sender.busy {
		s.failf("the story is stuck before the sender goes on: %v", outcome)
	}
	offer.broken(route.Broken)
	s.until("the write ends", func() bool { return !s.sender.busy })
	return outcome
}

func TestAPointInDoubtIsSaved(t *testing.T) {
	for name, saved := range map[string]bool{"that was": true, "that was not": false} {
		t.Run(name, func(t *testing.T) {
			tellInDoubt(t, func(s *oneReading) {
				s.complain(s.putInDoubt(saved, func() {}))
				s.require(values{feederA: ownValue}, "an acknowledged write is missing")
			})
		})
	}
}

func (s *oneReading) requireUnknown(outcome error) {
	if !errors.Is(outcome, route.ErrUnknown) {
		s.failf("a write that may have been saved has ended with: %v", outcome)
	}
}

func TestAPointInDoubtUndoesNoCorrection(t *testing.T) {
	tellInDoubt(t, func(s *oneReading) {
		outcome := s.putInDoubt(true, func() { s.save(under(feederA, theReading), otherValue) })
		s.require(values{feederA: otherValue}, "one write has taken effect both before and after a correction")
		s.requireUnknown(outcome)
	})
}

func TestAPointInDoubtCrossesNoDelete(t *testing.T) {
	tellInDoubt(t, func(s *oneReading) {
		outcome := s.putInDoubt(true, func() {
			s.deleteTheReading()
			s.runFor(500 * time.Millisecond)
			twin := &oneReading{s.world, s.rangeA, s.sender.twin()} // so that the sender knows the new era
			twin.learnEra()
		})
		s.require(values{}, "one write has taken effect both before and after a delete")
		s.requireUnknown(outcome)
	})
}

func TestADeleteOfAnotherMeterLeavesNoPointInDoubt(t *testing.T) {
	for name, then := range map[string]func(*oneReading){
		"while the range is closed": func(s *oneReading) { s.holdsUpRaises = true },
		"after a split":             func(s *oneReading) { s.splitAt(s.rangeA, keys.Meter(feederA, "relayed").Start) },
		"after all seats have started again": func(s *oneReading) {
			s.blackout()
			for _, m := range s.machines {
				m.start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellInDoubt(t, func(s *oneReading) {
				s.complain(s.putInDoubt(false, func() {
					s.holdsUpRaises = true
					s.deleteOn(feederA, "bystander")
					s.holdsUpRaises = false
					then(s)
				}))
				s.require(values{feederA: ownValue}, "an acknowledged write is missing")
			})
		})
	}
}

func TestAWriteWhosePieceIsStillOnItsWayIsNotRefused(t *testing.T) {
	tellInDoubt(t, func(s *oneReading) {
		var piece *exchange
		s.weather.intercept = func(_ *machine, x *exchange) bool {
			if isGathered(x) {
				piece = x
			}
			return isGathered(x)
		}
		s.sender.detains = func(call *route.Call) bool { return call.Method == protocol.MethodWrite }
		outcome := s.put(s.sender, under(feederA, theReading), ownValue)
		if s.weather.intercept = nil; piece == nil || !s.deliverLate(piece) {
			s.failf("the story is stuck before a gatherer's piece arrives")
		}
		s.runFor(time.Second)
		s.require(values{feederA: ownValue}, "the story is stuck before the piece is saved")
		s.requireUnknown(outcome)
	})
}

// A purge takes the meter's id out of the range's record of the delete, which then stands for its whole feeder.
func TestAPurgeOfAnotherMeterLeavesNoPointInDoubt(t *testing.T) {
	tellInDoubt(t, func(s *oneReading) {
		s.complain(s.putInDoubt(false, func() {
			s.deleteOn(feederA, "bystander")
			leader := s.settled(s.rangeA).leader
			for range 3 { // as an admin asks until it is done
				leader.now(func() { leader.node.Seats.Purge(leader.clock()) })
				s.runFor(200 * time.Millisecond)
			}
		}))
		s.require(values{feederA: ownValue}, "an acknowledged write is missing")
	})
}

func TestADeleteBeforeAWriteLeavesNoPointInDoubt(t *testing.T) {
	for name, opens := range map[string]bool{"once the range is open": true, "while it is closed": false} {
		t.Run(name, func(t *testing.T) {
			tellInDoubt(t, func(s *oneReading) {
				s.holdsUpRaises = !opens
				if s.deleteOn(feederA, "relayed"); opens {
					s.awaitOpening()
				}
				s.complain(s.putInDoubt(false, func() {}))
				s.require(values{feederA: ownValue}, "an acknowledged write is missing")
			})
		})
	}
}

// The new leader's trail has no key from before its term.
func TestAPointInDoubtCrossesNoDeleteUnderANewLeader(t *testing.T) {
	tellInDoubt(t, func(s *oneReading) {
		outcome := s.putInDoubt(true, func() {
			s.deleteTheReading()
			s.restartLeader()
		})
		s.require(values{}, "one write has taken effect both before and after a delete")
		s.requireUnknown(outcome)
	})
}

func (s *oneReading) restartLeader() {
	leader := s.settled(s.rangeA).leader
	leader.stop(true)
	leader.start()
	s.runFor(failoverLimit)
}
