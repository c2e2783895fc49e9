package digest

import (
	"slices"

	"meterline/internal/block"
	"meterline/internal/store/run"
)

// Row describes one bucket, which is never empty.
type Row struct {
	Start int64
	block.Summary
}

// Mean is the same sum over the same count wherever it is taken.
func (r *Row) Mean() float64 { return r.Sum / float64(r.Count) }

// Folder sorts points into buckets. Set Buckets before use.
type Folder struct {
	Buckets *Buckets

	edges     []int64
	summaries []block.Summary
	points    run.Points
}

// Run extends a series' rows by those points of its next run with from <= time < to.
func (f *Folder) Run(rows []Row, r *run.Run, from, to int64) ([]Row, error) {
	first, last := max(r.First, from), min(r.Last, to-1)
	if from >= to || first > last {
		return rows, nil
	}
	// A sparse block may span any number of empty buckets.
	if r.Block == nil || f.Buckets.Count(first, last) > int64(r.Block.Count()) {
		f.points.Reset()
		err := f.points.Append(r)
		inside := f.points.Between(from, to)
		return f.Points(rows, inside.Times, inside.Values), err
	}
	edges := f.Buckets.appendEdges(f.edges[:0], first, last)
	n, start := len(edges)-1, edges[0]
	edges[0], edges[n] = max(start, from), min(edges[n], to)
	f.edges, f.summaries = edges, append(f.summaries[:0], make([]block.Summary, n)...)
	if err := r.Block.Summarize(edges, f.summaries); err != nil {
		return rows, err
	}
	edges[0] = start
	for i := range f.summaries {
		if f.summaries[i].Count > 0 {
			rows = extend(rows, edges[i], &f.summaries[i])
		}
	}
	return rows, nil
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
	return append(rows, Row{start, *summary})
}
