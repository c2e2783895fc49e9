package verify

import (
	"math"
	"slices"
	"sort"
	"time"

	"meterline/internal/lab/check/history"
)

// bounds is the least and the greatest that a number can be.
type bounds struct{ low, high float64 }

func (b bounds) hold(x, slack float64) bool { return b.low-slack <= x && x <= b.high+slack }

// bucket is what a summary may say of some keys. Where no write leaves a doubt, that is one thing.
type bucket struct {
	due, possible int64
	min, max, sum bounds
	// size is the sum of the values' sizes, which the sum's rounding depends on.
	size          float64
	firsts, lasts []float64
}

// checkSummaries compares a whole answer with the keys that it selects, bucket by bucket.
func (c *checker) checkSummaries(r *history.Read) {
	selected, order := c.model.selected(r.Query), compareByFeeder
	if len(r.Query.Meters) > 0 {
		order = compareByMeter
		slices.SortFunc(selected, func(a, b *series) int { return order(a.Series, b.Series) })
	}
	rows, every, exact := r.Summaries, int64(r.Query.Every), 0
	for i, s := range selected {
		if i > 0 && order(selected[i-1].Series, s.Series) == 0 {
			c.report.violate(Inconclusive, r.ID, "read %s summarizes a meter on several feeders, which this checker cannot judge", r.Call)
			return
		}
		keys := s.from(r.Query.From)
		keys = keys[:len(keys)-len(s.from(r.Query.To))]
		for len(keys) > 0 {
			start := bucketOf(keys[0].time, every)
			end := sort.Search(len(keys), func(i int) bool { return keys[i].time >= start+every })
			b := describeBucket(keys[:end], r.Call)
			keys = keys[end:]
			var row history.Summary
			given := len(rows) > 0 && rows[0].Series == s.Series && rows[0].Time == start
			if given {
				row, rows = rows[0], rows[1:]
				if b.due == b.possible && b.sum.low == b.sum.high {
					exact++
				}
			}
			if given && (!b.allows(row) || r.SQL == "" && !b.allowsEnds(row)) || !given && b.due > 0 {
				c.report.violate(WrongSummary, r.ID, "read %s gave %+v for %s, which allows %+v", r.Call, row, describe(s.Series, start), b)
				return
			}
		}
	}
	c.report.add(&c.report.Summaries, 1)
	c.report.add(&c.report.Buckets, len(r.Summaries))
	c.report.add(&c.report.ExactBuckets, exact)
	if len(rows) > 0 {
		c.report.violate(WrongSummary, r.ID, "read %s gave %+v out of order, or where nothing was written", r.Call, rows[0])
	}
}

func bucketOf(t, every int64) int64 { return t - (t%every+every)%every }

func describeBucket(keys []key, read history.Call) bucket {
	inf := math.Inf(1)
	b := bucket{min: bounds{inf, inf}, max: bounds{-inf, -inf}}
	var values []float64
	for i := range keys {
		if values = keys[i].appendVisible(values[:0], read); len(values) == 0 {
			continue
		}
		low, high := slices.Min(values), slices.Max(values)
		if b.due == 0 {
			b.firsts = append(b.firsts, values...)
		}
		b.min.low, b.max.high = min(b.min.low, low), max(b.max.high, high)
		if keys[i].owedTo(read) {
			b.due, b.lasts = b.due+1, b.lasts[:0]
			b.min.high, b.max.low = min(b.min.high, high), max(b.max.low, low)
		} else {
			low, high = min(low, 0), max(high, 0)
		}
		b.possible, b.lasts = b.possible+1, append(b.lasts, values...)
		b.sum, b.size = bounds{b.sum.low + low, b.sum.high + high}, b.size+max(-low, high)
	}
	return b
}

func (b *bucket) allows(row history.Summary) bool {
	// The documented bound, and half as much again for the rounding of this checker's own sum.
	slack := 1.5 * float64(b.possible) * 0x1p-52 * b.size
	return max(b.due, 1) <= row.Count && row.Count <= b.possible &&
		b.min.hold(row.Min, 0) && b.max.hold(row.Max, 0) && b.sum.hold(row.Sum, slack)
}

func (b *bucket) allowsEnds(row history.Summary) bool {
	return slices.Contains(b.firsts, row.First) && slices.Contains(b.lasts, row.Last)
}

// appendVisible appends the values that a read may find: those that had been sent
// by its end, and that no acknowledged write had surely replaced by its start, nor an admin removed.
func (k *key) appendVisible(values []float64, read history.Call) []float64 {
	replacedBefore := time.Duration(math.MinInt64)
	for _, v := range k.versions {
		if v.write.Outcome == history.Acknowledged && v.write.End < read.Start {
			replacedBefore = max(replacedBefore, v.write.Start)
		}
	}
	for _, v := range k.versions {
		live := v.write.Outcome == history.Unknown || v.write.Outcome == history.Acknowledged && v.write.End >= replacedBefore
		if live && v.write.Start <= read.End && k.removedBefore(v, read) == nil {
			values = append(values, math.Float64frombits(v.bits))
		}
	}
	return values
}
