package sim

import (
	"math"
	"strconv"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/node"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// watcher is a client that follows feeders, and has many queries for the same few at once. It
// asks just after others' writes are acknowledged, when a stale copy is most likely to show.
type watcher struct {
	// driver runs the follower. Each query is run by another client with the same router.
	driver   *client
	follower *read.Follower
	// favourite is the first of the feeders that it asks for most.
	favourite int
	asking    int
	// answer is the latest.
	answer []reading
}

const maxWatcherQueries = 8

func (w *world) addWatcher() {
	// The smallest budget holds about two feeders.
	config := read.Following{Bytes: pick[int64](w, 64<<10, 256<<10, 16<<20), Cores: pick(w, 1, 32), Eager: w.chance(0.8)}
	w.watchers = append(w.watchers, w.newWatcher(config))
}

func (w *world) newWatcher(config read.Following) *watcher {
	c := w.newClient()
	config.Start = func(prepare func(route.Network) route.Operation) {
		driver := &client{w: w, number: c.number, router: c.router}
		driver.run(prepare(driver), math.MaxInt64/2, driver.probe, func() {})
	}
	v := &watcher{driver: c, follower: c.router.Follow(c, config), favourite: c.rand.IntN(feeders)}
	c.run(v.follower, math.MaxInt64/2, func() {
		c.probe() // it waits for keepers that answer
		if stats := v.follower.Stats(); stats.Bytes > config.Bytes {
			w.failf("copies take %d bytes of a budget of %d", stats.Bytes, config.Bytes)
		}
	}, func() {})
	return v
}

// alertWatchers has each ask a few times, mostly for some of the points.
func (w *world) alertWatchers(points []point) {
	for _, v := range w.watchers {
		for range v.driver.rand.IntN(4) {
			p := pick(v.driver, points...)
			if v.driver.chance(0.5) {
				p.Feeder = strconv.Itoa((v.favourite + v.driver.rand.IntN(2)) % feeders)
			}
			request := read.Request{From: keys.MinTime, To: keys.MaxTime, Recent: true, Short: true, Partial: v.driver.chance(0.1)}
			if v.driver.chance(0.3) {
				request.From = p.time - v.driver.rand.Int64N(50)*int64(w.shape.interval)
			}
			if v.driver.chance(0.2) {
				request.To = p.time + v.driver.rand.Int64N(2)
			}
			if v.driver.chance(0.4) {
				request.Meters = []string{p.Meter}
			} else {
				request.Spans = []keys.Span{keys.Feeders(p.Feeder, p.Feeder)}
			}
			w.after(v.driver.upTo(pick(v.driver, time.Microsecond, 3*time.Millisecond, 300*time.Millisecond)), func() { v.ask(request, func(error) {}) })
		}
	}
}

func (v *watcher) ask(request read.Request, then func(error)) {
	if v.asking == maxWatcherQueries {
		return
	}
	w, answers := v.driver.w, v.follower.Stats().Answers
	c := &client{w: w, number: v.driver.number, router: v.driver.router}
	v.asking++
	c.query(request, func(err error) {
		if v.asking--; v.follower.Stats().Answers > answers {
			w.counts["queries of copies"]++
		}
		v.answer = c.answer
		then(err)
	})
}

func (m *machine) serveFollow(x *exchange) {
	var request protocol.FollowRequest
	m.decode(x, &request)
	m.post(node.Control, 0, func() {
		m.node.CheckFollow(m.clock(), &request, func(checked *node.FollowCall) {
			m.after(m.upTo(time.Millisecond), func() { m.followOncePaid(x, checked, node.FollowDebtPatience) })
		})
	})
}

func (m *machine) followOncePaid(x *exchange, checked *node.FollowCall, patience time.Duration) {
	if checked.Hold(nil) != nil && patience > 0 && !x.closed {
		m.w.counts["copies' waits for debts"]++
		m.after(debtPoll, func() { m.followOncePaid(x, checked, patience-debtPoll) })
		return
	}
	frame, _ := checked.Reply(nil).MarshalMsg(nil)
	m.sendFrame(x, [][]byte{frame}, func() {})
}
