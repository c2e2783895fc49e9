package sim

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func feederRequest(feeder int) read.Request {
	name := strconv.Itoa(feeder)
	return read.Request{From: keys.MinTime, To: keys.MaxTime, Recent: true, Spans: []keys.Span{keys.Feeders(name, name)}}
}

// quietWatcher asks only when a story tells it to, and has room for everything.
func (w *world) quietWatcher() *watcher {
	v := w.newWatcher(read.Following{Bytes: 16 << 20, Eager: true})
	v.requireCopies()
	return v
}

func (v *watcher) read(request read.Request) error {
	return v.driver.w.await(func(then func(error)) { v.ask(request, then) })
}

// requireCopies reads every feeder until a copy answers. The ledger checks each answer.
func (v *watcher) requireCopies() {
	w := v.driver.w
	for feeder := range feeders {
		for tries, answers := 0, v.follower.Stats().Answers; v.follower.Stats().Answers == answers; tries++ {
			if w.runFor(time.Duration(tries) * 200 * time.Millisecond); tries == 5 {
				w.failf("no copy answers for feeder %d", feeder)
			}
			w.complain(v.read(feederRequest(feeder)))
		}
	}
}

func TestACopyOutlastsSplitsMovesAndItsKeepers(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.ChangeBytes = 0 }, func(w *world) {
		v := w.quietWatcher()
		for _, event := range []func(r *target){
			func(r *target) { w.insist(r.ID, "a split begins", (*target).split); w.rightOf(r) },
			func(r *target) { r.keepers[0].paused = true },
			func(r *target) { r.keepers[0].stop(true); w.replace(r.ID, r.keepers[0], w.spare(), true) },
		} {
			r := w.settled(pointsRange)
			w.complain(w.write(w.clients[0], w.spread()))
			event(r)
			w.complain(w.write(w.clients[0], w.spread()))
			fills := v.follower.Stats().Fills
			// A new keeper's log may begin after the copy's index.
			if v.requireCopies(); v.follower.Stats().Fills != fills && len(w.machines) == cluster.Voters {
				w.failf("a copy was fetched again")
			}
			w.heal()
			v.requireCopies()
		}
	})
}

// Each series is long enough to have older points, which it hands on to, and which are corrected, while its copy is flat throughout.
func TestAWideCopyTakesNewAndLateReadingsThroughFaults(t *testing.T) {
	t.Parallel()
	t.Run("from excerpts", func(t *testing.T) { tellOfWideCopies(t, 1) })
	t.Run("from plain scans", func(t *testing.T) { tellOfWideCopies(t, 0) })
}

func tellOfWideCopies(t *testing.T, shareAfter int) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.ChangeBytes, w.shape.store.ShareAfter = 0, shareAfter }, func(w *world) {
		var old []point
		writeRounds := func(rounds int) {
			var points []point
			for range rounds {
				for _, p := range w.spread() {
					for _, p.Channel = range strings.Fields("a b c d e f g h") { // so that enough of a feeder's series are long
						points = append(points, p)
					}
				}
			}
			w.complain(w.write(w.clients[0], points))
			old = append(old, points...)
		}
		writeRounds(80)
		v := w.quietWatcher()
		v.requireCopies()
		narrow := v.follower.Stats().Bytes
		for range 6 {
			v.requireCopies()
		}
		// Unless an excerpt has joined them, this shape's tiny blocks may take more memory than their flat points.
		if wide := v.follower.Stats().Bytes; wide == narrow || wide < narrow && shareAfter == 1 {
			w.failf("the copies took %d bytes, and after their deep reads %d", narrow, wide)
		}
		for _, event := range []func(r *target){
			func(*target) {},
			func(r *target) { r.keepers[0].paused = true },
			func(r *target) { r.leader.stop(true) },
			func(r *target) { w.insist(r.ID, "a split begins", (*target).split); w.rightOf(r) },
		} {
			event(w.settled(pointsRange))
			writeRounds(17)
			v.requireCopies()
			corrected, late := pick(w, old...), pick(w, old...)
			late.time++
			w.complain(w.write(w.clients[0], []point{corrected, late}))
			w.heal()
			v.requireCopies()
		}
	})
}

func TestACopyFollowsBothHalvesOfItsFeeder(t *testing.T) {
	script(t, func(w *world) {
		v, r := w.quietWatcher(), w.settled(pointsRange)
		w.insist(r.ID, "a split begins", func(t *target) bool {
			return t.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Meter("0", "100").Start, 0) })
		})
		w.rightOf(r)
		w.complain(w.write(w.clients[0], w.spread()))
		v.requireCopies()
	})
}

func TestALargeWriteReachesACopyWithNoScan(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.ChangeBytes = 0 }, func(w *world) {
		v := w.quietWatcher()
		var points []point
		for range 300 {
			points = append(points, w.spread()...)
		}
		for i := range points {
			points[i].Channel = strconv.Itoa(i) // so that they take several kilobytes for each feeder
		}
		w.complain(w.write(w.clients[0], points))
		before := v.follower.Stats()
		v.ask(feederRequest(0), func(err error) {
			if after := v.follower.Stats(); err != nil || after.Answers == before.Answers || after.Fills > before.Fills {
				w.failf("the copy did not answer: %+v, then %+v; error %v", before, after, err)
			}
		})
		w.until("the query ends", func() bool { return v.asking == 0 })
	})
}

