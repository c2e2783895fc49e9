package run

import (
	"bytes"
	"cmp"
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

	// queue is by the key of their current run. It slides along room, since an input mostly goes from its front to near its back.
	queue, room []input
	// place is where in the queue the last input went. The next mostly goes there too.
	place int
	work  []int // by rank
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
	// follows says that its run is of the same series as that of the input before it in the queue.
	follows bool
}

type rankedPoints struct {
	Points
	ranks []int32
}

// Reset starts a merge of cursors, oldest first, and keeps m's memory.
func (m *Merger) Reset(cursors []Cursor, from, to int64) {
	clear(m.room)
	m.room = slices.Grow(m.room[:0], slideRoom*len(cursors))[:slideRoom*len(cursors)]
	m.from, m.to, m.queue, m.spent, m.err = from, to, m.room[:0:len(m.room)], false, nil
	m.series, m.out, m.given = nil, Run{}, 0
	m.pending.reset()
	m.work = append(m.work[:0], make([]int, len(cursors))...)
	for rank, c := range cursors {
		if r := c.Next(); r != nil {
			m.queue = append(m.queue, input{cursor: c, run: r, rank: int32(rank)})
		} else if m.err = c.Err(); m.err != nil {
			return
		}
	}
	slices.SortStableFunc(m.queue, func(a, b input) int { return compare(a.run, b.run) })
	for i := 1; i < len(m.queue); i++ {
		m.queue[i].follows = bytes.Equal(m.queue[i-1].run.Series, m.queue[i].run.Series)
	}
}

// slideRoom is how many times its length the queue has to slide along.
const slideRoom = 3

func compare(a, b *Run) int {
	if order := bytes.Compare(a.Series, b.Series); order != 0 {
		return order
	}
	return cmp.Compare(a.First, b.First)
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
			if final, _ := slices.BinarySearch(waiting, m.firstPending()); final > 0 {
				return m.givePending(min(final, block.MaxPoints))
			}
		}
		if len(m.queue) == 0 {
			return nil
		}
		front := m.queue[0].run
		m.spent = true
		if front.Last < m.secondTime() && (len(waiting) == 0 || front.Last < waiting[0]) {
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
		q[1].follows = true
	}
	return true
}

// firstPending returns the least time that the inputs may hold in the series of the pending points.
func (m *Merger) firstPending() int64 {
	if len(m.queue) > 0 && bytes.Equal(m.queue[0].run.Series, m.series) {
		return m.queue[0].run.First
	}
	return keys.MaxTime
}

// secondTime returns the least time that the other inputs may hold in the series of the first.
func (m *Merger) secondTime() int64 {
	if q := m.queue; len(q) > 1 && q[1].follows {
		return q[1].run.First
	}
	return keys.MaxTime
}

// advance takes a comparison or two where the inputs are hours of the same series, or one has many runs in a row.
func (m *Merger) advance() {
	m.spent = false
	q := m.queue
	front := &q[0]
	m.work[front.rank] += runWork
	if front.run = front.cursor.Next(); front.run == nil {
		m.err, m.queue = front.cursor.Err(), q[1:]
		return
	}
	place := min(m.place, len(q)-1)
	follows, followed, fits := fitsAfter(q, place)
	if !fits {
		place, _ = slices.BinarySearchFunc(q[1:], front.run, func(in input, r *Run) int { return compare(in.run, r) })
		follows, followed, _ = fitsAfter(q, place)
	}
	if m.place, front.follows = place, follows; place+1 < len(q) {
		q[place+1].follows = followed
	}
	if place == 0 {
		return
	}
	if len(q) == cap(q) {
		q = m.room[:copy(m.room, q):len(m.room)]
	}
	q = q[:len(q)+1]
	for i := len(q) - 1; i > place+1; i-- {
		q[i] = q[i-1]
	}
	q[place+1], m.queue = q[0], q[1:]
}

// fitsAfter reports whether the first input belongs straight after the one at a place, and whether its neighbours there are of its series.
func fitsAfter(q []input, place int) (follows, followed, fits bool) {
	if place > 0 {
		if fits, follows = precedes(q[place].run, q[0].run); !fits {
			return false, false, false
		}
	}
	if place+1 == len(q) {
		return follows, false, true
	}
	before, followed := precedes(q[place+1].run, q[0].run)
	return follows, followed, !before
}

// precedes reports whether a's key is before b's, and whether they are of one series.
func precedes(a, b *Run) (before, same bool) {
	order := bytes.Compare(a.Series, b.Series)
	return order < 0 || order == 0 && a.First < b.First, order == 0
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
