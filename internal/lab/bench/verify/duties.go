package verify

import (
	"time"

	"meterline/internal/lab/bench/workload"
	"meterline/internal/points/meters"
)

// duties are what a query owes each reading of one meter.
type duties struct {
	checker *Checker
	meter   int
	m       *meters.Meter
	began   time.Duration
	live    workload.Trail
	// start is that of the unbroken history.
	start meters.Slot
}

func (c *Checker) duties(meter int, m *meters.Meter, began time.Duration) duties {
	return duties{c, meter, m, began, c.live.Trail(meter, m), c.dataset.HistoryStart(meter, m.Home)}
}

func (d *duties) of(slot meters.Slot) workload.Duty {
	c := d.checker
	switch {
	case slot >= c.dataset.Epoch:
		return d.live.Duty(slot, d.began)
	case slot >= d.start:
		return workload.Required
	}
	if from, to := c.dataset.Earlier(d.meter, d.m); from <= slot && slot < to {
		return workload.Required
	}
	if c.backlog == nil {
		return workload.Forbidden
	}
	backlog := c.backlog.Trail(d.meter, d.m)
	return backlog.Duty(slot, d.began)
}
