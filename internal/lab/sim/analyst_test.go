package sim

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

var analysingSeeds = &seedSet{RunAnalysing, 24}

func TestAnalysingSeeds(t *testing.T) {
	for seed := uint64(1); seed <= analysingSeeds.count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if _, err := RunAnalysing(seed, nil); err != nil {
				t.Fatalf("%v\nreplay: %s --plans", err, ReplayCommand(seed, false))
			}
		})
	}
}

func TestAnAnalysingSeedRepeatsExactly(t *testing.T) {
	for seed := uint64(1); seed <= 2; seed++ {
		var first, second bytes.Buffer
		_, _ = RunAnalysing(seed, &first)
		_, _ = RunAnalysing(seed, &second)
		if !bytes.Contains(first.Bytes(), []byte("analyst")) || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different traces", seed)
		}
	}
}

var planBugs = []plantedBug{
	{
		name: "keep the groups of a meter that has moved", file: "caller/query/check.go", old: "s.relied != nil && s.hasNew",
		new: "!BUG && s.relied != nil && s.hasNew", story: "TestAGroupOfAMeterIsWholeThoughItsKeysAreReadAgain", seeds: analysingSeeds,
	},
	{
		name: "hide the readings that are dated ahead", file: "node/frames.go", old: "if f.aheadOf != 0 {",
		new: "if !BUG && f.aheadOf != 0 {", story: "TestKeepersTellOfReadingsThatAreDatedAhead",
	},
	{
		name: "go by slow seats in spite of witnesses", file: "node/replica/expiry/step.go", old: "if setting.Witnessed {",
		new: "if !BUG && setting.Witnessed {", story: "TestOtherNodesClocksStandInForSeatsThatAreSlow",
	},
	{
		name: "finish a group that a frame cuts", file: "points/plan/keeper.go", old: "s.isCutAt(k.frame.End) ||",
		new: "!BUG && s.isCutAt(k.frame.End) ||", seeds: analysingSeeds,
	},
	{
		name: "judge a meter by one of its feeders", file: "caller/query/steps.go", old: "case !p.Select.HasManyFeeders():",
		new: "case BUG || !p.Select.HasManyFeeders():", seeds: analysingSeeds,
	},
	{
		name: "add up a meter that is set aside", file: "points/digest/builder.go", old: "b.skipAside(r.Series); skipTo != nil",
		new: "b.skipAside(r.Series); !BUG && skipTo != nil", seeds: analysingSeeds,
	},
	{
		name: "filter a frame's last reading as if it were the latest", file: "points/digest/latest.go", old: "whole && b.stepper != nil",
		new: "(BUG || whole) && b.stepper != nil", seeds: analysingSeeds,
	},
	{
		name: "add up the half of a series that a frame has", file: "points/digest/totaler.go", old: "ended && !g.cut &&",
		new: "(BUG || ended && !g.cut) &&", seeds: analysingSeeds,
	},
}

func TestKeepersTellOfReadingsThatAreDatedAhead(t *testing.T) {
	tellJoined(t, func(w *world, j *joiners, _ cluster.RangeID) {
		ahead := j.point("20", 1, 0)
		ahead.time = new(analyst).TimeOfDay()
		j.mustWrite(j.point("20", 0, 0), j.point("20", 1, 0), ahead)
		for _, s := range []plan.Select{{Meters: []string{"j0"}}, {Meters: []string{"j1"}}, {All: true}} {
			s.UntilNow, s.To = true, keys.MaxTime
			answer := j.race(&plan.Plan{Select: s, Source: plan.Latest}, keys.NamedFeeders, func() {}, func(*plan.Rows) {})
			if want := !slices.Contains(s.Meters, "j0"); answer.Ahead() != want {
				w.failf("the mark of last readings of %+v is not %v", s, want)
			}
		}
	})
}
