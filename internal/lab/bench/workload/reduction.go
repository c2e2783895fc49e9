package workload

import (
	"time"

	"meterline/internal/points/meters"
)

// A Reduction is what a store is to work out from the points of a Query.
type Reduction uint8

// The reductions.
const (
	Raw         Reduction = iota
	HourlyMeans           // of one meter
	Total                 // a feeder's load, by minute
	Increase              // a feeder's use of energy, by quarter hour
	Latest                // each series' last reading
	FleetMax              // the greatest reading of any meter, whatever the query's subject
)

// Channel returns the one that is reduced.
func (r Reduction) Channel() meters.Channel {
	if r == Increase {
		return meters.Energy
	}
	return meters.Power
}

// Bucket returns the time that a row of the answer covers, or zero if rows are readings.
func (r Reduction) Bucket() time.Duration {
	return [...]time.Duration{HourlyMeans: time.Hour, Total: time.Minute, Increase: 15 * time.Minute, FleetMax: time.Hour}[r]
}

// AddsMeters reports whether a row is about all the meters together.
func (r Reduction) AddsMeters() bool { return r == Total || r == Increase }
