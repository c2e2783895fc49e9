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
	// SumsOnly says that only Count and Sum will be read.
	SumsOnly bool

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
	count := r.Count()
	if r.Block == nil || f.Buckets.Count(first, last) > int64(count) {
		inside, err := f.decode(r, from, to)
		return f.Points(rows, inside.Times, inside.Values), err
	}
	edges := f.Buckets.appendEdges(f.edges[:0], first, last)
	if f.edges = edges; f.SumsOnly && len(edges) > 2 && count < shortBucket*len(edges) {
		inside, err := f.decode(r, from, to)
		return addSums(rows, edges, inside.Times, inside.Values), err
	}
	n, start := len(edges)-1, edges[0]
	edges[0], edges[n] = max(start, from), min(edges[n], to)
	f.summaries = append(f.summaries[:0], make([]block.Summary, n)...)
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

func (f *Folder) decode(r *run.Run, from, to int64) (run.Points, error) {
	f.points.Reset()
	if err := f.points.Append(r); err != nil {
		return run.Points{}, err
	}
	return f.points.Between(from, to), nil
}

// shortBucket is the count of points below which adding floats beats Summarize.
const shortBucket = 48

// addSums is for points that lie between the first edge and the last.
func addSums(rows []Row, edges, times []int64, values []float64) []Row {
	values = values[:len(times)]
	for bucket, i := 1, 0; bucket < len(edges); bucket++ {
		start, end, from, sum := edges[bucket-1], edges[bucket], i, 0.0
		for ; i < len(times) && times[i] < end; i++ {
			sum += values[i]
		}
		if i == from {
			continue
		}
		if len(rows) == 0 || rows[len(rows)-1].Start != start {
			rows = append(rows, Row{})
		}
		row := &rows[len(rows)-1]
		row.Start, row.Count, row.Sum = start, row.Count+i-from, row.Sum+sum
	}
	return rows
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
