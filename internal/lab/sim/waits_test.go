package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// readers ask, on a schedule, about what a flood writes, and keep the waits of each kind of query.
type readers struct {
	*flood
	waits map[string][]time.Duration
	// unasked are meters that no client has a guess for.
	unasked []string
}

var readerKinds = []string{"meter", "unasked", "feeder", "past"}

// foundCalm founds machines that are far from full, with round trips of about 3 ms, and begins live writes.
func (w *world) foundCalm(machines int) *readers {
	f := w.foundStrained(machines)
	w.shape.prices, w.weather.distance = usualPrices, 900*time.Microsecond
	f.clients = nil // they have seen shorter trips
	f.setRate(200)
	r := &readers{flood: f}
	for range 60 {
		points := make([]point, 50)
		for i := range points {
			meter := strconv.Itoa(10_000 + len(r.unasked))
			points[i], r.unasked = point{keys.Series{Feeder: "flood" + strconv.Itoa(10+i%floodGroups), Meter: meter, Channel: "kw"}, 0}, append(r.unasked, meter)
		}
		w.complain(w.write(w.clients[0], points))
	}
	for _, c := range r.clients {
		for group := range floodGroups {
			request := read.Request{To: 1, Meters: []string{strconv.Itoa(1000 + group*floodGroupMeters)}}
			w.complain(w.await(func(then func(error)) { c.query(request, then) }))
		}
	}
	r.ask(500, time.Second)
	return r
}

// ask runs for a time, and until all has ended. The waits, with the writes', are then those of that time alone.
func (r *readers) ask(rate int, length time.Duration) {
	w, open := r.w, 0
	r.waits, r.calls = map[string][]time.Duration{}, nil
	for end := w.now + length; w.now < end; w.runFor(length / 100) {
		for range int(float64(rate) * length.Seconds() / 100) {
			open++
			w.after(w.upTo(length/100), func() { r.askOne(func() { open-- }) })
		}
	}
	writes := r.calls
	w.until("the calls end", func() bool {
		return open == 0 && !slices.ContainsFunc(writes, func(call *floodCall) bool { return call.ended == 0 })
	})
	for _, call := range writes {
		w.complain(call.err)
		r.waits["write"] = append(r.waits["write"], call.ended-call.began)
	}
}

func (r *readers) askOne(then func()) {
	w := r.w
	kind, group, began := pick(w, readerKinds...), w.rand.IntN(floodGroups), w.now
	request := read.Request{From: int64(w.now - time.Second/4), To: int64(w.now + time.Second), Short: true}
	if kind == "past" {
		request.From, request.To = request.From-int64(2*time.Second), int64(w.now-2*time.Second)
	}
	if feeder := "flood" + strconv.Itoa(10+group); kind == "meter" {
		request.Meters = []string{strconv.Itoa(1000 + group*floodGroupMeters)}
	} else if kind == "unasked" {
		request.Meters, r.unasked = []string{r.unasked[0]}, append(r.unasked[1:], r.unasked[0])
	} else {
		request.Spans = []keys.Span{keys.Feeders(feeder, feeder)}
	}
	c := &client{w: w, number: -1, router: pick(w, r.clients...).router}
	c.query(request, func(err error) {
		w.complain(err)
		r.waits[kind] = append(r.waits[kind], w.now-began)
		then()
	})
}

func (r *readers) percentile(kind string, percent int) time.Duration {
	waits := r.waits[kind]
	slices.Sort(waits)
	return waits[(len(waits)-1)*percent/100]
}

