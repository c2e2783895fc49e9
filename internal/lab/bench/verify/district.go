package verify

import (
	"cmp"
	"fmt"

	"meterline/internal/lab/bench/workload"
)

// Gathered is an answer that can be checked.
type Gathered interface {
	workload.Sink
	Points() int64
	Check() error
	Release()
}

// Gather is Begin for a query that may have several feeders.
func (c *Checker) Gather(q workload.Query) Gathered {
	if q.More == 0 {
		return c.Begin(q)
	}
	d := new(district)
	for _, one := range q.Feeders() {
		d.feeders = append(d.feeders, c.Begin(one))
	}
	return d
}

// district has an Answer for each feeder, of which those before at have been passed.
type district struct {
	feeders []*Answer
	at      int
	stray   error
}

func (d *district) Add(series workload.Series, times []int64, values []float64) {
	for d.at < len(d.feeders) && d.feeders[d.at].query.ID != series.Feeder {
		d.at++
	}
	if d.at < len(d.feeders) {
		d.feeders[d.at].Add(series, times, values)
	} else if d.stray == nil {
		d.stray = fmt.Errorf("%s is out of order, or does not belong in the answer", describe(series))
	}
}

func (d *district) Points() (points int64) {
	for _, a := range d.feeders {
		points += a.Points()
	}
	return points
}

func (d *district) Check() error {
	err := d.stray
	for _, a := range d.feeders {
		err = cmp.Or(err, a.Check())
	}
	return err
}

func (d *district) Release() {
	for _, a := range d.feeders {
		a.Release()
	}
}
