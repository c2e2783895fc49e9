package write

import (
	"slices"
	"sync"

	"meterline/internal/caller/scan"
	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// rangesAtOnce bounds how many ranges an alarm writes to at once.
const rangesAtOnce = 256

// alarm has every range take back the proof of its record. A writer that finds
// entries lost cannot tell which ranges hold its meters, so it tells them all.
// They cannot prove those meters again until the directory is mended.
type alarm struct {
	losses   []scan.LossID
	progress *alarmed
	telling  *Rounds
	told     []keys.Span
}

// alarmed is how far along the keys each loss has been told. It outlasts a write, which may be too short to tell all.
type alarmed struct {
	mu      sync.Mutex
	reached map[scan.LossID]keys.Key
}

// advance notes that the spans have been told, and returns the first key that has not.
func (a *alarmed) advance(loss scan.LossID, told []keys.Span) keys.Key {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reached == nil {
		a.reached = map[scan.LossID]keys.Key{}
	}
	reached, begun := a.reached[loss]
	if !begun {
		reached = keys.PointSpace.Start
	}
	for _, span := range keys.Union(told) {
		if span.Contains(reached) {
			reached = span.End
		}
	}
	a.reached[loss] = reached
	return reached
}

func (a *alarm) step(e *Job) (done bool, err error) {
	for {
		if a.telling != nil {
			if a.telling.Step(true); !a.telling.Complete() {
				return false, a.telling.Failure
			}
			a.close()
		}
		next := keys.PointSpace.End
		for _, loss := range a.losses {
			next = slices.MinFunc([]keys.Key{next, a.progress.advance(loss, a.told)}, keys.Key.Compare)
		}
		if next == keys.PointSpace.End {
			return true, nil
		}
		starts := new(batch.Builder)
		for known := true; known && starts.Len() < rangesAtOnce && next.Less(keys.PointSpace.End); {
			starts.Add([]byte(next.Series), next.Time, 0)
			at := e.Router.Lookup(next)
			known, next = at.Route != nil, at.Span.End
		}
		a.telling, a.told = NewRepeatable(e, whereabouts.Doubt, starts), nil
		a.telling.OnSaved = a.noteTold
	}
}

func (a *alarm) close() {
	if a.telling != nil {
		a.telling.Close()
		a.telling = nil
	}
}

// noteTold notes keys that a range held when it saved a doubt. If the route was old, the reply has a newer.
func (a *alarm) noteTold(_ *Piece, route *cluster.Route, result *protocol.WriteResult) {
	span := route.Span
	for _, newer := range result.Fault.Routes {
		span = span.Intersect(newer.Span)
	}
	a.told = append(a.told, span)
}
