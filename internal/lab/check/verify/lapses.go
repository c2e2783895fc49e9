package verify

import (
	"time"

	"meterline/internal/lab/check/history"
)

// lapse says what is left of a hold that runs out. From version 7 on it is one interval, and before that all two and a half.
type lapse uint8

const (
	lapsed lapse = iota
	heldInFull
	// eitherWay is for a read beside the end of an upgrade.
	eitherWay
)

// finish is when the cluster of a run reached version 7. Without an upgrade from 6, that was before the run.
type finish struct{ start, end time.Duration }

func finishOf(h *history.History) finish {
	when := finish{-never, -never}
	for _, f := range h.Faults {
		if f.Upgrades == 6 && f.Finishes {
			return finish{f.Start.Sub(h.Epoch), f.End.Sub(h.Epoch)}
		} else if f.Upgrades == 6 {
			when = finish{never, never}
		}
	}
	return when
}

func (f finish) lapseFor(read history.Call) lapse {
	switch {
	case read.End < f.start:
		return heldInFull
	case read.Start > f.end:
		return lapsed
	}
	return eitherWay
}
