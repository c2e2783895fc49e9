package execute

import (
	"fmt"
	"strings"
	"time"

	"meterline/internal/sql/algebra"
	"meterline/internal/sql/pushdown"
)

// Explain says, in order, what the cluster does for a query and what is left to the gateway. With analyze it runs it too.
func (r *Run) Explain(q *algebra.Query, analyze bool) []string {
	began := time.Now()
	r.statement = q
	q = r.prepare(q)
	lines := r.describe(q)
	for _, line := range lines {
		r.Env.Budget.Hold(len(line))
	}
	if !analyze {
		return lines
	}
	count := 0
	for b := range r.open(q, demand{used: everyColumn}).batches {
		count += b.Len
	}
	return append(lines, fmt.Sprintf("Received: %d bytes in %d calls", r.read.Bytes, r.read.Scans),
		fmt.Sprintf("Rows: %d", count), fmt.Sprintf("Execution Time: %.3f ms", time.Since(began).Seconds()*1000))
}

func (r *Run) describe(q *algebra.Query) (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, "Gateway: "+fmt.Sprintf(format, args...)) }
	nest := func(what string, parts ...*algebra.Query) {
		say("%s", what)
		for _, part := range parts {
			for i, line := range r.describe(part) {
				lines = append(lines, [...]string{"  -> ", "     "}[min(i, 1)]+line)
			}
		}
	}
	list := func(all []*expr) string { return "(" + strings.Join(algebra.Map(all, (*expr).String), ", ") + ")" }
	switch source := q.Source.(type) {
	case algebra.Remote:
		lines = algebra.Map(pushdown.Describe(source.Plan), func(line string) string { return "Keepers: " + line })
	case algebra.Meters:
		lines = []string{"Keepers: " + pushdown.DescribeMeters(source)}
	case algebra.Join:
		j, how := r.joining(source), "hold the first, and read the second"
		if j.ofMeters != nil {
			how = "take the first in lots, and read the second for their meters"
		}
		nest(fmt.Sprintf("join where %s = %s and %s: %s", list(j.held.keys), list(j.passing.keys), source.On, how), j.held.query, j.passing.query)
	case algebra.Common:
		nest("read once, and hold for each use", source.Query)
	case algebra.Append:
		nest("append", source...)
	default:
		say("rows that need no keeper")
	}
	for _, step := range q.Steps {
		switch step := step.(type) {
		case algebra.Filter:
			say("filter %s", step.Condition)
		case algebra.Project:
			say("compute %s", list(step))
		case algebra.Group:
			say("group by %s for %s", list(step.Keys), list(step.Aggregates))
		case algebra.Number:
			say("window %s", step.Window)
		case algebra.Sort:
			say("sort by columns %v", algebra.Map(step, func(key algebra.SortKey) int { return key.Index + 1 }))
		case algebra.Unique:
			say("keep the first of each kind")
		case algebra.Limit:
			say("limit %s offset %s", step.Count, step.Offset)
		}
	}
	return lines
}
