package sim

import (
	"errors"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster/restoring"
	"meterline/internal/node"
	"meterline/internal/points/declared"
	"meterline/internal/wire/protocol"
)

// The other stories show something only because such an offer is saved when nothing has come between.
func TestALateAddThatNothingHasOvertakenIsSaved(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		late := s.abandonOffer()
		s.deleteOn(feederA, "bystander")
		s.awaitOpening()
		late.arrive()
		s.require(values{feederA: ownValue}, "a delete of another meter has held an add back")
	})
}

func TestALateAddUndoesNoCorrection(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		late := s.abandonOffer()
		s.save(under(feederA, theReading), otherValue)
		late.arrive()
		s.require(values{feederA: otherValue}, "a late add has undone a correction")
	})
}

func TestAnAddUndoesNoCorrectionThatFollowsItsComparison(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.save(under(feederA, theReading-1), otherValue)
		late, leader := s.abandonOffer(), s.settled(s.rangeA).leader
		var compared *node.WriteCall
		s.weather.intercept = func(to *machine, x *exchange) bool {
			if isGathered(x) && to == leader && compared == nil {
				compared = to.node.PrepareWrite(routetest.Decode[protocol.WriteRequest](x.request), to.clock()+time.Minute)
			}
			return isGathered(x) && compared != nil
		}
		late.send()
		s.until("the add is compared", func() bool { return compared != nil })
		s.save(under(feederA, theReading), otherValue)
		leader.now(func() { compared.Submit(leader.clock(), func(*protocol.WriteReply) {}) })
		s.runFor(time.Second)
		s.require(values{feederA: otherValue}, "an add has undone a correction that came after its comparison")
	})
}

func TestAnOlderWriteUndoesNoAddOfAValueThatWasInPlace(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		hasty := s.newClient()
		s.complain(s.put(hasty, under(feederA, theReading), ownValue))
		var late *exchange
		hasty.giveUpAt(1, func(x *exchange) { late = x }, s.call)
		if err := s.put(hasty, under(feederA, theReading), otherValue); !errors.Is(err, route.ErrUnknown) {
			s.failf("the story is stuck before a write is abandoned: %v", err)
		}
		s.complain(s.put(s.sender, under(feederA, theReading), ownValue))
		s.deliverLate(late)
		s.runFor(time.Second)
		s.require(values{feederA: ownValue}, "a write that was given up has undone an acknowledged add")
	})
}

func TestACorrectionGivesWayToNoLateAdd(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		corrector, other := s.newClient(), s.newClient()
		s.complain(s.put(corrector, under(feederA, theReading-1), otherValue))
		late := s.abandonOffer()
		s.complain(s.put(other, under(feederA, theReading), ownValue)) // which has the correction turned back
		turnedBack, holds := false, true
		corrector.detains = func(call *route.Call) bool {
			again := call.Method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](call.Request).Pieces[0].BeganBy != 0
			turnedBack = turnedBack || again
			return again && holds
		}
		outcome := errors.New("it never ended")
		s.beginPut(corrector, under(feederA, theReading), otherValue, func(err error) { outcome = err })
		s.until("the correction is turned back", func() bool { return turnedBack })
		for minute := range time.Duration(2) {
			s.complain(s.put(other, under(feederA, minute), otherValue))
		}
		saved := s.counts["offers saved"]
		late.send()
		s.until("the add is saved", func() bool { return s.counts["offers saved"] > saved })
		holds = false
		s.until("the correction ends", func() bool { return !corrector.busy })
		s.complain(outcome)
		s.require(values{feederA: otherValue}, "a correction has given way to an add that nobody wanted")
	})
}

func TestANewMetersAddIsFoundByItsMeter(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		s.complain(s.put(s.sender, under(feederA, theReading), ownValue))
		s.require(values{feederA: ownValue}, "an acknowledged add is missing")
	})
}

func TestAMovedMetersAddLeavesOneValue(t *testing.T) {
	tellOfOneReading(t, declared.IDsUnique, func(s *oneReading) {
		s.save(under(feederB, theReading), otherValue)
		s.complain(s.put(s.sender, under(feederA, theReading), ownValue))
		s.require(values{feederA: ownValue, feederB: ownValue}, "one reading has two values")
	})
}

// The correction finds only feederB in the directory, and so shuts nothing out of feederA.
func TestALateAddListsNoMeterBesideACorrectionWithNoFeeder(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		s.save(under(feederB, theReading), 0)
		late := s.abandonOffer()
		s.save(under("", theReading), otherValue)
		late.arrive()
		s.require(values{feederB: otherValue}, "a late add stands beside a correction that had no feeder")
	})
}

func TestALateAddOutOfTurnStandsBesideNoCorrection(t *testing.T) {
	tellOfOneReading(t, declared.IDsUnique, func(s *oneReading) {
		s.save(under(feederA, theReading-1), 0)
		late := s.abandonOffer()
		s.save(under(feederB, theReading), otherValue)
		late.arrive()
		s.require(values{feederB: otherValue}, "a late add has overtaken a correction on another feeder")
	})
}

func TestALateAddsDebtUndoesNoRestore(t *testing.T) {
	tellOfOneReading(t, declared.IDsUnique, func(s *oneReading) {
		s.save(under(feederB, theReading), otherValue)
		s.save(under(feederA, theReading-1), 0) // which takes the turn for the reading too
		s.awaitOpening()
		late := s.abandonOffer()
		s.stepRestore(feederB, restoring.Claim, restoring.Open, restoring.Seal, restoring.Lift) // it finds the reading as its backup has it
		late.arrive()
		s.require(values{feederB: otherValue}, "a late add has undone a restore on another feeder")
	})
}

func TestNoAddLandsWhereARestoreHoldsItsKey(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.save(under(feederA, theReading-1), 0)
		s.stepRestore(feederA, restoring.Claim, restoring.Open)
		s.awaitOpening()
		s.abandonOffer().arrive()
		s.stepRestore(feederA, restoring.Seal, restoring.Lift)
		s.require(values{}, "an add has landed where a restore had found nothing")
	})
}
