package query

import (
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
	// Scans counts all calls for points, digests, directory entries or settings. Of those, Hedges raced
	// a silent keeper and Retries followed a failed call.
	Scans   int `json:"scans"`
	Hedges  int `json:"hedges"`
	Retries int `json:"retries"`
	// Pins counts the calls that pinned its ranges, if it was long or met a delete.
	Pins int `json:"pins,omitempty"`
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
	// For and Keys describe what it was asked for.
	For  string `json:"for"`
	Keys string `json:"keys"`
	// Wait runs from the call to the first part of the reply.
	Wait time.Duration `json:"wait_ns"`
}

func explain(t route.Trace) Explanation {
	e := Explanation{Hops: t.Hops, Scans: t.Scans, Hedges: t.Hedges, Retries: t.Retries, Pins: t.Pins, Points: t.Points, Bytes: t.Bytes, Followed: t.Followed}
	for _, v := range t.Visits {
		e.Visits = append(e.Visits, Visit{Range: v.Range.String(), Node: v.Node, For: v.For.String(), Keys: v.Asked.String(), Wait: v.Wait})
	}
	return e
}

// Add counts the calls of a later read.
func (e *Explanation) Add(later Explanation) {
	e.Hops, e.Scans, e.Hedges, e.Retries = e.Hops+later.Hops, e.Scans+later.Scans, e.Hedges+later.Hedges, e.Retries+later.Retries
	e.Pins, e.Bytes, e.Followed = e.Pins+later.Pins, e.Bytes+later.Bytes, e.Followed || later.Followed
	e.Visits = slices.Concat(e.Visits, later.Visits[:min(len(later.Visits), route.MaxVisits-len(e.Visits))])
}

// String gives a line of totals, and a line for each visit.
func (e Explanation) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d points from %d bytes in %s; hops %d, scans %d, hedges %d, retries %d",
		e.Points, e.Bytes, e.Elapsed.Round(time.Microsecond), e.Hops, e.Scans, e.Hedges, e.Retries)
	if e.Pins > 0 {
		fmt.Fprintf(&text, "\n  answered from pins, which took %d calls", e.Pins)
	}
	if e.Followed {
		text.WriteString("\n  answered from this client's copy, after a read check")
	}
	for _, v := range e.Visits {
		fmt.Fprintf(&text, "\n  range %s on %s answered in %s: %s, for %s", v.Range, v.Node, v.Wait.Round(time.Microsecond), v.Keys, v.For)
	}
	if len(e.Visits) == route.MaxVisits {
		fmt.Fprintf(&text, "\n  only the first %d replies are listed", route.MaxVisits)
	}
	return text.String()
}
