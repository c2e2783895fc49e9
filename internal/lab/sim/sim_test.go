package sim

import (
	"bytes"
	"fmt"
	"testing"
)

func TestSeeds(t *testing.T) {
	for seed := uint64(1); seed <= 150; seed++ {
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
