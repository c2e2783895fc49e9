package sim

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const broughtBack = "a late add has crossed a delete"

// deleteBehindOffer leaves feederA with the meter, so that the offer needs no registration.
func (s *oneReading) deleteBehindOffer() lateOffer {
	s.save(under(feederA, theReading-1), 0)
	late := s.abandonOffer()
	s.deleteTheReading()
	return late
}

func (s *oneReading) deleteTheReading() {
	reading := under(feederA, theReading)
	request := deleteOfMeter(reading)
	request.From = reading.time
	s.do("a delete", func(c settle.Cluster) error { return settle.Tell(c, request) })
}

func TestALateAddCrossesNoDelete(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.deleteOn(feederA, "bystander")
		s.awaitOpening()
		late := s.deleteBehindOffer()
		s.awaitOpening()
		late.arrive()
		s.require(values{}, broughtBack)
	})
}

func TestAnEraThatWasRaisedForOneDeleteLetsNoAddPastTheNext(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.save(under(feederA, theReading-1), 0)
		s.awaitOpening()
		var answers []func()
		s.weather.intercept = func(_ *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodRaiseEra {
				x.deliver = func(frame []byte, report flow.Report) { answers = append(answers, func() { deliver(frame, report) }) }
			}
			return false
		}
		s.deleteOn(feederA, "bystander")
		s.until("the era is raised", func() bool { return len(answers) > 0 })
		s.runFor(time.Second) // for the calls that go to other seats
		late := s.abandonOffer()
		s.deleteTheReading()
		s.weather.intercept = nil
		for _, answer := range answers {
			answer()
		}
		s.awaitOpening()
		late.arrive()
		s.require(values{}, broughtBack)
	})
}

func TestALateAddCrossesNoDeleteInTheRightHalfOfASplit(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.holdsUpRaises = true
		late := s.deleteBehindOffer()
		s.splitAt(s.rangeA, keys.Meter(feederA, "relayed").Start)
		late.arrive()
		s.require(values{}, broughtBack)
		s.holdsUpRaises = false
		s.runFor(10 * time.Second)
		late.arrive()
		s.require(values{}, broughtBack)
	})
}

func TestALateAddCrossesNoDeleteUnderANewLeader(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		late := s.deleteBehindOffer()
		s.awaitOpening()
		s.replaceLeader()
		late.arrive()
		s.require(values{}, broughtBack)
	})
}

func TestANewMetersLateAddCrossesNoDeleteByMeter(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		late := s.abandonOffer()
		s.deleteByMeter()
		s.awaitOpening()
		late.arrive()
		s.require(values{}, broughtBack)
	})
}

func TestALateAddListsNoMeterJustAfterADeleteHasLookedForIt(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		late := s.abandonOffer()
		s.do("a delete by meter", func(c settle.Cluster) error {
			return settle.WithListingClosed(c, s.world, []string{"relayed"}, func() error {
				err := c.Read(read.Request{Spans: []keys.Span{keys.Directory("relayed")}, From: keys.MinTime, To: keys.MaxTime}, func(*read.Query) bool {
					s.failf("the story is stuck before a delete finds no feeder")
					return false
				}).Err()
				late.send()
				for until := s.now + 4*time.Second; s.now < until; {
					c.(*errand).sleep(until)
				}
				return err
			})
		})
		s.require(values{}, broughtBack)
	})
}

func TestALateAddCrossesNoDeleteByMeterOnceAnotherHasBroughtTheMeter(t *testing.T) {
	for name, closed := range map[string]bool{"with the directory's fence": false, "while that is closed": true} {
		t.Run(name, func(t *testing.T) {
			tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
				late := s.abandonOffer()
				s.holdsUpRaises = closed
				s.deleteByMeter()
				s.awaitOpening()
				s.save(under(feederA, theReading+1), 0)
				late.arrive()
				s.require(values{}, broughtBack)
			})
		})
	}
}

func TestALateAddLandsNotWhenTheTurnComesBack(t *testing.T) {
	tellOfOneReading(t, declared.IDsUnique, func(s *oneReading) {
		s.save(under(feederA, 0), 0)
		s.save(under(feederB, 1), 0)
		s.awaitOpening()
		late := s.abandonOffer()
		s.save(under(feederB, theReading), otherValue)
		s.deleteOn(feederB, "relayed")
		s.save(under(feederA, 2), 0)
		s.awaitOpening()
		late.arrive()
		s.require(values{}, "a late add has brought back a reading that was corrected and deleted on another feeder")
	})
}

