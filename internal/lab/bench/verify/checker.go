package verify

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// Options loosen the check.
type Options struct {
	// Lenient is for a peer: blocks may come in any order, live points may come
	// twice or up to VisibleWithin late, and values count to three decimals.
	Lenient bool
	// Reused means that an earlier run may have written readings that this one has not.
	Reused bool
}

// VisibleWithin is how long a lenient check gives an acknowledged point to show.
const VisibleWithin = 15 * time.Second

func (o Options) precision() precision { return precision(o.Lenient) }

// Checker knows what every answer must hold. It is safe for concurrent use.
type Checker struct {
	Options
	dataset       *workload.Dataset
	live, backlog *workload.Feed
	clock         func() time.Duration
	// channels are in the order of their names, as answers are.
	channels []meters.Channel
	rosters  []atomic.Pointer[roster]
	answers  sync.Pool

	// These spare the big queries from generating their points again. They are fixed after New.
	hourly    map[int]*hourlyTotals
	pastHours map[workload.Query][]run
}

// New makes a checker, and the checksums that it keeps. Backlog may be nil. The
// clock is the one by which the feeds' acknowledgements are timed.
func New(d *workload.Dataset, live, backlog *workload.Feed, clock func() time.Duration, options Options) *Checker {
	c := &Checker{
		Options: options, dataset: d, live: live, backlog: backlog, clock: clock,
		rosters: make([]atomic.Pointer[roster], d.Fleet.Feeders()),
	}
	c.answers.New = func() any { return new(Answer) }
	for channel := range meters.Channel(d.Channels) {
		c.channels = append(c.channels, channel)
	}
	slices.SortFunc(c.channels, func(x, y meters.Channel) int { return strings.Compare(x.String(), y.String()) })
	c.hourly = tabulate(d.LongAsked(), c.totalHourly)
	c.pastHours = tabulate(d.PastHourQueries(), c.expectPastHour)
	return c
}

// Begin must be called just before a query is sent. The answer must be released.
func (c *Checker) Begin(q workload.Query) *Answer {
	a := c.answers.Get().(*Answer)
	*a = Answer{
		checker: c, query: q, horizon: c.horizon(q),
		runs: a.runs[:0], tailTimes: a.tailTimes[:0], tailValues: a.tailValues[:0], times: a.times, values: a.values,
	}
	if q.ByFeeder && c.dataset.Shards > 1 && a.horizon > c.dataset.Epoch {
		a.guests = c.roster(q.Index).guests
	}
	// The clock is read after the horizon, so all that is settled came before the query.
	a.began = c.clock()
	if c.Lenient {
		a.began -= VisibleWithin
	}
	return a
}

// Release recycles the answer.
func (a *Answer) Release() { a.checker.answers.Put(a) }

// horizon returns a slot before which the query's points are beyond doubt.
func (c *Checker) horizon(q workload.Query) meters.Slot {
	if c.backlog != nil && q.ByFeeder {
		if from, to := c.backlog.Slots(); q.From < to && c.Reused {
			return max(q.From, c.dataset.EarlierEnd())
		} else if q.From < to {
			return from
		}
	}
	home := q.Index
	if !q.ByFeeder {
		home = c.dataset.Fleet.Meter(q.Index).Home
	}
	if c.Lenient || !c.live.Covers(home) {
		return c.dataset.Epoch
	}
	return c.live.Settled()
}

// roster lists the meters that were ever on a feeder, in the order of their numbers.
type roster struct {
	meters []int32
	// guests are those that another shard writes under this feeder in live slots.
	guests []uint32
}

func (c *Checker) roster(feeder int) *roster {
	if r := c.rosters[feeder].Load(); r != nil {
		return r
	}
	type entry struct {
		number uint32
		meter  int32
	}
	var entries []entry
	r := &roster{}
	for meter, end := c.dataset.Fleet.Nearby(feeder); meter < end; meter++ {
		m := c.dataset.Fleet.Meter(meter)
		if m.Home != feeder && m.Former != feeder {
			continue
		}
		entries = append(entries, entry{m.Number, int32(meter)})
		if !c.dataset.Owns(m.Home) && m.Moved > c.dataset.Epoch {
			r.guests = append(r.guests, m.Number)
		}
	}
	slices.SortFunc(entries, func(x, y entry) int { return cmp.Compare(x.number, y.number) })
	r.meters = make([]int32, len(entries))
	for i, e := range entries {
		r.meters[i] = e.meter
	}
	c.rosters[feeder].Store(r)
	return r
}
