package sim

import (
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/storage/vfs"
	"meterline/internal/wire/protocol"
)

var ageBugs = []plantedBug{
	{
		name: "let a quiet seat sleep for good", file: "node/replica/sleep.go", old: "h.now >= h.sweepAt ||",
		new: "!BUG && h.now >= h.sweepAt ||", story: "TestASleepingRangeKeepsItsLeader",
	},
	{
		name: "read on past a file that was put off", file: "storage/store/rows.go", old: "r.leash.EndBefore(start)",
		new: "if !BUG {\nr.leash.EndBefore(start)\n}", story: "TestStormsOverRowsOfFiles",
	},
	{
		name: "spare a file that holds deleted points", file: "storage/store/spare.go", old: "return found || err != nil",
		new: "return found && !BUG || err != nil", story: "TestDeletesThatGatherAreErasedInTimeUnasked",
	},
	{
		name: "let deletes gather for ever", file: "storage/store/gathering.go", old: "g.ages >= s.engine.options.GatherAges",
		new: "!BUG && g.ages >= s.engine.options.GatherAges", story: "TestDeletesThatGatherAreErasedInTimeUnasked",
	},
}

func TestASleepingRangeKeepsItsLeader(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		lost := func() (leaders int64) {
			for _, m := range w.running() {
				leaders += m.node.Seats.Counts().LeadersLost
			}
			return leaders
		}
		before := lost()
		if w.runFor(time.Minute); lost() > before {
			w.failf("%d leaders were given up", lost()-before)
		}
		for _, m := range w.running() {
			if route, _ := m.node.Seats.Route(pointsRange); route.Leader == 0 {
				w.failf("%s knows of no leader", m)
			}
		}
	})
}

// With files this small, a range is as one that has grown for years: its windows are rows, and its deletes gather.
func TestStormsOverRowsOfFiles(t *testing.T) {
	t.Parallel()
	storm := func(w *world) {
		options := &w.shape.store
		options.FileBytes, options.ReachBytes, options.GatherAges = pick[int64](w, 100, 600), pick(w, 100, 1000), pick(w, 3, 300)
		w.shape.tuning.CheckpointBytes = min(w.shape.tuning.CheckpointBytes, 2000)
		w.scaleIndexLife()
		w.found()
		a := w.hireAdmin()
		a.active = true
		a.work()
		w.storm()
		a.active = false
		w.heal()
		if !w.runUntil(healLimit, func() bool { return a.idle }) {
			w.failf("the admin's last act never ended")
		}
		w.requirePurge(purgeLimit, true)
		w.requireService("after healing")
	}
	for seed := range 3 * *storySeeds { // only one in three has a scan put a file off
		playSeed(t, 1+seed, storm)
	}
}

func TestDeletesThatGatherAreErasedInTimeUnasked(t *testing.T) {
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.store.FileBytes = 100
	}, func(w *world) {
		w.holdDice(true)
		a := w.hireAdmin()
		w.complain(w.await(a.confide))
		w.complain(w.write(w.clients[0], w.spread()))
		w.runFor(20 * time.Second)
		w.complain(w.await(func(then func(error)) {
			a.delete(read.Request{Spans: allPoints.Spans, Channels: []string{a.secrets[0].Channel}, From: keys.MinTime, To: keys.MaxTime}, then)
		}))
		w.requirePurge(10*time.Minute, false)
	})
}

func TestWritesGoOnThroughALongCopy(t *testing.T) {
	const maxLog = 4 << 10
	tellShaped(t, func(w *world) {
		calm(w)
		w.shape.tuning.MaxLogBytes, w.shape.store.BlockPoints = maxLog, 4
	}, func(w *world) {
		w.holdDice(true)
		write := func(rounds int) error {
			var points []point
			for range rounds {
				points = append(points, w.spread()...)
			}
			return w.write(w.clients[0], points)
		}
		for !w.settled(pointsRange).order(func(r *replica.LedRange) bool { return r.Stats.Bytes > 12*maxLog }) {
			_ = write(10) // it may meet a full log
		}
		r := w.settled(pointsRange)
		w.weather.intercept = func(_ *machine, x *exchange) bool { return x.method == protocol.MethodCopy }
		r.keepers[0].stop(true)
		r.keepers[0].restore(vfs.NewMemory())
		r.keepers[0].start()
		w.runFor(5 * time.Second)
		logged := r.leader.node.Log.Group(pointsRange).Bytes
		for write(1) == nil {
			if logged() > 20*maxLog {
				w.failf("the log has no bound")
			}
		}
		if logged() < 3*maxLog/2 {
			w.failf("writes stopped with %d bytes of log", logged())
		}
		w.weather.intercept = nil
		w.requireHealth()
	})
}
