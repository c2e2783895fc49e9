package report

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

func (m Millis) String() string {
	if math.IsInf(float64(m), 1) {
		return "endless"
	}
	return Figure(float64(m))
}

// Figure prints about three significant digits, and a dash for zero.
func Figure(x float64) string {
	switch {
	case x == 0:
		return "-"
	case x >= 100:
		return fmt.Sprintf("%.0f", x)
	}
	return fmt.Sprintf("%#.3g", x)
}

// WriteTable writes the report for people.
func (r *Report) WriteTable(out io.Writer) error {
	var text bytes.Buffer
	for _, line := range r.Settings {
		fmt.Fprintln(&text, line)
	}
	fmt.Fprintln(&text, "driver:", r.Machine)
	if r.OfShards > 1 {
		fmt.Fprintf(&text, "shards: %v of %d\n", r.Shards, r.OfShards)
	}
	figures := r.Figures()
	r.writeWaits(&text)
	r.writeService(&text, figures)
	r.writeMisses(&text)
	figures.writeServer(&text)
	r.writeFollowing(&text)
	r.writeDriver(&text)
	fmt.Fprintln(&text)
	r.writeSummary(&text, figures)
	_, err := text.WriteTo(out)
	return err
}

func newTable(out io.Writer, header string) *tabwriter.Writer {
	fmt.Fprintln(out)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

func (r *Report) writeWaits(out io.Writer) {
	table := newTable(out, "period\tkind\tcount\ta second\tpoints each\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\terrors\twrong\tunchecked")
	for _, p := range r.Periods {
		for _, row := range p.Rows {
			w := row.Waits
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%.0f\t%v\t%v\t%v\t%v\t%d\t%d\t%d\n",
				p.Name, row.Kind, w.Count(), Figure(ratio(w.Count(), p.Seconds)), ratio(row.Points, w.Count()-w.Endless()),
				w.Percentile(50), w.Percentile(99), w.Percentile(99.9), w.Percentile(100), w.Endless()-row.Wrong, row.Wrong, row.Unchecked)
		}
	}
	table.Flush()
}

func (r *Report) writeService(out io.Writer, figures Figures) {
	if len(figures.Service) == 0 {
		return
	}
	table := newTable(out, "period\tqueries a second\tserved\ttheir p50 ms\tp99 ms\tp99 ms to an error\tfailed writes\tslowest write ms")
	for _, s := range figures.Service {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%v\t%v\t%v\t%d\t%v\n", s.Name, s.Offered, s.Served, s.P50, s.P99, s.FailureP99, s.FailedWrites, s.SlowestWrite)
	}
	table.Flush()
	if r.RateAlone > 0 {
		fmt.Fprintf(out, "\nThe feeder's first keepers served at most %.0f queries a second. By period, it was served at", r.RateAlone)
		for _, p := range r.Periods[1:] {
			fmt.Fprintf(out, " %.2f", p.servedOfOutage()/r.RateAlone)
		}
		fmt.Fprintln(out, " times that.")
	}
}

func (p *Period) servedOfOutage() (perSecond float64) {
	for _, row := range p.Rows {
		if strings.HasPrefix(row.Kind, "outage-") {
			perSecond += ratio(row.Waits.finite.TotalCount(), p.Seconds)
		}
	}
	return perSecond
}

func (f Figures) writeServer(out io.Writer) {
	if len(f.Periods) == 0 {
		return
	}
	table := newTable(out, "period\tserver cores\tCPU ms a query\tdisk KB a query\tM read a CPU-s\tM written a CPU-s\tbusiest/median\tmemory MB\tlargest node MB")
	for _, p := range f.Periods {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%d\t%d\n", p.Name, Figure(p.Cores), Figure(p.CPUMillisPerQuery), Figure(p.DiskBytesPerQuery/1e3),
			Figure(p.ReadPerCPUSecond/1e6), Figure(p.WrittenPerCPUSecond/1e6), Figure(p.BusiestOverMedian), p.Memory/1e6, p.LargestMemory/1e6)
	}
	table.Flush()
}

func (r *Report) writeFollowing(out io.Writer) {
	if !slices.ContainsFunc(r.Periods, func(p *Period) bool { return p.Following != Following{} }) {
		return
	}
	table := newTable(out, "period\tfeeders followed\ttheir MB\tanswers from copies\tfills\twaits in vain\tcopies lapsed")
	for _, p := range r.Periods {
		f := p.Following
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%d\t%d\n", p.Name, f.Feeders, f.Bytes/1e6, f.Answers, f.Fills, f.Detours, f.Lapses)
	}
	table.Flush()
}

// writeDriver tells a driver that fell behind from a slow store. No request waits for an
// earlier one's answer, so a slow store alone makes none begin late.
func (r *Report) writeDriver(out io.Writer) {
	if r.Driver.Lateness.Count() == 0 {
		return
	}
	table := newTable(out, "period\tdriver busy\tbegan late by p50 ms\tp99 ms\tthe waits are")
	for _, p := range r.Periods {
		if p.Lateness == nil {
			continue
		}
		late, whose := p.Lateness.Percentile(99), "the store's"
		switch {
		case p.DriverBusy > maxBusy:
			whose = "partly the driver's: its cores were full"
		case late > r.Driver.MaxLateness:
			whose = "partly the driver's: it fell behind"
		}
		fmt.Fprintf(table, "%s\t%.0f%%\t%v\t%v\t%s\n", p.Name, 100*p.DriverBusy, p.Lateness.Percentile(50), late, whose)
	}
	table.Flush()
}

func (r *Report) writeSummary(out io.Writer, figures Figures) {
	if l := r.Load; l.Points > 0 {
		fmt.Fprintf(out, "history: %d points in %.1f s (%s M a second), %d retries\n", l.Points, l.Seconds, Figure(ratio(l.Points, l.Seconds)/1e6), l.Retries)
	}
	if s := r.Storage; s != nil && figures.BytesPerPoint+figures.DiskBytesPerPoint > 0 {
		fmt.Fprintf(out, "bytes a point a copy: %s by the store's count, %s of disk with logs", Figure(figures.BytesPerPoint), Figure(figures.DiskBytesPerPoint))
		if s.Ranges > 0 {
			fmt.Fprintf(out, "; %d ranges", s.Ranges)
		}
		fmt.Fprintln(out)
	}
	fmt.Fprintf(out, "driver: %.1f CPU-seconds", r.Driver.CPUSeconds)
	if late := r.Driver.Lateness; late.Count() > 0 {
		fmt.Fprintf(out, "; late by %v ms at p50, %v at p99, %v at most", late.Percentile(50), late.Percentile(99), late.Percentile(100))
	}
	fmt.Fprintln(out)
	for _, event := range r.Events {
		fmt.Fprintf(out, "at %.1f s: %s\n", event.Second, event.What)
	}
	if a := r.Audit; a != nil {
		fmt.Fprintf(out, "final check: %d points in %d queries, %d wrong, %d unanswered\n", a.Points, a.Queries, a.Wrong, a.Unanswered)
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(out, problem)
	}
	if reason := r.Void(); reason != "" {
		fmt.Fprintln(out, "VOID:", reason)
	}
}
