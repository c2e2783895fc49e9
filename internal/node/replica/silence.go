package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// CountSilent returns how many ranges have a seat here, and in how many of those no majority has been heard for a while.
func (h *Host) CountSilent(while time.Duration) (ranges, silent int) {
	heard := func(other cluster.Seat) bool { return h.Peers.Silence(other.Node.Name) < while }
	for _, s := range h.ordered {
		if !s.known().Majority(heard) {
			silent++
		}
	}
	return len(h.ordered), silent
}

// Misses reports whether a node has a seat in a range that is running here. Until then, nothing could have replaced it.
func (h *Host) Misses(name string) bool {
	return slices.ContainsFunc(h.ordered, func(s *seat) bool {
		if s.recovery != nil {
			return false
		}
		_, seated := s.known().SeatOn(name)
		return seated
	})
}
