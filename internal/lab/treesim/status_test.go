package treesim

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// grown returns a cluster that has finished growing and has come to rest.
func grown(t *testing.T, c Config) *world {
	t.Helper()
	w := newWorld(c)
	w.grow(len(w.unsplit)*9/10, 3*time.Second)
	w.finishMoves()
	expectHealed(t, w, "growth", 10)
	w.run(2 * time.Second)
	return w
}

func expectHealed(t *testing.T, w *world, after string, within float64) {
	t.Helper()
	h := w.measureHealing(50)
	if h.Links == Failed || h.Status == Failed || max(h.Links, h.Status) > within || h.Searches.Failed > 0 {
		t.Fatalf("%+v: after %s, seconds to right links / status: %s; want at most %.0f", w.Config, after, h, within)
	}
}

// statusDelay returns how long status takes to be right everywhere for good.
func statusDelay(w *world, side int, also func() bool) time.Duration {
	right := w.statusRight(side)
	var delay time.Duration
	for start := w.now; w.now < start+6*time.Second; {
		if !right() || also != nil && !also() {
			delay = w.now - start + tickEvery
		}
		w.run(tickEvery)
	}
	return delay
}

func namesAllDead(w *world) func() bool {
	return func() bool {
		lost := slices.DeleteFunc(w.shape().spans, func(s *span) bool { return !dead(s) })
		for _, m := range w.running() {
			status, _ := m.tree.Status()
			text := strings.Join(status.Problems, "\n")
			// The list is bounded, and shared with ranges that only lack a leader.
			if status.RangesUnavailable <= 16 && slices.ContainsFunc(lost, func(s *span) bool { return !strings.Contains(text, s.ID.String()+" ") }) {
				return false
			}
		}
		return true
	}
}

func TestSmallClusterStatusIsRightWithinThreeSeconds(t *testing.T) {
	t.Parallel()
	worst := map[string]time.Duration{}
	for seed := range uint64(seeds(6)) {
		c := Config{Machines: []int{6, 12, 20}[seed%3], Ranges: []int{2, 40}[seed%2], Seed: seed}
		w := grown(t, c)
		expect := func(change string, side int) {
			t.Helper()
			delay := statusDelay(w, side, namesAllDead(w))
			worst[change] = max(worst[change], delay)
			if delay > 3*time.Second {
				got, _ := w.running()[0].tree.Status()
				t.Errorf("%+v: status took %v after %s: now %+v, want %+v", c, delay, change, got, w.trueStatus(side))
			}
		}
		victim := w.spans[w.count/2]
		if victim == nil {
			victim = w.spans[1]
		}
		for _, outage := range []struct {
			name string
			off  []*machine
		}{
			{"a leader dies", []*machine{victim.leader}},
			{"two of the root die", slices.Clone(w.spans[0].on[:2])},
			{"three of a range die", slices.Clone(victim.on[:3])},
			{"all of a range die", slices.Clone(victim.on)},
			{"all of the root die", slices.Clone(w.spans[0].on)},
		} {
			for _, m := range outage.off {
				w.switchOff(m, true)
			}
			expect(outage.name, 0)
			for _, m := range outage.off {
				w.switchOn(m)
			}
			expect("they return", 0)
		}
		joiner := w.join(0)
		expect("a join", 0)
		w.switchOff(joiner, false)
		expect("a machine with no seat dies", 0)
		w.partition(slices.Clone(w.ring[:2]))
		expect("a partition", 0)
		w.partition(nil)
		expect("it heals", 0)
	}
	t.Log(worst)
}

func TestLosingTheFoundersNamesBothRanges(t *testing.T) {
	t.Parallel()
	w := newWorld(Config{Machines: 9, Ranges: 2, Seed: 1})
	w.run(3 * time.Second)
	for _, m := range w.spans[0].on {
		w.switchOff(m, false)
	}
	if delay := statusDelay(w, 0, namesAllDead(w)); delay > 3*time.Second {
		status, _ := w.running()[0].tree.Status()
		t.Fatalf("status took %v: %+v", delay, status)
	}
}

func TestMinorityKnowsWhatItCannotReach(t *testing.T) {
	t.Parallel()
	w := grown(t, Config{Machines: 12, Ranges: 40, Seed: 1})
	w.partition(slices.Clone(w.ring[3:6]))
	if delay := statusDelay(w, 1, nil); delay > 4*time.Second {
		t.Fatalf("the minority's status took %v; want %+v", delay, w.trueStatus(1))
	}
}

func TestHealthyGrowthRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seeds(2)) {
		w := newWorld(Config{Machines: 12, Ranges: 200, Seed: seed, KeyOrder: seed%2 == 0})
		w.run(2 * time.Second)
		w.grow(len(w.unsplit), 10*time.Second)
		for range 130 {
			w.run(tickEvery)
			for _, m := range w.running() {
				if status, ok := m.tree.Status(); !ok || status.RangesUnavailable > 0 || len(status.Problems) > 0 {
					t.Fatalf("seed %d at %v: %s says %+v", seed, w.now, m.node.Name, status)
				}
			}
		}
	}
}
