package cadence

import (
	"math/rand/v2"
	"testing"
	"time"
)

func minutes(list ...int64) []int64 {
	for i := range list {
		list[i] *= int64(time.Minute)
	}
	return list
}

func TestAHoldBridgesOneMissedReadingButNotTwo(t *testing.T) {
	const minute = int64(time.Minute)
	for name, c := range map[string]struct {
		declared Interval
		times    []int64
		want     Hold
	}{
		"one is missed":        {0, minutes(0, 10, 20, 30, 50, 60, 70), Hold{End: 50 * minute, Followed: true}},
		"two are missed":       {0, minutes(0, 10, 20, 30, 60, 70, 80), Hold{End: 55 * minute, Measured: uint64(25*minute - 1)}},
		"a longer is declared": {Interval(time.Hour), minutes(0, 10, 20, 30, 60, 70, 80), Hold{End: 60 * minute, Followed: true}},
	} {
		if got := c.declared.Hold(c.times, 3); got != c.want || c.declared.SilenceAfter(c.times, 3) == got.Followed {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestALoneReadingsHoldIsAssumed(t *testing.T) {
	if h := Interval(0).Hold([]int64{0}, 0); !h.IsAssumed() || h.End != int64(loneHold) {
		t.Errorf("got %+v", h)
	}
}

func TestAReadingHoldsThroughAnyGapInItsBand(t *testing.T) {
	r, inBand := rand.New(rand.NewPCG(1, 0)), 0
	for range 20_000 {
		times := make([]int64, Context+1)
		for i := range times[1:] {
			times[i+1] = times[i] + int64(time.Minute)*(10+r.Int64N(4))*(1+r.Int64N(3)/2*r.Int64N(6))
		}
		if !steadyBand(times[:Reach+1]).Has(times[Reach+1] - times[Reach]) {
			continue
		}
		if inBand++; !holdOf(times, Reach).Followed {
			t.Fatalf("it does not among %v", times)
		}
	}
	if inBand < 1000 {
		t.Errorf("only %d were in their band", inBand)
	}
}
