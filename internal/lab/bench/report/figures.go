package report

import "slices"

// Figures are the ratios that follow from a report. Zero means unknown.
type Figures struct {
	Periods []PeriodFigures `json:"periods"`
	Service []Service       `json:"service"`
	// BytesPerPoint is for one copy, by the store's own count. DiskBytesPerPoint
	// is all files, logs too, over the number of copies.
	BytesPerPoint     float64 `json:"bytes_per_point_per_copy"`
	DiskBytesPerPoint float64 `json:"disk_bytes_per_point_per_copy"`
}

// PeriodFigures set a period's work against all the CPU that the servers used in it.
type PeriodFigures struct {
	Name                string  `json:"name"`
	Cores               float64 `json:"server_cores"`
	ReadPerCPUSecond    float64 `json:"points_read_per_cpu_second"`
	WrittenPerCPUSecond float64 `json:"points_written_per_cpu_second"`
	CPUMillisPerQuery   float64 `json:"cpu_ms_per_query"`
	DiskBytesPerQuery   float64 `json:"disk_bytes_per_query"`
	BusiestOverMedian   float64 `json:"busiest_over_median_cpu"`
	Memory              int64   `json:"memory_bytes"`
	LargestMemory       int64   `json:"largest_node_memory_bytes"`
}

// Service sums up a period's queries of all kinds. Offered and Served are a second.
type Service struct {
	Name    string  `json:"name"`
	Offered float64 `json:"offered"`
	Served  float64 `json:"served"`
	// P50 and P99 are of the queries that were served, and FailureP99 of the others.
	P50          Millis `json:"served_p50_ms"`
	P99          Millis `json:"served_p99_ms"`
	FailureP99   Millis `json:"failure_p99_ms"`
	FailedWrites int64  `json:"failed_writes"`
	SlowestWrite Millis `json:"slowest_write_ms"`
}

func (p *Period) service() Service {
	s, served, failed := Service{Name: p.Name}, newWaits(3), newWaits(2)
	for _, row := range p.Rows {
		if row.Write {
			s.FailedWrites, s.SlowestWrite = s.FailedWrites+row.Waits.Endless(), max(s.SlowestWrite, row.Waits.Percentile(100))
			continue
		}
		s.Offered += ratio(row.Waits.Count(), p.Seconds)
		served.finite.Merge(row.Waits.finite)
		if row.Failures != nil {
			failed.merge(*row.Failures)
		}
	}
	s.Served, s.P50, s.P99, s.FailureP99 = ratio(served.Count(), p.Seconds), served.Percentile(50), served.Percentile(99), failed.Percentile(99)
	return s
}

func ratio[A, B int | int64 | float64](a A, b B) float64 {
	if b == 0 {
		return 0
	}
	return float64(a) / float64(b)
}

func sum[T int64 | float64](values []T) (total T) {
	for _, v := range values {
		total += v
	}
	return total
}

// Figures derives the ratios. One shard's report has none, since the servers also worked for the others.
func (r *Report) Figures() (f Figures) {
	if len(r.Shards) < r.OfShards {
		return f
	}
	if s := r.Storage; s != nil {
		f.BytesPerPoint = ratio(s.CopyBytes, r.PointsWritten)
		f.DiskBytesPerPoint = ratio(s.DiskBytes, r.PointsWritten*int64(s.Copies))
	}
	for _, p := range r.Periods {
		f.Service = append(f.Service, p.service())
		if p.Server == nil || len(p.Server.CPUSeconds) == 0 || len(p.Server.PeakMemory) == 0 {
			continue
		}
		var queries, read, written int64
		for _, row := range p.Rows {
			if row.Write {
				written += row.Points
			} else {
				queries, read = queries+row.Waits.Count()-row.Waits.Endless(), read+row.Points
			}
		}
		nodes := slices.Sorted(slices.Values(p.Server.CPUSeconds))
		cpu, median := sum(nodes), (nodes[(len(nodes)-1)/2]+nodes[len(nodes)/2])/2
		f.Periods = append(f.Periods, PeriodFigures{
			Name: p.Name, Cores: ratio(cpu, p.Seconds), CPUMillisPerQuery: ratio(1000*cpu, queries),
			ReadPerCPUSecond: ratio(read, cpu), WrittenPerCPUSecond: ratio(written, cpu),
			DiskBytesPerQuery: ratio(sum(p.Server.DiskBytes), queries),
			BusiestOverMedian: ratio(nodes[len(nodes)-1], median),
			Memory:            sum(p.Server.PeakMemory), LargestMemory: slices.Max(p.Server.PeakMemory),
		})
	}
	return f
}
