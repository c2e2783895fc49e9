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
	if l.relogs > 0 || l.stream.syncedTicket() < l.relogTicket {
		return allowance{} // The last step's copies still wait in memory: the disk is slow, or full.
	}
	least := l.options.RelogBytes
	return allowance{min(max(l.end()-l.maintained, least), maxRelogGrowth*least), maxRelogRecords}
}

// Maintain takes one bounded step towards freeing the oldest files, by logging
// their live records again. For entries it calls fetch, whose Fetch must be Read
// and then given to Relog. The next Maintain, Seal, Sync and Clean complete the
// step. Call it about once a second.
//
// A file that is still well used is left until the log is twice the size of its
// live records, so that copying at most doubles the bytes written. Somewhat
// before that, Maintain starts to return the large groups with entries in the
// oldest file, since trimming them would save the copy.
func (l *Log) Maintain(fetch func(*Fetch)) (pinning []cluster.RangeID) {
	l.cache.age()
	budget := l.allowance()
	granted := budget
	groups := l.Groups()
	var live int64
	for _, g := range groups {
		live += g.index.cost() + g.factCostBelow(l.end())
	}

	costBelow := func(boundary int64) (cost int64) {
		for _, g := range groups {
			cost += g.index.costBelow(boundary) + g.factCostBelow(boundary)
		}
		return cost
	}

	// The files below keep are free already, and those below goal are worth freeing.
	keep, goal := l.keep, l.keep
	for copied := int64(0); copied < budget.bytes || copied == 0; {
		boundary, ok := l.stream.boundaryAfter(goal)
		if !ok {
			break
		}
		pinned := costBelow(boundary) - copied
		waste := l.end() + copied - goal - live - l.options.SegmentBytes
		costly := pinned > (boundary-goal)/cheapShare && goal >= l.stream.expunged.Load()
		if costly && waste > live/2 && pinning == nil {
			pinning = l.largeGroupsBelow(groups, boundary)
		}
		if costly && waste <= live {
			break
		}
		if goal, copied = boundary, copied+pinned; copied == 0 {
			keep = goal
		}
	}
	for _, g := range groups {
		if goal > keep {
			g.relogFacts(goal, &budget)
			g.relogEntries(goal, &budget, fetch)
		}
	}
	if budget != granted {
		l.relogTicket = l.ticket + 1
	}
	if goal > keep && costBelow(goal) == 0 {
		keep = goal
	}
	l.raiseKeep(keep)
	l.closeExpunged()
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

func (g *Group) relogFacts(boundary int64, budget *allowance) {
	for fact := range factCount {
		if cost := g.factCost(fact, boundary); cost > 0 && budget.spend(cost) {
			g.touch(fact)
		}
	}
}

func (g *Group) relogEntries(boundary int64, budget *allowance, fetch func(*Fetch)) {
	x, f := &g.index, Fetch{group: g}
	for i, left := 0, x.costBelow(boundary); left > 0; i++ {
		if at := x.locations[i]; at.position < boundary {
			if !budget.spend(at.cost()) {
				break
			}
			f.want(x.base.Index + 1 + uint64(i))
			left -= at.cost()
		}
	}
	if len(f.entries) > 0 {
		g.log.relogs++
		fetch(&f)
	}
}

// Relog logs again the entries that Maintain asked for.
func (f *Fetch) Relog() {
	g := f.group
	entries, _ := f.Entries() // ReadFailed tells the caller
	for _, e := range entries {
		g.index.move(e.Index, g.writeEntry(recordMoved, e))
		g.log.relogTicket = g.log.ticket + 1
	}
	g.log.relogs--
}
