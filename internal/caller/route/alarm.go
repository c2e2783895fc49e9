package route

import (
	"slices"
	"sync"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// rangesPerWave bounds how many ranges an alarm writes to at once.
const rangesPerWave = 256

var pointSpace = keys.Space(keys.SpacePoints)

// lossID names one accepted loss, as one range knows it.
type lossID struct {
	in    cluster.RangeID
	epoch uint64
}

// alarm has every range take back the proof of its record. A writer that finds
// entries lost cannot tell which ranges hold its meters, so it tells them all.
// They cannot prove those meters again until the directory is mended.
type alarm struct {
	losses   []lossID
	progress *alarmed
	wave     *rounds
	told     []keys.Span
}

// alarmed is how far along the keys each loss has been told. It outlasts a write, which may be too short to tell all.
type alarmed struct {
	mu      sync.Mutex
	reached map[lossID]keys.Key
}

// advance notes that the spans have been told, and returns the first key that has not.
func (a *alarmed) advance(loss lossID, told []keys.Span) keys.Key {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reached == nil {
		a.reached = map[lossID]keys.Key{}
	}
	reached, begun := a.reached[loss]
	if !begun {
		reached = pointSpace.Start
	}
	for _, span := range union(told) {
		if span.Contains(reached) {
			reached = span.End
		}
	}
	a.reached[loss] = reached
	return reached
}

func (a *alarm) step(e *env) (done bool, err error) {
	for {
		if a.wave != nil {
			if a.wave.step(true); !a.wave.complete() {
				return false, a.wave.failure
			}
			a.close()
		}
		next := pointSpace.End
		for _, loss := range a.losses {
			next = slices.MinFunc([]keys.Key{next, a.progress.advance(loss, a.told)}, keys.Key.Compare)
		}
		if next == pointSpace.End {
			return true, nil
		}
		starts := new(batch.Builder)
		for known := true; known && starts.Len() < rangesPerWave && next.Less(pointSpace.End); {
			starts.Add([]byte(next.Series), next.Time, 0)
			at := e.router.lookup(next)
			known, next = at.route != nil, at.span.End
		}
		a.wave, a.told = newRepeatable(e, whereabouts.Doubt, starts), nil
		a.wave.onSaved = a.noteTold
	}
}

func (a *alarm) close() {
	if a.wave != nil {
		a.wave.close()
		a.wave = nil
	}
}

// noteTold notes keys that a range held when it saved a doubt. If the route was old, the reply has a newer.
func (a *alarm) noteTold(_ *piece, route *cluster.Route, result *protocol.WriteResult) {
	span := route.Span
	for _, newer := range result.Fault.Routes {
		span = span.Intersect(newer.Span)
	}
	a.told = append(a.told, span)
}
