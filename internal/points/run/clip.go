package run

import "meterline/internal/points/keys"

// Clip cuts the runs that straddle a bound of span. The cursor must already
// leave out the series that lie outside it.
func Clip(c Cursor, span keys.Span) Cursor {
	if span.Start.Time == keys.MinTime && span.End.Time == keys.MinTime {
		return c
	}
	return &clipped{input: c, bounds: keys.All(span)}
}

type clipped struct {
	input  Cursor
	bounds keys.Selection
	points Points
	cut    Run
	err    error
}

func (c *clipped) Next() *Run {
	for r := c.input.Next(); r != nil; r = c.input.Next() {
		from, to := c.bounds.Window(r.Series)
		if from <= r.First && r.Last < to {
			return r
		}
		c.points.Reset()
		if c.err = c.points.Append(r); c.err != nil {
			break
		}
		if inside := c.points.Between(from, to); len(inside.Times) > 0 {
			c.cut = OfPoints(r.Series, inside.Times, inside.Values)
			return &c.cut
		}
	}
	return nil
}

func (c *clipped) Err() error {
	if c.err != nil {
		return c.err
	}
	return c.input.Err()
}
