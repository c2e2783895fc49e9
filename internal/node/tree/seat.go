package tree

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// One seat speaks for each range: it announces the range, keeps its fellows'
// links current, and counts the range in summaries. That is the leader. With
// no live leader, the seats settle on one of themselves by Claim and Hush, so
// that a range without a majority stays in the tree and in the status.

const (
	claimEvery = 500 * time.Millisecond
	hushLasts  = 5 * claimEvery / 2
	// gather is how long a seat lets changes pile up before it acts on them.
	gather = 50 * time.Millisecond
)

// Local is a seat of this machine.
type Local struct {
	Route   cluster.Route
	Leading bool
	Stats   cluster.RangeStats
}

type seat struct {
	route   *cluster.Route // the seat's own view, which may be older than the table's
	leading bool
	leader  cluster.Node // zero when unknown
	stats   cluster.RangeStats
	depth   uint8 // 1 for the root, 0 when unknown

	due       time.Duration
	refreshed time.Duration
	// synced is whether a fellow has shared its links since the last reason to doubt ours.
	synced  bool
	nextAsk time.Duration

	leaderless      bool
	leaderlessSince time.Duration
	claimed         bool // a claim is out, and no one has objected yet
	nextClaim       time.Duration
	// spokeAlone is set once it has spoken with no leader. It may then have been
	// told of links, across a partition, that the leader has to hear of.
	spokeAlone bool

	speaking bool
	speech   // valid while speaking
}

// Hold says that this machine has a seat in a range. Call it on every change,
// and about once a second for the statistics.
func (t *Tree) Hold(l Local) {
	if !usable(&l.Route) {
		return
	}
	s := t.seatByID[l.Route.ID]
	if s == nil {
		s = &seat{due: never, refreshed: t.now}
		t.seats = slices.Insert(t.seats, t.seatIndex(l.Route.Span.Start), s)
		t.seatByID[l.Route.ID] = s
	}
	s.stats = l.Stats
	old := s.route
	if old != nil && old.Changed == l.Route.Changed && old.Span == l.Route.Span && old.Leader == l.Route.Leader &&
		old.Floor == l.Route.Floor && s.leading == l.Leading {
		return
	}
	route := l.Route
	leader, _ := route.Seat(route.Leader)
	s.route, s.leading, s.leader = &route, l.Leading, leader.Node
	t.learn(s.route, firsthand)
	if _, knowsNext := t.table.search(route.Span.End); old != nil && !l.Leading &&
		(old.Leader != route.Leader && route.Leader != 0 || old.Span != route.Span && !knowsNext) {
		t.doubt(s)
	}
	t.review(s)
	t.wake(s)
}

// Split says that a local seat applied a split. The right half's links come
// from the left half's, which are in the table already.
func (t *Tree) Split(left, right cluster.Route) {
	t.Learn(left)
	t.Learn(right)
}

// Release gives up a seat, and keeps the range's last known route as a forwarding note.
func (t *Tree) Release(id cluster.RangeID, successor cluster.Route) {
	t.Learn(successor)
	s := t.seatByID[id]
	if s == nil {
		return
	}
	delete(t.seatByID, id)
	t.seats = slices.DeleteFunc(t.seats, func(other *seat) bool { return other == s })
	if len(t.forwards) == maxForwards {
		t.forwards = slices.Delete(t.forwards, 0, 1)
	}
	t.forwards = append(t.forwards, forward{start: s.route.Span.Start, until: t.now + forwardLife})
	if next := t.table.newest(s.route); s.speaking && next.Generation() > s.route.Generation() {
		// The next leader may be a fresh seat that has not asked yet.
		t.tellFellows(next, Note{Kind: Share, From: id, To: id, Depth: s.depth, Links: t.linksExcept(next, nil)})
	}
}

func (t *Tree) seatIndex(start keys.Key) int {
	i, _ := slices.BinarySearchFunc(t.seats, start, func(s *seat, k keys.Key) int { return s.route.Span.Start.Compare(k) })
	return i
}

