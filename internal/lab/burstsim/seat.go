package burstsim

import (
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A range of points has an entry in each entryEvery, which is undecided for undecidedFor.
const entryEvery, undecidedFor = 400 * time.Millisecond, 15 * time.Millisecond

// seat is a keeper's. It has the real read checks, and no log.
type seat struct {
	*server
	route  *cluster.Route
	id     cluster.SeatID
	checks *readcheck.Checks
}

func (s *seat) Descriptor() *cluster.Descriptor        { return &s.route.Descriptor }
func (s *seat) Answer() readcheck.Answer               { return readcheck.Answer{From: s.id, Last: s.entryAt(s.now)} }
func (s *seat) Readable() (cluster.Position, bool)     { return s.entryAt(s.now - undecidedFor), true }
func (*seat) Term(uint64) (uint64, bool)               { return 1, true }
func (*seat) Points(uint64) (_ []batch.Batch, ok bool) { return nil, false }
func (*seat) Chase()                                   {}

func (s *seat) entryAt(t time.Duration) cluster.Position {
	if s.route.Span.Start.Less(keys.Space(keys.SpacePoints).Start) {
		t = 0
	}
	return cluster.Position{Term: 1, Index: uint64((t + time.Duration(s.route.ID)*97*time.Millisecond) / entryEvery)}
}

// question is one of a read check's. Those for one machine share an envelope.
type question struct {
	from  *seat
	to    cluster.Seat
	nonce uint64
}

func (s *seat) Ask(other cluster.Seat, nonce uint64) {
	s.questions = append(s.questions, question{s, other, nonce})
}

func (s *seat) advance() {
	if s.checks.Advance(s.now); s.checks.AwaitLog() {
		s.after(undecidedFor/4, s.advance)
	}
}

// check must be followed by flush.
func (s *server) check(id cluster.RangeID, done func()) {
	seat := s.seats[id]
	seat.checks.Add(readcheck.Read{Arrived: s.now, Done: func(protocol.Fault) { done() }})
	seat.checks.Advance(s.now)
}

// flush ends a turn of the loop.
func (s *server) flush() {
	s.wave.Advance(s.now)
	for len(s.questions) > 0 {
		var envelope, rest []question
		for _, q := range s.questions {
			if q.to.Node == s.questions[0].to.Node {
				envelope = append(envelope, q)
			} else {
				rest = append(rest, q)
			}
		}
		s.questions = rest
		s.ask(s.byAddr[envelope[0].to.Node.Addr], envelope)
	}
	if at := s.wave.WakeAt(s.now + time.Hour); at < s.now+time.Hour && (s.alarmAt <= s.now || at < s.alarmAt) {
		s.alarmAt = at
		s.after(at-s.now, s.flush)
	}
}

func (s *server) ask(other *server, envelope []question) {
	s.step().Checks++
	s.send(other.machine, 0, func() {
		answeredAt := s.now
		other.send(s.machine, 0, func() {
			for _, q := range envelope {
				q.from.checks.Answered(s.now, q.nonce, readcheck.Answer{From: q.to.ID, Last: q.from.entryAt(answeredAt)})
				q.from.advance()
			}
			s.flush()
		})
	})
}

// NoteSlow implements readcheck.Peers.
func (s *server) NoteSlow(name string) { s.slowAt[name] = s.now }

// SlowAgo implements readcheck.Peers.
func (s *server) SlowAgo(name string) time.Duration { return s.now - s.slowAt[name] }
