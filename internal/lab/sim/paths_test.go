package sim

import (
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
)

// paths are the ways of gathering by which a story is told, under their names. Each has the version at which its cluster is held, or zero.
type paths map[string]format.Version

var (
	byRelay   = paths{"by relay": 0}
	byTickets = paths{"by tickets": ticketsVersion}
	bothPaths = paths{"by relay": 0, "by tickets": ticketsVersion}
)

func (w *world) usesTickets() bool { return w.Version() == ticketsVersion }

func (p paths) tell(t *testing.T, reshape, story func(*world)) {
	t.Helper()
	t.Parallel()
	for name, version := range p {
		t.Run(name, func(t *testing.T) { tellShaped(t, func(w *world) { w.foundedAt = version; reshape(w) }, story) })
	}
}

// gathered begins a story at a beat. Beats are as slow as can be, and the gatherer has all that it needs to save the first client's meters.
// It is told twice: on idle cores, so that each offer leaves by itself, and on full ones, so that offers meet.
func (p paths) gathered(t *testing.T, story func(*world)) {
	t.Helper()
	t.Parallel()
	t.Run("at once", func(t *testing.T) {
		p.tell(t, calm, func(w *world) {
			w.beginGathering()
			w.weather.intercept = slowWaves
			w.runFor(protocol.MaxWavePace - w.now%protocol.MaxWavePace)
			story(w)
		})
	})
	t.Run("at the beat", func(t *testing.T) { p.atTheBeat(t, story) })
}

// atTheBeat begins a story just after a beat for which an offer has had to wait.
func (p paths) atTheBeat(t *testing.T, story func(*world)) {
	t.Helper()
	p.tell(t, calm, func(w *world) {
		w.beginGathering()
		w.weather.intercept = slowWaves
		w.fillCores()
		story(w)
	})
}

// carried begins a story with the plan of a large cluster, and a gatherer that has warmed up.
func (p paths) carried(t *testing.T, couriers int, story func(*world)) {
	t.Helper()
	p.tell(t, calm, func(w *world) {
		w.beginCarrying(couriers)
		story(w)
	})
}

// gatheredAndCarried tells a story in a small cluster, and in a large one.
func (p paths) gatheredAndCarried(t *testing.T, story func(*world)) {
	t.Helper()
	t.Parallel()
	t.Run("gathered", func(t *testing.T) {
		p.tell(t, calm, func(w *world) {
			w.beginGathering()
			story(w)
		})
	})
	t.Run("carried", func(t *testing.T) { p.carried(t, 1, story) })
}
