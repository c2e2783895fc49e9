package sim

import (
	"bytes"
	"fmt"
	"testing"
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
		name: "finish a group that a frame cuts", file: "points/plan/keeper.go", old: "s.isCutAt(k.frame.End) ||",
		new: "!BUG && s.isCutAt(k.frame.End) ||", seeds: analysingSeeds,
	},
	{
		name: "judge a meter by one of its feeders", file: "caller/query/steps.go", old: "case !p.Select.HasManyFeeders():",
		new: "case BUG || !p.Select.HasManyFeeders():", seeds: analysingSeeds,
	},
	{
		name: "take nothing back for a meter that has moved", file: "caller/query/fleet.go", old: "return !f.relied.Has(key)",
		new: "return !BUG && !f.relied.Has(key)", seeds: analysingSeeds,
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
