package sim

import (
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestErasingSeeds(t *testing.T) {
	for seed := uint64(1); seed <= erasingSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := RunErasing(seed, nil); err != nil {
				t.Fatalf("%v\nreplay: %s", err, ReplayCommand(seed, true))
			}
		})
	}
}

// None of these keeps real time, so all have fast timers.
func TestPlainErasingSeeds(t *testing.T) {
	for seed := uint64(1); seed <= 30; seed++ {
		playSeed(t, seed, func(w *world) {
			w.plainErasures = true
			erasing(w, 0)
		})
	}
}

func (w *world) deleteAll() {
	w.complain(w.await(func(then func(error)) {
		w.admin.delete(read.Request{Spans: allPoints.Spans, From: keys.MinTime, To: keys.MaxTime}, then)
	}))
}

// readOften is likely to ask each keeper.
func (w *world) readOften() {
	for range 20 {
		w.complain(w.read())
	}
}

// holdBack has the calls of a method go nowhere, or go on as usual, until the function that it returns delivers a copy of each to every machine.
func (w *world) holdBack(method protocol.Method, lost bool) (deliver func()) {
	var held []*exchange
	w.weather.intercept = func(_ *machine, x *exchange) bool {
		if x.method == method {
			held = append(held, x)
		}
		return lost && x.method == method
	}
	return func() {
		if w.weather.intercept = nil; len(held) == 0 {
			w.failf("the story is stuck before a call is held back")
		}
		for _, x := range held {
			for _, m := range w.machines {
				w.resend(m.self.Addr, x)
			}
		}
		w.runFor(2 * time.Second)
	}
}

func TestAnOldDiskBringsBackNoDeletedPoint(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		w.runFor(3 * time.Second) // for the points to reach the files
		m := w.settled(pointsRange).keepers[0]
		image := m.disk.Clone()
		w.deleteAll()
		w.complain(w.write(w.clients[0], w.spread()))
		w.requirePurge(purgeLimit, true)
		m.stop(true)
		m.restore(image)
		m.start()
		w.requireHealth()
		w.readOften()
		w.requireKeepersAlike()
	})
}

// The logs are purged long before the files, which hold other points too.
func TestNoNodeCallsItselfPurgedBeforeItsFilesAreRewritten(t *testing.T) {
	script(t, func(w *world) {
		a := w.hireAdmin()
		w.complain(w.await(a.confide))
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(5 * time.Second)
		w.compactFrom = w.now + time.Minute
		w.complain(w.await(func(then func(error)) {
			a.delete(read.Request{Spans: allPoints.Spans, Channels: []string{a.secrets[0].Channel}, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
		w.requirePurge(purgeLimit, true)
	})
}

func TestADelayedDeleteSparesLaterWrites(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		deliver := w.holdBack(protocol.MethodDelete, false)
		w.deleteAll()
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(time.Second)
		deliver()
		w.readOften()
	})
}

func TestAnAbandonedWriteBringsBackNoDeletedPoint(t *testing.T) {
	script(t, func(w *world) {
		w.hireAdmin()
		w.complain(w.write(w.clients[0], w.spread()))
		// The pairs stay known, as some of their points are spared.
		points := w.spread()
		deliver := w.holdBack(protocol.MethodWrite, true)
		if w.write(w.clients[0], points) == nil {
			w.failf("the story is stuck before a write is abandoned")
		}
		w.complain(w.await(func(then func(error)) {
			w.admin.delete(read.Request{Spans: allPoints.Spans, From: points[0].time, To: keys.MaxTime}, then)
		}))
		deliver()
		w.readOften()
	})
}

// One machine has given up its seat, and so never hears of the delete.
func TestDeletedBytesLeaveEveryDiskUnasked(t *testing.T) {
	script(t, func(w *world) {
		a := w.hireAdmin()
		w.complain(w.await(a.confide))
		spare := w.spare()
		w.holdDice(true)
		w.replace(pointsRange, w.settled(pointsRange).witnesses[0], spare, false)
		w.complain(w.await(a.confide))
		if w.secretsLeft(); w.counts["secrets found in wal"] == 0 {
			w.failf("the story is stuck before a secret is in a log")
		}
		w.deleteAll()
		w.requirePurge(10*time.Minute, false)
	})
}

func TestAnExpiredWriteIsNamedAndNeverSeen(t *testing.T) {
	script(t, func(w *world) {
		a := w.hireAdmin()
		w.runFor(clockLag)
		w.complain(w.await(func(then func(error)) { a.retain(time.Hour, then) }))
		// A read must come before the next step, which would remove the points in any case.
		for range 5 {
			points := w.spread()
			points[0].time, points[1].time = 0, keys.MaxTime/4
			w.complain(w.write(w.clients[0], points))
			w.complain(w.read())
		}
		if w.counts["writes too old"] < 5 {
			w.failf("only %d writes were told of their age", w.counts["writes too old"])
		}
	})
}

func TestTwoFastClocksRemoveNothingEarly(t *testing.T) {
	script(t, func(w *world) {
		a, t := w.hireAdmin(), w.settled(pointsRange)
		for _, m := range []*machine{t.leader, pick(w, w.machines...)} {
			a.skews[m] = int64(100 * 365 * 24 * time.Hour)
		}
		w.runFor(3 * time.Second)
		w.complain(w.await(func(then func(error)) { a.retain(365*24*time.Hour, then) }))
		w.underLoad(func() { w.runFor(5 * time.Second) })
		w.readOften()
	})
}
