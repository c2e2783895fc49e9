package workload

import (
	"iter"

	"meterline/internal/points/meters"
)

// Years of history are thinned to one sample a month. Their times are real, so that a store
// which treats old time differently finds as much of it as it would in a real fleet.
const (
	samplesAYear             = 12
	sampleSlots  meters.Slot = 12
	sampleEvery              = 365 * meters.SlotsPerDay / samplesAYear
)

// Samples yields, oldest first, the parts of the thinned years that lie in the slots from <= s < to.
func (d *Dataset) Samples(from, to meters.Slot) iter.Seq2[meters.Slot, meters.Slot] {
	return func(yield func(from, to meters.Slot) bool) {
		if from >= d.SamplesEnd() {
			return
		}
		for ago := d.Years * samplesAYear; ago > 0; ago-- {
			start := d.Epoch - meters.Slot(ago)*sampleEvery
			if first, end := max(from, start), min(to, start+sampleSlots); first < end && !yield(first, end) {
				return
			}
		}
	}
}

// SamplesEnd returns the slot after the last sample, or zero if there is none.
func (d *Dataset) SamplesEnd() meters.Slot {
	if d.Years == 0 {
		return 0
	}
	return d.Epoch - sampleEvery + sampleSlots
}

// yieldSamples gives the thinned years in time order, as they would have come.
func (d *Dataset) yieldSamples(batchPoints int, yield func([]Stretch) bool) bool {
	// A long meter's unbroken history covers its last samples, which must not be counted twice.
	uncovered := func(batch []Stretch) bool {
		for i, s := range batch {
			if d.IsLong(s.Meter) {
				batch[i].To = max(s.From, min(s.To, d.HistoryStart(s.Meter, d.Fleet.Meter(s.Meter).Home)))
			}
		}
		return yield(batch)
	}
	for from, to := range d.Samples(0, d.Epoch) {
		if !d.yieldEveryMeter(from, to, max(1, batchPoints/d.Channels/int(sampleSlots)), uncovered) {
			return false
		}
	}
	return true
}