func TestAQueryNeverUsesACheckThatWasSentBeforeItBegan(t *testing.T) {
	script(t, func(w *world) {
		v := w.quietWatcher()
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodFollow {
				x.deliver = func(frame []byte, report flow.Report) {
					w.after(150*time.Millisecond, func() { deliver(frame, report) })
				}
			}
			return false
		}
		for range 20 {
			v.ask(feederRequest(0), w.complain)
			w.after(5*time.Millisecond, func() { w.clients[0].write(w.spread(), func(error) { v.ask(feederRequest(0), w.complain) }) })
			w.runFor(500 * time.Millisecond)
		}
	})
}

func TestNoCopyAnswersOnceALossIsAccepted(t *testing.T) {
	script(t, func(w *world) {
		during, after := w.quietWatcher(), w.quietWatcher()
		// Both see the write that is about to be lost.
		w.complain(w.write(w.clients[0], w.spread()))
		r := w.settled(pointsRange)
		w.emptyMajorityOf(r, func() { during.requireCopies(); after.requireCopies() })
		w.heal()
		for feeder := range feeders {
			if err := during.read(feederRequest(feeder)); !says(err, "meterline loss resent") {
				w.failf("a query of feeder %d should name the loss: %v", feeder, err)
			}
		}
		w.ledger.writeOff()
		w.sayResent()
		w.underLoad(func() { w.runFor(time.Second) }) // so that the log passes the copies' indexes
		after.requireCopies()
		w.requireCopiesMatch(after)
	})
}

// requireCopiesMatch fails if a copy has a point that the keepers lack, which the ledger allows.
func (w *world) requireCopiesMatch(v *watcher) {
	for feeder := range feeders {
		w.complain(v.read(feederRequest(feeder)))
		copied, c := v.answer, w.newClient()
		w.complain(w.await(func(then func(error)) { c.query(feederRequest(feeder), then) }))
		if !slices.Equal(copied, c.answer) {
			w.failf("the copy of feeder %d has %d points, and the keepers have %d", feeder, len(copied), len(c.answer))
		}
	}
}

// countCalls counts by method from now on.
func (w *world) countCalls() map[protocol.Method]int {
	calls := map[protocol.Method]int{}
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		calls[x.method]++
		return false
	}
	return calls
}

func TestABurstSharesItsCalls(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.PieceBytes = 4096 }, func(w *world) { w.requireSharedBurst(0) })
}

// The simulator delays each frame, so the first scans alone may take the time allowed.
func TestABurstSharesItsCallsThoughFramesAreTiny(t *testing.T) {
	script(t, func(w *world) { w.requireSharedBurst(200 * time.Millisecond) })
}

func (w *world) requireSharedBurst(timedAfter time.Duration) {
	const queries = 2000
	v := w.newWatcher(read.Following{Bytes: 16 << 20})
	calls, answered, slowest, timedFrom := w.countCalls(), 0, time.Duration(0), w.now+timedAfter
	for range queries {
		w.after(w.upTo(2*time.Second), func() {
			began, c := w.now, &client{w: w, router: v.driver.router}
			c.query(feederRequest(w.rand.IntN(feeders)), func(err error) {
				w.complain(err)
				answered, slowest = answered+1, max(slowest, w.now-max(began, timedFrom))
			})
		})
	}
	w.until("all are answered", func() bool { return answered == queries })
	if made := calls[protocol.MethodScan] + calls[protocol.MethodFollow]; made > queries/4 || slowest > 60*time.Millisecond {
		w.failf("%d queries made %d calls, and the slowest took %v", queries, made, slowest)
	}
}

func TestALineOfQueriesByMeterDrainsThroughCopies(t *testing.T) {
	script(t, func(w *world) {
		const queries = 2000
		writer, v := w.clients[0], w.newWatcher(read.Following{Bytes: 16 << 20})
		// These meters have never moved.
		points := w.spread()
		for i := range points {
			points[i].Meter = strconv.Itoa(7000 + i)
		}
		w.complain(w.write(writer, points))
		calls, answered := w.countCalls(), 0
		for range queries {
			request := read.Request{Meters: []string{pick(w, points...).Meter}, From: keys.MinTime, To: keys.MaxTime, Recent: true, Short: true}
			c := &client{w: w, router: v.driver.router}
			c.query(request, func(err error) { w.complain(err); answered++ })
		}
		w.until("all are answered", func() bool { return answered == queries })
		if copied := v.follower.Stats().Answers; copied == 0 || calls[protocol.MethodFollow] > int(copied)/4 {
			w.failf("copies answered %d queries by %d calls", copied, calls[protocol.MethodFollow])
		}
	})
}

