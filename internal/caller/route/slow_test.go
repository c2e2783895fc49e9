package route_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// slowKeepers makes every scan take a while, on nodes that answer all else at once.
func (w *world) slowKeepers(takes time.Duration) {
	w.serve = func(call *route.Call) reply {
		answer := w.honest(call)
		isWitness := func(seat cluster.Seat) bool { return seat.Node.Addr == call.Addr && !seat.Keeper }
		if call.Method == protocol.MethodScan && !slices.ContainsFunc(w.cluster.Route(feederKey(2)).Seats, isWitness) {
			answer.takes = takes
		}
		return answer
	}
}

func TestAQueryWaitsForSlowKeepersThatAnswerOtherCalls(t *testing.T) {
	for _, takes := range []time.Duration{2900 * ms, 4 * time.Second, 25 * time.Second} {
		for _, dead := range [][]int{nil, {5, 6}} {
			w := warmWorld(t)
			w.slowKeepers(takes)
			w.kill(dead...)
			w.calls = nil
			k := w.startQuery(feeders(2, 2))
			w.run()
			k.check(routetest.Answer(w.cluster.Rows(), feeders(2, 2)))
			if scans := w.count(protocol.MethodScan, w.addrs[7]); k.took > takes+time.Second || scans > 16 {
				t.Errorf("scans of %v with %v dead: the query took %v, and asked one keeper %d times", takes, dead, k.took, scans)
			}
		}
	}
}

func TestALongPatienceOutlastsSlowLinks(t *testing.T) {
	w := warmWorld(t)
	w.restartClient(route.Config{Patience: time.Minute})
	w.startQuery(feeders(2, 2))
	w.run()
	w.delay = func(string) time.Duration { return 2500 * ms }
	k := w.startQuery(feeders(2, 2))
	w.run()
	if k.check(routetest.Answer(w.cluster.Rows(), feeders(2, 2))); k.took > 6*time.Second {
		t.Errorf("one round trip of 5 s took %v", k.took)
	}
}

func pauseAll(w *world) {
	for _, addr := range w.addrs {
		w.paused[addr] = true
	}
}

// Release a8378ce3 kept this limit.
func TestKnownBugAQueryWaitsHalfAMinuteIfEveryNodeIsSilent(t *testing.T) {
	w := warmWorld(t)
	w.slowKeepers(time.Hour)
	pauseAll(w)
	k := w.startQuery(feeders(2, 2))
	var symptom error
	if w.run(); k.took > 3100*ms {
		symptom = fmt.Errorf("the query ended after %v", k.took)
	}
	knownbug.Shows(t, symptom)
}

func TestTheWaitForSlowKeepersEnds(t *testing.T) {
	pauseKeepers := func(w *world) {
		for _, seat := range w.cluster.Route(feederKey(2)).Seats {
			w.paused[seat.Node.Addr] = seat.Keeper
		}
	}
	for name, c := range map[string]struct {
		prepare     func(*world)
		least, most time.Duration
	}{
		"they never finish":  {func(*world) {}, 30 * time.Second, 31 * time.Second},
		"they are silent":    {pauseKeepers, 3 * time.Second, 3100 * ms},
		"no node answers":    {pauseAll, 30 * time.Second, 31 * time.Second},
		"they fall silent":   {func(w *world) { w.after(5*time.Second, func() { pauseKeepers(w) }) }, 5 * time.Second, 8300 * ms},
		"all fall silent":    {func(w *world) { w.after(5*time.Second, func() { pauseAll(w) }) }, 5 * time.Second, 8300 * ms},
		"a patience was set": {func(w *world) { w.restartClient(route.Config{Patience: 2 * time.Second}) }, 2 * time.Second, 2100 * ms},
	} {
		w := warmWorld(t)
		w.slowKeepers(time.Hour)
		c.prepare(w)
		k := w.startQuery(feeders(2, 2))
		if w.run(); !errors.Is(k.op.Err(), route.ErrUnavailable) || k.took < c.least || k.took > c.most {
			t.Errorf("when %s, the query ended after %v: %v", name, k.took, k.op.Err())
		}
	}
}