// current reports whether the seat is still in the newest known descriptor.
func (t *Tree) current(s *seat) bool {
	newest := t.table.newest(s.route)
	_, seated := newest.SeatOn(t.self.Name)
	return seated || newest.Generation() == s.route.Generation()
}

// liveLeader returns the other node that leads the seat's range, if it is up.
func (t *Tree) liveLeader(s *seat) (cluster.Node, bool) {
	return s.leader, s.leader.Name != t.self.Name && hasNode(t.partners, s.leader.Name)
}

// review works out whether the seat has a leader, and so who speaks.
func (t *Tree) review(s *seat) {
	_, led := t.liveLeader(s)
	leaderless := !s.leading && !led
	if leaderless && !s.leaderless {
		// Most elections end within this wait. A leader that has just stepped
		// down speaks on meanwhile.
		s.leaderlessSince, s.nextClaim, s.claimed = t.now, t.now+patience, false
		t.wake(s)
	}
	if s.leaderless && !leaderless && !s.leading {
		t.doubt(s) // it may have missed shares while cut off
	}
	s.leaderless = leaderless
	if !leaderless {
		t.setSpeaking(s, s.leading)
	}
}

func (t *Tree) setSpeaking(s *seat, speaking bool) {
	if s.speaking != speaking {
		s.speaking, s.speech = speaking, speech{sharedDepth: s.depth}
		if speaking {
			t.relink(s)
		}
		t.wake(s)
	}
}

func (t *Tree) wake(s *seat) { t.wakeAt(s, t.now+gather) }

func (t *Tree) wakeAt(s *seat, at time.Duration) {
	s.due = min(s.due, at)
	t.nextTend = min(t.nextTend, at)
}

func (t *Tree) tickSeats() {
	if t.now < t.nextTend {
		return
	}
	t.nextTend = never
	for _, s := range t.seats {
		if s.due <= t.now {
			s.due = never
			t.tendClaim(s)
			t.tendSync(s)
			if s.speaking {
				t.tendLinks(s)
			}
		}
		t.nextTend = min(t.nextTend, s.due)
	}
}

func (t *Tree) tendClaim(s *seat) {
	if !s.leaderless {
		return
	}
	if t.now >= s.nextClaim {
		current := t.current(s)
		t.setSpeaking(s, current && (s.claimed || s.speaking))
		s.spokeAlone = s.spokeAlone || s.speaking
		s.claimed, s.nextClaim = current, t.now+claimEvery
		if current {
			t.tellFellows(t.table.newest(s.route), t.note(Claim, s, s.route.ID))
		}
		if current && !s.speaking {
			s.nextClaim = t.now + patience
		}
	}
	t.wakeAt(s, s.nextClaim)
}

func (t *Tree) onClaim(from cluster.Node, s *seat, n *Note) {
	if s == nil || n.Route.Generation() < s.route.Generation() {
		// Tell a seat that is behind the times where its range has gone.
		if newest := t.table.newest(n.Route); newest.Generation() > n.Route.Generation() {
			t.sendNote(from, Note{Kind: Supply, From: n.To, To: n.To, Links: []*cluster.Route{newest}})
		}
	}
	if s == nil || !s.leading && !s.leaderless {
		return
	}
	theirs, ours := n.Route.Generation(), s.route.Generation()
	if s.leading || t.current(s) && (ours > theirs || ours == theirs && t.self.Name < from.Name) {
		t.sendNote(from, Note{Kind: Hush, From: n.To, To: n.To})
		if n.Speaker && s.leaderless && !s.speaking {
			s.claimed, s.nextClaim = true, t.now // or none would speak for a while
			t.wake(s)
		}
	} else if n.Speaker || !s.speaking {
		t.hush(s)
	}
}

func (t *Tree) hush(s *seat) {
	if s.leaderless {
		s.claimed, s.nextClaim = false, t.now+hushLasts
		t.setSpeaking(s, false)
	}
}

func (t *Tree) tellFellows(route *cluster.Route, n Note) {
	for _, fellow := range route.Seats {
		if fellow.Node.Name != t.self.Name {
			t.sendNote(fellow.Node, n)
		}
	}
}
