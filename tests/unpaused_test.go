package tests

import (
	"errors"
	"testing"
	"time"
)

// The tests of these faults pause balancing, since they judge where the ranges are.
// Here each strikes amid splits and moves, and only data and service are judged.
func TestFaultsAmidSplitsAndMovesLoseNothing(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*fleet, span){
		"three seats killed": func(f *fleet, s span) { f.loseThreeSeats(s, func(n *node) { kill(n) }, (*node).start) },
		"three seats frozen": func(f *fleet, s span) { f.loseThreeSeats(s, (*node).pause, (*node).resume) },
		"corrupt blocks":     (*fleet).rotLastKeeper,
		"a lost node": func(f *fleet, s span) {
			destroy(s.keepers[0])
			f.c.awaitReplaced(s.keepers[0])
			destroy(s.keepers[1:]...)
		},
		"a last copy": func(f *fleet, s span) {
			destroy(s.keepers[:2]...)
			f.c.awaitReplaced(s.keepers[:2]...)
			destroy(s.keepers[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges, flags: []string{"--repair-after", "8s"}})
			f := c.fill(2).liveCatchingUp(4, 8)
			var aim span
			eventually(t, "the first splits", func() error {
				spans := c.ranges()
				aim = spans[len(spans)/2]
				return expect(len(spans) > 1 && !aim.moving(), "%v", layoutOf(spans))
			})
			fault(f, aim)
			f.finish()
		})
	}
}

// duringOutage excuses the load's errors, and none of its wrong answers, from a fault until the cluster is well again.
func (f *fleet) duringOutage(do, undo func()) {
	f.outage.Store(true)
	do()
	s := wholeFleet()
	s.query.Partial = true
	throughout(f.c.t, 3*time.Second, func() error {
		if err := f.read(f.c.t.Context(), f.c.db, s); errors.Is(err, errWrongAnswer) {
			return err
		}
		return nil
	})
	undo()
	f.c.awaitHealthy()
	f.progress()
	f.outage.Store(false)
}

func (f *fleet) loseThreeSeats(s span, do, undo func(*node)) {
	toEach := func(act func(*node)) func() {
		return func() {
			for _, n := range s.seats[:3] {
				act(n)
			}
		}
	}
	f.duringOutage(toEach(do), toEach(undo))
}

// rotLastKeeper damages every other file whole, and one value in each of the rest.
func (f *fleet) rotLastKeeper(s span) {
	f.duringOutage(func() {
		kill(s.keepers[1:]...)
		whole := false
		for path, size := range s.keepers[0].segments() {
			if whole = !whole; whole {
				corrupt(f.c.t, path, 0, size)
			} else {
				corrupt(f.c.t, path, 500, min(501, size/2))
			}
		}
	}, func() { start(s.keepers[1:]...) })
}
