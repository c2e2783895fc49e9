package workload

import (
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/points/meters"
)

const (
	// One live reading in lateOneIn comes 1 to MaxDelay rounds late, and one batch in repeatOneIn comes twice.
	lateOneIn, repeatOneIn = 100, 100
	// MaxDelay is the most slots by which a reading is late.
	MaxDelay = 12
	// backlogDepth old readings join each live one, for ten times the usual rate.
	backlogDepth = 9
)

// Feed is a stream of batches from collectors, and the record of what became of
// each. A collector sends one batch in each round of meters.Interval.
// Batches are numbered in the order in which they are due.
type Feed struct {
	dataset *Dataset
	// The feed covers the owned meters at positions first <= p < end.
	first, end          int
	collectors, perEach int
	rounds              int
	// stride shuffles the collectors, so that writes do not sweep along the key space.
	stride             int
	scattered, backlog bool
	// dealt means that the positions are every Shards-th meter of the fleet, and not those of the owned feeders.
	dealt bool
	// origin is the slot of round zero. A backlog goes back in time from it.
	origin meters.Slot

	// fates has an entry for each collector and round: unsent, inDoubt, or the time of the acknowledgement.
	fates []atomic.Int64

	mu      sync.Mutex
	unacked []int // by round
	settled atomic.Int64
}

const unsent, inDoubt = 0, -1

// NewLive plans the live readings of every owned meter. A district collector
// serves neighbours; a scattered one has meters all over the key space.
func NewLive(d *Dataset, batchMeters, rounds int, scattered bool) *Feed {
	f := &Feed{dataset: d, end: d.Owned(), scattered: scattered, origin: d.Epoch}
	if f.dealt = scattered && d.WholeFleet && d.Shards > 1; f.dealt {
		f.end = (d.Meters - d.Shard + d.Shards - 1) / d.Shards
	}
	return f.plan(batchMeters, rounds)
}

// NewBacklog plans the old readings that the stricken feeders drain. They are
// older than those feeders' history, so only the final check reads them.
func NewBacklog(d *Dataset, batchMeters, rounds int) *Feed {
	f := &Feed{
		dataset: d, first: d.firstPosition(d.strickenFirst), end: d.firstPosition(d.strickenEnd),
		backlog: true, origin: d.RecentStart(),
	}
	if d.Switch {
		rounds = min(rounds, int(missedSlots/backlogDepth))
	}
	return f.plan(max(1, batchMeters/backlogDepth), rounds)
}

func (f *Feed) plan(perEach, rounds int) *Feed {
	f.perEach, f.rounds = perEach, rounds
	f.collectors = (f.end - f.first + perEach - 1) / perEach
	f.stride = coprimeStride(f.collectors)
	f.fates = make([]atomic.Int64, f.collectors*rounds)
	f.unacked = make([]int, rounds)
	for round := range f.unacked {
		f.unacked[round] = f.collectors
	}
	return f
}

// BeginAt moves a live feed that has sent nothing to a later slot, so that it can follow another.
func (f *Feed) BeginAt(slot meters.Slot) { f.origin = slot }

// Batches returns the number of batches in the feed.
func (f *Feed) Batches() int { return len(f.fates) }

// Due returns when a batch is to be sent, counted from the feed's start.
func (f *Feed) Due(batch int) time.Duration {
	stagger := float64(f.dataset.Shard) / float64(f.dataset.Shards)
	return time.Duration((float64(batch) + stagger) / float64(f.collectors) * float64(meters.Interval))
}

// Repeats reports whether the collector sends the batch again after it was acknowledged.
func (f *Feed) Repeats(batch int) bool {
	return !f.backlog && mix(f.dataset.Seed, uint64(batch))%repeatOneIn == 0
}

// Slots returns the slots from <= s < to that the feed's readings lie in.
func (f *Feed) Slots() (from, to meters.Slot) {
	if f.backlog {
		return f.origin - meters.Slot(f.rounds*backlogDepth), f.origin
	}
	return f.origin, f.origin + meters.Slot(f.rounds)
}

func (f *Feed) locate(batch int) (collector, round int) {
	return batch % f.collectors * f.stride % f.collectors, batch / f.collectors
}

func (f *Feed) meterAt(position int) int {
	if f.dealt {
		return position*f.dataset.Shards + f.dataset.Shard
	}
	return f.dataset.meterAt(position)
}

// position is the inverse of meterAt. It fails for a meter that another shard sends.
func (f *Feed) position(meter, home int) (position int, ok bool) {
	switch d := f.dataset; {
	case f.dealt:
		return meter / d.Shards, meter%d.Shards == d.Shard
	case d.Owns(home):
		return d.position(meter, home), true
	}
	return 0, false
}

// Covers reports whether the feed has every meter whose home is the feeder.
func (f *Feed) Covers(feeder int) bool { return !f.dealt && f.dataset.Owns(feeder) }

