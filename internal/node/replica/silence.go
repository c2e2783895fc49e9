package replica

import (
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
