package run

import (
	"bytes"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// Merger is a Cursor over several others. Of two points with one key, that of
// the later input wins.
//
// A run that overlaps nothing passes through untouched. One that does is
// decoded into a set of pending points, which are given out once no input can
// hold anything earlier. So a few corrections spread over a long history cost
// only the blocks that they land in, and memory is bounded by a block an input.
type Merger struct {
	// Only times in [from, to) matter. Others may be dropped or be out of date.
	from, to int64

	queue []input // by the key of their current run
	work  []int   // by rank
	// The run of queue[0] has been given out or absorbed. The input moves on
	// only at the next call, so that the caller may use the run until then.
	spent bool

	series         []byte // of the pending points
	pending, spare rankedPoints
	given          int // how many pending points have been given out
	scratch        Points
	out            Run
	err            error
}

type input struct {
	cursor Cursor
	run    *Run
	rank   int32
}

type rankedPoints struct {
	Points
	ranks []int32
}

// Reset starts a merge of cursors, oldest first, and keeps m's memory.
func (m *Merger) Reset(cursors []Cursor, from, to int64) {
	clear(m.queue[:cap(m.queue)])
	m.from, m.to, m.queue, m.spent, m.err = from, to, m.queue[:0], false, nil
	m.series, m.out, m.given = nil, Run{}, 0
	m.pending.reset()
	m.work = append(m.work[:0], make([]int, len(cursors))...)
	for rank, c := range cursors {
		if r := c.Next(); r != nil {
			m.queue = append(m.queue, input{c, r, int32(rank)})
		} else if m.err = c.Err(); m.err != nil {
			return
		}
	}
	slices.SortStableFunc(m.queue, func(a, b input) int { return compare(a.run, b.run) })
}

func compare(a, b *Run) int {
	if order := bytes.Compare(a.Series, b.Series); order != 0 {
		return order
	}
	switch {
	case a.First < b.First:
		return -1
	case a.First > b.First:
		return 1
	}
	return 0
}

// runWork is what it costs to handle one more run, in points decoded and encoded again.
const runWork = 4

// Work returns what an input has cost so far, in points decoded and encoded again.
func (m *Merger) Work(rank int) int { return m.work[rank] }

// Err implements Cursor.
func (m *Merger) Err() error { return m.err }

// Next implements Cursor.
func (m *Merger) Next() *Run {
	for m.err == nil {
		if m.spent {
			m.advance()
			continue
		}
		waiting := m.pending.Times[m.given:]
		if len(waiting) > 0 {
			if final, _ := slices.BinarySearch(waiting, m.firstTime(0, m.series)); final > 0 {
				return m.givePending(min(final, block.MaxPoints))
			}
		}
		if len(m.queue) == 0 {
			return nil
		}
		front := m.queue[0].run
		m.spent = true
		if front.Last < m.firstTime(1, front.Series) && (len(waiting) == 0 || front.Last < waiting[0]) {
			return front
		}
		if !m.replacePoint() {
			m.absorb(m.queue[0])
		}
	}
	return nil
}

// replacePoint reports whether the first two runs are one point each, with the same key. It then puts the loser first.
func (m *Merger) replacePoint() bool {
	q := m.queue
	if len(q) < 2 || q[1].run.First != q[1].run.Last || q[0].run.First != q[0].run.Last || compare(q[0].run, q[1].run) != 0 {
		return false
	}
	if q[0].rank > q[1].rank {
		q[0], q[1] = q[1], q[0]
	}
	return true
}

// firstTime returns the least time that the inputs from queue[i] on may hold in series.
func (m *Merger) firstTime(i int, series []byte) int64 {
	if i < len(m.queue) && bytes.Equal(m.queue[i].run.Series, series) {
		return m.queue[i].run.First
	}
	return keys.MaxTime
}

func (m *Merger) advance() {
	m.spent = false
	queue := m.queue
	front := queue[0]
	m.work[front.rank] += runWork
	if front.run = front.cursor.Next(); front.run == nil {
		m.err = front.cursor.Err()
		m.queue = slices.Delete(queue, 0, 1)
		return
	}
	place := 0
	if len(queue) > 1 && compare(queue[1].run, front.run) < 0 {
		place = len(queue) - 1
		if compare(queue[place].run, front.run) > 0 {
			place, _ = slices.BinarySearchFunc(queue[1:], front.run, func(in input, r *Run) int { return compare(in.run, r) })
		}
		copy(queue, queue[1:place+1])
	}
	queue[place] = front
}

func (m *Merger) givePending(n int) *Run {
	lo, hi := m.given, m.given+n
	m.given = hi
	m.out = OfPoints(m.series, m.pending.Times[lo:hi], m.pending.Values[lo:hi])
	return &m.out
}

func (m *Merger) absorb(in input) {
	m.scratch.Reset()
	if m.err = m.scratch.Append(in.run); m.err != nil {
		return
	}
	m.work[in.rank] += len(m.scratch.Times)
	// A copy, since pending points may outlast the page that their name was checked with.
	if !bytes.Equal(m.series, in.run.Series) {
		m.series = bytes.Clone(in.run.Series)
	}
	old, out := &m.pending, &m.spare
	out.reset()
	i := m.given
	for fresh := m.scratch.Between(m.from, m.to); len(fresh.Times) > 0; {
		n := 1
		switch {
		case i == len(old.Times):
			n = len(fresh.Times)
		case fresh.Times[0] < old.Times[i]:
			n = countBelow(fresh.Times, old.Times[i])
		case fresh.Times[0] > old.Times[i]:
			n = countBelow(old.Times[i:], fresh.Times[0])
			out.appendRanked(old, i, i+n)
			i += n
			continue
		case old.ranks[i] > in.rank:
			fresh = Points{fresh.Times[1:], fresh.Values[1:]}
			continue
		default:
			i++
		}
		out.append(fresh.Times[:n], fresh.Values[:n], in.rank)
		fresh = Points{fresh.Times[n:], fresh.Values[n:]}
	}
	out.appendRanked(old, i, len(old.Times))
	m.pending, m.spare, m.given = m.spare, m.pending, 0
}

func countBelow(times []int64, limit int64) int {
	for i, t := range times {
		if t >= limit {
			return i
		}
	}
	return len(times)
}

func (p *rankedPoints) reset() {
	p.Reset()
	p.ranks = p.ranks[:0]
}

func (p *rankedPoints) append(times []int64, values []float64, rank int32) {
	p.Times, p.Values = append(p.Times, times...), append(p.Values, values...)
	for range times {
		p.ranks = append(p.ranks, rank)
	}
}

func (p *rankedPoints) appendRanked(from *rankedPoints, lo, hi int) {
	p.Times, p.Values = append(p.Times, from.Times[lo:hi]...), append(p.Values, from.Values[lo:hi]...)
	p.ranks = append(p.ranks, from.ranks[lo:hi]...)
}
