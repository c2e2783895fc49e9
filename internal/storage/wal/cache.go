package wal

const (
	// cachedEntryOverhead is the memory of an Entry and, at worst, its own arrival.
	cachedEntryOverhead = 80
	// cacheRounds is how many calls of Maintain an entry stays for. Raft has
	// normally sent and applied it long before, and an idle log then caches nothing.
	cacheRounds = 10
)

// cache evicts from the groups' recent entries, first in, first out.
type cache struct {
	limit    int64
	bytes    int64 // of arrivals, even if their entries have been dropped since
	arrivals []arrival
	round    int
}

// arrival is one call of Append.
type arrival struct {
	group *Group
	last  uint64
	bytes int64
	round int
}

func (c *cache) add(g *Group, entries []Entry) {
	a := arrival{group: g, last: entries[len(entries)-1].Index, round: c.round}
	for _, e := range entries {
		a.bytes += int64(len(e.Data)) + cachedEntryOverhead
	}
	g.recent = append(g.recent, entries...)
	c.arrivals = append(c.arrivals, a)
	c.bytes += a.bytes
	for len(c.arrivals) > 0 && c.bytes > c.limit {
		c.evict()
	}
}

func (c *cache) age() {
	c.round++
	for len(c.arrivals) > 0 && c.round-c.arrivals[0].round > cacheRounds {
		c.evict()
	}
	if len(c.arrivals) == 0 {
		c.arrivals = nil
	}
}

func (c *cache) evict() {
	a := c.arrivals[0]
	a.group.evicted = a.last
	a.group.Retain(a.group.retained)
	c.arrivals, c.bytes = c.arrivals[1:], c.bytes-a.bytes
}

// Retain keeps the entries from an index on in memory, beyond the cache's bound. Zero keeps none.
func (g *Group) Retain(from uint64) {
	g.retained = from
	g.uncacheThrough(min(g.evicted, from-1))
}

// cachedBelow counts the recent entries whose index is less than the one given.
func (g *Group) cachedBelow(index uint64) int {
	if len(g.recent) == 0 || index < g.recent[0].Index {
		return 0
	}
	return int(min(index-g.recent[0].Index, uint64(len(g.recent))))
}

func (g *Group) uncacheThrough(index uint64) {
	n := g.cachedBelow(index + 1)
	clear(g.recent[:n])
	if g.recent = g.recent[n:]; len(g.recent) == 0 {
		g.recent = nil
	}
}

func (g *Group) uncacheFrom(index uint64) {
	n := g.cachedBelow(index)
	clear(g.recent[n:])
	g.recent, g.evicted = g.recent[:n], min(g.evicted, index-1)
}
