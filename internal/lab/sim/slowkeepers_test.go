package sim

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const keepersOfRange = 3

func tellFollowed(t *testing.T, story func(*world, *watcher)) {
	t.Helper()
	tellShaped(t, func(w *world) { calm(w); w.shape.store.PieceBytes, w.shape.store.ChangeBytes = 4096, 0 }, func(w *world) {
		v := w.quietWatcher()
		v.driver.router.Grace = time.Second // its patience is a second short of the default
		story(w, v)
	})
}

// askSteadily asks for a feeder a hundred times a second, and returns the waits once all have their answers.
func (v *watcher) askSteadily(feeder int, length time.Duration) (waits []time.Duration) {
	const gap = 10 * time.Millisecond
	w := v.driver.w
	for at := time.Duration(0); at < length; at += gap {
		w.after(at, func() {
			began, c := w.now, &client{w: w, router: v.driver.router}
			c.query(feederRequest(feeder), func(err error) {
				w.complain(err)
				waits = append(waits, w.now-began)
			})
		})
	}
	w.until("all are answered", func() bool { return len(waits) == int(length/gap) })
	return waits
}

// delayChecks holds up the replies to the calls for copies, and counts all calls.
func (w *world) delayChecks(by time.Duration) map[protocol.Method]int {
	calls := map[protocol.Method]int{}
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		calls[x.method]++
		if deliver := x.deliver; x.method == protocol.MethodFollow {
			x.deliver = func(frame []byte, report flow.Report) { w.after(by, func() { deliver(frame, report) }) }
		}
		return false
	}
	return calls
}

func TestAKeeperHasAtMostTwoChecksOfAClientToAnswer(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		const delay, length = 150 * time.Millisecond, 3 * time.Second
		w.delayChecks(delay)
		v.askSteadily(0, length) // by now that wait is usual
		calls := w.delayChecks(delay)
		v.askSteadily(0, length)
		if most := 2 * keepersOfRange * int(length/delay+1); calls[protocol.MethodFollow] > most {
			w.failf("it made %d calls, where the keepers had room for %d", calls[protocol.MethodFollow], most)
		}
	})
}

func TestSlowChecksSendNoQueryThePlainWay(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		calls := w.delayChecks(1200 * time.Millisecond)
		w.clients[0].write(w.spread(), w.complain) // the ledger requires it of the answers that follow
		v.askSteadily(0, 5*time.Second)
		if calls[protocol.MethodScan] > 0 || calls[protocol.MethodFollow] > 50 {
			w.failf("500 queries made %d scans and %d checks", calls[protocol.MethodScan], calls[protocol.MethodFollow])
		}
	})
}

func TestASilentKeeperIsPassedOverSoonThoughAllAreSlow(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		w.delayChecks(400 * time.Millisecond)
		v.askSteadily(0, 5*time.Second)
		w.runFor(3 * time.Second)
		var askedAt []time.Duration
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method == protocol.MethodFollow {
				to.paused = to.paused || len(askedAt) == 0
				askedAt = append(askedAt, w.now)
			}
			return false
		}
		w.complain(v.read(feederRequest(0)))
		if len(askedAt) < 2 || askedAt[1]-askedAt[0] > flow.Silence+10*time.Millisecond {
			w.failf("keepers were asked at %v", askedAt)
		}
	})
}

func TestACheckThatEveryKeeperHasLostIsSentAgain(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		lost := 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method == protocol.MethodFollow {
				lost++
			}
			return x.method == protocol.MethodFollow && lost <= keepersOfRange
		}
		answers := v.follower.Stats().Answers
		if w.complain(v.read(feederRequest(0))); v.follower.Stats().Answers == answers {
			w.failf("the query went the plain way, after %d checks", lost)
		}
	})
}

// A keeper answers a call only when each of its ranges has been checked, or has failed.
func TestARangeThatFailsItsChecksHoldsUpOtherCopiesOnlyOnce(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		r := w.settled(pointsRange)
		w.insist(r.ID, "a split begins", func(t *target) bool {
			return t.order(func(r *replica.LedRange) bool { return r.SplitAt(keys.Feeders("1", "1").Start, 0) })
		})
		w.rightOf(r)
		v.requireCopies()
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if x.method != protocol.MethodFollow {
				return false
			}
			asks, deliver := routetest.Decode[protocol.FollowRequest](x.request).Asks, x.deliver
			if at := slices.IndexFunc(asks, func(ask protocol.FollowAsk) bool { return ask.Span.Overlaps(keys.Feeders("0", "0")) }); at >= 0 {
				x.deliver = func(frame []byte, report flow.Report) {
					reply := routetest.Decode[protocol.FollowReply](frame)
					reply.Results[at] = protocol.FollowResult{Fault: protocol.Fault{Code: protocol.Unavailable}}
					w.after(time.Second, func() { deliver(routetest.Encode(reply), report) })
				}
			}
			return false
		}
		for at := time.Duration(0); at < 8*time.Second; at += 10 * time.Millisecond {
			w.after(at, func() { (&client{w: w, router: v.driver.router}).query(feederRequest(0), w.complain) })
		}
		first, later := v.askSteadily(1, 2*time.Second), v.askSteadily(1, 5*time.Second)
		if slices.Max(first) > time.Second || slices.Max(later) > flow.Late {
			w.failf("the sound range's queries took up to %v at first, and %v later", slices.Max(first), slices.Max(later))
		}
		w.runFor(5 * time.Second)
	})
}

func TestAFillIsNotRacedWhileItsKeeperIsAlive(t *testing.T) {
	tellFollowed(t, func(w *world, _ *watcher) {
		v, scans := w.newWatcher(read.Following{Bytes: 16 << 20, Eager: true}), 0
		w.weather.intercept = func(_ *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodScan {
				scans++
				x.deliver = func(frame []byte, report flow.Report) {
					w.after(500*time.Millisecond, func() { deliver(frame, report) })
				}
			}
			return false
		}
		recent := feederRequest(0) // no scan of old history is raced either
		recent.From, v.driver.router.TimeOfDay = 0, func() int64 { return 0 }
		if w.complain(v.read(recent)); scans != 1 || v.follower.Stats().Fills != 1 {
			w.failf("%d scans made %d copies", scans, v.follower.Stats().Fills)
		}
	})
}

// All are slow at first, so that such waits are not hedged. The queries come too seldom for a later one's check to serve them.
func TestAKeeperThatStaysSlowServesFewQueries(t *testing.T) {
	tellFollowed(t, func(w *world, v *watcher) {
		const queries = 120
		w.delayChecks(flow.Late)
		v.askSteadily(0, 2*time.Second)
		slow, late := w.settled(pointsRange).keepers[0], 0
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodFollow && to == slow {
				x.deliver = func(frame []byte, report flow.Report) { w.after(flow.Late, func() { deliver(frame, report) }) }
			}
			return false
		}
		v.askSteadily(0, 5*time.Second)
		for range queries {
			if v.askSteadily(0, 10*time.Millisecond)[0] >= flow.Late {
				late++
			}
			w.runFor(flow.Late)
		}
		if late > queries/10 {
			w.failf("%d of %d queries waited for the slow keeper", late, queries)
		}
	})
}
