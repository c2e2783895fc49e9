package verify

import (
	"slices"
	"testing"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

func hourOfFleet(t *testing.T, channels int) (*Checker, workload.Query) {
	const epoch = 500_000 * meters.SlotsPerHour
	d, err := workload.NewDataset(workload.Shape{Seed: 1, Meters: 50, Channels: channels, LongDays: 1, PastHours: 1, FleetHistory: time.Hour, Shards: 1}, epoch, 0)
	if err != nil {
		t.Fatal(err)
	}
	return New(d, workload.NewLive(d, 10, 1, false), nil, func() time.Duration { return 1 }, Options{}), workload.FeederQuery(0, epoch-meters.SlotsPerHour, epoch)
}

func TestWrongReductionsAreFound(t *testing.T) {
	c, q := hourOfFleet(t, meters.Channels)
	for how := workload.HourlyMeans; how <= workload.FleetMax; how++ {
		right := c.reduce(q, how)
		raised := slices.Clone(right)
		raised[0] = 1.05*slices.Max(right) + 1
		if c.CheckReduced(q, how, right) != nil || c.CheckReduced(q, how, right[1:]) == nil || c.CheckReduced(q, how, raised) == nil {
			t.Errorf("reduction %d is misjudged", how)
		}
	}
}

func TestAnAnswerThatLostItsFeederIsWrong(t *testing.T) {
	c, hour := hourOfFleet(t, 1)
	q, stored := c.dataset.MeterQueries(1, hour.From, hour.To)[0], *c.dataset
	for _, stored.NoFeeder = range []bool{false, true} {
		answer := c.Begin(q)
		(&workload.Emitter{Dataset: &stored}).Stretch(answer, workload.Stretch{Meter: q.Index, From: q.From, To: q.To})
		if err := answer.Check(); (err != nil) != stored.NoFeeder {
			t.Errorf("with no feeder %t: %v", stored.NoFeeder, err)
		}
	}
}
