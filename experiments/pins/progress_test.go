package pins_test

import (
	"math"
	"math/rand/v2"
	"testing"
)

// fleet is a cluster in which meters keep moving. Times are in seconds, and rates are for the whole cluster and a second.
type fleet struct {
	ranges, nodes  int
	stirs, changes float64
}

// method is a way to take pins.
type method struct {
	// perRange makes a call for each range, so many at once. Otherwise each node has one.
	perRange int
	// holders is how many of a range's seats hear of the hold.
	holders int
}

const (
	roundTrip, callCost = 0.002, 20e-6
	holdLife            = 2.0
	// A node is silent for a whole attempt with this chance, and is given up after silence.
	silentShare, silence = 0.0005, 0.2
	// A leader takes up to drain to have its debts paid.
	drain        = 0.3
	mostAttempts = 100
)

func (f fleet) roundTime(m method) float64 {
	if m.perRange == 0 {
		return roundTrip + float64(f.nodes)*callCost
	}
	calls := float64(3 * f.ranges)
	return math.Ceil(calls/float64(m.perRange))*roundTrip + calls*callCost
}

// attempt reports whether no range was stirred between its mark and its check.
func (f fleet) attempt(r *rand.Rand, m method) (passed bool, took float64) {
	took = 3 * f.roundTime(m)
	if m.holders > 0 {
		took += drain
	}
	if r.Float64() > math.Pow(1-silentShare, float64(f.nodes)) {
		took += silence
	}
	for at := r.ExpFloat64() / f.stirs; at < took; at += r.ExpFloat64() / f.stirs {
		// A seat that has not heard of the hold lets the stir through, once it leads.
		newLeader := r.Float64() < f.changes*at/float64(f.ranges)
		if m.holders == 0 || at > holdLife || newLeader && m.holders == 1 {
			return false, took
		}
	}
	return true, took
}

// run returns the mean attempts and time of some queries. The first attempt holds nothing.
func (f fleet) run(m method) (attempts, took float64) {
	const queries = 200
	r := rand.New(rand.NewPCG(1, 1))
	for range queries {
		for try, passed := 0, false; !passed && try < mostAttempts; try++ {
			var length float64
			passed, length = f.attempt(r, method{m.perRange, min(try, 1) * m.holders})
			attempts, took = attempts+1, took+length
		}
	}
	return attempts / queries, took / queries
}

func TestOnlyHoldsOnEverySeatAndOneCallToEachNodeServeAFleet(t *testing.T) {
	t.Parallel()
	for _, f := range []fleet{
		{ranges: 70_000, nodes: 3000, stirs: 1, changes: 1},
		{ranges: 70_000, nodes: 3000, stirs: 100, changes: 25},
		{ranges: 70_000, nodes: 3000, stirs: 2000, changes: 500},
	} {
		for _, m := range []method{{}, {perRange: 1024, holders: 1}, {holders: 1}, {holders: 5}} {
			attempts, took := f.run(m)
			t.Logf("%+v %+v: %.1f attempts, %.1f s", f, m, attempts, took)
			if best := m == (method{holders: 5}); best && attempts > 2 || !best && f.stirs == 2000 && attempts <= 3 {
				t.Errorf("%+v %+v takes %.1f attempts", f, m, attempts)
			}
		}
	}
}