func TestALateAddStandsBesideNoCorrectionWithNoFeeder(t *testing.T) {
	for name, listedBefore := range map[string]bool{"on a feeder that it shut out": true, "on a feeder that it did not find": false} {
		t.Run(name, func(t *testing.T) {
			tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
				if s.save(under(feederB, theReading), 0); listedBefore {
					s.save(under(feederA, theReading+1), 0)
					s.awaitOpening()
				}
				late := s.abandonOffer()
				if s.save(under("", theReading), otherValue); !listedBefore {
					s.save(under(feederA, theReading+1), 0)
				}
				s.awaitOpening()
				late.arrive()
				s.require(values{feederB: otherValue}, "a late add stands beside a correction that had no feeder")
			})
		})
	}
}

// In a cold start, a gatherer lists many meters whose points their senders then write directly.
func TestAMeterThatIsListedTwiceClosesNoRange(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		var entry batch.Builder
		entry.Add(keys.AppendDirectoryEntry(nil, under(feederA, 0).Key()), 0, 0)
		s.enterInDirectory(&entry)
		s.awaitOpening()
		raised := s.counts["eras raised"]
		s.save(under(feederA, theReading), ownValue)
		if s.awaitOpening(); s.counts["eras raised"] != raised {
			s.failf("a meter's only feeder has closed its range")
		}
	})
}

// A look-up reads only two entries of a meter that is on many feeders.
func TestANamesakeStillReplacesACopyWithNoFeeder(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		s.save(under("", theReading), otherValue)
		for _, feeder := range []string{"0", "1", "a"} {
			s.save(under(feeder, 0), 0)
		}
		s.save(under(feederA, theReading), ownValue)
		s.require(values{feederA: ownValue}, "a copy with no feeder remains")
	})
}

func TestANewSendersFirstOfferIsNotStale(t *testing.T) {
	tellShaped(t, calm, func(w *world) {
		w.holdDice(true)
		w.scattered = 1
		w.complain(w.write(w.newClient(), w.readingOf("1", "new")))
		if w.counts["adds stale"] > 0 || w.counts["adds saved"] == 0 {
			w.failf("%d pieces were stale, and %d saved", w.counts["adds stale"], w.counts["adds saved"])
		}
	})
}

// silenceFirstRange leaves it with no directory, and has it hear no call.
func (s *oneReading) silenceFirstRange() {
	s.splitAt(cluster.RootRange, keys.Directory("0").Start)
	s.holdsUpRaises = true
	s.weather.intercept = func(_ *machine, x *exchange) bool { return rangeCalled(x) == cluster.RootRange }
}

func TestAFirstRangeThatIsDownStopsNoDeleteByMeterAndNoWrite(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		s.silenceFirstRange()
		raised := s.counts["eras raised"]
		for range 2 {
			s.complain(s.put(s.sender, under(feederA, theReading), ownValue))
			s.complain(s.put(s.sender, pointOf(feederA, "newcomer"+s.now.String(), theReading), ownValue))
			s.require(values{feederA: ownValue}, "an acknowledged write is missing")
			s.deleteByMeter()
			s.require(values{}, "a delete has left a point")
		}
		if s.counts["eras raised"] != raised {
			s.failf("the story is stuck before the first range is down")
		}
	})
}

func TestRangesThatKeepClosingCostTheFirstRangeLittle(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.awaitOpening()
		raised := s.counts["eras raised"]
		if s.runFor(20 * time.Second); s.counts["eras raised"] != raised {
			s.failf("an idle cluster has raised the era")
		}
		deletes := 0
		for end := s.now + 30*time.Second; s.now < end; deletes++ {
			s.do("a delete in all ranges", func(c settle.Cluster) error {
				return settle.Tell(c, protocol.EraseRequest{Spans: []keys.Span{keys.PointSpace}, From: -2, To: -1})
			})
		}
		// The pause doubles seven times from 0.1 s, and then stays at 8 s.
		if raised = s.counts["eras raised"] - raised; raised == 0 || raised > 11*len(s.machines) || deletes < 50 {
			s.failf("%d deletes in all ranges have cost %d raises", deletes, raised)
		}
	})
}

// hearsay is the version that a caller has heard of.
type hearsay struct{ version format.Version }

func (h *hearsay) Version() format.Version { return h.version }

func TestALateAddCrossesNoDeleteThatHearsOfVersion7ThroughItsLook(t *testing.T) {
	tellOfOneReading(t, declared.IDsUndeclared, func(s *oneReading) {
		late, heard := s.abandonOffer(), &hearsay{format.V6{}.Version()}
		s.do("a delete by meter", func(c settle.Cluster) error {
			return settle.WithListingClosed(c, heard, []string{"relayed"}, func() error {
				heard.version = s.Version() // as the transport sees to
				return c.Read(read.Request{Spans: []keys.Span{keys.Directory("relayed")}, From: keys.MinTime, To: keys.MaxTime}, func(*read.Query) bool {
					s.failf("the story is stuck before a delete finds no feeder")
					return false
				}).Err()
			})
		})
		s.awaitOpening()
		late.arrive()
		s.require(values{}, broughtBack)
	})
}