// BenchmarkCalmWait gives simulated waits beside live writes.
func BenchmarkCalmWait(b *testing.B) {
	for seed := range uint64(3) {
		b.Run(strconv.Itoa(int(seed+1)), func(b *testing.B) {
			_, err := play(seed+1, nil, func(w *world) {
				r := w.foundCalm(7)
				used := func() (cpu time.Duration) {
					for _, m := range w.machines {
						cpu += m.used
					}
					return cpu
				}
				before := used()
				r.ask(3000, 3*time.Second)
				for kind := range r.waits {
					b.ReportMetric(r.percentile(kind, 50).Seconds()*1e3, kind+"-p50-ms")
					b.ReportMetric(r.percentile(kind, 99).Seconds()*1e3, kind+"-p99-ms")
				}
				b.ReportMetric((used()-before).Seconds()/3, "cores")
			})
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}

// requireWithinTwice fails if any kind's 99th percentile is over twice what it was.
func (r *readers) requireWithinTwice(usual map[string]time.Duration) {
	for kind, now := range r.slowest() {
		if now > 2*usual[kind] {
			r.w.failf("the p99 of %q went from %v to %v", kind, usual[kind], now)
		}
	}
}

func (r *readers) slowest() map[string]time.Duration {
	slowest := map[string]time.Duration{}
	for kind := range r.waits {
		slowest[kind] = r.percentile(kind, 99)
	}
	return slowest
}

// namedSlow reports whether any leader's status blames a machine's disk.
func (w *world) namedSlow(slow *machine) bool {
	return slices.ContainsFunc(w.running(), func(m *machine) bool {
		return slices.ContainsFunc(m.node.Seats.Ranges(), func(id cluster.RangeID) bool {
			held, _ := m.node.Seats.Held(id)
			return strings.Contains(held.Stats.Problem, "the disk of "+slow.self.Name+" syncs far more slowly")
		})
	})
}

func TestOneSlowDiskCostsLittleAndIsNamed(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= *strainSeeds; seed++ {
		playSeed(t, seed, func(w *world) {
			r := w.foundCalm(cluster.Voters)
			// A split costs each client a second scan, and would fall in only one of the periods that are compared.
			for _, m := range w.machines {
				m.node.FollowPause(func() {})
			}
			r.ask(500, 2*time.Second)
			usual := r.slowest()
			keepers, _ := w.seatsOfLastRange()
			for _, slow := range keepers {
				slow.syncLag = 700 * time.Millisecond
				r.ask(100, 4*time.Second)
				r.ask(500, 2*time.Second)
				if r.requireWithinTwice(usual); slow.node.Machine().Leads > 0 || !w.namedSlow(slow) {
					w.failf("%s leads %d ranges; named: %v", slow, slow.node.Machine().Leads, w.namedSlow(slow))
				}
				slow.syncLag = 0
				r.setRate(10)
				w.until("the disk is forgiven", func() bool { return !w.namedSlow(slow) })
				r.setRate(200)
			}
		})
	}
}

func TestNoDiskIsBlamedForOneLongSyncOrWhenAllAreSlow(t *testing.T) {
	strain(t, cluster.Voters, func(w *world, _ *flood) {
		blamed := func() bool { return slices.ContainsFunc(w.machines, w.namedSlow) }
		w.machines[0].stalledUntil = w.now + 900*time.Millisecond
		if w.runUntil(4*time.Second, blamed) {
			w.failf("one long sync was not forgiven")
		}
		for _, m := range w.machines {
			m.syncLag = 200 * time.Millisecond
		}
		if w.runUntil(6*time.Second, blamed) {
			w.failf("a disk was blamed, though all are alike")
		}
	})
}

func TestTheLastKeeperServesFromASlowDisk(t *testing.T) {
	strain(t, cluster.Voters, func(w *world, _ *flood) {
		w.holdDice(true)
		keepers, _ := w.seatsOfLastRange()
		keepers[0].syncLag = 200 * time.Millisecond
		w.until("the disk is named", func() bool { return w.namedSlow(keepers[0]) })
		w.weather.intercept = func(to *machine, x *exchange) bool { return x.method == protocol.MethodScan && to != keepers[0] }
		for range 10 {
			request := read.Request{To: keys.MaxTime, Spans: []keys.Span{keys.Feeders("flood33", "flood33")}}
			w.complain(w.await(func(then func(error)) { w.newClient().query(request, then) }))
		}
	})
}

func TestAnUndecidedEntryHoldsUpOnlyTheReadsOfItsPoints(t *testing.T) {
	script(t, func(w *world) {
		u := w.pauseInWrite(func(r *target) []*machine { return []*machine{r.keepers[0], r.witnesses[0]} })
		meter, feeder := w.clients[0].meter(1)
		at, m := w.clients[0].latest*int64(10*time.Minute), u.keepers[0]
		written := keys.Meter(strconv.Itoa(feeder), meter)
		cases := []struct {
			keys.Selection
			passes, passed bool
		}{
			{Selection: keys.Selection{Span: written, From: at, To: at + 1}},
			{Selection: keys.Selection{Span: u.Span, From: at, To: keys.MaxTime, Channels: []string{"kw"}}},
			{Selection: keys.Selection{Span: u.Span, From: keys.MinTime, To: at}, passes: true},
			{Selection: keys.Selection{Span: written, From: at + int64(time.Minute), To: keys.MaxTime}, passes: true},
			{Selection: keys.Selection{Span: written, From: at, To: at + 1, Channels: []string{"v"}}, passes: true},
			{Selection: keys.All(keys.Meter(strconv.Itoa(feeder), "9999")), passes: true},
		}
		cases[0].To += feeders // see client.write
		m.now(func() {
			for i := range cases {
				m.node.Seats.ReadWithin(m.clock(), u.ID, &cases[i].Selection, func(grant replica.ReadGrant) { cases[i].passed = grant.Fault.Code == protocol.OK })
			}
		})
		w.runFor(beforeElection)
		for _, c := range cases {
			if c.passed != c.passes {
				w.failf("a read of %v passed: %v", c.Selection, c.passed)
			}
		}
		u.requireNoElection(w)
	})
}

// Each round trip takes 2 to 4 ms.
func TestACalmQueryTakesTwoRoundTripsOrThreeWithNoGuess(t *testing.T) {
	t.Parallel()
	playSeed(t, 1, func(w *world) {
		r := w.foundCalm(cluster.Voters)
		r.ask(2000, time.Second)
		for _, kind := range readerKinds {
			limit := 8500 * time.Microsecond
			if kind == "unasked" {
				limit += 3500 * time.Microsecond
			}
			if median := r.percentile(kind, 50); median > limit {
				w.failf("the median of %q is %v", kind, median)
			}
		}
	})
}
