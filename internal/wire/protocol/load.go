package protocol

import (
	"cmp"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:256

// Load is how busy a node has lately been.
type Load struct {
	// Share is that of its Cores which it has used.
	Share        float64
	Cores, Leads int
	// Busiest are among the ranges that it leads.
	Busiest []BusyRange
}

// BusyRange has a range's figures from cluster.RangeStats.
type BusyRange struct {
	Range                      cluster.RangeID
	Span                       keys.Span
	Leader                     string
	Bytes                      int64
	ReadRate, WriteRate, Cores float64
}

// Busiest sorts ranges by their work, and returns the first ten.
func Busiest(ranges []BusyRange) []BusyRange {
	slices.SortFunc(ranges, func(a, b BusyRange) int {
		return cmp.Or(cmp.Compare(b.Cores, a.Cores), a.Span.Start.Compare(b.Span.Start))
	})
	return ranges[:min(len(ranges), 10)]
}