func TestACallerWhoWaitsForEachAnswerIsNotHeldBack(t *testing.T) {
	script(t, func(w *world) {
		timed := func(read func() error) time.Duration {
			began := w.now
			for range 200 {
				w.complain(read())
			}
			return w.now - began
		}
		v, c := w.quietWatcher(), w.newClient()
		plain := timed(func() error { return w.await(func(then func(error)) { c.query(feederRequest(0), then) }) })
		if followed := timed(func() error { return v.read(feederRequest(0)) }); followed > plain+plain/20 {
			w.failf("200 queries took %v from a copy, and %v without", followed, plain)
		}
	})
}

func TestACopysCheckPassesABacklogThatItsLastKeeperHadApplied(t *testing.T) {
	script(t, func(w *world) {
		u := w.pauseInWrite(func(r *target) []*machine { return []*machine{r.keepers[0], r.witnesses[0]} })
		at, m := w.clients[0].latest*int64(10*time.Minute), u.keepers[0]
		results := map[int64]protocol.FollowResult{}
		check := func(from int64, since protocol.Bookmark) {
			request := &protocol.FollowRequest{Asks: []protocol.FollowAsk{{Range: u.ID, Span: u.Span, From: from, Since: since}}}
			m.node.CheckFollow(m.clock(), request, func(c *node.FollowCall) { results[from] = c.Reply(nil).Results[0] })
		}
		later, ahead := at+int64(time.Minute), protocol.Bookmark{}
		m.now(func() {
			m.node.Seats.ReadWithin(m.clock(), u.ID, &keys.Selection{Span: u.Span, From: later, To: keys.MaxTime}, func(g replica.ReadGrant) {
				ahead = protocol.Bookmark{Era: protocol.Era{Epoch: g.Route.Epoch, Branch: g.Branch}, Index: g.Store.Through() + 1}
			})
		})
		w.runFor(beforeElection / 2)
		m.now(func() { check(at, ahead); check(later, ahead) })
		w.runFor(beforeElection / 2)
		if result, passed := results[later]; len(results) != 1 || !passed || result.Stale || result.Fault.Code != protocol.OK {
			w.failf("only the copy that begins after the undecided write should be confirmed: %+v", results)
		}
	})
}

func TestSlowKeepersAreNotAskedTwiceForACopy(t *testing.T) {
	tellShaped(t, func(w *world) { calm(w); w.shape.store.PieceBytes = 4096 }, func(w *world) {
		points := w.spread()
		points[0].Meter = "7000" // it has never moved
		w.complain(w.write(w.clients[0], points))
		v, calls := w.quietWatcher(), 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodFollow {
				calls++
				x.deliver = func(frame []byte, report flow.Report) {
					w.after(300*time.Millisecond, func() { deliver(frame, report) })
				}
			}
			return false
		}
		ask := func(queries int) {
			for range queries {
				c := &client{w: w, router: v.driver.router}
				c.query(read.Request{Meters: []string{"7000"}, From: keys.MinTime, To: keys.MaxTime, Recent: true, Short: true}, w.complain)
				w.runFor(50 * time.Millisecond)
			}
			w.runFor(time.Second)
		}
		ask(60)
		const queries = 100
		calls = 0
		if ask(queries); calls == 0 || calls > queries*5/4 {
			w.failf("%d queries made %d calls", queries, calls)
		}
	})
}

func TestACopysCheckWaitsBrieflyForADebt(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		j.mustWrite(j.point("", 0, 0), j.point("", 0, 1), j.point("20", 1, 0))
		v := w.newWatcher(read.Following{Bytes: 16 << 20, Eager: true})
		// ask has the payer go on after some time. The ledger knows nothing of these meters.
		ask := func(paidAfter time.Duration) (points int, followed bool, took time.Duration) {
			w.after(paidAfter, func() { w.holdsUpJobs = nil })
			c, began := &client{w: w, number: v.driver.number, router: v.driver.router}, w.now
			_ = w.await(func(then func(error)) {
				c.runErrand(time.Minute, func(cluster settle.Cluster) {
					q := cluster.Read(feederRequest(20), func(q *read.Query) bool { points += len(q.Columns().Times); return true })
					w.complain(q.Err())
					followed = q.Trace().Followed
				}, func() { then(nil) })
			})
			return points, followed, w.now - began
		}
		for tries := 0; ; tries++ {
			if _, followed, _ := ask(0); followed {
				break
			} else if w.runFor(200 * time.Millisecond); tries == 5 {
				w.failf("no copy answers")
			}
		}
		j.owe(j.point("20", 0, 0))
		const brief = node.FollowDebtPatience / 2
		if points, followed, took := ask(brief); points != 2 || !followed || took < brief {
			w.failf("beside a brief debt: %d points after %v, from a copy: %v", points, took, followed)
		}
		j.owe(j.point("20", 0, 1))
		const long = 8 * node.FollowDebtPatience
		if points, followed, took := ask(long); points != 3 || followed || took < long {
			w.failf("beside a long debt: %d points after %v, from a copy: %v", points, took, followed)
		}
	})
}
