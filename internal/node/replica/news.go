package replica

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/points/keys"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// Genesis is the position at which a founding range begins, with no points.
var Genesis = cluster.Position{Term: 1, Index: 1}

// maxEarly bounds the messages kept for seats that a split is about to make.
const maxEarly = 256

type earlyMessage struct {
	from    cluster.Node
	message Message
	expires time.Duration
}

// Found creates this machine's seat in a founding range. The caller must be
// sure that no earlier start of the machine has held it.
func (h *Host) Found(descriptor cluster.Descriptor, vouching bool) {
	self, seated := descriptor.SeatOn(h.Self.Name)
	s := h.seats[descriptor.ID]
	if _, buried := h.tombstones[descriptor.ID]; !seated || buried || s != nil && s.state != nil {
		return
	}
	if s == nil {
		s = h.addSeat(seatMeta{ID: self.ID, Known: cluster.Route{Descriptor: descriptor}})
	}
	state := rangestate.Genesis(descriptor)
	if state.Retries.Limit = h.Tuning.RetryWriters; vouching {
		state.Whereabouts = whereabouts.New(state.Stamp(), descriptor.Span)
	}
	state.Changes.Limit = cmp.Or(h.Tuning.ChangeBytes, state.Changes.Limit)
	if h.Tuning.RowBytes != 0 {
		state.Turns = state.Turns.WithRoomFor(h.Tuning.RowBytes)
	}
	// Every cluster has the same first ranges, but not the same seats.
	state.Branches = []lineage.Branch{{ID: uint64(descriptor.Seats[0].ID), From: Genesis.Index}}
	s.install(state)
	s.run()
}

// Learn takes the answer to a search of the tree.
func (h *Host) Learn(now time.Duration, route *cluster.Route) {
	if h.now = now; h.hasParted() {
		return
	}
	h.learn(route)
	h.checkOrphans(route)
	for _, s := range h.ordered {
		s.noteSibling(route)
	}
}

// learn acts on a descriptor that some seat has applied. It may tell this node
// that it has a seat which it does not know of, or has lost one.
func (h *Host) learn(route *cluster.Route) {
	h.dropOverruled(route)
	self, seated := route.SeatOn(h.Self.Name)
	if s := h.seats[route.ID]; s != nil {
		s.noteVersion(route.Changed)
		if route.Generation() <= s.known().Generation() {
			return
		}
		if seated && self.ID == s.id {
			s.meta.Known = *route
			s.changedAt = h.now
			s.rouse()
			s.saveMeta()
			h.Index.Changed(s.rangeID)
			return
		}
		s.noteNarrowed(&route.Descriptor)
		s.retire(*route)
	}
	tombstone, buried := h.tombstones[route.ID]
	stale := buried && route.Generation() < tombstone.Known.Generation()
	if !seated || stale || h.awaitsSplit(&route.Descriptor) {
		return
	}
	if _, overruled := h.overruling(&route.Descriptor); !overruled {
		// New seats and wiped ones look alike from here, so both go through recovery.
		h.addSeat(seatMeta{
			ID: self.ID, Known: *route, Intact: h.intactSpan(self.ID, &route.Descriptor), Earlier: tombstone.tenures(),
			FedAs: tombstone.FedAs, FedIn: tombstone.FedIn,
		})
	}
}

// noteNarrowed is for a seat that skips the rest of its log, to where the range has the given descriptor.
func (s *seat) noteNarrowed(d *cluster.Descriptor) {
	if s.state != nil && d.Span.End.Less(s.state.Descriptor.Span.End) {
		s.host.Index.MissedSplit(keys.Span{Start: d.Span.End, End: s.state.Descriptor.Span.End}, d.Generation())
	}
}

// intactSpan returns seatMeta.Intact for a seat that this disk has no record of.
func (h *Host) intactSpan(id cluster.SeatID, d *cluster.Descriptor) keys.Span {
	vouched := slices.ContainsFunc(h.ordered, func(s *seat) bool { return s.meta.vouchesFor(id, d) })
	for _, tombstone := range h.tombstones {
		vouched = vouched || tombstone.vouchesFor(id, d)
	}
	if !vouched {
		return keys.Span{}
	}
	return d.Span
}

// awaitsSplit reports whether a local seat has yet to apply the split that made a range.
func (h *Host) awaitsSplit(d *cluster.Descriptor) bool {
	return slices.ContainsFunc(h.ordered, func(s *seat) bool {
		return s.state != nil && s.rangeID != d.ID && s.state.Descriptor.Span.Contains(d.Span.Start)
	})
}

// retire gives up the seat, given a later descriptor without it. The log goes,
// since the later seats hold it. The store stays until it is safe to delete.
func (s *seat) retire(successor cluster.Route) {
	h := s.host
	if s.leader != nil {
		s.broadcast(Message{Kind: KindNews, Route: &successor})
	}
	if s.isKeeper() && successor.Epoch > s.meta.FedIn {
		h.Stores.NoteLoss(s.state.Descriptor.Span)
	}
	s.offerStore()
	s.meta.Known = successor
	s.failReads(s.fault(protocol.Moved, "the seat has moved"))
	s.remove(max(s.log.HardState().Term, successor.Changed.Term))

	tombstone := seatMeta{ID: s.id, Tombstone: true, Known: successor, Intact: s.meta.Intact, Earlier: s.meta.Earlier, FedAs: s.meta.FedAs, FedIn: s.meta.FedIn}
	s.log.SetMeta(tombstone.encode())
	h.tombstones[s.rangeID] = tombstone
	h.Index.Released(s.rangeID, successor)
	s.logger.Debug("gave up seat")
}

