package workload

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"meterline/internal/points/meters"
)

// historyInOrder is History for an aged dataset: every meter's first hour, then every meter's second, and so on.
func (d *Dataset) historyInOrder(batchPoints int) iter.Seq[[]Stretch] {
	perBatch := max(1, batchPoints/d.Channels/int(meters.SlotsPerHour))
	return func(yield func([]Stretch) bool) {
		for from := d.fleetStart(); from < d.Epoch; from = nextHour(from) {
			if !d.yieldEveryMeter(from, min(nextHour(from), d.Epoch), perBatch, yield) {
				return
			}
		}
	}
}

// yieldEveryMeter gives the same stretch of each owned meter that is not new.
func (d *Dataset) yieldEveryMeter(from, to meters.Slot, perBatch int, yield func([]Stretch) bool) bool {
	for first := 0; first < d.Owned(); first += perBatch {
		var batch []Stretch
		for position := first; position < min(first+perBatch, d.Owned()); position++ {
			if meter := d.meterAt(position); d.Installed(meter) == 0 {
				batch = append(batch, Stretch{meter, from, to})
			}
		}
		if len(batch) > 0 && !yield(batch) {
			return false
		}
	}
	return true
}

// deck deals the queries of one kind about an aged dataset, so that none comes again before all have.
type deck struct {
	cards []int
	dealt atomic.Int64
}

func (k *deck) deal() int { return k.cards[int(k.dealt.Add(1)-1)%len(k.cards)] }

// agedPopulation has a card for each meter, each feeder, or each whole hour of each feeder.
func (d *Dataset) agedPopulation(kind *Kind) (population, error) {
	size, name := d.Meters, "meters"
	switch feeders, hours := d.Fleet.Feeders(), int(d.FleetHistory/time.Hour)-1; {
	case kind.Window > slots(d.FleetHistory), kind.Window == 0 && hours < 1:
		return population{}, fmt.Errorf("%s queries need a longer history", kind.Name)
	case kind.Today:
		size, name = feeders*min(hours, 23), "hours of feeders"
	case kind.Window == 0:
		size, name = feeders*hours, "hours of feeders"
	case kind.ByFeeder:
		size, name = feeders, "feeders"
	}
	cards := rand.New(rand.NewPCG(d.Seed, uint64(kind.Window))).Perm(size)
	return population{deck: &deck{cards: cards}, name: fmt.Sprintf("%d %s, each once before any again", size, name)}, nil
}

func (d *Dataset) agedHour(card int) Query {
	feeders := d.Fleet.Feeders()
	to := (d.Epoch/meters.SlotsPerHour - meters.Slot(card/feeders)) * meters.SlotsPerHour
	return FeederQuery(card%feeders, to-meters.SlotsPerHour, to)
}

func nextHour(s meters.Slot) meters.Slot { return (s/meters.SlotsPerHour + 1) * meters.SlotsPerHour }
