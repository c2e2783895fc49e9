package balance

import (
	"slices"
	"sort"
	"strconv"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
)

// cell is one series: its size, and the cores that its reads and writes count for over all seats.
type cell struct {
	bytes         int64
	reads, writes float64
	// wide is the part of reads that is for scans of its whole feeder.
	wide float64
}

type seat struct {
	id     cluster.SeatID
	on     *machine
	keeper bool
	// broken seats are on a live machine but never run.
	broken bool
	// lacks is the share of the history, of size bytes, that is still to be copied.
	lacks float64
	size  int64
}

func (s *seat) whole() bool { return s.keeper && s.lacks == 0 && s.on.downAt == 0 && !s.broken }

// modelRange covers the cells first <= i < end. It declines what package replica would.
type modelRange struct {
	after      *modelRange
	lentNext   cluster.Descriptor
	w          *model
	id         cluster.RangeID
	first, end int
	span       keys.Span
	sum        cell
	seats      []*seat
	leader     *seat
	replaces   *seat
	busyUntil  time.Duration
	lent       replica.LedRange // for its memory
}

const stepTime, learnerPatience = 500 * time.Millisecond, 10 * time.Second

func (w *model) newSeat(on *machine, keeper bool, lacks float64) *seat {
	w.lastSeat++
	return &seat{id: w.lastSeat, on: on, keeper: keeper, lacks: lacks}
}

// edit changes the cells from <= i < to.
func (w *model) edit(from, to int, change func(*cell)) {
	for i := from; i < to; i++ {
		change(&w.cells[i])
	}
	for _, r := range w.ranges {
		if r.first < to && from < r.end {
			r.total()
		}
	}
}

// feederCells is how many cells share a feeder.
const feederCells = 20

// cellKey gives a feeder's first cell the key of the feeder.
func cellKey(i int) keys.Key {
	feeder := strconv.Itoa(i / feederCells)
	if i%feederCells == 0 {
		return keys.Feeders(feeder, feeder).Start
	}
	return keys.Meter(feeder, strconv.Itoa(i)).Start
}

func (r *modelRange) total() {
	r.sum, r.span = cell{}, keys.Span{Start: cellKey(r.first), End: cellKey(r.end)}
	for _, c := range r.w.cells[r.first:r.end] {
		r.sum = cell{r.sum.bytes + c.bytes, r.sum.reads + c.reads, r.sum.writes + c.writes, r.sum.wide + c.wide}
	}
}

func (r *modelRange) count(match func(*seat) bool) int {
	n := 0
	for _, s := range r.seats {
		if match(s) {
			n++
		}
	}
	return n
}

func (r *modelRange) writes() replica.WriteWork {
	return replica.WriteWork{Log: r.sum.writes * 0.06, Keep: r.sum.writes * 0.17, Lead: r.sum.writes * 0.19}
}

func (r *modelRange) reads(s *seat) float64 {
	if !s.whole() {
		return 0
	}
	return r.sum.reads / float64(r.count((*seat).whole))
}

func (r *modelRange) hasMajority() bool {
	return r.count(func(s *seat) bool { return s.on.downAt == 0 }) >= cluster.Quorum
}

func (r *modelRange) settled() bool { return r.replaces == nil && r.w.now >= r.busyUntil }

func (r *modelRange) tick() {
	if learner := r.seats[len(r.seats)-1]; r.replaces != nil && r.w.now >= r.busyUntil {
		gone := r.replaces
		if learner.on.downAt != 0 {
			if gone = learner; r.w.now < r.busyUntil+learnerPatience {
				return
			}
		}
		r.reseat()
		r.seats, r.replaces = slices.DeleteFunc(r.seats, func(s *seat) bool { return s == gone }), nil
	}
	if !r.leader.whole() || !slices.Contains(r.seats, r.leader) {
		if i := slices.IndexFunc(r.seats, (*seat).whole); i >= 0 {
			r.leader = r.seats[i]
		}
	}
}

func (r *modelRange) seat(id cluster.SeatID) *seat {
	return r.seats[slices.IndexFunc(r.seats, func(s *seat) bool { return s.id == id })]
}

func (r *modelRange) mayLose(s *seat) bool {
	others := r.count(func(other *seat) bool { return other != s && other.whole() })
	return !s.keeper || others >= cluster.Copies || !s.whole() && others > 0
}

func (r *modelRange) reseat() {
	for _, s := range r.seats {
		s.on.reseated = true
	}
}

func (r *modelRange) did(what string) bool {
	r.w.changes[what]++
	r.reseat()
	r.busyUntil = r.w.now + stepTime
	return true
}

func (r *modelRange) Middle(byLoad bool) (keys.Key, bool) {
	weight := func(c cell) float64 {
		if byLoad {
			return c.reads + c.writes
		}
		return float64(c.bytes)
	}
	left := weight(r.sum) / 2
	for i := r.first; i < r.end; i++ {
		if left -= weight(r.w.cells[i]); left < 0 {
			return cellKey(max(i, r.first+1)), r.end-r.first > 1
		}
	}
	return keys.Key{}, false
}

func (r *modelRange) Undivided(keys.Key) replica.WriteWork { return replica.WriteWork{} }

func (r *modelRange) SplitAt(at keys.Key, _ uint8) bool {
	i := sort.Search(r.end, func(i int) bool { return !cellKey(i).Less(at) })
	if i <= r.first || i == r.end || !r.settled() || r.count((*seat).whole) < cluster.Copies {
		return false
	}
	r.did("split")
	right := &modelRange{w: r.w, id: cluster.RangeID(len(r.w.ranges) + 1), first: i, end: r.end, busyUntil: r.busyUntil}
	for _, s := range r.seats {
		twin := *s
		if right.seats = append(right.seats, &twin); s == r.leader {
			right.leader = &twin
		}
	}
	r.after, right.after = right, r.after
	r.end, r.w.ranges = i, append(r.w.ranges, right)
	r.total()
	right.total()
	return true
}

func (r *modelRange) Replace(id cluster.SeatID, to cluster.Node, keeper bool) bool {
	on := r.w.machine(to.Name)
	if r.replaces != nil || !r.mayLose(r.seat(id)) || r.count(func(s *seat) bool { return s.on == on }) > 0 {
		return false
	}
	r.replaces, r.seats = r.seat(id), append(r.seats, r.w.newSeat(on, keeper, 1))
	if keeper {
		return r.did("copy")
	}
	return r.did("witness")
}

func (r *modelRange) SetKeeper(id cluster.SeatID, keeper bool) bool {
	s := r.seat(id)
	if s.keeper == keeper || !r.mayLose(s) {
		return false
	}
	if s.keeper, s.lacks = keeper, 1; keeper {
		return r.did("copy")
	}
	return r.did("drop")
}

func (r *modelRange) Transfer(id cluster.SeatID) bool {
	r.leader = r.seat(id)
	r.w.changes["lead"]++
	return true
}
