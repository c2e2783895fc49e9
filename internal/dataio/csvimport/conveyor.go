package csvimport

import "meterline/internal/points/keys"

const crates, cratePoints = 8, 4096

// conveyor passes points to a second goroutine, since checking and saving them takes nearly as long as parsing does.
type conveyor struct {
	filling     *crate
	empty, full chan *crate
	// err is the receiver's first, after which it is given no more.
	err error
}

// A crate has a series' names once for all its points in a row.
type crate struct {
	series []keys.Series
	points []linePoint
	err    error
}

type linePoint struct {
	line, series int
	time         int64
	value        float64
}

func newConveyor(receive lineSink) *conveyor {
	c := &conveyor{filling: new(crate), empty: make(chan *crate, crates), full: make(chan *crate, crates)}
	for range crates - 1 {
		c.empty <- new(crate)
	}
	go func() {
		var err error
		for next := range c.full {
			for points := next.points; len(points) > 0 && err == nil; points = points[1:] {
				p := &points[0]
				err = receive(p.line, &next.series[p.series], p.time, p.value)
			}
			next.series, next.points, next.err = next.series[:0], next.points[:0], err
			c.empty <- next
		}
	}()
	return c
}

// add may return the error of an earlier point.
func (c *conveyor) add(line int, series *keys.Series, at int64, value float64) error {
	f := c.filling
	if n := len(f.series); n == 0 || series.Meter != f.series[n-1].Meter || series.Channel != f.series[n-1].Channel || series.Feeder != f.series[n-1].Feeder {
		f.series = append(f.series, *series)
	}
	if f.points = append(f.points, linePoint{line, len(f.series) - 1, at, value}); len(f.points) == cratePoints {
		c.pass()
	}
	return c.err
}

func (c *conveyor) pass() {
	c.full <- c.filling
	c.filling = <-c.empty
	c.err = c.filling.err
}

// drain returns once the receiver has had every point.
func (c *conveyor) drain() error {
	for range crates {
		c.pass()
	}
	return c.err
}

// end drains it for the last time.
func (c *conveyor) end() error {
	defer close(c.full)
	return c.drain()
}
