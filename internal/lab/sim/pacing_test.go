package sim

import (
	"testing"
	"time"

	"meterline/internal/wire/protocol"
)

func TestAWaveWaitsOnlyOnceItsCreditIsSpent(t *testing.T) {
	script(t, func(w *world) {
		const beat = protocol.MaxWavePace
		w.beginGathering()
		w.weather.intercept = slowWaves
		timed := func(writes int) time.Duration {
			began := w.now
			for range writes {
				w.complain(w.write(w.newClient(), w.spread()))
			}
			return w.now - began
		}
		for range 2 {
			w.runFor(5*beat - w.now%beat)
			if took := timed(3); took > beat*3/4 {
				w.failf("three writes with credit took %v", took)
			}
			if took := timed(10); took < 8*beat || took > 11*beat {
				w.failf("ten more took %v", took)
			}
		}
	})
}

// It would otherwise save one batch a beat.
func TestASenderThatIsAloneNeedsNoCredit(t *testing.T) {
	script(t, func(w *world) {
		w.beginGathering()
		w.weather.intercept = slowWaves
		w.runFor(3 * time.Second)
		c, writes := w.newClient(), 0
		for end := w.now + 10*protocol.MaxWavePace; w.now < end; writes++ {
			w.complain(w.write(c, w.spread()))
		}
		if writes < 25 {
			w.failf("it made %d writes in ten beats", writes)
		}
	})
}
