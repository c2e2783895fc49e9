package sim

import (
	"bytes"
	"fmt"
	"io"
	"testing"
)

// seedSet is a kind of random run, and how many of its seeds every test run takes.
type seedSet struct {
	run   func(uint64, io.Writer) (Counts, error)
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
	for seed := uint64(1); seed <= 4; seed++ {
		var first, second bytes.Buffer
		_, _ = Run(seed, &first)
		_, _ = Run(seed, &second)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces", seed)
		}
	}
}

func BenchmarkRun(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		_, _ = Run(seed, nil)
	}
}
