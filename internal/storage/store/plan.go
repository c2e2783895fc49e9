package store

import (
	"cmp"
	"slices"
)

const (
	// While a window is still being written, its layers merge once there are
	// about busyFanIn of one size, so that a point is rewritten only a few times.
	busyFanIn = 8
	maxRows   = 4 * busyFanIn
	// Afterwards, newer layers merge into an older one of up to settledRatio
	// times their size. That bounds both the space that repeated points take
	// and what a few corrections can cause to be rewritten.
	settledRatio = 32
	// bulkPoints a series tells a load of readings from late ones and corrections.
	bulkPoints = 16

	// Scans pay for layers that remain unmerged: by the points they decode, and
	// seekWaste for each layer. Once they have paid as much as a merge would
	// cost, it is made. Both are in units of one point decoded and encoded again.
	seekWaste          = 64
	mergeCost          = 1 << 18
	mergeBytesPerPoint = 2
)

// group is file layers whose windows overlap, in order of precedence. No other layer overlaps them in time.
type group struct {
	window
	layers []*layer
}

// plan returns the layers of v that most need merging in a lane, in order, or nil.
func (s *Store) plan(v *view, which Lane) []*layer {
	if v.behindBarrier() {
		return nil
	}
	e := s.engine
	l, due, fileBytes := s.layout(v.clock), s.deletionsDue(v), e.options.FileBytes
	forced := func(l *layer) bool { return e.mustRewrite(v, l, due) }
	var best []*layer
	var bestErases, anyDue bool
	consider := func(g group, inputs []*layer) {
		// Two merges in one window could change the order of its layers, but a file that is only made again keeps its place.
		if e.isLong(inputs) || e.isMerging(g.layers) {
			if at := slices.IndexFunc(g.layers, forced); at >= 0 {
				inputs = g.layers[at : at+1]
			} else if e.isMerging(g.layers) {
				inputs, anyDue = nil, true
			}
		}
		if anyDue = anyDue || inputs != nil; inputs == nil || Lane(e.isLong(inputs)) != which {
			return
		}
		erases := v.purging() != 0 && slices.ContainsFunc(inputs, forced)
		if erases && !bestErases || erases == bestErases && len(inputs) > len(best) {
			best, bestErases = inputs, erases
		}
	}
	for _, g := range v.groups(l) {
		// A file that was written far from the present may be too wide now. Merging
		// only what lies above it would give back as many files, without end.
		inputs := g.layers
		if rows := g.rows(fileBytes); len(rows) == 1 || g.window == l.window(g.first) {
			inputs = g.choose(e, v, rows, due)
		}
		consider(g, inputs)
	}
	// A source's wide window comes in pieces by key, each with a sliver for every window here, and a large range has
	// hundreds. Nothing can come between layers of one index, so those need not wait for the copy's end.
	for _, h := range v.missing {
		for _, g := range v.groupsOf(l, func(piece *layer) bool { return piece.through == h.Through }) {
			if rows := g.rows(fileBytes); len(rows) > maxRows && g.window == l.window(g.first) && g.ofSlivers(fileBytes) {
				consider(g, g.outweighing(rows, true))
			}
		}
	}
	if which == Long && !anyDue {
		return s.planRearranging(v)
	}
	return best
}

func (e *Engine) isLong(inputs []*layer) bool {
	var bytes int64
	for _, l := range inputs {
		bytes += l.bytes
	}
	return len(inputs) > 1 && bytes > longMergeFiles*e.options.FileBytes
}

// groups leaves out the layers at or below a hole.
func (v *view) groups(l layout) []group {
	return v.groupsOf(l, func(candidate *layer) bool {
		return !slices.ContainsFunc(v.holes, func(h Hole) bool { return h.Through >= candidate.through })
	})
}

func (v *view) groupsOf(l layout, wanted func(*layer) bool) []group {
	type placed struct {
		window
		rank int
	}
	var all []placed
	for rank, candidate := range v.layers {
		if candidate.file != nil && wanted(candidate) {
			x := candidate.file.outline
			all = append(all, placed{window{l.window(x.MinTime).first, l.window(x.MaxTime).last}, rank})
		}
	}
	slices.SortFunc(all, func(a, b placed) int { return cmp.Compare(a.first, b.first) })
	var groups []group
	for len(all) > 0 {
		g, n := group{window: all[0].window}, 1
		for ; n < len(all) && all[n].first <= g.last; n++ {
			g.last = max(g.last, all[n].last)
		}
		slices.SortFunc(all[:n], func(a, b placed) int { return cmp.Compare(a.rank, b.rank) })
		for _, p := range all[:n] {
			g.layers = append(g.layers, v.layers[p.rank])
		}
		groups, all = append(groups, g), all[n:]
	}
	return groups
}

// choose returns consecutive layers of g that are worth merging, or nil.
func (g group) choose(e *Engine, v *view, rows []row, due uint64) []*layer {
	var bytes, waste int64
	for _, l := range g.layers {
		if len(rows) == 1 {
			l.file.waste.Store(0) // no merge could have saved any of it
		}
		bytes, waste = bytes+l.bytes, waste+l.file.waste.Load()
	}
	if waste > mergeCost+bytes/mergeBytesPerPoint {
		return g.layers
	}
	if inputs := g.outweighing(rows, len(rows) > 1 && g.busy(e, v)); inputs != nil {
		return inputs
	}
	if len(rows) > maxRows {
		return g.layers[rows[len(rows)-busyFanIn].at:]
	}
	for i, l := range g.layers {
		if e.mustRewrite(v, l, due) {
			return g.layers[i : i+1]
		}
	}
	return nil
}

// outweighing returns the layers from the first row on that is worth merging with all above it, or nil.
func (g group) outweighing(rows []row, busy bool) []*layer {
	var above int64
	for _, r := range rows {
		above += r.bytes
	}
	for i, r := range rows[:len(rows)-1] {
		above -= r.bytes
		if busy && above >= (busyFanIn-1)*r.bytes && len(rows)-i >= busyFanIn/2 || !busy && settledRatio*above >= r.bytes {
			return g.layers[r.at:]
		}
	}
	return nil
}

func (e *Engine) mustRewrite(v *view, l *layer, due uint64) bool {
	return l.file.frail.Load() || v.needsPurge(l, due) || e.partlyDead(l)
}

// busy reports whether more points are likely to come to g's window soon, and
// waiting for them does not mean keeping points twice.
func (g group) busy(e *Engine, v *view) bool {
	newest := g.layers[len(g.layers)-1]
	x := newest.file.outline
	if loading := newest.through == v.inFiles() && x.Points >= bulkPoints*x.Series; !loading && !g.contains(v.clock.now) {
		return false
	}
	for i := 1; i < len(g.layers); i++ {
		// A few late readings lie among stored ones too, but take no room worth a merge.
		if l := g.layers[i]; settledRatio*l.bytes >= g.layers[i-1].bytes && e.repeats(l, g.layers[:i]) {
			return false
		}
	}
	return true
}

// chargeWaste notes what a scan spent on merging, so that compaction goes where it is needed.
func (s *Store) chargeWaste(r *reader) {
	for rank, l := range r.layers {
		if l.file == nil {
			continue
		}
		spent := int64(seekWaste + r.merger.Work(rank))
		// Planning again after every scan would cost more than it could save.
		const replanEvery = mergeCost / 4
		if total := l.file.waste.Add(spent); total/replanEvery != (total-spent)/replanEvery {
			s.tidy.Store(false)
		}
	}
}
