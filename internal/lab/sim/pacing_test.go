package sim

import (
	"testing"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

func TestAWaveWaitsForTheBeatOnlyOnFullCores(t *testing.T) {
	bothPaths.tell(t, calm, func(w *world) {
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
			if w.setIdle(0.6); timed(20) > 5*beat {
				w.failf("twenty writes on idle cores took over five beats")
			}
			w.setIdle(0.4)
			if took := timed(10); took < 9*beat || took > 11*beat {
				w.failf("ten on full cores took %v", took)
			}
		}
	})
}

func TestOffersOnIdleCoresWaitForTheWaveBeforeThemAndShareTheNext(t *testing.T) {
	bothPaths.tell(t, calm, func(w *world) {
		const writes, delay = 20, 50 * time.Millisecond
		w.beginGathering()
		pieces := 0
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if deliver := x.deliver; x.method == protocol.MethodWrite {
				pieces++
				x.deliver = func(frame []byte, report flow.Report) { w.after(delay, func() { deliver(frame, report) }) }
			}
			return slowWaves(to, x)
		}
		w.runFor(protocol.MaxWavePace - w.now%protocol.MaxWavePace)
		saved := 0
		for i := range time.Duration(writes) {
			w.after(i*2*time.Millisecond, func() { w.newClient().write(w.spread(), func(err error) { w.complain(err); saved++ }) })
		}
		if w.runFor(protocol.MaxWavePace * 3 / 4); saved < writes || pieces > writes/2 {
			w.failf("%d of %d writes were saved before the beat, by %d pieces", saved, writes, pieces)
		}
	})
}

// It would otherwise save one batch a beat.
func TestASenderThatIsAloneWaitsForNoBeat(t *testing.T) {
	bothPaths.tell(t, calm, func(w *world) {
		w.beginGathering()
		w.weather.intercept = slowWaves
		w.setIdle(0)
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
