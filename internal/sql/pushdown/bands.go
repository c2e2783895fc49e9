package pushdown

import (
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// Eval computes an expression of one row.
type Eval func(*algebra.Expr, algebra.Row) value.Value

// maxBandedBuckets bounds the times that are tried. A year has 35,040 quarters of an hour.
const maxBandedBuckets = 40_000

// bandsOf finds which buckets of the window some expressions cannot tell apart, such as all hours of a tariff's night.
// Those are given the time of the first of them, from which the gateway computes the same. It returns nil if that would gain little.
func (p *pusher) bandsOf(list []*expr, g grain) (bands plan.Bands) {
	bucket, from, to := g.bucket(), p.Select.From, p.Select.To
	if p.Source == plan.Increases {
		bucket = p.Bucket
	} else if p.Source != plan.Readings || g.width > 0 && g.width < value.Minute {
		return nil
	}
	buckets, err := bucket.Cut(from, to)
	if err != nil || len(p.Groups) > 0 || from == keys.MinTime || to == keys.MaxTime {
		return nil
	}
	var starts []int64
	for at := from; at < to; {
		start, end := buckets.Around(at)
		if starts, at = append(starts, start), end; len(starts) > maxBandedBuckets || start == keys.MinTime {
			return nil
		}
	}
	parts, row, first := partsOfTime(list), make(algebra.Row, algebra.FirstFigure), map[string]int64{}
	failure := sqlerr.Try(func() {
		var key []byte
		for _, start := range starts {
			row[algebra.TimeColumn], key = value.OfInt(value.FloorDiv(start, 1000)), key[:0]
			for _, part := range parts {
				key = appendExactly(key, part.Type, p.eval(part, row))
			}
			label, known := first[string(key)]
			if !known {
				label, first[string(key)] = start, start
			}
			if len(bands) == 0 || bands[len(bands)-1].Time != label {
				bands = append(bands, plan.Band{From: start, Time: label})
			}
			if len(key) > maxBandKey || len(bands) > plan.MaxBands {
				bands = nil
				return
			}
		}
	})
	if failure != nil && failure.Passing() {
		panic(failure)
	} else if failure != nil || 2*len(first) > len(starts) { // a mistake is left to a row that meets it
		return nil
	}
	return bands
}

// maxBandKey bounds the bytes of what the expressions make of one time.
const maxBandKey = 256

// appendExactly also tells apart values that are equal but print differently, such as 1.0 and 1.00.
func appendExactly(key []byte, t value.Type, v value.Value) []byte {
	if key = t.AppendKey(key, v); v.Null {
		return key
	}
	return append(t.AppendText(key, v, &value.Env{Zone: time.UTC, ExtraFloatDigits: 1}), 0)
}

// partsOfTime returns the largest parts of some expressions that depend on a row's time and on nothing else.
func partsOfTime(list []*expr) (parts []*expr) {
	for _, e := range list {
		if e.Has(func(e *expr) bool { return e.Kind == algebra.Column && !isTime(e) }) {
			parts = append(parts, partsOfTime(e.Args)...)
		} else if e.Has(isTime) {
			parts = append(parts, e)
		}
	}
	return parts
}
