package scan_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// slowKeepers makes every scan take a while, on nodes that answer all else at once.
func (w *world) slowKeepers(takes time.Duration) {
	w.Serve = func(call *route.Call) callertest.Reply {
		answer := w.Honest(call)
		isWitness := func(seat cluster.Seat) bool { return seat.Node.Addr == call.Addr && !seat.Keeper }
		if call.Method == protocol.MethodScan && !slices.ContainsFunc(w.Cluster.Route(callertest.FeederKey(2)).Seats, isWitness) {
			answer.Takes = takes
		}
		return answer
	}
}

func TestAQueryWaitsForSlowKeepersThatAnswerOtherCalls(t *testing.T) {
	for _, takes := range []time.Duration{2900 * ms, 4 * time.Second, 25 * time.Second} {
		for _, dead := range [][]int{nil, {5, 6}} {
			w := warmWorld(t)
			w.slowKeepers(takes)
			w.Kill(dead...)
			w.Calls = nil
			k := w.StartQuery(callertest.Feeders(2, 2))
			w.Run()
			k.Check(routetest.Answer(w.Cluster.Rows(), callertest.Feeders(2, 2)))
			if scans := w.Count(protocol.MethodScan, w.Addrs[7]); k.Took > takes+time.Second || scans > 16 {
				t.Errorf("scans of %v with %v dead: the query took %v, and asked one keeper %d times", takes, dead, k.Took, scans)
			}
		}
	}
}

func TestALongPatienceOutlastsSlowLinks(t *testing.T) {
	w := warmWorld(t)
	w.RestartClient(route.Config{Patience: time.Minute})
	w.StartQuery(callertest.Feeders(2, 2))
	w.Run()
	w.Delay = func(string) time.Duration { return 2500 * ms }
	k := w.StartQuery(callertest.Feeders(2, 2))
	w.Run()
	if k.Check(routetest.Answer(w.Cluster.Rows(), callertest.Feeders(2, 2))); k.Took > 6*time.Second {
		t.Errorf("one round trip of 5 s took %v", k.Took)
	}
}

func pauseAll(w *world) {
	for _, addr := range w.Addrs {
		w.Paused[addr] = true
	}
}

// Release a8378ce3 kept this limit.
func TestKnownBugAQueryWaitsHalfAMinuteIfEveryNodeIsSilent(t *testing.T) {
	w := warmWorld(t)
	w.slowKeepers(time.Hour)
	pauseAll(w)
	k := w.StartQuery(callertest.Feeders(2, 2))
	var symptom error
	if w.Run(); k.Took > 3100*ms {
		symptom = fmt.Errorf("the query ended after %v", k.Took)
	}
	knownbug.Shows(t, symptom)
}

func TestTheWaitForSlowKeepersEnds(t *testing.T) {
	pauseKeepers := func(w *world) {
		for _, seat := range w.Cluster.Route(callertest.FeederKey(2)).Seats {
			w.Paused[seat.Node.Addr] = seat.Keeper
		}
	}
	for name, c := range map[string]struct {
		prepare     func(*world)
		least, most time.Duration
	}{
		"they never finish":  {func(*world) {}, 30 * time.Second, 31 * time.Second},
		"they are silent":    {pauseKeepers, 3 * time.Second, 3100 * ms},
		"no node answers":    {pauseAll, 30 * time.Second, 31 * time.Second},
		"they fall silent":   {func(w *world) { w.After(5*time.Second, func() { pauseKeepers(w) }) }, 5 * time.Second, 8300 * ms},
		"all fall silent":    {func(w *world) { w.After(5*time.Second, func() { pauseAll(w) }) }, 5 * time.Second, 8300 * ms},
		"a patience was set": {func(w *world) { w.RestartClient(route.Config{Patience: 2 * time.Second}) }, 2 * time.Second, 2100 * ms},
	} {
		w := warmWorld(t)
		w.slowKeepers(time.Hour)
		c.prepare(w)
		k := w.StartQuery(callertest.Feeders(2, 2))
		if w.Run(); !errors.Is(k.Op.Err(), route.ErrUnavailable) || k.Took < c.least || k.Took > c.most {
			t.Errorf("when %s, the query ended after %v: %v", name, k.Took, k.Op.Err())
		}
	}
}
