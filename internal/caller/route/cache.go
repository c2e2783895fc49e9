package route

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

// cache holds routes in key order.
//
// Ranges never merge and a range's start never changes, so every bound ever
// seen is a bound for good, and a range that starts inside another's span is
// the newer of the two. An entry therefore reaches only as far as the next
// one, and generations matter only between routes with the same start.
// Only an accepted loss can take a split back: see Descriptor.Overrules.
type cache struct {
	entries []*entry
	limit   int
	uses    uint64
}

type entry struct {
	// Route is replaced and never changed, since operations keep the pointer.
	Route *cluster.Route
	// index is the latest committed entry that the range has reported to a write.
	index whereabouts.Stamp
	// StaleAt is when index is too old to begin a write with.
	StaleAt time.Duration
	// doubtAt is when a write may next ask whether a busy node still leads.
	doubtAt time.Duration
	lastUse uint64
	// Shunned is a keeper that lately refused to serve this range, perhaps
	// because it is still copying history.
	Shunned      string
	shunnedUntil time.Duration
}

// Place is what the cache knows about one key.
type Place struct {
	// entry.route is nil if no cached range holds the key.
	entry
	// Span is the range's keys, or the hole between two cached ranges.
	Span keys.Span
}

// PlaceOf returns that of a route which is not the cache's.
func PlaceOf(route *cluster.Route) Place { return Place{entry{Route: route}, route.Span} }

// Committed returns the latest entry of the range that is known to be committed.
func (e *entry) Committed() whereabouts.Stamp {
	return max(e.index, whereabouts.StampAt(e.Route.Epoch, e.Route.Changed.Index))
}

func (c *cache) find(start keys.Key) (int, bool) {
	return slices.BinarySearchFunc(c.entries, start, func(e *entry, key keys.Key) int {
		return e.Route.Span.Start.Compare(key)
	})
}

// floor returns the last entry that starts at or before key, or -1.
func (c *cache) floor(key keys.Key) int {
	i, found := c.find(key)
	if found {
		return i
	}
	return i - 1
}

func (c *cache) lookup(key keys.Key) Place {
	at := Place{Span: keys.Everything}
	i := c.floor(key)
	if i+1 < len(c.entries) {
		at.Span.End = c.entries[i+1].Route.Span.Start
	}
	if i < 0 {
		return at
	}
	e := c.entries[i]
	if !key.Less(e.Route.Span.End) {
		at.Span.Start = e.Route.Span.End
		return at
	}
	c.uses++
	e.lastUse = c.uses
	return Place{entry: *e, Span: at.Span.Intersect(e.Route.Span)}
}

// learn keeps a route unless it has a newer one. Between equal generations, a seat
// of the range has the last word on its leader and addresses.
func (c *cache) learn(route cluster.Route, firsthand bool) {
	if route.Span.Empty() || len(route.Seats) == 0 {
		return
	}
	if i := c.floor(route.Span.Start); i >= 0 && c.entries[i].Route.Overrules(&route.Descriptor) {
		return
	}
	c.dropOverruled(&route)
	i, found := c.find(route.Span.Start)
	if !found {
		c.uses++
		c.entries = slices.Insert(c.entries, i, &entry{Route: &route, lastUse: c.uses})
		if len(c.entries) > c.limit {
			c.evict()
		}
		return
	}
	e := c.entries[i]
	old := e.Route
	if route.Generation() < old.Generation() || route.Generation() == old.Generation() && !firsthand {
		return
	}
	if route.ID != old.ID {
		*e = entry{lastUse: e.lastUse}
	} else if route.Leader == 0 {
		route.Leader = old.Leader
	}
	e.Route = &route
}

func (c *cache) dropOverruled(by *cluster.Route) {
	if by.Epoch == 0 {
		return
	}
	from, _ := c.find(by.Span.Start)
	to, _ := c.find(by.Span.End)
	kept := slices.DeleteFunc(c.entries[from:to], func(e *entry) bool { return by.Overrules(&e.Route.Descriptor) })
	c.entries = slices.Delete(c.entries, from+len(kept), to)
}

// evict drops the eighth of the entries that has gone unused for longest.
func (c *cache) evict() {
	uses := make([]uint64, len(c.entries))
	for i, e := range c.entries {
		uses[i] = e.lastUse
	}
	slices.Sort(uses)
	c.entries = slices.DeleteFunc(c.entries, func(e *entry) bool { return e.lastUse <= uses[len(uses)/8] })
}

// drop forgets the ranges that start inside span.
func (c *cache) drop(span keys.Span) {
	from, _ := c.find(span.Start)
	to, _ := c.find(span.End)
	c.entries = slices.Delete(c.entries, from, max(from, to))
}

// maxClimb bounds the entries that one search passes over in looking for ancestors.
const maxClimb = 4096

// approaches lists the cached ranges whose seats should know the way to key:
// the nearest at or left of it, then that one's ancestors, nearest first.
func (c *cache) approaches(key keys.Key) []*cluster.Route {
	var routes []*cluster.Route
	nearest := c.floor(key)
	for i := nearest; i >= 0 && i > nearest-maxClimb; i-- {
		if route := c.entries[i].Route; i == nearest || route.Level > routes[len(routes)-1].Level {
			routes = append(routes, route)
		}
	}
	// A leaf knows only its next few neighbours, so it is a poor guide to a key it does not touch.
	if len(routes) > 1 && routes[0].Level == 0 && routes[0].Span.End.Less(key) {
		routes[0], routes[1] = routes[1], routes[0]
	}
	return routes
}

// shunTime is how long a keeper that could not serve a range is asked last for it.
const shunTime = time.Second

// ShunKeeper notes that one has refused to serve a range.
func (r *Router) ShunKeeper(now time.Duration, route *cluster.Route, addr string) {
	r.update(route, func(e *entry) { e.Shunned, e.shunnedUntil = addr, now+shunTime })
}

// Shuns reports whether the keeper at Shunned is still to be asked last.
func (e *entry) Shuns(now time.Duration) bool { return now < e.shunnedUntil }

// SameVersion reports whether two routes, which may be nil, are of one range and generation.
func SameVersion(a, b *cluster.Route) bool {
	return a == b || a != nil && b != nil && a.ID == b.ID && a.Generation() == b.Generation()
}
