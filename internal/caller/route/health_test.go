package route

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

func TestWritesThatWaitForANodeShareTheirHellos(t *testing.T) {
	r, hellos := New(Config{Rand: rand.New(rand.NewPCG(1, 1))}), 0
	for now := time.Second; now < 2*time.Second; now += time.Millisecond {
		r.probeEvery(now, &Call{Addr: "node", paced: paced{node: r.health.node("node")}}, time.Second/4)
		hellos += len(r.Probes())
	}
	if hellos != 4 {
		t.Errorf("%d in a second", hellos)
	}
}

func TestLostRacesRuleOutNoGathererOfALargeCluster(t *testing.T) {
	r := New(Config{Rand: rand.New(rand.NewPCG(1, 0))})
	loseRaces := func() {
		for range suspectStrikes {
			r.health.node("a").strike(0, 1)
		}
	}
	if loseRaces(); r.AvoidsGatherer(0, "a", protocol.MaxWavePace) || !r.AvoidsGatherer(0, "a", protocol.MaxWavePace/2) {
		t.Error("lost races should count in a small cluster alone")
	}
	if r.Reached(0, "a", false); !r.AvoidsGatherer(0, "a", protocol.MaxWavePace) {
		t.Error("a gatherer is kept that has failed a call")
	}
	r.Reached(0, "a", true)
	if loseRaces(); r.AvoidsGatherer(0, "a", protocol.MaxWavePace) {
		t.Error("an old failure still counts")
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
		if got, _ := r.Pick(0, r.Suited(route, slices.Clone(addrs), &Costs{cluster.ByTime: 1, cluster.InTiles: 2, cluster.BySeries: 3})); got != want {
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
