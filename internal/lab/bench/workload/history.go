package workload

import (
	"iter"

	"meterline/internal/points/meters"
)

// Stretch is the slots From <= s < To of one meter.
type Stretch struct {
	Meter    int
	From, To meters.Slot
}

// History cuts this shard's history into batches of about the given number of
// points, meter after meter, as a backfill from an archive would send it. Each
// shard begins at its own place, or all would sweep through the same range at once.
func (d *Dataset) History(batchPoints int) iter.Seq[[]Stretch] {
	if d.Aged {
		return d.historyInOrder(batchPoints)
	}
	return func(yield func([]Stretch) bool) {
		if !d.yieldSamples(batchPoints, yield) {
			return
		}
		var batch []Stretch
		full := meters.Slot(max(1, batchPoints/d.Channels))
		room := full
		add := func(s Stretch) (goOn bool) {
			for s.From < s.To {
				to := min(s.From+room, s.To)
				batch = append(batch, Stretch{s.Meter, s.From, to})
				if room, s.From = room-(to-s.From), to; room == 0 {
					if !yield(batch) {
						return false
					}
					batch, room = nil, full
				}
			}
			return true
		}
		feeders := len(d.ownedBefore) - 1
		for i := range feeders {
			home := d.Shard + (i+feeders*d.Shard/d.Shards)%feeders*d.Shards
			for meter, end := d.Fleet.Members(home); meter < end; meter++ {
				if stretches := d.historyOf(meter, home); !add(stretches[0]) || !add(stretches[1]) {
					return
				}
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// Emitter turns meters and slots into points. It holds buffers, so each goroutine needs its own.
type Emitter struct {
	Dataset *Dataset
	times   []int64
	values  []float64
}

// Stretch adds a stretch to the sink, and returns the number of points.
func (e *Emitter) Stretch(sink Sink, s Stretch) int {
	m := e.Dataset.Fleet.Meter(s.Meter)
	return e.emit(sink, &m, s.From, s.To)
}

func (e *Emitter) emit(sink Sink, m *meters.Meter, from, to meters.Slot) (points int) {
	if from < m.Moved && m.Moved < to {
		return e.emit(sink, m, from, m.Moved) + e.emit(sink, m, m.Moved, to)
	}
	feeder := FeederID(m.FeederAt(from))
	if e.Dataset.NoFeeder {
		feeder = NoFeeder
	}
	for channel := range meters.Channel(e.Dataset.Channels) {
		e.times, e.values = m.Append(e.times[:0], e.values[:0], channel, from, to)
		if len(e.times) > 0 {
			sink.Add(Series{feeder, m.Number, channel}, e.times, e.values)
			points += len(e.times)
		}
	}
	return points
}
