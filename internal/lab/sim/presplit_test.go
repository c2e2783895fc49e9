package sim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/balance"
	"meterline/internal/node/replica"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

var coldMachines = flag.Int("cold-machines", 10, "machines in the stories of a cold start")

// tellColdStart has a new cluster with nodes' usual sizes, and the first readings of a fleet that is large enough for it, in order.
// Only sampled meters report, so that each stands for many.
func tellColdStart(t *testing.T, seeds uint64, story func(w *world, fleet []point)) {
	t.Helper()
	tellColdStartOf(t, *coldMachines, seeds, story)
}

func tellColdStartOf(t *testing.T, machines int, seeds uint64, story func(w *world, fleet []point)) {
	t.Helper()
	t.Parallel()
	for seed := range min(seeds, *storySeeds) {
		playSeed(t, seed+1, func(w *world) {
			s := &w.shape
			s.machines, s.zones, s.clients = machines, []int{5, 0, 3}[seed%3], 1
			s.tuning, s.policy, s.store = replica.DefaultTuning(), balance.DefaultPolicy(), store.Options{}
			s.tuning.Clocks, s.slowDisk, s.slowFlush = unlimitedClocks, 2*time.Millisecond, 10*time.Millisecond
			w.found()
			w.until("all machines are counted", func() bool {
				return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.node.Status().Status.Nodes != s.machines })
			})
			w.runFor(20 * time.Second) // a real one has been idle for long
			var fleet []point
			for meter := 0; len(fleet) < s.machines*presplit.LeastPoints; meter++ {
				p := point{keys.Series{Feeder: strconv.Itoa(1 + len(fleet)/8), Meter: strconv.Itoa(1000 + meter), Channel: "kw"}, int64(time.Hour)}
				var one batch.Builder
				one.Add([]byte(p.Key()), 0, 0)
				if sample, _ := presplit.Take(&one, 1); sample.Keys.Len() > 0 {
					fleet = append(fleet, p)
				}
			}
			story(w, fleet)
		})
	}
}

// collect sends batches all at once, each until it is saved.
func (w *world) collect(fleet []point) (saved func() bool) { return w.collectBy(fleet, w.newClient) }

func (w *world) collectBy(fleet []point, newClient func() *client) (saved func() bool) {
	left := len(fleet) / presplit.LeastPoints
	for points := range slices.Chunk(fleet, presplit.LeastPoints) {
		c := newClient()
		var send func()
		send = func() {
			c.write(points, func(err error) {
				if err == nil {
					left--
				} else {
					w.after(time.Second, send)
				}
			})
		}
		w.after(w.upTo(200*time.Millisecond), send)
	}
	return func() bool { return left == 0 }
}

func (w *world) shuffled(fleet []point) []point {
	w.rand.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
	return fleet
}

func (w *world) presplits() bool {
	return slices.ContainsFunc(w.running(), func(m *machine) bool { return m.node.Seats.Presplits() })
}

func TestAColdStartCutsAndPlacesItsRangesFirst(t *testing.T) {
	tellColdStart(t, 3, func(w *world, fleet []point) {
		began, saved := w.now, w.collect(w.shuffled(fleet))
		w.until("the plans", w.presplits)
		if !w.runUntil(20*time.Second, func() bool { return !w.presplits() }) {
			w.failf("the ranges are still being placed")
		}
		placed, routes := w.now, w.newestRoutes()
		seats, keeps := map[string]int{}, map[string]int{}
		for _, route := range routes {
			if _, bound := route.DecisiveZone(); bound {
				w.failf("range %s has a majority in one zone", route.ID)
			}
			for _, seat := range route.Seats {
				if seats[seat.Node.Name]++; seat.Keeper {
					keeps[seat.Node.Name]++
				}
			}
		}
		w.until("all is saved", saved)
		held, kept := slices.Sorted(maps.Values(seats)), slices.Sorted(maps.Values(keeps))
		summary := fmt.Sprintf("%d ranges were placed in %v, and all was saved in %v; machines have %d to %d seats, and %d to %d copies",
			len(routes), placed-began, w.now-began, held[0], held[len(held)-1], kept[0], kept[len(kept)-1])
		t.Log(summary)
		if n := len(w.machines); len(routes) < 4*n || len(routes) > 5*n || len(kept) < n || kept[0] < 3*cluster.Copies || held[len(held)-1] > 6*cluster.Voters {
			w.failf("%s", summary)
		}
		w.complain(w.read())
	})
}

func TestAColdStartSurvivesFaultsWhileItsRangesArePlaced(t *testing.T) {
	tellColdStart(t, 3, func(w *world, fleet []point) {
		saved := w.collect(w.shuffled(fleet))
		w.until("the plans", w.presplits)
		w.runFor(w.upTo(2 * time.Second))
		gone, restarted := pick(w, w.machines...), w.aimAt(cluster.RootRange)
		if gone.stop(true); restarted != nil && restarted.leader != gone {
			restarted.leader.stop(true)
			w.runFor(time.Second)
			restarted.leader.start()
		}
		w.until("all is saved", saved)
		w.complain(w.read())
		gone.start()
		w.until("the plans end", func() bool { return !w.presplits() })
		w.requireHealth()
	})
}

// Its meters' ids are from all over the directory.
func TestALoadByDistrictCutsNothing(t *testing.T) {
	tellColdStart(t, 1, func(w *world, fleet []point) {
		for i := range w.shuffled(fleet) {
			fleet[i].Feeder = strconv.Itoa(1 + i/presplit.LeastPoints)
		}
		began := w.now
		if w.until("all is saved", w.collect(fleet)); w.now > began+time.Second || w.presplits() {
			w.failf("it took %v, or has led to a plan", w.now-began)
		}
		if w.runFor(3 * time.Second); len(w.newestRoutes()) > 2 {
			w.failf("there are %d ranges", len(w.newestRoutes()))
		}
	})
}

func TestNoWriteWaitsLongForPlansThatNeverEnd(t *testing.T) {
	tellColdStart(t, 1, func(w *world, fleet []point) {
		var plan protocol.GatherPlan
		w.complain(plan.Youth.Set(format.V6{}, protocol.Youth{Presplitting: true}))
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method != protocol.MethodLocate {
				return false
			}
			reply := to.node.Locate(routetest.Decode[protocol.LocateRequest](x.request))
			reply.Plan = &plan
			x.answer(&reply)
			return true
		}
		began := w.now
		if w.until("all is saved", w.collect(w.shuffled(fleet)[:presplit.LeastPoints])); w.now < began+10*time.Second || w.now > began+18*time.Second {
			w.failf("it took %v", w.now-began)
		}
	})
}

// Ranges never merge.
func TestAFleetThatIsSentInOrderIsNoSample(t *testing.T) {
	tellColdStart(t, 1, func(w *world, fleet []point) {
		w.until("all is saved", w.collect(fleet))
		if w.runFor(3 * time.Second); len(w.newestRoutes()) > 2 {
			w.failf("there are %d ranges", len(w.newestRoutes()))
		}
	})
}
