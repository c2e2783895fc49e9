package sim

import (
	"context"
	"errors"
	"maps"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// These stories are the counterexamples of experiments/gathering/relay.pml. As there, one reading may lie under two feeders,
// each in a range of its own. A sender offers ownValue for it under feederA, and all others write directly.

const (
	feederA, feederB     = "20", "30"
	ownValue, otherValue = 1, 2
	// theReading is the minute of the one that is offered. Others' are around it.
	theReading = 10
)

// oneReading is the stage of such a story.
type oneReading struct {
	*world
	// rangeA holds feederA.
	rangeA cluster.RangeID
	// sender has its writes gathered.
	sender *client
}

// values are those of the reading, by its feeders.
type values map[string]float64

func tellOfOneReading(t *testing.T, ids declared.IDs, story func(*oneReading)) {
	t.Helper()
	tellShaped(t, rememberAll, func(w *world) { story(w.stageOneReading(ids, 0)) })
}

func (w *world) stageOneReading(ids declared.IDs, couriers int) *oneReading {
	w.holdDice(true)
	if ids != declared.IDsUndeclared {
		w.newJoiners(ids).declare(1, ids)
	}
	w.splitAt(pointsRange, keys.Feeders(feederB, feederB).Start)
	s := &oneReading{world: w, rangeA: w.splitAt(pointsRange, keys.Feeders(feederA, feederA).Start)}
	if couriers > 0 {
		w.beginCarrying(couriers)
	} else {
		w.beginGathering()
	}
	s.sender, w.scattered = w.newClient(), 0
	s.learnEra()
	return s
}

// learnEra has a gatherer save a reading of another meter for the sender.
func (s *oneReading) learnEra() {
	s.until("the sender knows the era", func() bool {
		saved := s.counts["offers saved"]
		return s.put(s.sender, pointOf(feederA, "bystander", s.now/time.Millisecond), 0) == nil && s.counts["offers saved"] > saved
	})
}

func pointOf(feeder, meter string, minute time.Duration) point {
	return point{keys.Series{Feeder: feeder, Meter: meter, Channel: secretChannel + "relayed"}, int64(minute * time.Minute)}
}

func under(feeder string, minute time.Duration) point { return pointOf(feeder, "relayed", minute) }

func (s *oneReading) beginPut(c *client, p point, value float64, then func(error)) {
	points := new(batch.Builder)
	points.Add([]byte(p.Key()), p.time, value)
	op := c.router.Write(c, points, 10*time.Second)
	c.run(op, 10*time.Second, func() {}, func() { then(op.Err()) })
}

func (s *oneReading) put(c *client, p point, value float64) error {
	return s.await(func(then func(error)) { s.beginPut(c, p, value, then) })
}

// do runs an act of another client, which must succeed.
func (s *oneReading) do(what string, act func(settle.Cluster) error) {
	var err error
	if err := s.await(func(then func(error)) {
		s.newClient().runErrand(time.Minute, func(c settle.Cluster) { err = act(c) }, func() { then(err) })
	}); err != nil {
		s.failf("the story is stuck before %s: %v", what, err)
	}
}

// save is another client's write, which may have no feeder.
func (s *oneReading) save(p point, value float64) {
	s.do("a direct write", func(c settle.Cluster) error {
		points := new(batch.Builder)
		points.Add([]byte(p.Key()), p.time, value)
		placed, err := settle.Place(points, &settle.LookUp{Cluster: c}, new(settle.Loners))
		if err != nil {
			return err
		}
		return c.Write(placed.Points, func(op *write.Write) { placed.Prepare(op, settle.Terms{}) }, placed.Check)
	})
}

func (s *oneReading) deleteOn(feeder, meter string) {
	s.do("a delete", func(c settle.Cluster) error { return settle.Tell(c, deleteOfMeter(pointOf(feeder, meter, 0))) })
}

func (s *oneReading) deleteByMeter() {
	s.do("a delete by meter", func(c settle.Cluster) error {
		spans, err := feedersForDelete(c, s.world, "relayed")
		if err != nil {
			return err
		}
		return settle.Tell(c, protocol.EraseRequest{Spans: spans, From: keys.MinTime, To: keys.MaxTime})
	})
}

// stepRestore takes steps of a restore of one feeder.
func (s *oneReading) stepRestore(feeder string, steps ...restoring.Step) {
	span := keys.Feeders(feeder, feeder)
	for _, step := range steps {
		order := restoring.Order{Step: step, Run: 1, Strict: true, Holds: []restoring.Hold{{Span: span, From: keys.MinTime, To: keys.MaxTime}}}
		s.do("a restore's step", func(c settle.Cluster) error {
			return settle.Tell(c, protocol.EraseRequest{Spans: []keys.Span{span}, Mark: &order})
		})
	}
}

// awaitOpening gives closed ranges the time to open.
func (s *oneReading) awaitOpening() { s.runFor(2 * time.Second) }

// lateOffer is one whose sender has given up.
type lateOffer struct {
	stage *oneReading
	held  *exchange
}

// abandonOffer has the sender give up while its offer of the reading is on the way. The offer has the newest era that anyone could know.
func (s *oneReading) abandonOffer() lateOffer {
	var held *exchange
	s.sender.carry = func(_ string, x *exchange) {
		held = x
		s.after(0, s.sender.giveUp)
	}
	err := s.put(s.sender, under(feederA, theReading), ownValue)
	if s.sender.carry = nil; !errors.Is(err, route.ErrUnknown) || !errors.Is(err, context.Canceled) || held.method == protocol.MethodWrite {
		s.failf("the story is stuck before an offer is abandoned: %v", err)
	}
	request := routetest.Decode[protocol.GatherRequest](held.request)
	s.complain(request.Era.Set(s.world, s.newestEra()))
	held.request = routetest.Encode(request)
	return lateOffer{s, held}
}

// newestEra is no earlier than any that the first range has given out, and earlier than all that it will.
func (s *oneReading) newestEra() protocol.EraStamp {
	first := s.settled(cluster.RootRange)
	return protocol.EraStamp(first.leader.node.Seats.SeatsIn(keys.Spans{first.Span})[0].Applied)
}

func (o lateOffer) send() { o.stage.resend(o.held.addr, o.held) }

// arrive lets a gatherer do all that it will with the offer.
func (o lateOffer) arrive() {
	o.send()
	o.stage.runFor(4 * time.Second)
}

// require reads the reading under every feeder, and then by its meter.
func (s *oneReading) require(want values, otherwise string) {
	for _, request := range []read.Request{{Spans: []keys.Span{keys.Feeders(feederA, feederB)}}, {Meters: []string{"relayed"}}} {
		got, reading := values{}, under("", theReading)
		request.From, request.To, request.Partial, request.AsStored = reading.time, reading.time+1, true, true
		s.do("a query", func(c settle.Cluster) error {
			_, err := c.Read(request, func(q *read.Query) bool {
				if run := q.Columns(); run.Meter == reading.Meter {
					got[run.Feeder] = run.Values[0]
				}
				return true
			}).Outcome()
			return err
		})
		if len(request.Meters) > 0 && s.unique && len(got) == 1 && len(want) > 1 { // by its meter, a reading comes once
			maps.DeleteFunc(want, func(feeder string, _ float64) bool { return got[feeder] == 0 })
		}
		if !maps.Equal(got, want) {
			s.failf("%s: a query of %v%v finds %v, and not %v", otherwise, request.Spans, request.Meters, got, want)
		}
	}
}

// replaceLeader has another seat lead feederA's range, and the one that did start again.
func (s *oneReading) replaceLeader() {
	old := s.settled(s.rangeA).leader
	old.stop(true)
	s.runFor(3 * time.Second)
	old.start()
	s.requireHealth()
	s.holdDice(true)
}

// isGathered reports whether a call has a gatherer's adds.
func isGathered(x *exchange) bool {
	if x.method != protocol.MethodWrite {
		return false
	}
	adds, isSet := routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Adds.Get()
	return isSet && !adds.InDoubt
}

// rangeCalled returns the one that a read, a write or an erase is for, or zero.
func rangeCalled(x *exchange) cluster.RangeID {
	switch x.method {
	case protocol.MethodScan, protocol.MethodLookUp:
		return routetest.Decode[protocol.ScanRequest](x.request).Range
	case protocol.MethodWrite:
		return routetest.Decode[protocol.WriteRequest](x.request).Pieces[0].Range
	case protocol.MethodRaiseEra, protocol.MethodCloseListing, protocol.MethodTicket, protocol.MethodDelete:
		return routetest.Decode[protocol.EraseRequest](x.request).Range
	}
	return 0
}
