package wal

import "meterline/internal/cluster"

const (
	// The oldest file is freed at once when at most this share of it is live.
	cheapShare = 16
	// maxRelogGrowth is how far a busy log may exceed Options.RelogBytes.
	maxRelogGrowth = 8
	// maxRelogRecords bounds a step's time too: a small entry can take a read of its own.
	maxRelogRecords = 1 << 15
)

// allowance is what one Maintain may still copy. One record may overdraw it.
type allowance struct {
	bytes   int64
	records int
}

func (a *allowance) spend(cost int64) bool {
	if a.bytes <= 0 || a.records == 0 {
		return false
	}
	a.bytes, a.records = a.bytes-cost, a.records-1
	return true
}

func (l *Log) allowance() allowance {
	if l.stream.syncedTicket() < l.relogTicket {
		return allowance{} // The last step's copies still wait in memory: the disk is slow, or full.
	}
	least := l.options.RelogBytes
	return allowance{min(max(l.end()-l.maintained, least), maxRelogGrowth*least), maxRelogRecords}
}

// Maintain takes one bounded step towards freeing the oldest files, by logging
// their live records again. The next Seal, Sync and Clean complete it. Call it
// about once a second.
//
// A file that is still well used is left until the log is twice the size of its
// live records, so that copying at most doubles the bytes written. Somewhat
// before that, Maintain starts to return the large groups with entries in the
// oldest file, since trimming them would save the copy.
func (l *Log) Maintain() (pinning []cluster.RangeID) {
	l.cache.age()
	budget := l.allowance()
	granted := budget
	groups := l.Groups()
	var live int64
	for _, g := range groups {
		live += g.index.cost() + g.factCostBelow(l.end())
	}

	keep := l.keep
	for {
		boundary, ok := l.stream.boundaryAfter(keep)
		if !ok {
			break
		}
		var pinned int64
		for _, g := range groups {
			pinned += g.index.costBelow(boundary) + g.factCostBelow(boundary)
		}
		waste := l.end() - keep - live - l.options.SegmentBytes
		costly := pinned > (boundary-keep)/cheapShare
		if costly && waste > live/2 && pinning == nil {
			pinning = l.largeGroupsBelow(groups, boundary)
		}
		if costly && waste <= live || !l.relogBelow(groups, boundary, &budget) {
			break
		}
		keep = boundary
	}
	if budget != granted {
		l.relogTicket = l.ticket + 1
	}
	l.raiseKeep(keep)
	l.maintained = l.end()
	return pinning
}

func (l *Log) raiseKeep(keep int64) {
	if keep > l.keep {
		l.keep = keep
		l.write(&record{typ: recordKeep, keep: keep})
	}
}

func (l *Log) largeGroupsBelow(groups []*Group, boundary int64) (ids []cluster.RangeID) {
	for _, g := range groups {
		if g.index.cost() >= l.options.SegmentBytes && g.index.costBelow(boundary) > 0 {
			ids = append(ids, g.id)
		}
	}
	return ids
}

// relogBelow reports whether it left no live record below boundary.
func (l *Log) relogBelow(groups []*Group, boundary int64, budget *allowance) bool {
	for _, g := range groups {
		if !g.relogFacts(boundary, budget) || !g.relogEntries(boundary, budget) {
			return false
		}
	}
	return true
}

// factCost estimates the bytes of logging a fact again, if it is below boundary.
func (g *Group) factCost(fact recordType, boundary int64) int64 {
	if !g.stored || g.dirty[fact] || g.factAt[fact] >= boundary {
		return 0
	}
	return recordOverhead + int64(len(g.factData(fact)))
}

func (g *Group) factCostBelow(boundary int64) (cost int64) {
	for fact := range factCount {
		cost += g.factCost(fact, boundary)
	}
	return cost
}

func (g *Group) relogFacts(boundary int64, budget *allowance) bool {
	for fact := range factCount {
		if cost := g.factCost(fact, boundary); cost > 0 {
			if !budget.spend(cost) {
				return false
			}
			g.touch(fact)
		}
	}
	return true
}

func (g *Group) relogEntries(boundary int64, budget *allowance) bool {
	x := &g.index
	left, unspent := x.costBelow(boundary), *budget
	var entries []Entry
	for i := 0; left > 0; i++ {
		if at := x.locations[i]; at.position < boundary {
			if !budget.spend(at.cost()) {
				break
			}
			entries = append(entries, Entry{Index: x.base.Index + 1 + uint64(i)})
			left -= at.cost()
		}
	}
	if g.load(entries) != nil {
		*budget = unspent
		return false // ReadFailed tells the caller.
	}
	for _, e := range entries {
		x.move(e.Index, g.writeEntry(recordMoved, e))
	}
	return left == 0
}
