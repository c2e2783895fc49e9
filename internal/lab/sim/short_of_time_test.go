package sim

import (
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

var shortageBugs = []plantedBug{
	{
		name: "give a gatherer no rest", file: "caller/gather/courier.go", old: "t.courier.standings.note(t.Now, t.addr, s)",
		new: "if !BUG {\nt.courier.standings.note(t.Now, t.addr, s)\n}", story: "TestAGathererThatIsShortOfTimeIsPassedOver",
	},
	{
		name: "stay with a courier that is short of time", file: "caller/gather/consign.go", old: "hasTime); at > 0 {",
		new: "hasTime); at > 0 && !BUG {", story: "TestACourierThatIsShortOfTimeIsPassedOver",
	},
	{
		name: "pass over nodes in an overload", file: "caller/gather/standings.go", old: "return lagging*fewLagging",
		new: "return BUG || lagging*fewLagging", story: "TestNoNodeIsPassedOverWhileAllAreShortOfTime",
	},
}

func isConsigned(x *exchange) bool { return isParcel(x) && !isTrip(x) }

func (m *machine) keepIdle(share float64) {
	for range 10 {
		m.gatherer.Gauge(share, 0)
	}
}

// calledIn returns the machines that get some kind of call while a client writes for a time.
func (w *world) calledIn(length time.Duration, c *client, kind func(*exchange) bool) map[*machine]bool {
	called := map[*machine]bool{}
	w.weather.intercept = func(to *machine, x *exchange) bool {
		if w.forbidSenders(x); kind(x) {
			called[to] = true
		}
		return false
	}
	for end := w.now + length; w.now < end; {
		w.complain(w.write(c, w.spread()))
	}
	w.weather.intercept = nil
	return called
}

// cutPlansInFour gives each of the first machines a span, and makes the fifth their successor.
func (w *world) cutPlansInFour() {
	w.editPlan = func(plan *protocol.GatherPlan) {
		plan.Spans = nil
		for i := range 4 {
			feeder := strconv.Itoa(i)
			plan.Spans = append(plan.Spans, protocol.GatherSpan{Start: keys.Feeders(feeder, feeder).Start, Gatherers: []string{w.machines[i].self.Addr, w.machines[4].self.Addr}})
		}
	}
}

func TestAGathererThatIsShortOfTimeIsPassedOver(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.cutPlansInFour()
		w.beginCarrying(1)
		c, short, successor := w.newClient(), w.machines[1], w.machines[4]
		short.keepIdle(0)
		w.calledIn(2*time.Second, c, isTrip)
		if called := w.calledIn(5*time.Second, c, isTrip); called[short] || !called[successor] {
			w.failf("a span has stayed with a gatherer that is short of time")
		}
		short.keepIdle(1)
		w.runFor(10 * time.Second)
		if called := w.calledIn(2*time.Second, c, isTrip); !called[short] || called[successor] {
			w.failf("a span has not come back to its gatherer")
		}
		w.complain(w.read())
	})
}

func TestACourierThatIsShortOfTimeIsPassedOver(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.cutPlansInFour()
		w.beginCarrying(3)
		c := w.newClient()
		first := w.calledIn(time.Second, c, isConsigned)
		short := w.machines[slices.IndexFunc(w.machines, func(m *machine) bool { return first[m] })]
		short.keepIdle(0)
		w.calledIn(time.Second, c, isConsigned)
		if w.calledIn(3*time.Second, c, isConsigned)[short] {
			w.failf("writes have stayed with a courier that is short of time")
		}
	})
}

func TestNoNodeIsPassedOverWhileAllAreShortOfTime(t *testing.T) {
	byRelay.tell(t, calm, func(w *world) {
		w.cutPlansInFour()
		w.beginCarrying(3)
		c := w.newClient()
		for _, m := range w.machines[:4] {
			m.keepIdle(0.15)
		}
		before := w.calledIn(6*time.Second, c, isParcel) // couriers forget what they heard earlier
		couriers := w.calledIn(time.Second, c, isConsigned)
		for _, m := range w.machines[:4] {
			m.keepIdle(0)
		}
		if !maps.Equal(before, w.calledIn(3*time.Second, c, isParcel)) || !maps.Equal(couriers, w.calledIn(3*time.Second, c, isConsigned)) {
			w.failf("writes have turned to other nodes")
		}
	})
}
