package tree

import (
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// A speaker announces its range to each link until that link acknowledges. The
// acknowledgement brings any better links that the other side knows, and those
// are announced to in turn, so a range walks to its true place from any start.

const (
	// A link is silent once one seat, and then all, have failed to answer.
	silentAfterTries = 2
	maxRetryWait     = 30 * time.Second
	askEvery         = time.Second

	// Announcements are retried, so refreshing is only a safety net, and slow:
	// one seat of a machine each refreshEvery, and no seat sooner than refreshAge.
	refreshEvery = 2 * time.Second
	refreshAge   = time.Minute

	// A route that has lost one of its five seats still works. Only the links
	// that searches go down hear of that at once; the others wait for farDrift.
	farDrift = 2
)

// speech is what only the seat that speaks for a range keeps.
type speech struct {
	links       []link
	sharedDepth uint8
	// owing names a fellow once for each Share that it has not confirmed.
	owing     []string
	nextDoubt time.Duration
	// nextSeek limits searches for a right neighbour that is missing.
	nextSeek time.Duration
}

type link struct {
	route    *cluster.Route
	relation relation
	// told is the version of our range that the link has; nil if it must be told.
	told *cluster.Route
	// sent is the version in the first announcement that awaits an answer.
	sent   *cluster.Route
	sentTo cluster.SeatID
	// shared is the version of the link that our fellow seats have.
	shared *cluster.Route
	// tries counts announcements since the last acknowledgement.
	tries   uint8
	retryAt time.Duration
	silent  bool
	// seatless are the nodes that have since answered that they have no seat in it.
	seatless []string
}

func (s *seat) link(id cluster.RangeID) *link {
	for i := range s.links {
		if s.links[i].route.ID == id {
			return &s.links[i]
		}
	}
	return nil
}

// drift counts the nodes of an old version that have no seat in the new.
func drift(old, now *cluster.Route) int {
	if old.Generation() == now.Generation() {
		return 0
	}
	gone := 0
	for _, s := range old.Seats {
		if _, ok := now.SeatOn(s.Node.Name); !ok {
			gone++
		}
	}
	return gone
}

// outdated reports whether someone who holds old should be sent the present version.
func outdated(old, now *cluster.Route, onSearchPath bool) bool {
	switch {
	case old == nil || old.Epoch != now.Epoch:
		return true
	case onSearchPath:
		return old.Span != now.Span || drift(old, now) > 0
	default:
		return drift(old, now) >= farDrift
	}
}

// relink derives a speaker's links from the table afresh.
func (t *Tree) relink(s *seat) {
	links := make([]link, 0, len(s.links)+1)
	t.table.links(s.route, func(r *cluster.Route, rel relation) {
		l := link{route: r}
		if old := s.link(r.ID); old != nil {
			l = *old
		} else if s.links == nil {
			l.shared = r // followers ask a new leader for what they lack
		}
		if r.Generation() > l.route.Generation() {
			l.tries, l.retryAt = 0, 0
		}
		if rel&^l.relation&(isParent|isChild) != 0 {
			l.told = nil // the exchange carries the depth
		}
		l.route, l.relation = r, rel
		links = append(links, l)
	})
	s.links = links
}

func (t *Tree) tendLinks(s *seat) {
	if s.route.Level == cluster.RootLevel {
		s.depth = 1
	}
	t.relink(s)
	var news []*cluster.Route
	var announcement Note
	for i := range s.links {
		l := &s.links[i]
		if outdated(l.shared, l.route, l.relation&isChild != 0) {
			news, l.shared = append(news, l.route), l.route
		}
		if !outdated(l.told, s.route, l.relation&(isParent|isLeft) != 0) {
			continue
		}
		if l.retryAt <= t.now {
			if announcement.Kind == 0 {
				announcement = t.note(Announce, s, 0)
				announcement.Known = t.fingerprints(s)
			}
			announcement.To = l.route.ID
			t.announce(s, l, announcement)
		}
		t.wakeAt(s, l.retryAt)
	}
	t.share(s, news)
	if _, known := t.table.search(s.route.Span.End); !known && s.route.Span.End != keys.Everything.End {
		if s.nextSeek <= t.now {
			s.nextSeek = t.now + askEvery
			t.seek(s.route.Span.End)
		}
		t.wakeAt(s, s.nextSeek)
	}
}

func (t *Tree) announce(s *seat, l *link, n Note) {
	if l.tries == 0 {
		to, led := l.route.Seat(l.route.Leader)
		if !led {
			to = l.route.Seats[t.rand.IntN(len(l.route.Seats))]
		}
		l.sent, l.sentTo = s.route, to.ID
		t.sendNote(to.Node, n)
	} else {
		for _, seat := range l.route.Seats {
			t.sendNote(seat.Node, n)
		}
	}
	if l.tries >= silentAfterTries {
		t.seek(l.route.Span.Start) // all its seats may have moved
		if !l.silent {
			// Neighbours often share machines, so others may have gone with it.
			l.silent = true
			t.probe(s, func(other *link) bool { return !t.anyLive(other.route) })
		}
	}
	l.retryAt = t.now + min(t.jitter(patience<<l.tries), maxRetryWait)
	l.tries = min(l.tries+1, 8)
}

func (t *Tree) anyLive(r *cluster.Route) bool {
	return slices.ContainsFunc(r.Seats, func(s cluster.Seat) bool { return t.live(s.Node.Name) })
}

// probe announces again to the chosen links, to see whether they answer.
func (t *Tree) probe(s *seat, chosen func(*link) bool) {
	for i := range s.links {
		if l := &s.links[i]; l.told != nil && chosen(l) {
			l.told = nil
			t.wake(s)
		}
	}
}

// probeBereaved checks on adjacent ranges whose last seat known to be up is no longer so.
func (t *Tree) probeBereaved(s *seat, lost []cluster.Node) {
	t.probe(s, func(l *link) bool {
		return l.relation&(isLeft|isRight) != 0 &&
			slices.ContainsFunc(l.route.Seats, func(seat cluster.Seat) bool { return hasNode(lost, seat.Node.Name) }) &&
			!t.anyLive(l.route)
	})
}

// retrySilent cuts the wait short when there is a sign that a fault has ended.
func (t *Tree) retrySilent(s *seat) {
	for i := range s.links {
		if l := &s.links[i]; l.silent {
			l.retryAt = min(l.retryAt, t.now+t.jitter(askEvery))
			t.wakeAt(s, l.retryAt)
		}
	}
}

func (t *Tree) tickRefresh() {
	if t.now < t.nextRefresh || len(t.seats) == 0 {
		return
	}
	t.nextRefresh = t.now + t.jitter(refreshEvery)
	s := slices.MinFunc(t.seats, func(a, b *seat) int { return int((a.refreshed - b.refreshed) / time.Millisecond) })
	if t.now-s.refreshed < refreshAge {
		return
	}
	s.refreshed = t.now
	if s.speaking {
		t.probe(s, func(l *link) bool { return l.relation&(isParent|isLeft) != 0 })
	} else {
		t.doubt(s)
	}
}

func (t *Tree) note(kind NoteKind, from *seat, to cluster.RangeID) Note {
	return Note{Kind: kind, From: from.route.ID, To: to, Route: from.route, Depth: from.depth, Speaker: from.speaking}
}

func (t *Tree) fingerprints(s *seat) []uint32 {
	known := make([]uint32, 0, 2*Neighbours+1)
	t.table.links(s.route, func(r *cluster.Route, _ relation) { known = append(known, fingerprint(r)) })
	return known
}

func (t *Tree) linksExcept(of *cluster.Route, known []uint32) []*cluster.Route {
	var links []*cluster.Route
	t.table.links(of, func(r *cluster.Route, _ relation) {
		if !slices.Contains(known, fingerprint(r)) {
			links = append(links, r)
		}
	})
	return links
}

func (t *Tree) onNote(from cluster.Node, n *Note) {
	hasRoute := usable(n.Route)
	t.learn(n.Route, firsthand)
	t.learnAll(n.Links)
	if hasRoute && t.table.overruling(n.Route) != nil {
		t.sendNote(from, Note{Kind: Supply, From: n.To, To: n.From, Links: []*cluster.Route{t.table.overruling(n.Route)}})
		return
	}
	switch s := t.seatByID[n.To]; {
	case n.Kind == Announce && hasRoute:
		t.onAnnounce(from, s, n)
	case n.Kind == Claim && hasRoute:
		t.onClaim(from, s, n)
	case s == nil:
	case n.Kind == Acknowledge && hasRoute:
		t.heardFrom(s, n)
	case n.Kind == Acknowledge:
		if l := s.link(n.From); l != nil && l.tries > 0 && !slices.Contains(l.seatless, from.Name) {
			l.seatless = append(l.seatless, from.Name)
		}
	default:
		t.onFellowNote(from, s, n)
	}
}

func (t *Tree) onAnnounce(from cluster.Node, s *seat, n *Note) {
	ack := Note{Kind: Acknowledge, From: n.To, To: n.From}
	if s != nil && t.current(s) {
		t.heardFrom(s, n)
		ack = t.note(Acknowledge, s, n.From)
	}
	ack.Links = slices.DeleteFunc(t.linksExcept(n.Route, n.Known), func(r *cluster.Route) bool {
		return ack.Route != nil && r.ID == ack.Route.ID
	})
	t.sendNote(from, ack)
}

// heardFrom takes in a link's announcement or acknowledgement.
func (t *Tree) heardFrom(s *seat, n *Note) {
	if !s.speaking {
		return
	}
	if s.due != never {
		t.relink(s)
	}
	l := s.link(n.From)
	if l == nil {
		return
	}
	l.silent, l.seatless = false, nil
	switch {
	case n.Kind == Announce:
		l.told, l.tries, l.retryAt = s.route, 0, 0 // by our acknowledgement
	case l.tries == 0:
	case n.Speaker:
		l.told, l.tries, l.retryAt = l.sent, 0, 0
	case l.tries == 1 && t.table.newest(l.route).Leader != l.sentTo && t.table.newest(l.route).Leader != 0:
		// Only a speaker passes news on to its fellows, so go where this follower points.
		l.tries, l.retryAt = 0, 0
	default:
		l.tries = 1
	}
	t.wake(s)
	if l.relation&isParent != 0 && n.Depth != 0 && n.Speaker {
		t.setDepth(s, min(n.Depth, cluster.RootLevel)+1)
	}
}

func (t *Tree) setDepth(s *seat, depth uint8) {
	if s.depth != depth {
		s.depth = depth
		for i := range s.links {
			if l := &s.links[i]; l.relation&isChild != 0 {
				l.told, l.sent = nil, nil
			}
		}
		t.wake(s)
	}
}

// subtree estimates a speaker's subtree from its children's levels. It is not
// settled while the links are still being found.
func (s *seat) subtree() (entry TopEntry, settled bool) {
	entry, settled = TopEntry{Route: s.route, Reach: keys.Everything.End}, true
	weight := 1.0
	for _, l := range s.links {
		if l.relation&isChild != 0 {
			entry.NoteChild(l.route, weight)
			weight += math.Pow(Branching, float64(l.route.Level))
		}
		if l.relation&isBeyond != 0 {
			entry.Reach = l.route.Span.Start
		}
		settled = settled && (l.told != nil || l.silent)
	}
	entry.Weight = uint32(min(weight, math.MaxUint32-1))
	if s.route.Level == cluster.RootLevel {
		entry.Weight, settled = math.MaxUint32, true
	}
	return entry, settled
}