// DealtQueries asks for the live readings of the feed's share of so many of the fleet's meters, if those lie on other shards' feeders too.
// No other shard knows which of them were acknowledged.
func (f *Feed) DealtQueries(count int) (queries []Query) {
	from, to := f.Slots()
	sample := spread((count+f.dataset.Shards-1)/f.dataset.Shards, f.end-f.first)
	for i := 0; f.dealt && i < sample.count; i++ {
		meter := f.meterAt(f.first + sample.at(i))
		queries = append(queries, Query{Index: meter, ID: f.dataset.Fleet.Meter(meter).Number, From: from, To: to})
	}
	return queries
}

// Fill adds a batch's points to the sink, and returns their number.
func (f *Feed) Fill(e *Emitter, sink Sink, batch int) (points int) {
	collector, round := f.locate(batch)
	first, step := f.first+collector*f.perEach, 1
	end := min(first+f.perEach, f.end)
	if f.scattered {
		first, step, end = f.first+collector, f.collectors, f.end
	}
	count, shuffle := (end-first+step-1)/step, 1
	if f.scattered {
		shuffle = coprimeStride(count) // A queue is in order of arrival, not of keys.
	}
	for i := range count {
		meter := f.meterAt(first + i*shuffle%count*step)
		m := f.dataset.Fleet.Meter(meter)
		if f.backlog {
			if to := f.origin - meters.Slot(round*backlogDepth); !f.dataset.IsLong(meter) {
				points += e.emit(sink, &m, to-backlogDepth, to)
			}
			continue
		}
		slot, installed := f.origin+meters.Slot(round), f.dataset.Installed(meter)
		if old := slot - delay(m.Number); old >= max(f.origin, installed) && isLate(m.Number, old) {
			points += e.emit(sink, &m, old, old+1)
		}
		if slot >= installed && !isLate(m.Number, slot) {
			points += e.emit(sink, &m, slot, slot+1)
		}
	}
	return points
}

func isLate(number uint32, slot meters.Slot) bool {
	return mix(uint64(number), uint64(slot))%lateOneIn == 0
}

func delay(number uint32) meters.Slot { return 1 + meters.Slot(number%MaxDelay) }

func (f *Feed) fate(batch int) *atomic.Int64 {
	collector, round := f.locate(batch)
	return &f.fates[collector*f.rounds+round]
}

// Sending must be called before a batch first leaves.
func (f *Feed) Sending(batch int) { f.fate(batch).Store(inDoubt) }

// Refused records that the store has said that it saved none of the batch.
func (f *Feed) Refused(batch int) { f.fate(batch).Store(unsent) }

// Acknowledged records, once, that a batch is saved. The time must be positive.
func (f *Feed) Acknowledged(batch int, at time.Duration) {
	f.fate(batch).Store(int64(at))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.unacked[batch/f.collectors]--
	for round := f.settled.Load(); int(round) < f.rounds && f.unacked[round] == 0; round++ {
		f.settled.Store(round + 1)
	}
}

// Settled returns a slot before which every live reading has been acknowledged.
func (f *Feed) Settled() meters.Slot {
	return f.origin + meters.Slot(max(0, f.settled.Load()-MaxDelay))
}

// Duty is what an answer owes a reading.
type Duty uint8

// The duties.
const (
	Forbidden Duty = iota // it was never sent, or was refused
	Optional              // it was sent, and not acknowledged before the query began
	Required
)

// Trail is one meter's part of a feed's record.
type Trail struct {
	feed   *Feed
	number uint32
	fates  []atomic.Int64
	// foreign means that another shard sends the meter's readings, so their fate is unknown here.
	foreign bool
}

// Trail finds a meter in the record.
func (f *Feed) Trail(meter int, m *meters.Meter) Trail {
	t := Trail{feed: f, number: m.Number}
	if f.backlog && (!f.dataset.isStricken(m.Home) || f.dataset.IsLong(meter)) {
		return t
	}
	position, ours := f.position(meter, m.Home)
	if t.foreign = !ours; t.foreign {
		return t
	}
	offset := position - f.first
	collector := offset / f.perEach
	if f.scattered {
		collector = offset % f.collectors
	}
	t.fates = f.fates[collector*f.rounds:][:f.rounds]
	return t
}

// Duty says what a query that began at the given time owes the slot's reading.
func (t *Trail) Duty(slot meters.Slot, began time.Duration) Duty {
	if from, to := t.feed.Slots(); slot < from || slot >= to {
		return Forbidden
	}
	if t.foreign {
		return Optional
	}
	round := slot - t.feed.origin
	if t.feed.backlog {
		round = (-round - 1) / backlogDepth
	} else if isLate(t.number, slot) {
		round += delay(t.number)
	}
	if int(round) >= len(t.fates) {
		return Forbidden
	}
	switch fate := t.fates[round].Load(); {
	case fate == unsent:
		return Forbidden
	case fate == inDoubt || time.Duration(fate) >= began:
		return Optional
	}
	return Required
}
