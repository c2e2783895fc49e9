package estimator

import (
	"meterline/internal/points/run"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Exchange

// Exchange is a declared.Exchange, with the key of the series that it is of.
type Exchange struct {
	Series         string
	Time           int64
	Final, Initial float64
}

// Withdrawn reports whether it has neither reading.
func (e Exchange) Withdrawn() bool { return !run.Finite(e.Final) && !run.Finite(e.Initial) }
