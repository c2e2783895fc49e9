package route

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func TestCostsFollowTheShapeOfAScan(t *testing.T) {
	const now, hour = 1800000000e9, int64(time.Hour)
	meter, feeder := keys.Meter("1", "7"), keys.Feeders("1", "1")
	for name, c := range map[string]struct {
		span     keys.Span
		from, to int64
		spec     *digest.Spec
		want     *costs
	}{
		"a feeder's last minutes": {feeder, now - hour/12, keys.MaxTime, nil, nil},
		"a meter's last day":      {meter, now - 24*hour, keys.MaxTime, nil, nil},
		"a meter's old hour":      {meter, now - 900*hour, now - 899*hour, nil, nil},
		"a meter's old day":       {meter, now - 900*hour, now - 876*hour, nil, &alongSeries},
		"a feeder's old hour":     {feeder, now - 900*hour, now - 899*hour, nil, &acrossTime},
		"a feeder since Monday":   {feeder, now - 72*hour, keys.MaxTime, nil, &acrossTime},
		"the meters of that time": {feeder, now - 72*hour, keys.MaxTime, &digest.Spec{Kind: digest.Meters}, &alongSeries},
		"all of a feeder":         {feeder, keys.MinTime, keys.MaxTime, nil, &alongSeries},
	} {
		if got := costsOf(&keys.Selection{Span: c.span, From: c.from, To: c.to}, c.spec, now); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestTheNextKeeperIsAskedOnlyWhenTheBestIsDown(t *testing.T) {
	r, route := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}), new(cluster.Route)
	addrs := []string{"series", "time", "tiles"}
	for i, addr := range addrs {
		route.Seats = append(route.Seats, cluster.Seat{Node: cluster.Node{Addr: addr}, Keeper: true, Order: cluster.BySeries + cluster.Order(i)})
	}
	expect := func(want string) {
		t.Helper()
		if got, _ := r.pick(0, r.suited(route, slices.Clone(addrs), &acrossTime)); got != want {
			t.Errorf("picked %s, want %s", got, want)
		}
	}
	r.health.node("time").scans = 1000
	expect("time")
	r.Reached(0, "time", false)
	expect("tiles")
	r.Reached(0, "tiles", false)
	expect("series")
}
