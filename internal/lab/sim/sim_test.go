package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
)

// seedSet is a kind of random run, and how many of its seeds every test run takes.
type seedSet struct {
	run   runner
	count uint64
}

var plainSeeds, erasingSeeds = &seedSet{Run, 150}, &seedSet{RunErasing, 60}

func TestSeeds(t *testing.T) {
	for seed := uint64(1); seed <= plainSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := Run(seed, nil); err != nil {
				t.Fatalf("%v\nreplay: %s", err, ReplayCommand(seed, false))
			}
		})
	}
}

func TestASeedRepeatsExactly(t *testing.T) {
	repeats := func(name string, run runner, seed uint64) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var first, second bytes.Buffer
			_, _ = run(seed, wireTrace{&first})
			_, _ = run(seed, wireTrace{&second})
			if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
				t.Errorf("seed %d gave two different traces", seed)
			}
		})
	}
	for seed := uint64(1); seed <= 4; seed++ {
		repeats(fmt.Sprint(seed), Run, seed)
	}
	for _, cast := range casts {
		repeats(cast.flag, cast.run, 1)
	}
	for _, variant := range variants {
		repeats(variant.flag, Run, variant.bits+1)
	}
}

func TestADrawThatIsAddedToOneStreamMovesNoOther(t *testing.T) {
	t.Parallel()
	drawnWith := func(add func(*world)) (writes []point, faults []uint64) {
		_, err := play(1, nil, func(w *world) {
			w.shape.faults = []func(*world){func(w *world) { faults = append(faults, w.rand.Uint64()); add(w) }}
			w.found()
			add(w)
			writes = w.clients[0].drawPoints()
			w.storm()
		})
		must(t, err)
		return writes, faults
	}
	writes, faults := drawnWith(func(*world) {})
	for name, add := range map[string]func(*world){
		"the network":    func(w *world) { w.latency() },
		"a fault":        func(w *world) { w.outage() },
		"a machine":      func(w *world) { w.machines[0].diskDelay(1) },
		"another client": func(w *world) { w.clients[1].drawPoints() },
	} {
		if sameWrites, sameFaults := drawnWith(add); len(faults) < 2 || !slices.Equal(sameWrites, writes) || !slices.Equal(sameFaults, faults) {
			t.Errorf("with a draw by %s, %v and %v became %v and %v", name, writes, faults, sameWrites, sameFaults)
		}
	}
}

func BenchmarkRun(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		_, _ = Run(seed, nil)
	}
}
