package scale

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"
)

// Result is what one size of cluster showed.
type Result struct {
	Nodes, Points, Ranges, Height int
	Ready, Load, Settling         time.Duration
	// Rested is false if the wait for rest ran out, so that the idle figures include moves.
	Rested bool

	// These have a figure for each node. Messages are those sent a second, and
	// Connections are both those that it dialled and those that it accepted.
	Seats, Bytes, Partners, Memory, Threads, Messages, Connections, Cores Figures

	// These have a figure for each probe.
	StatusSeconds, Hops Figures
	StatusRight         int
}

func meanAndMax(f Figures, unit float64) string {
	if len(f) == 0 {
		return "not measured"
	}
	return fmt.Sprintf("%.1f (%.1f)", f.Mean()/unit, f.Max()/unit)
}

var rows = []struct {
	name string
	cell func(*Result) string
}{
	{"nodes", func(r *Result) string { return fmt.Sprint(r.Nodes) }},
	{"seconds until ready", func(r *Result) string { return fmt.Sprintf("%.1f", r.Ready.Seconds()) }},
	{"million points, seconds to load", func(r *Result) string { return fmt.Sprintf("%.1f, %.0f", float64(r.Points)/1e6, r.Load.Seconds()) }},
	{"seconds until rest", func(r *Result) string {
		if !r.Rested {
			return fmt.Sprintf("none in %.0f", r.Settling.Seconds())
		}
		return fmt.Sprintf("%.0f", r.Settling.Seconds())
	}},
	{"ranges, height", func(r *Result) string { return fmt.Sprintf("%d, %d", r.Ranges, r.Height) }},
	{"nodes with seats", func(r *Result) string { return fmt.Sprint(countAboveZero(r.Seats)) }},
	{"seats: mean (max)", func(r *Result) string { return meanAndMax(r.Seats, 1) }},
	{"heaviest node's bytes / mean", func(r *Result) string { return fmt.Sprintf("%.2f", r.Bytes.Max()/r.Bytes.Mean()) }},
	{"idle: resident MB", func(r *Result) string { return meanAndMax(r.Memory, 1e6) }},
	{"idle: threads", func(r *Result) string { return meanAndMax(r.Threads, 1) }},
	{"idle: partners", func(r *Result) string { return meanAndMax(r.Partners, 1) }},
	{"idle: connections", func(r *Result) string { return meanAndMax(r.Connections, 1) }},
	{"idle: messages a second", func(r *Result) string { return meanAndMax(r.Messages, 1) }},
	{"idle: CPU, ms a second", func(r *Result) string { return meanAndMax(r.Cores, 1e-3) }},
	{"status: ms", func(r *Result) string { return meanAndMax(r.StatusSeconds, 1e-3) }},
	{"status: right", func(r *Result) string { return fmt.Sprintf("%d of %d", r.StatusRight, len(r.StatusSeconds)) }},
	{"cold search: hops, mean / p99", func(r *Result) string { return fmt.Sprintf("%.1f / %.0f", r.Hops.Mean(), r.Hops.Quantile(0.99)) }},
}

func printTable(out io.Writer, results []Result) error {
	if len(results) == 0 {
		return nil
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprint(table, row.name)
		for i := range results {
			fmt.Fprint(table, "\t", row.cell(&results[i]))
		}
		fmt.Fprintln(table)
	}
	return table.Flush()
}
