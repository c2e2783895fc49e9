package bench

import (
	"fmt"
	"io"
	"strings"
	"sync"

	"meterline/internal/lab/bench/report"
)

// A result is one phase of a trial.
type result struct {
	operation, form, store, pace string
	served, failed               int64
	seconds, serverSeconds       float64
	driverCores                  float64
	// size is the points of a write, the rows of an answer, or over HTTP its bytes.
	size     float64
	write    bool
	p50, p99 report.Millis
	notes    []string
}

func (r result) rate() float64 { return float64(r.served) / r.seconds }

func (t *trial) resultOf(p *report.Period, recorded *report.Report) result {
	r := result{operation: t.op.name, form: t.form, store: t.label, pace: p.Name, seconds: p.Seconds, driverCores: p.DriverCores}
	if t.batch > 0 {
		r.operation += fmt.Sprint("-", t.batch)
	}
	var extra float64
	for i, seconds := range p.Server.CPUSeconds {
		if r.serverSeconds += seconds; i >= t.store.nodes {
			extra += seconds
		}
	}
	if extra > 0 {
		r.notes = append(r.notes, fmt.Sprintf("%.0f%% of the CPU is outside the nodes", 100*extra/r.serverSeconds))
	}
	for _, row := range p.Rows {
		r.failed, r.write = row.Waits.Endless(), row.Write
		r.served = row.Waits.Count() - r.failed
		r.p50, r.p99 = row.Waits.Served().Percentile(50), row.Waits.Served().Percentile(99)
		if r.size = float64(row.Points) / float64(max(row.Unchecked, 1)); row.Write {
			r.size = float64(row.Points) / float64(max(r.served, 1))
		}
	}
	if late := recorded.Driver.Lateness.Percentile(99); float64(late) > 1000*t.config.MaxLateness.Seconds() {
		r.notes = append(r.notes, fmt.Sprintf("DRIVER LATE by %v ms at p99", late))
	}
	if dropped := recorded.Driver.Dropped; dropped > 0 {
		r.notes = append(r.notes, fmt.Sprintf("%d NOT SENT", dropped))
	}
	if len(recorded.Problems) > 0 {
		r.notes = append(r.notes, fmt.Sprintf("%.200s", recorded.Problems[0]))
	}
	return r
}

// resultPrinter has columns of fixed widths, so that each row can be shown at once.
func resultPrinter(out io.Writer) func(result) {
	const layout = "%-16s %-14s %-10s %-7s %9v %9v %9v %7v %7v %7v %6v %9v %6v %6v  %s\n"
	var heading sync.Once
	return func(r result) {
		heading.Do(func() {
			fmt.Fprintf(out, layout, "operation", "via", "store", "pace", "CPU-ms", "µs/point", "served/s", "p50-ms", "p99-ms", "served", "failed", "size", "cores", "driver", "")
		})
		var each, aPoint float64
		if r.served > 0 {
			each = 1000 * r.serverSeconds / float64(r.served)
		}
		if r.write && r.size > 0 {
			aPoint = 1000 * each / r.size
		}
		fmt.Fprintf(out, layout, r.operation, r.form, r.store, r.pace, report.Figure(each), report.Figure(aPoint), report.Figure(r.rate()), r.p50, r.p99, r.served, r.failed,
			int64(r.size), fmt.Sprintf("%.3f", r.serverSeconds/r.seconds), fmt.Sprintf("%.2f", r.driverCores), strings.Join(r.notes, "; "))
	}
}
