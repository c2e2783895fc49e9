package balance

import (
	"testing"
	"time"

	"meterline/internal/node/replica"
)

// follow has every balancer read the setting whenever it asks, and get what read returns.
func (w *model) follow(read func() (version int64, paused bool)) {
	for _, m := range w.machines {
		m.balancer.FollowPause(func() {
			version, paused := read()
			m.balancer.NoteSetting(w.now, version, paused)
		})
	}
}

// moving asks every machine, as an operator's command does.
func (w *model) moving(version int64) (count int) {
	for _, m := range w.live() {
		var led []replica.LedRange
		for _, r := range w.ranges {
			if r.leader.on == m {
				led = append(led, *r.view())
			}
		}
		count += len(m.balancer.Progress(version, led).Moving)
	}
	return count
}

func TestOnceAPauseFindsNothingMovingOnlyRepairsFollow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w, version := newModel(seed, 12, 3), int64(1)
		w.follow(func() (int64, bool) { return version, version == 2 })
		w.fill(100<<20, 0.2)
		for w.run(time.Duration(3+seed) * time.Second); w.moving(version) == 0; {
			w.run(PlanEvery)
		}
		for version = 2; w.moving(version) > 0; w.run(PlanEvery) {
			if w.now > 5*time.Minute {
				t.Fatalf("seed %d: the moves never end", seed)
			}
		}
		clear(w.changes)
		if w.run(time.Minute); len(w.changes) > 0 {
			t.Errorf("seed %d: in the pause there were %v", seed, w.changes)
		}
		lost, ranges := w.machines[0], len(w.ranges)
		lost.downAt = w.now
		if w.run(w.policy.RepairAfter + time.Minute); len(lost.ranges) > 0 || len(w.ranges) != ranges {
			t.Errorf("seed %d: a lost machine has %d seats, after %v", seed, len(lost.ranges), w.changes)
		}
	}
}

func TestASettingThatCannotBeReadStandsAsItLastWas(t *testing.T) {
	t.Parallel()
	for name, last := range map[string]struct {
		version       int64
		paused, moves bool
	}{"never read": {}, "paused": {2, true, false}, "running": {1, false, true}} {
		w := newModel(1, 12, 3)
		w.follow(func() (int64, bool) { return 0, false })
		for _, m := range w.machines {
			m.balancer.NoteSetting(0, last.version, last.paused)
		}
		w.fill(100<<20, 0.2)
		if w.run(time.Minute); (len(w.changes) > 0) != last.moves {
			t.Errorf("%s: there were %v", name, w.changes)
		}
	}
}
