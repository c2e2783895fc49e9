package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meterline/internal/node/replica"
)

const headsBound = 512 << 10

// smallHeads has a log with no checkpoint.
func smallHeads(w *world) {
	calm(w)
	s := &w.shape
	s.tuning.MaxHeadBytes, s.tuning.MessageBytes, s.tuning.MaxUnsyncedBytes = headsBound, 4096, 1<<20
	s.tuning.CheckpointBytes, s.tuning.CheckpointAge = 64<<20, time.Hour
}

// writeManySeries would fill the heads several times.
func (w *world) writeManySeries() {
	for write := range 30 {
		var points []point
		p := w.spread()[0]
		for meter := range 100 {
			p.Meter, p.Channel = fmt.Sprint(9000+meter), fmt.Sprint(strings.Repeat("c", 500), write)
			points = append(points, p)
		}
		w.complain(w.write(w.clients[0], points))
	}
}

func tellWithManySeries(t *testing.T, story func(*world)) {
	t.Helper()
	tellShaped(t, smallHeads, func(w *world) {
		// Full heads refuse some of these writes, and the balancer would answer that by changing the roles that the story sets.
		for _, m := range w.machines {
			m.node.FollowPause(func() {})
		}
		w.writeManySeries()
		story(w)
	})
}

func TestHeadsStayNearTheirBoundWhileTheBalancerChangesRoles(t *testing.T) {
	tellShaped(t, smallHeads, func(w *world) {
		var watch func()
		watch = func() {
			for _, m := range w.running() {
				if bytes := m.node.Stores.HeadBytes(); bytes > 2*headsBound {
					w.failf("the heads of %s took %d bytes", m, bytes)
				}
			}
			w.after(100*time.Millisecond, watch)
		}
		watch()
		w.writeManySeries()
		w.shape.slowFlush = 500 * time.Millisecond
		w.insist(pointsRange, "a new keeper", func(r *target) bool {
			return len(r.witnesses) == 0 || r.order(func(led *replica.LedRange) bool { return led.SetKeeper(r.seatOf(r.witnesses[0]), true) })
		})
		w.runFor(20 * time.Second)
		w.requireHealth()
		w.complain(w.read())
	})
}

// A witness that is made a keeper has all those entries already, and they are small beside the memory that they take.
func TestANewKeeperOfManySeriesStaysNearItsBound(t *testing.T) {
	tellWithManySeries(t, func(w *world) {
		behind := w.settled(pointsRange).witnesses[0]
		w.shape.slowFlush = 500 * time.Millisecond
		w.insist(pointsRange, "a new keeper", func(r *target) bool {
			return r.order(func(led *replica.LedRange) bool { return led.SetKeeper(r.seatOf(behind), true) })
		})
		var peak int64
		w.runUntil(20*time.Second, func() bool { peak = max(peak, behind.node.Stores.HeadBytes()); return false })
		if peak > 2*headsBound || peak < headsBound/2 {
			w.failf("its heads took %d bytes", peak)
		}
		w.requireHealth()
		w.complain(w.read())
	})
}

// The seat hears from the tree that its files may go, and then gets the floor and its new role together. So it feeds its whole log again.
func TestAKeeperWhoseFilesWereDroppedFlushesEarlyAgain(t *testing.T) {
	tellWithManySeries(t, func(w *world) {
		r := w.settled(pointsRange)
		m := r.keepers[0]
		setKeeper := func(m *machine, keeper bool) {
			w.insist(pointsRange, "a change of role", func(r *target) bool {
				seat, _ := r.SeatOn(m.self.Name)
				r.order(func(led *replica.LedRange) bool { return seat.Keeper != keeper && led.SetKeeper(seat.ID, keeper) })
				return seat.Keeper == keeper
			})
		}
		setKeeper(r.witnesses[0], true)
		setKeeper(m, false)
		w.until("it is a witness", func() bool { held, _ := m.node.Seats.Held(pointsRange); return !held.Keeping })
		w.weather.jammed.part([]*machine{m}, w.running())
		w.until("its files go", func() bool { return m.node.Stores.Store(pointsRange) == nil })
		setKeeper(m, true)
		clear(w.weather.jammed)
		w.until("it has fed its log", func() bool {
			st := m.node.Stores.Store(pointsRange)
			route, _ := r.leader.node.Seats.Route(pointsRange)
			return st != nil && st.Status().Whole && st.Status().Flushed >= route.Floor
		})
	})
}
