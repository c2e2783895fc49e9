package tree

import (
	"slices"

	"meterline/internal/cluster"
)

// Every seat answers searches, so every seat needs the links. The speaker
// pushes changes to its fellows. A seat that is fresh, has a new leader or may
// have missed a push asks for what it lacks, until it is answered.

// maxOwing bounds the unconfirmed shares that a speaker keeps count of.
const maxOwing = 64

func (t *Tree) share(s *seat, news []*cluster.Route) {
	id := s.route.ID
	if len(news) > 0 || s.sharedDepth != s.depth {
		if len(s.owing) == 0 {
			s.nextDoubt = t.now + askEvery
		}
		s.sharedDepth = s.depth
		t.tellFellows(s.route, Note{Kind: Share, From: id, To: id, Depth: s.depth, Links: news})
		for _, name := range nodeNames(s.route) {
			if name != t.self.Name && (len(s.owing) < maxOwing || !slices.Contains(s.owing, name)) {
				s.owing = append(s.owing, name)
			}
		}
	}
	if len(s.owing) > 0 && s.nextDoubt <= t.now {
		// A fellow that is down asks by itself when it is back.
		s.owing = slices.DeleteFunc(s.owing, func(name string) bool {
			_, seated := s.route.SeatOn(name)
			return !seated || !t.live(name)
		})
		for _, fellow := range s.route.Seats {
			if slices.Contains(s.owing, fellow.Node.Name) {
				t.sendNote(fellow.Node, Note{Kind: Doubt, From: id, To: id})
			}
		}
		s.nextDoubt = t.now + askEvery
	}
	if len(s.owing) > 0 {
		t.wakeAt(s, s.nextDoubt)
	}
}

func (t *Tree) doubt(s *seat) {
	s.synced, s.nextAsk = false, 0
	t.wake(s)
}

// tendSync gets a seat its links from a fellow.
func (t *Tree) tendSync(s *seat) {
	if s.synced {
		return
	}
	if s.nextAsk <= t.now {
		fellow, led := t.liveLeader(s)
		if !led {
			others := slices.DeleteFunc(t.seatsOf(t.table.newest(s.route)), t.isSelf)
			if len(others) == 0 {
				return
			}
			fellow = others[0]
		}
		ask := Note{Kind: Ask, From: s.route.ID, To: s.route.ID, Known: t.fingerprints(s)}
		if led && s.spokeAlone {
			ask.Links = t.linksExcept(s.route, nil)
		}
		t.sendNote(fellow, ask)
		s.nextAsk = t.now + t.jitter(askEvery)
	}
	t.wakeAt(s, s.nextAsk)
}

func (t *Tree) onFellowNote(from cluster.Node, s *seat, n *Note) {
	id := s.route.ID
	if n.Depth != 0 && (!s.speaking || s.depth == 0) && (n.Kind == Supply || n.Kind == Share) {
		t.setDepth(s, n.Depth)
	}
	switch n.Kind {
	case Ask:
		s.owing = slices.DeleteFunc(s.owing, func(name string) bool { return name == from.Name })
		t.sendNote(from, Note{Kind: Supply, From: id, To: id, Depth: s.depth, Links: t.linksExcept(s.route, n.Known)})
	case Supply:
		s.synced = s.synced || s.nextAsk != 0
		s.spokeAlone = s.spokeAlone && (!s.synced || s.leaderless)
	case Share:
		t.sendNote(from, Note{Kind: Receipt, From: id, To: id})
	case Receipt:
		if i := slices.Index(s.owing, from.Name); i >= 0 {
			s.owing = slices.Delete(s.owing, i, i+1)
		}
	case Doubt:
		t.doubt(s)
	case Hush:
		t.hush(s)
	}
}
