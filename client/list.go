package client

import (
	"context"
	"errors"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/plan"
)

// Level says what a listing names.
type Level string

// The levels. Each name includes the levels above it, so a meter comes once for
// each feeder that it has been on.
const (
	Feeders  Level = "feeders"
	Meters   Level = "meters"
	Channels Level = "channels"
)

var levelSources = map[Level]plan.Source{Feeders: plan.FeederNames, Meters: plan.MeterNames, Channels: plan.ChannelNames}

// ListQuery asks which feeders, meters or channels have points.
type ListQuery struct {
	Level Level
	// Meters and Feeders narrow the listing. With neither, it covers the cluster.
	// It is sorted by feeder, meter and channel, or with Meters by meter first.
	Meters  []string
	Feeders []FeederSpan
	// Limit, unless zero, ends the listing after so many names.
	Limit   int
	Partial bool
}

// Validate returns the ErrInvalid that running the query would, if any.
func (q ListQuery) Validate() error {
	switch {
	case levelSources[q.Level] == 0:
		return route.Invalid(errors.New("a listing is of feeders, meters or channels"))
	case q.Level == Feeders && len(q.Meters) > 0:
		return route.Invalid(errors.New("to see a meter's feeders, list meters"))
	case q.Limit < 0:
		return route.Invalid(errors.New("the limit is negative"))
	}
	return query.Check(q.plan())
}

func (q *ListQuery) plan() *plan.Plan {
	of := Query{Meters: q.Meters, Feeders: q.Feeders, All: len(q.Meters)+len(q.Feeders) == 0, Partial: q.Partial}
	return &plan.Plan{Select: of.selection(), Source: levelSources[q.Level], Enough: q.Limit}
}

// Name is one line of a listing. The fields below the listing's level are empty.
type Name struct {
	Feeder, Meter, Channel string
}

// Names streams a listing, and is for one goroutine at a time.
type Names struct {
	rows         *Answer
	name         Name
	given, limit int
}

// List starts a listing, which has every name with a point that was acknowledged
// before the call. Close it, or read it to the end.
func (c *Client) List(ctx context.Context, q ListQuery) *Names {
	if err := q.Validate(); err != nil {
		return &Names{rows: query.Failed(err)}
	}
	return &Names{rows: c.Run(ctx, q.plan()), limit: q.Limit}
}

// Next moves to the next name. After it returns false, check Err.
func (n *Names) Next() bool {
	if n.limit > 0 && n.given == n.limit {
		n.rows.End()
	}
	if !n.rows.Next() {
		return false
	}
	n.name, n.given = Name(n.rows.Digested().Series), n.given+1
	return true
}

// Name returns the current name.
func (n *Names) Name() Name { return n.name }

// Err is as for Rows.
func (n *Names) Err() error { return n.rows.Err() }

// Close ends the listing early. It may be repeated, and is not an error.
func (n *Names) Close() { n.rows.Close() }

// Explain says what the listing has done so far.
func (n *Names) Explain() Explanation { return n.rows.Explain() }
