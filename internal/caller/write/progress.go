package write

import (
	"slices"
	"sort"
	"time"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// A moved meter costs 15 to 80 times a plain point, and a repeat of the write would have to do most of that again. So where its caller allows,
// the time of a write that goes in several steps counts from the last piece that it has saved. One that goes at once gets no more time,
// or a slow range would put off the error of one that is down.
//
// A piece of moved meters is saved only when their other feeders are up to date, and shows no progress until then.
// So they go in strides that take about half of the time, however slow the cluster is. See journal/batches-of-moves.md.

const (
	// LeastStride is also the first, in turns.YieldBytes. That is about 450 meters with ids of digits.
	LeastStride = 64 << 10
	// mostGrowth is from one stride to the next.
	mostGrowth = 8
	// What is under one part in worthRenewal of the first stride is soon done again, and so puts off no error.
	worthRenewal = 8
)

// allowance is what a write has if its time can be renewed.
type allowance struct {
	// renew returns the time that is then left.
	renew       func() time.Duration
	leastStride int
	// saved is the bytes of the moved meters that it has saved, and of the pieces that others have waited for.
	saved int
	// period is what the latest renewal has left.
	period time.Duration
	// The latest stride that left meters out had so many bytes, and began at beganAt. It ends with the piece last.
	bytes   int
	beganAt time.Duration
	last    *Piece
}

// WhileItProgresses has renew told of progress. That returns the time which is then left. It is for before the first Step.
func (w *Write) WhileItProgresses(leastStride int, renew func() (left time.Duration)) {
	w.allowance = &allowance{renew: renew, leastStride: leastStride, bytes: leastStride, period: w.timeout}
}

// noteProgress is for a piece that has just been saved.
func (r *Rounds) noteProgress(p *Piece) {
	made := r.Job.allowance
	if made == nil || len(p.joined) == 0 && len(r.Later) == 0 && made.last == nil {
		return
	}
	if len(r.Later) > 0 {
		made.saved += len(p.Batch)
	}
	for _, pair := range p.joined {
		made.saved += turns.YieldBytes(pair)
	}
	awaitsItsTurn := func(next *Piece) bool { return next.after == p }
	if made.last != nil || made.saved >= made.leastStride/worthRenewal || slices.ContainsFunc(r.Pieces, awaitsItsTurn) {
		r.renew()
	}
}

func (r *Rounds) renew() {
	e := r.Job
	// A write that gets nowhere may save the directory's entries again and again.
	if e.allowance == nil || r.Repeatable || e.Now >= e.Deadline {
		return
	}
	e.allowance.period = e.allowance.renew()
	more := max(lastSending(e.Now, e.allowance.period)-e.Deadline, 0)
	if e.Deadline += more; r.Registration != nil {
		r.Registration.allow(more)
	}
}

// lastSending is when a write with so much time left is to stop. An attempt made at the last moment could only turn "refused" into "unknown".
func lastSending(now, left time.Duration) time.Duration {
	return now + left - min(left/10, verdictTime)
}

// allow gives more time to the steps that have limits of their own.
func (g *Registration) allow(more time.Duration) {
	if g.lookUp != nil {
		g.lookUp.aside.Deadline += more
	}
	if g.yielding != nil {
		g.yielding.patience += more
	}
}

// stride returns the size of one that begins now.
func (p *allowance) stride(now time.Duration) int {
	if p.last == nil || !p.last.IsSettled() {
		return p.bytes
	}
	growth := min(p.period.Seconds()/2/max(now-p.beganAt, 1).Seconds(), mostGrowth)
	return min(max(int(growth*float64(p.bytes)), p.leastStride), turns.RoomOfRegistration)
}

// keepToStride is for a registration whose entries are listed. It leaves out those that may have moved, beyond the first stride of them.
func (g *Registration) keepToStride() {
	r, made := g.rounds, g.job.allowance
	if made == nil || g.IDs != declared.IDsUnique {
		return
	}
	pairs := make([]string, len(g.entries))
	for i, entry := range g.entries {
		pairs[i] = PairOfEntry(entry)
	}
	slices.Sort(pairs)
	pairs = slices.Compact(pairs)
	stride, fit := made.stride(g.job.Now), 0
	for bytes := 0; fit < len(pairs) && bytes < stride; fit++ {
		bytes += turns.YieldBytes(pairs[fit])
	}
	if fit == len(pairs) {
		return
	}
	end, _ := r.IndexesOf(pairs[fit])
	slices.SortFunc(g.Pieces, func(a, b *Piece) int { return a.From - b.From })
	kept := sort.Search(len(g.Pieces), func(i int) bool { return g.Pieces[i].From >= end })
	last := g.Pieces[kept-1]
	if end < last.To && !last.IsSettled() && len(last.open) == 0 && !last.MaybeSaved() {
		r.leaveForLater(last, end)
	}
	for _, p := range g.Pieces[kept:] {
		p.after = last
	}
	lastKey := r.Points.Key(last.To - 1).Series
	g.Pieces, g.entries = g.Pieces[:kept], slices.DeleteFunc(g.entries, func(entry string) bool { return PairOfEntry(entry) > lastKey })
	made.bytes, made.beganAt, made.last = stride, g.job.Now, last
}

// PairOfEntry returns the start of the keys that an entry of the directory stands for.
func PairOfEntry(entry string) string {
	meter, feeder, _, _ := keys.Cut(entry)
	return keys.PointSpace.Start.Series + feeder + meter
}
