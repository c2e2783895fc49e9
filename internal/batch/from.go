package batch

import (
	"math"

	"meterline/internal/keys"
)

// From returns b without its readings from before a time, or nil if nothing is left.
func (b Batch) From(oldest int64) Batch {
	if b.earliest() >= oldest {
		return b
	}
	var kept Builder
	for r := b.Reader(); r.Next(); {
		times, values := r.Points()
		for i, at := range times {
			if at >= oldest || r.Series()[0] != keys.SpacePoints {
				kept.Add(r.Series(), at, values[i])
			}
		}
	}
	if kept.Len() == 0 {
		return nil
	}
	kept.Sort()
	rest, _ := kept.Encode(nil, 0, kept.Len(), math.MaxInt32)
	return rest
}

func (b Batch) earliest() int64 {
	earliest := int64(keys.MaxTime)
	b.Walk(func(readings []Reading) {
		for i := range readings {
			earliest = min(earliest, readings[i].Time)
		}
	}, func(_ []byte, times []int64, _ []float64) { earliest = min(earliest, times[0]) })
	return earliest
}
