package run

import (
	"bytes"
	"slices"

	"meterline/internal/points/keys"
)

// Except leaves out the points that any of some selections select. A run that holds none passes through untouched.
func Except(c Cursor, hidden []*keys.Selection) Cursor {
	if len(hidden) == 0 {
		return c
	}
	return &excepted{input: c, later: slices.SortedFunc(slices.Values(hidden), func(a, b *keys.Selection) int { return a.Span.Start.Compare(b.Span.Start) })}
}

type excepted struct {
	input Cursor
	// hidden are the selections that reach series, and later those that begin after it, in order. There may be thousands.
	hidden, later []*keys.Selection

	series  []byte
	windows []window // hidden in series

	points Points
	cut    Run
	err    error
}

// window is the times from <= t < to.
type window struct{ from, to int64 }

func (c *excepted) Next() *Run {
	for r := c.input.Next(); r != nil; r = c.input.Next() {
		if !bytes.Equal(r.Series, c.series) {
			c.series, c.windows = append(c.series[:0], r.Series...), c.windows[:0]
			for ; len(c.later) > 0 && c.later[0].Span.Start.Series <= string(r.Series); c.later = c.later[1:] {
				c.hidden = append(c.hidden, c.later[0])
			}
			c.hidden = slices.DeleteFunc(c.hidden, func(sel *keys.Selection) bool { return sel.Span.End.Series < string(r.Series) })
			for _, sel := range c.hidden {
				if from, to := sel.Window(r.Series); from < to {
					c.windows = append(c.windows, window{from, to})
				}
			}
		}
		if !slices.ContainsFunc(c.windows, func(w window) bool { return w.from <= r.Last && r.First < w.to }) {
			return r
		}
		if slices.ContainsFunc(c.windows, func(w window) bool { return w.from <= r.First && r.Last < w.to }) {
			continue
		}
		c.points.Reset()
		if c.err = c.points.Append(r); c.err != nil {
			break
		}
		p := &c.points
		for _, w := range c.windows {
			lo, _ := slices.BinarySearch(p.Times, w.from)
			hi, _ := slices.BinarySearch(p.Times, w.to)
			p.Times, p.Values = slices.Delete(p.Times, lo, hi), slices.Delete(p.Values, lo, hi)
		}
		if len(p.Times) > 0 {
			c.cut = OfPoints(r.Series, p.Times, p.Values)
			return &c.cut
		}
	}
	return nil
}

func (c *excepted) Err() error {
	if c.err != nil {
		return c.err
	}
	return c.input.Err()
}