// remove ends the seat, and leaves of its log only a term.
func (s *seat) remove(term uint64) {
	h := s.host
	s.stop()
	s.retired, s.store = true, nil
	s.log.Reset(cluster.Position{}, nil)
	h.expungeWithin(expungeAfterMove)
	s.log.SetHardState(wal.HardState{Term: term})
	delete(h.seats, s.rangeID)
	h.ordered = slices.DeleteFunc(h.ordered, func(other *seat) bool { return other == s })
}

// admit decides whether to act on a message, and tells a sender that is out of date.
func (s *seat) admit(sender cluster.Seat, m *Message) bool {
	s.noteVersion(m.Version)
	d := s.known()
	if _, listed := d.Seat(sender.ID); !listed && (m.Version.Index < d.Changed.Index || d.Epoch > 0) {
		s.sendNews(sender)
	}
	// A node with no seat has nothing to fence, and needs news if it is to make one.
	if m.Kind == KindFenced || m.Kind == KindNoSeat || !s.isFenced(sender.ID) {
		return true
	}
	s.hearFenced(sender, m)
	return false
}

func (s *seat) noteVersion(at cluster.Position) {
	if at.Index > s.hearsay.Index && at.Index > s.log.HardState().Commit && s.holds(at) {
		s.hearsay = at
	}
}

func (s *seat) sendNews(to cluster.Seat) {
	route := s.route()
	news := Message{Kind: KindNews, Route: &route}
	if s.raft != nil {
		status := s.raft.BasicStatus()
		if news.Position.Term = status.GetTerm(); status.RaftState == raft.StateCandidate || status.RaftState == raft.StateLeader && s.leader == nil {
			news.Position.Term-- // it may yet lead in this one
		}
	}
	s.sendTo(to, news)
}

// predatesTerm reports whether news is from before the last election, which its sender may have won.
func (s *seat) predatesTerm(m *Message) bool {
	return m.Kind == KindNews && m.Position.Term != 0 && m.Position.Term < s.log.HardState().Term
}

// stepWithoutSeat takes a message for a seat that this node does not have.
func (h *Host) stepWithoutSeat(from cluster.Node, m *Message) {
	if m.Kind == KindNoSeat {
		return
	}
	if route, ok := h.Route(m.Range); ok {
		h.reply(from, m, Message{Kind: KindNews, Route: &route})
		h.reply(from, m, Message{Kind: KindNoSeat})
		return
	}
	// The right half of a split often speaks just before this node applies it.
	if len(h.early) < maxEarly && m.Kind != KindAppend {
		expires := h.now + 1
		if vote, err := decodeRaft(m.Data); m.Kind == KindRaft && err == nil && vote.GetType() == pb.MsgPreVote {
			expires += 2 * resendAfter // on a busy machine the split may be far back in the queue
		}
		h.early = append(h.early, earlyMessage{from: from, message: *m, expires: expires})
	} else {
		h.reply(from, m, Message{Kind: KindNoSeat})
	}
}

func (h *Host) reply(to cluster.Node, request *Message, m Message) {
	m.Range, m.From, m.To = request.Range, request.To, request.From
	if s := h.seats[m.Range]; s != nil {
		m.Lineage, m.Ranks = s.mark(), s.meta.Ranks
	}
	h.send(to, m)
}

func (h *Host) replayEarly(id cluster.RangeID) {
	waiting := h.early
	h.early = nil
	for i := range waiting {
		if e := &waiting[i]; e.message.Range == id {
			h.Step(h.now, e.from, &e.message)
		} else {
			h.early = append(h.early, *e)
		}
	}
}

func (h *Host) expireEarly() {
	h.early = slices.DeleteFunc(h.early, func(e earlyMessage) bool {
		if h.now >= e.expires {
			h.reply(e.from, &e.message, Message{Kind: KindNoSeat})
		}
		return h.now >= e.expires
	})
}

// Route returns what a seat or a tombstone on this node knows of a range.
func (h *Host) Route(id cluster.RangeID) (cluster.Route, bool) {
	if s := h.seats[id]; s != nil {
		return s.route(), true
	}
	tombstone, buried := h.tombstones[id]
	return tombstone.Known, buried
}

// LeftIn returns the ranges in a span that this node has left, as they were then.
func (h *Host) LeftIn(span keys.Span) (left []cluster.Descriptor) {
	for _, id := range slices.Sorted(maps.Keys(h.tombstones)) {
		if known := h.tombstones[id].Known; known.Span.Overlaps(span) {
			left = append(left, known.Descriptor)
		}
	}
	return left
}

// maxSuccessors bounds the addresses that Successors returns.
const maxSuccessors = 4 * cluster.Voters

// Successors returns addresses of the nodes that stayed in the ranges which this one has left.
func (h *Host) Successors() (addrs []string) {
	for _, id := range slices.Sorted(maps.Keys(h.tombstones)) {
		for _, other := range h.tombstones[id].Known.Seats {
			if len(addrs) < maxSuccessors && !slices.Contains(addrs, other.Node.Addr) {
				addrs = append(addrs, other.Node.Addr)
			}
		}
	}
	return addrs
}
