package query

import (
	"context"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

// Filing is for a reader of all points that mends refilings by itself.
type Filing struct{ noted *filing }

// NoteFiling comes before the first read. With ids per feeder, the empty one counts as any other.
func NoteFiling(ctx context.Context, host Host, perFeeder bool) (Filing, error) {
	noted, err := (&run{host: host, ctx: ctx}).noteFiling(&read.Request{From: keys.MinTime, To: keys.MaxTime}, keys.Spans{allPoints})
	noted.sparesUnnamed = !perFeeder
	return Filing{noted}, err
}

// PerFeeder is what it was noted with.
func (f Filing) PerFeeder() bool { return !f.noted.sparesUnnamed }

// Since covers what has been deleted, and what has been written, since it was noted.
func (f Filing) Since() (removed, written []keys.Selection, err error) {
	c, err := f.noted.since()
	return c.removed, c.written, err
}
