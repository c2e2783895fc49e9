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
			next.reset()
			next.err = err
			c.empty <- next
		}
	}()
	return c
}

func (c *crate) add(line int, series *keys.Series, at int64, value float64) {
	if n := len(c.series); n == 0 || series.Meter != c.series[n-1].Meter || series.Channel != c.series[n-1].Channel || series.Feeder != c.series[n-1].Feeder {
		c.series = append(c.series, *series)
	}
	c.points = append(c.points, linePoint{line, len(c.series) - 1, at, value})
}

func (c *crate) reset() { c.series, c.points = c.series[:0], c.points[:0] }

// add may return the error of an earlier point.
func (c *conveyor) add(line int, series *keys.Series, at int64, value float64) error {
	if c.filling.add(line, series, at, value); len(c.filling.points) == cratePoints {
		c.pass()
	}
	return c.err
}

// addAll is add for the points of another crate, which it leaves empty.
func (c *conveyor) addAll(other *crate) error {
	c.pass()
	*c.filling, *other = *other, *c.filling
	c.pass()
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
