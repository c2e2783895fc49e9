package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meterline/internal/lab/knownbug"
	"meterline/internal/wire/protocol"
)

// The promise is about a second more than a calm write's one beat.
func TestASilentGathererDelaysACarriedWriteByAboutASecond(t *testing.T) {
	must(t, writeBesideSilentGatherers(t, 1, protocol.MaxWavePace+1500*time.Millisecond))
}

func TestKnownBugTwoSilentGatherersUseUpAWritesTime(t *testing.T) {
	knownbug.Shows(t, writeBesideSilentGatherers(t, 2, writeTimeout))
}

// writeBesideSilentGatherers pauses the first machines that a carried write's parcels reach, and names the seeds in which it took too long.
func writeBesideSilentGatherers(t *testing.T, silent int, limit time.Duration) (late error) {
	t.Parallel()
	for seed := uint64(1); seed <= 8; seed++ {
		late = errors.Join(late, symptomOn(t, seed, calm, func(w *world) error {
			w.beginCarrying(3)
			left := silent
			w.weather.intercept = func(to *machine, x *exchange) bool {
				if left > 0 && !to.paused && x.method == protocol.MethodParcel {
					left, to.paused = left-1, true
				}
				return false
			}
			c, began := w.newClient(), w.now
			c.timeout = time.Minute
			if w.complain(w.write(c, w.spread())); left > 0 {
				w.failf("the story is stuck before %d machines are paused", silent)
			}
			if took := w.now - began; took > limit {
				return fmt.Errorf("with seed %d the write took %v", seed, took)
			}
			return nil
		}))
	}
	return late
}
