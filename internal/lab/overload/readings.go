package overload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/lab/bench/target"
	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// The benchmark's households take too long to compute at ten times a cluster's
// capacity, so here a reading is a hash of its meter and slot.

const feederSize = 1000

// epoch is where history ends and live readings begin.
var epoch = meters.Slot(time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano() / int64(meters.Interval))

func reading(meter uint32, slot meters.Slot) float64 {
	return float64((uint64(meter)<<32^uint64(slot))*0x9e3779b97f4a7c15>>56) / 100
}

// Feeders count from 1, and feeder f has the meters from f*feederSize on.
func seriesOf(meter uint32) workload.Series {
	return workload.Series{Feeder: meter / feederSize, Meter: meter}
}

// fill adds the readings of so many meters in the slots from <= s < to.
func fill(sink workload.Sink, first uint32, count int, from, to meters.Slot) {
	times, values := make([]int64, to-from), make([]float64, to-from)
	for i := range times {
		times[i] = (from + meters.Slot(i)).Start()
	}
	for meter := first; meter < first+uint32(count); meter++ {
		for i := range values {
			values[i] = reading(meter, from+meters.Slot(i))
		}
		sink.Add(seriesOf(meter), times, values)
	}
}

var errWrong = errors.New("wrong answer")

// tally checks an answer's order and values as it arrives, and counts its points in each slot.
type tally struct {
	query workload.Query
	// counts has each slot's, for each group of meters.
	counts  [][]int32
	meter   uint32
	newest  int64
	mistake error
}

// Add implements workload.Sink.
func (t *tally) Add(series workload.Series, times []int64, values []float64) {
	q := &t.query
	if len(times) == 0 || t.mistake != nil {
		return
	}
	asked := series.Meter
	if q.ByFeeder {
		asked = series.Feeder
	}
	if asked != q.ID || series != seriesOf(series.Meter) || series.Meter < t.meter {
		t.mistake = fmt.Errorf("%+v is out of place", series)
		return
	}
	if series.Meter > t.meter {
		t.meter, t.newest = series.Meter, 0
	}
	for i, at := range times {
		slot := meters.Slot(at / int64(meters.Interval))
		if at <= t.newest || slot < q.From || slot >= q.To || slot.Start() != at || values[i] != reading(series.Meter, slot) {
			t.mistake = fmt.Errorf("meter %d has %v at %d, after a point at %d", series.Meter, values[i], at, t.newest)
			return
		}
		t.counts[groupOf(series.Meter, len(t.counts))][slot-q.From]++
		t.newest = at
	}
}

// ask runs a query and checks its answer. Each slot must have all its readings, or none, as owed says.
func ask(ctx context.Context, reader target.Reader, q workload.Query, owed func(meters.Slot) workload.Duty) error {
	return askInGroups(ctx, reader, q, 1, func(slot meters.Slot, _ int) workload.Duty { return owed(slot) })
}

func groupOf(meter uint32, groups int) int { return int(meter%feederSize) % groups }

// askInGroups is ask for a feeder whose meters have been written in so many groups.
func askInGroups(ctx context.Context, reader target.Reader, q workload.Query, groups int, owed func(slot meters.Slot, group int) workload.Duty) error {
	t := &tally{query: q}
	for range groups {
		t.counts = append(t.counts, make([]int32, q.To-q.From))
	}
	if err := reader.Query(ctx, q, t); errors.Is(err, target.ErrGarbled) {
		t.mistake = err
	} else if err != nil && t.mistake == nil {
		return err
	}
	for group, counts := range t.counts {
		all := int32(1)
		if q.ByFeeder {
			all = int32((feederSize - group + groups - 1) / groups)
		}
		for i := 0; i < len(counts) && t.mistake == nil; i++ {
			slot := q.From + meters.Slot(i)
			if duty := owed(slot, group); duty == workload.Required && counts[i] != all || duty == workload.Forbidden && counts[i] != 0 {
				t.mistake = fmt.Errorf("slot %d has %d readings", slot, counts[i])
			}
		}
	}
	if t.mistake != nil {
		return fmt.Errorf("%w to %v: %w", errWrong, q, t.mistake)
	}
	return nil
}

func always(meters.Slot) workload.Duty { return workload.Required }
