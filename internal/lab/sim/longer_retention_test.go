package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/settle"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// expireAndKeepAll has the reading expire, and then turns the retention off. A delete of another meter lies between, and so stands for both.
func (s *oneReading) expireAndKeepAll() {
	s.hireAdmin().settingIsDown = true // so no range steps by itself
	now := s.timeOfDay(s.now)
	retain := func(setting protocol.Retention) {
		s.do("a change of the retention", func(c settle.Cluster) error {
			return settle.Tell(c, protocol.EraseRequest{Spans: []keys.Span{keys.Feeders(feederA, feederA)}, Retention: &setting})
		})
	}
	retain(protocol.Retention{Version: now, Period: time.Duration(now) - (theReading+1)*time.Minute, Witnessed: true})
	s.deleteOn(feederA, "bystander")
	retain(protocol.Retention{Version: now + 1})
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
