package routetest

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

// Answer is the plain twin of a query: it filters and sorts rows, which are in key order.
func Answer(rows []Row, request read.Request) []Row {
	var answer []Row
	var key keys.Key
	for i, row := range rows {
		if key.Time = row.Time; i == 0 || row.Series != rows[i-1].Series {
			key.Series = row.Key()
		}
		inSpan := slices.ContainsFunc(request.Spans, func(span keys.Span) bool { return span.Contains(key) })
		if (inSpan || len(request.Spans) == 0) && row.Time >= request.From && row.Time < request.To &&
			listed(request.Meters, row.Meter) && listed(request.Channels, row.Channel) {
			answer = append(answer, row)
		}
	}
	if len(request.Meters) == 0 {
		return answer
	}
	answer = withoutCorrected(answer)
	slices.SortStableFunc(answer, func(a, b Row) int {
		return cmp.Or(keys.CompareIDs(a.Meter, b.Meter), strings.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time))
	})
	type reading struct {
		meter, channel string
		time           int64
		bits           uint64
	}
	seen := map[reading]bool{}
	return slices.DeleteFunc(answer, func(row Row) bool {
		r := reading{row.Meter, row.Channel, row.Time, math.Float64bits(row.Value)}
		repeat := seen[r]
		seen[r] = true
		return repeat
	})
}

// withoutCorrected drops each reading with no feeder that a feeder has too.
func withoutCorrected(rows []Row) []Row {
	type reading struct {
		meter, channel string
		time           int64
	}
	named := map[reading]bool{}
	for _, row := range rows {
		if row.Feeder != "" {
			named[reading{row.Meter, row.Channel, row.Time}] = true
		}
	}
	return slices.DeleteFunc(rows, func(row Row) bool { return row.Feeder == "" && named[reading{row.Meter, row.Channel, row.Time}] })
}

func listed(list []string, name string) bool { return len(list) == 0 || slices.Contains(list, name) }

// AppendRows appends the points of a run.
func AppendRows(rows []Row, run *read.Columns) []Row {
	for i, time := range run.Times {
		rows = append(rows, Row{keys.Series{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel}, time, run.Values[i]})
	}
	return rows
}
