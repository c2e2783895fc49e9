package client

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/caller/route"
)

// Explanation says how a query was answered.
type Explanation struct {
	Elapsed time.Duration `json:"elapsed_ns"`
	// Hops counts the steps through the tree. It is zero when the ranges were cached.
	Hops int `json:"hops"`
	// Scans counts calls for points or directory entries. Of those, Hedges raced
	// a silent keeper and Retries followed a failed call.
	Scans   int `json:"scans"`
	Hedges  int `json:"hedges"`
	Retries int `json:"retries"`
	// Points were returned, from Bytes received.
	Points int64 `json:"points"`
	Bytes  int64 `json:"bytes"`
	// Followed means that the client's own copy answered, after a read check that it shared with other queries.
	Followed bool `json:"followed,omitempty"`
	// Visits lists the first few hundred replies that were used.
	Visits []Visit `json:"visits"`
}

// Visit is one keeper's reply.
type Visit struct {
	Range string `json:"range"`
	Node  string `json:"node"`
	// Keys describes what it was asked for.
	Keys string `json:"keys"`
	// Wait runs from the call to the first part of the reply.
	Wait time.Duration `json:"wait_ns"`
}

// Explain says what the query has done so far.
func (r *Rows) Explain() Explanation {
	if s := r.relay; s != nil {
		e := s.spent
		if s.rows != nil {
			e.add(s.rows.Explain())
		}
		e.Elapsed, e.Points = cmp.Or(r.ended, s.client.now())-r.began, s.given
		return e
	}
	if r.query == nil {
		return Explanation{}
	}
	t := r.query.Trace()
	e := Explanation{Elapsed: r.ended - r.began, Hops: t.Hops, Scans: t.Scans, Hedges: t.Hedges, Retries: t.Retries, Points: t.Points, Bytes: t.Bytes, Followed: t.Followed}
	if r.driver != nil {
		e.Elapsed = r.driver.client.now() - r.began
	}
	for _, v := range t.Visits {
		e.Visits = append(e.Visits, Visit{Range: v.Range.String(), Node: v.Node, Keys: v.Asked.String(), Wait: v.Wait})
	}
	return e
}

// add counts the calls of a later read.
func (e *Explanation) add(later Explanation) {
	e.Hops, e.Scans, e.Hedges, e.Retries = e.Hops+later.Hops, e.Scans+later.Scans, e.Hedges+later.Hedges, e.Retries+later.Retries
	e.Bytes, e.Followed = e.Bytes+later.Bytes, e.Followed || later.Followed
	e.Visits = slices.Concat(e.Visits, later.Visits[:min(len(later.Visits), route.MaxVisits-len(e.Visits))])
}

// String gives a line of totals, and a line for each visit.
func (e Explanation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d points from %d bytes in %s; hops %d, scans %d, hedges %d, retries %d",
		e.Points, e.Bytes, e.Elapsed.Round(time.Microsecond), e.Hops, e.Scans, e.Hedges, e.Retries)
	if e.Followed {
		text.WriteString("\n  answered from this client's copy, after a read check")
	}
	for _, v := range e.Visits {
		fmt.Fprintf(&text, "\n  range %s on %s answered in %s: %s", v.Range, v.Node, v.Wait.Round(time.Microsecond), v.Keys)
	}
	return text.String()
}
