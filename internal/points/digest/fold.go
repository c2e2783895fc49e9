package digest

import (
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/run"
)

// Row describes one bucket, which is never empty.
type Row struct {
	Start int64
	block.Summary
	// Estimated says that its meter's feeders overlap. Only a client can see that, so it is not sent.
	Estimated bool
}

// Folder sorts points into buckets. Set Buckets before use, and do not change them.
type Folder struct {
	Buckets *Buckets

	edges     []int64
	summaries []block.Summary
	points    run.Points
}

// Run extends a series' rows by those points of its next run with from <= time < to.
func (f *Folder) Run(rows []Row, r *run.Run, from, to int64) (_ []Row, err error) {
	first, last := max(r.First, from), min(r.Last, to-1)
	if from >= to || first > last {
		return rows, nil
	}
	if r.Hours != nil {
		if extended, ok := f.hours(rows, r, from, to); ok {
			return extended, nil
		}
	}
	if err := r.Load(); err != nil {
		return rows, err
	}
	// A sparse block may span any number of empty buckets.
	if r.Block == nil || f.Buckets.Count(first, last) > int64(r.Count()) {
		f.points.Reset()
		if err := f.points.Append(r); err != nil {
			return rows, err
		}
		inside := f.points.Between(from, to)
		return f.Points(rows, inside.Times, inside.Values), nil
	}
	edges := f.edgesAround(first, last)
	n := len(edges) - 1
	start, end := edges[0], edges[n]
	edges[0], edges[n] = max(start, from), min(end, to)
	f.summaries = append(f.summaries[:0], make([]block.Summary, n)...)
	err = r.Block.Summarize(edges, f.summaries)
	edges[0], edges[n] = start, end
	for i := range f.summaries {
		if f.summaries[i].Count > 0 {
			rows = extend(rows, edges[i], &f.summaries[i])
		}
	}
	return rows, err
}

// hours is Run for a block whose stored hours are cut by no bucket, nor by the window. It reports false for any other.
func (f *Folder) hours(rows []Row, r *run.Run, from, to int64) ([]Row, bool) {
	cuts := func(edge int64) bool { return r.First < edge && edge <= r.Last && edge%block.Hour != 0 }
	if f.Buckets.Seconds%3600 != 0 || f.Buckets.Width%block.Hour != 0 || cuts(from) || cuts(to) {
		return rows, false
	}
	edges := f.edgesAround(r.First, r.Last)
	if slices.ContainsFunc(edges, cuts) {
		return rows, false
	}
	var start int64
	f.summaries, start = r.Hours.Append(f.summaries[:0])
	for i := range f.summaries {
		at := max(start+int64(i)*block.Hour, r.First)
		for len(edges) > 2 && edges[1] <= at {
			edges = edges[1:]
		}
		if f.summaries[i].Count > 0 && from <= at && at < to {
			rows = extend(rows, edges[0], &f.summaries[i])
		}
	}
	return rows, len(f.summaries) > 0
}

// keptEdges bounds those that a Folder adds to.
const keptEdges = 1 << 12

// edgesAround returns the edges of the buckets from first's to last's. A feeder's meters mostly need the same ones, a block's worth at a time.
func (f *Folder) edgesAround(first, last int64) []int64 {
	switch e, n := f.edges, len(f.edges)-1; {
	case n > 0 && e[0] <= first && last < e[n]:
	case n > 0 && e[0] <= first && n < keptEdges && (first < e[n] || f.Buckets.Count(e[n], first) <= 1):
		f.edges = f.Buckets.appendEdges(e[:n], e[n], last)
	default:
		f.edges = f.Buckets.appendEdges(e[:0], first, last)
	}
	from, _ := slices.BinarySearch(f.edges, first+1)
	to := from
	for f.edges[to] <= last {
		to++
	}
	return f.edges[from-1 : to+1]
}

// Points extends a series' rows by its next points.
func (f *Folder) Points(rows []Row, times []int64, values []float64) []Row {
	for len(times) > 0 {
		start, end := f.Buckets.Around(times[0])
		n, _ := slices.BinarySearch(times, end)
		n = max(n, 1) // no sound time is as late as the last bucket's end
		summary := block.SummaryOf(values[:n])
		rows, times, values = extend(rows, start, &summary), times[n:], values[n:]
	}
	return rows
}

func extend(rows []Row, start int64, summary *block.Summary) []Row {
	if n := len(rows); n > 0 && rows[n-1].Start == start {
		rows[n-1].Merge(*summary)
		return rows
	}
	return append(rows, Row{Start: start, Summary: *summary})
}
