package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func (s *oneReading) retain(setting protocol.Retention) {
	s.do("a change of the retention", func(c settle.Cluster) error {
		return settle.Tell(c, protocol.EraseRequest{Spans: []keys.Span{keys.Feeders(feederA, feederA)}, Retention: &setting})
	})
}

// expire sets a retention that the reading is past, and returns its version.
func (s *oneReading) expire() (version int64) {
	s.hireAdmin().settingIsDown = true // so no range steps by itself
	now := s.timeOfDay(s.now)
	s.retain(protocol.Retention{Version: now, Period: time.Duration(now) - (theReading+1)*time.Minute, Witnessed: true})
	return now
}

// expireAndKeepAll has the reading expire, and then turns the retention off. A delete of another meter lies between, and so stands for both.
func (s *oneReading) expireAndKeepAll() {
	version := s.expire()
	s.deleteOn(feederA, "bystander")
	s.retain(protocol.Retention{Version: version + 1})
	s.require(values{}, "the story is stuck before the reading expires")
}

func TestALateAddBringsNoExpiredPointBack(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.save(under(feederA, theReading+5), 0)
		s.awaitOpening()
		late := s.abandonOffer()
		s.save(under(feederA, theReading), ownValue)
		s.expireAndKeepAll()
		s.awaitOpening()
		late.arrive()
		s.require(values{}, "an expired point has come back")
	})
}

func TestALateWriteBringsNoExpiredPointBack(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		c := s.newClient()
		s.complain(s.put(c, under(feederA, theReading+5), 0))
		var late *exchange
		c.carry = func(_ string, x *exchange) {
			late = x
			s.after(0, c.giveUp)
		}
		s.requireUnknown(s.put(c, under(feederA, theReading), ownValue))
		s.save(under(feederA, theReading), ownValue)
		s.expireAndKeepAll()
		s.resend(s.settled(s.rangeA).leader.self.Addr, late)
		s.runFor(time.Second)
		s.require(values{}, "an expired point has come back")
	})
}

// The point's first offer was saved, and has expired. Its sender's own write reaches the leader just behind the longer retention.
func TestAPointInDoubtThatHasExpiredIsNotStoredBehindALongerRetention(t *testing.T) {
	tellOfOneReading(t, declared.IDsPerFeeder, func(s *oneReading) {
		s.save(under(feederA, theReading-1), 0)
		lengthened := false
		outcome := s.putInDoubt(true, func() {
			version := s.expire()
			twin := &oneReading{s.world, s.rangeA, s.sender.twin()} // so that the sender has seen the step
			twin.complain(twin.put(twin.sender, under(feederA, theReading+5), 0))
			s.require(values{}, "the story is stuck before the reading expires")
			r := s.settled(s.rangeA)
			s.sender.carry = func(addr string, x *exchange) {
				if x.method == protocol.MethodWrite && routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Seen != 0 && !lengthened {
					lengthened = true
					for _, m := range s.machines {
						m.stalledUntil = s.now + 150*time.Millisecond
					}
					request := &protocol.EraseRequest{Range: s.rangeA, Retention: &protocol.Retention{Version: version + 1}}
					r.leader.now(func() { r.leader.node.Seats.Erase(r.leader.clock(), request, func(protocol.WriteResult) {}) })
				}
				s.call(addr, x)
			}
		})
		if !lengthened {
			s.failf("the story is stuck before the sender calls the range")
		}
		s.require(values{}, "an expired point has come back")
		s.requireUnknown(outcome)
	})
}
