package verify

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// stay is the part of a query that falls on one series.
type stay struct {
	meter    int
	m        *meters.Meter
	series   workload.Series
	from, to meters.Slot
}

// members lists the meters that a query is about, in the answer's order.
func (c *Checker) members(q workload.Query) []int32 {
	if q.ByFeeder {
		return c.roster(q.Index).meters
	}
	return []int32{int32(q.Index)}
}

// stays visits the series that the answer may hold, in the answer's order.
func (a *Answer) stays(visit func(stay) error) error {
	c, q := a.checker, a.query
	var m meters.Meter
	for _, meter := range c.members(q) {
		m = c.dataset.Fleet.Meter(int(meter))
		feeders := []int{m.Former, m.Home}
		switch {
		case q.ByFeeder:
			feeders[0], feeders = q.Index, feeders[:1]
		case m.Former == m.Home, c.dataset.NoFeeder:
			feeders = feeders[:1]
		case c.Lenient:
			slices.Sort(feeders)
		}
		for _, channel := range c.channels {
			for _, feeder := range feeders {
				s := stay{meter: int(meter), m: &m, series: workload.Series{Feeder: workload.FeederID(feeder), Meter: m.Number, Channel: channel}}
				s.from, s.to = m.OnFeeder(feeder, q.From, q.To)
				if c.dataset.NoFeeder {
					s.series.Feeder, s.from, s.to = workload.NoFeeder, q.From, q.To
				}
				s.from = max(s.from, c.dataset.Installed(s.meter))
				if err := visit(s); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// expectSettled digests what the series must hold before the horizon.
func (a *Answer) expectSettled(s stay) digest {
	d := a.checker.dataset
	start, to := d.HistoryStart(s.meter, s.m.Home), min(s.to, a.horizonOf(s.m.Number))
	total := a.expectUnbroken(s, max(s.from, start), to)
	earlierFrom, earlierTo := d.Earlier(s.meter, s.m)
	total = total.plus(a.generate(s.m, s.series.Channel, max(s.from, earlierFrom), min(to, earlierTo)))
	for first, end := range d.Samples(s.from, min(start, to)) {
		total = total.plus(a.generate(s.m, s.series.Channel, first, end))
	}
	return total
}

func (a *Answer) expectUnbroken(s stay, from, to meters.Slot) digest {
	if to-from > 2*meters.SlotsPerHour {
		if totals := a.checker.hourly[s.meter]; totals != nil {
			first, end := totals.hourAtOrAfter(from), totals.hourAtOrAfter(to-meters.SlotsPerHour+1)
			sums := totals.sums[s.series.Channel]
			return sums[end].minus(sums[first]).
				plus(a.generate(s.m, s.series.Channel, from, totals.start(first))).
				plus(a.generate(s.m, s.series.Channel, totals.start(end), to))
		}
	}
	return a.generate(s.m, s.series.Channel, from, to)
}

func (a *Answer) generate(m *meters.Meter, channel meters.Channel, from, to meters.Slot) (total digest) {
	for ; from < to; from += meters.SlotsPerDay {
		a.times, a.values = m.Append(a.times[:0], a.values[:0], channel, from, min(from+meters.SlotsPerDay, to))
		part, _ := a.checker.precision().fold(math.MinInt64, a.times, a.values)
		total = total.plus(part)
	}
	return total
}

// hourlyTotals are a meter's running digests, for each channel, at each hour from origin.
type hourlyTotals struct {
	origin meters.Slot
	sums   [meters.Channels][]digest
}

func (t *hourlyTotals) start(hour int) meters.Slot {
	return t.origin + meters.Slot(hour)*meters.SlotsPerHour
}

func (t *hourlyTotals) hourAtOrAfter(slot meters.Slot) int {
	return int((slot - t.origin + meters.SlotsPerHour - 1) / meters.SlotsPerHour)
}

func (c *Checker) totalHourly(meter int) *hourlyTotals {
	m, scratch := c.dataset.Fleet.Meter(meter), Answer{checker: c}
	t := &hourlyTotals{origin: c.dataset.HistoryStart(meter, m.Home)}
	_, end := c.live.Slots()
	for _, channel := range c.channels {
		sums := make([]digest, t.hourAtOrAfter(end)+1)
		for hour := range sums[1:] {
			sums[hour+1] = sums[hour].plus(scratch.generate(&m, channel, t.start(hour), t.start(hour+1)))
		}
		t.sums[channel] = sums
	}
	return t
}

func (c *Checker) expectPastHour(q workload.Query) []run {
	var runs []run
	scratch := Answer{checker: c, query: q, horizon: q.To}
	_ = scratch.stays(func(s stay) error {
		if want := scratch.expectSettled(s); want.count > 0 {
			runs = append(runs, run{series: s.series, settled: want})
		}
		return nil
	})
	return runs
}

// tabulate computes a value for each key, on all cores.
func tabulate[K comparable, V any](keys []K, compute func(K) V) map[K]V {
	table := make(map[K]V, len(keys))
	var mu sync.Mutex
	var next atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; int(i) < len(keys); i = next.Add(1) - 1 {
				value := compute(keys[i])
				mu.Lock()
				table[keys[i]] = value
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	return table
}

// Check reports how a complete answer is wrong, if it is.
func (a *Answer) Check() error {
	if a.disorder != nil {
		return a.disorder
	}
	if a.checker.Lenient {
		a.tidy()
	}
	if want, ok := a.checker.pastHours[a.query]; ok && slices.Equal(a.runs, want) {
		return nil
	}
	runs := a.runs
	err := a.stays(func(s stay) error {
		var got run
		if len(runs) > 0 && runs[0].series == s.series {
			got, runs = runs[0], runs[1:]
		}
		switch want := a.expectSettled(s); {
		case got.settled.count != want.count:
			return fmt.Errorf("%s: %d settled points in its place in the answer, want %d", describe(s.series), got.settled.count, want.count)
		case got.settled != want:
			return fmt.Errorf("%s: the checksum of its %d settled points is wrong", describe(s.series), want.count)
		}
		return a.checkTail(s, a.tailTimes[got.tailStart:got.tailEnd], a.tailValues[got.tailStart:got.tailEnd])
	})
	if err == nil && len(runs) > 0 {
		err = fmt.Errorf("%s is out of order, or does not belong in the answer", describe(runs[0].series))
	}
	return err
}

// checkTail holds each point at or after the horizon against the record of writes.
func (a *Answer) checkTail(s stay, times []int64, values []float64) error {
	c := a.checker
	historyStart := c.dataset.HistoryStart(s.meter, s.m.Home)
	// Slots before all that is owed or present need no look, and an open window has decades of them.
	first := historyStart
	if c.backlog != nil {
		backlogStart, _ := c.backlog.Slots()
		first = min(first, backlogStart)
	}
	if len(times) > 0 {
		first = min(first, meters.SlotOf(times[0]))
	}
	a.times, a.values = s.m.Append(a.times[:0], a.values[:0], s.series.Channel, max(s.from, a.horizonOf(s.m.Number), first), s.to)
	if len(a.times) == 0 && len(times) == 0 {
		return nil
	}
	duties, p := c.duties(s.meter, s.m, a.began), c.precision()
	for i, time := range a.times {
		duty := duties.of(meters.SlotOf(time))
		switch {
		case len(times) > 0 && times[0] < time:
			return fmt.Errorf("%s: the point at %d is repeated, out of order or made up", describe(s.series), times[0])
		case len(times) == 0 || times[0] > time:
			if duty == workload.Required {
				return fmt.Errorf("%s: the point at %d was acknowledged and is missing", describe(s.series), time)
			}
		case duty == workload.Forbidden && !c.Reused:
			return fmt.Errorf("%s: the point at %d was never sent, or was refused", describe(s.series), time)
		case p.of(values[0]) != p.of(a.values[i]):
			return fmt.Errorf("%s: the value at %d is %v, want %v", describe(s.series), time, values[0], a.values[i])
		default:
			times, values = times[1:], values[1:]
		}
	}
	if len(times) > 0 {
		return fmt.Errorf("%s: the point at %d is repeated, outside the window or made up", describe(s.series), times[0])
	}
	return nil
}
