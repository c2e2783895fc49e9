package tickets

import (
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/write"
)

// A write of new meters costs several times the usual, and keeps only its registrations if it runs out of time. So in an influx of them:
//
//   - A gatherer lets no new write begin while a wave of them is late.
//   - A write that it has kept waiting does not begin with too little time.
//   - Late waves keep their points, which would cost far more if each sender took them to the ranges.
//
// In a large cluster, registrations wait for beats on purpose, and the throttle does this job.
const (
	// A wave is late if a quarter of its points are new meters', at least influxMeters, and it has not registered them after influxLag.
	influxMeters, influxLag = 128, 3 * flow.Late
	// influxMemory is how long an influx is taken to last.
	influxMemory = 5 * time.Second
	// influxTime is the least with which such a write begins.
	influxTime = 1500 * time.Millisecond
)

// showsInflux reports whether the wave is late in one. Only a late registration that ends shows an influx.
// Any other may wait for a directory that is down, which must hold up no known meter.
func (w *Wave) showsInflux() bool {
	g, fresh := w.rounds.Registration, 0
	if w.late != nil && w.late != g {
		w.gatherer.influxUntil.Store(int64(w.Now + influxMemory))
	}
	if w.late = nil; g == nil || w.gathersEntries() {
		return false
	}
	for _, p := range w.rounds.Pieces {
		fresh += len(p.Unregistered)
	}
	if fresh >= max(influxMeters, w.merged.Len()/4) && w.Due(w.leftAt+influxLag) {
		w.late = g
	}
	return w.late != nil && w.gatherer.inInflux(w.Now)
}

func (g *Gatherer) inInflux(now time.Duration) bool { return now < time.Duration(g.influxUntil.Load()) }

// keepsInInflux is false if the senders may reach a range that this node does not.
func (w *Wave) keepsInInflux(p *write.Piece) bool {
	return w.gatherer.inInflux(w.Now) && !p.MayBeCutOff
}

// tooLateForInflux reports whether the write is to wait for its end. To fail at once would only bring its repeat sooner.
func (s *scatter) tooLateForInflux() bool {
	return s.metInflux && !s.Begun && s.Due(s.Deadline-influxTime)
}
