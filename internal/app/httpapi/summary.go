package httpapi

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strconv"

	"meterline/client"
	"meterline/internal/base/flow"
	"meterline/internal/dataio/export"
	"meterline/internal/dataio/params"
)

// totalOverhead is a total's memory at worst: its rows, and the meters that it remembers.
const totalOverhead = 64 << 20

func (a *API) summary(rawQuery string, meters []string) (plan, error) {
	query, format, err := parseSummary(rawQuery, meters)
	p := plan{format: format, class: max(classOf(&query.Query), flow.Scan), query: &query.Query}
	if query.AddsMeters() || query.Increase {
		p.overhead = totalOverhead
	}
	p.write = probeText(query.Partial, func(ctx context.Context, out io.Writer, format export.Format, partial bool, first firstGaps) (int64, error) {
		query.Partial = partial
		return export.CopySummaries(out, format, &query, summariesMissing{a.config.Client.Summarize(ctx, query), first})
	})
	return p, err
}

func parseSummary(rawQuery string, meters []string) (q client.SummaryQuery, format export.Format, err error) {
	form, err := parseForm(rawQuery, append([]string{"where", "by"}, listParameters...), "all", "from", "to", "last", "every", "tz", "total", "by_feeder", "increase", "format", "partial")
	if err != nil {
		return q, "", err
	}
	format, formatErr := form.format(export.CSV, export.JSON, export.Arrow, export.PlainArrow)
	points, queryErr := form.query(meters)
	summary := params.Summary{Every: form.Get("every"), By: form.Values["by"]}
	flagErr := form.flags(map[string]*bool{"total": &summary.Total, "by_feeder": &summary.ByFeeder, "increase": &summary.Increase})
	if err = cmp.Or(formatErr, queryErr, flagErr); err != nil {
		return q, "", err
	}
	zone, _ := form.selection().Location() // checked with the query
	q, err = summary.Query(points, zone)
	return q, format, err
}

func (a *API) list(level client.Level) planner {
	return func(rawQuery string, _ []string) (plan, error) {
		query, format, err := parseList(rawQuery, level)
		return plan{format: format, class: flow.Scan, write: probeText(query.Partial, func(ctx context.Context, out io.Writer, format export.Format, partial bool, first firstGaps) (int64, error) {
			query.Partial = partial
			return export.CopyNames(out, format, level, namesMissing{a.config.Client.List(ctx, query), first})
		})}, err
	}
}

func parseList(rawQuery string, level client.Level) (q client.ListQuery, format export.Format, err error) {
	form, err := parseForm(rawQuery, []string{"meter", "feeder"}, "limit", "format", "partial")
	if err != nil {
		return q, "", err
	}
	limit, err := strconv.Atoi(cmp.Or(form.Get("limit"), "0"))
	if err != nil {
		return q, "", fmt.Errorf("limit: %.32q is not a whole number", form.Get("limit"))
	}
	format, formatErr := form.format(export.CSV, export.JSON)
	q, err = form.selection().List(level, limit)
	flagErr := form.flags(map[string]*bool{"partial": &q.Partial})
	return q, format, cmp.Or(formatErr, flagErr, err)
}
