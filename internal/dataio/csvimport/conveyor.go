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

type crate struct {
	points []linePoint
	err    error
}

type linePoint struct {
	line   int
	series keys.Series
	time   int64
	value  float64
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
				err = receive(p.line, p.series, p.time, p.value)
			}
			next.points, next.err = next.points[:0], err
			c.empty <- next
		}
	}()
	return c
}

// add may return the error of an earlier point.
func (c *conveyor) add(line int, series keys.Series, at int64, value float64) error {
	if c.filling.points = append(c.filling.points, linePoint{line, series, at, value}); len(c.filling.points) == cratePoints {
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
