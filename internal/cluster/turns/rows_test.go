package turns

import (
	"math"
	"strconv"
	"testing"

	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

func TestMoreMetersThanTheRowsHoldComeToOweNothing(t *testing.T) {
	const meters, perWrite, ended = 40_000, 10_000, 100
	poll := func(feeder string, first int, at int64) (points batch.Batch, pairs []string) {
		var b batch.Builder
		for meter := first; meter < first+perWrite; meter++ {
			series := keys.AppendSeries(nil, feeder, strconv.Itoa(1_000_000+2*meter), "kw")
			b.Add(series, at, 1)
			pairs = append(pairs, string(PairOf(series)))
		}
		points, _ = b.Encode(nil, 0, b.Len(), math.MaxInt32)
		return points, pairs
	}
	for _, feeder := range []string{"", "7"} {
		r, at := new(Record), whereabouts.Stamp(0)
		for first := 0; first < meters; first += perWrite {
			points, pairs := poll(feeder, first, ended)
			at += 2
			r = r.Saving(at-1, points, pairs, noOnsets, keys.MinTime)
			payment := &Payment{Began: at - 1, Debts: r.Unpaid()}
			for _, pair := range pairs {
				payment.Outcomes = append(payment.Outcomes, Outcome{Pair: pair, From: ended})
			}
			r = r.paying(at, payment)
		}
		if bytes := bytesOf(r.Rows); bytes > r.room().Rows {
			t.Errorf("feeder %q: the rows take %d bytes", feeder, bytes)
		}
		for first := 0; first < meters; first += perWrite {
			live, _ := poll(feeder, first, ended)
			old, _ := poll(feeder, first, ended-1)
			if live, old := r.Needs(live), r.Needs(old); live.Debt || live.Registered != 0 || !old.Debt && old.Registered == 0 {
				t.Errorf("feeder %q, from meter %d: live readings need %+v, and old ones %+v", feeder, first, live, old)
			}
		}
	}
}
