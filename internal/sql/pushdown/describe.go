package pushdown

import (
	"fmt"
	"strings"
	"time"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/sql/algebra"
)

var opNames = [...]string{
	plan.Count: "count", plan.Min: "min", plan.Max: "max", plan.Sum: "sum", plan.Mean: "avg",
	plan.PercentileDisc: "percentile_disc", plan.PercentileCont: "percentile_cont", plan.Earliest: "earliest", plan.Newest: "newest",
	plan.First: "first", plan.Last: "last", plan.TimeOfMin: "time of min", plan.TimeOfMax: "time of max", plan.Squares: "squares",
}

// Describe gives a line for each step of a plan, for EXPLAIN.
func Describe(p *plan.Plan) []string {
	source := map[plan.Source]string{plan.Readings: "readings", plan.Latest: "latest", plan.Loads: "totals", plan.Increases: "increases"}[p.Source]
	lines := []string{source + describeSelection(&p.Select) + describeBucket(p.Bucket)}
	if p.HasAttributes() {
		lines[0] += fmt.Sprintf(", by %v", p.By) + describeWhere(p.Where)
	}
	if p.Filter.Only {
		lines = append(lines, "filter by value")
	}
	for _, g := range p.Groups {
		var by []string
		for i, name := range []string{"feeder", "meter", "channel"} {
			if g.By&(1<<i) != 0 {
				by = append(by, name)
			}
		}
		measures := algebra.Map(g.Measures, func(m plan.Measure) string { return opNames[m.Op] })
		lines = append(lines, fmt.Sprintf("group by (%s)%s for (%s)", strings.Join(by, ", "), describeBucket(g.Bucket), strings.Join(measures, ", ")))
		if len(g.Bands) > 0 {
			lines = append(lines, fmt.Sprintf("merge the buckets of %d bands", len(g.Bands)))
		}
		if len(g.Having) > 0 {
			lines = append(lines, "filter the groups")
		}
	}
	if p.Top.K > 0 {
		lines = append(lines, fmt.Sprint("top ", p.Top.K))
	}
	return lines
}

// DescribeMeters is Describe for that table.
func DescribeMeters(m algebra.Meters) string {
	return "meters" + describeSelection(&plan.Select{Meters: m.Meters, From: m.From, To: m.To}) + describeWhere(m.Where)
}

func describeWhere(where attribute.Where) (text string) {
	for _, c := range where {
		text += fmt.Sprintf(", %d of %s", len(c.Values), c.Name)
	}
	return text
}

func describeSelection(s *plan.Select) (text string) {
	list := func(what string, names []string) {
		if len(names) > 3 {
			text += fmt.Sprintf(", %d %ss", len(names), what)
		} else if len(names) > 0 {
			text += fmt.Sprintf(", %s %s", what, strings.Trim(fmt.Sprintf("%q", names), "[]"))
		}
	}
	if s.All {
		text = ", every feeder"
	}
	list("feeder", algebra.Map(s.Feeders, func(span plan.FeederSpan) string { return span.First }))
	list("meter", s.Meters)
	if len(s.Near) > 0 {
		text += " of the condition's meters"
	}
	list("channel", s.Channels)
	if s.From != keys.MinTime {
		text += ", from " + time.Unix(0, s.From).UTC().Format(time.RFC3339Nano)
	}
	if s.To != keys.MaxTime {
		text += ", before " + time.Unix(0, s.To).UTC().Format(time.RFC3339Nano)
	}
	return text
}

func describeBucket(b plan.Bucket) (text string) {
	if b.Months > 0 {
		text = fmt.Sprintf(" every %d months", b.Months)
	} else if b.Every > 0 {
		text = fmt.Sprint(" every ", b.Every)
	}
	if b.Zone != nil {
		text += " in " + b.Zone.String()
	}
	return text
}
