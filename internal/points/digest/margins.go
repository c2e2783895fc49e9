package digest

import (
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/timeline"
)

// Margins returns the times to read for a total, since readings outside the window decide what happens inside it.
// For a load they are enough for most series, and Edges tell which need the Horizon.
// A register's step may span an outage, so for an increase they are always the widest, both ways.
func (s *Spec) Margins() (from, to int64) {
	w := s.Window
	later := min(max(uint64(w.To-w.From), uint64(time.Hour)), cadence.LongestInterval)
	earlier := cadence.Reach * later
	if s.Increase {
		earlier, later = estimator.Margin, estimator.Margin
	}
	return timeline.Before(w.From, earlier), timeline.After(w.To, later)
}

// Horizon returns the times of all the readings that can bear on a load in the window.
func (s *Spec) Horizon() (from, to int64) {
	return timeline.Before(s.Window.From, cadence.LongestHold+cadence.Horizon), timeline.After(s.Window.To, cadence.Horizon)
}
