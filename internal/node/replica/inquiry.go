package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// inquiry asks nodes whether any store on their disks has points for some holes.
type inquiry struct {
	nonce uint64
	holes []store.Hole
	// reaches has, by node and for each hole, store.Supply.Reach, or zero for nothing.
	reaches      map[string][]cluster.Position
	began, askAt time.Duration
	// changedAt is when some node was last given a new question.
	changedAt time.Duration
}

// inquiryLasts is how long answers are believed. A store that was offered may since have proved unreadable.
const inquiryLasts = 5 * time.Second

func (q *inquiry) hasLapsed(now time.Duration) bool { return now-q.began > inquiryLasts }

// inquire begins an inquiry, or asks again those who have yet to answer it.
func (s *seat) inquire(q *inquiry, holes []store.Hole, need func(store.Hole, cluster.Node) store.Need, nodes []cluster.Node) {
	h := s.host
	if !slices.Equal(q.holes, holes) || q.hasLapsed(h.now) {
		*q = inquiry{nonce: h.Rand.Uint64() | 1, holes: holes, reaches: map[string][]cluster.Position{}, began: h.now, changedAt: h.now}
	}
	if h.now < q.askAt {
		return
	}
	q.askAt = h.now + resendAfter
	for _, node := range nodes {
		if q.reaches[node.Name] != nil {
			continue
		}
		var question []byte
		for _, hole := range holes {
			question = AppendNeed(question, new(need(hole, node)))
		}
		if node.Name == h.Self.Name {
			q.take(node.Name, q.nonce, h.supplies(question))
		} else {
			h.send(node, Message{Kind: KindInquiry, Range: s.rangeID, Nonce: q.nonce, Data: question})
		}
	}
}

// supplies answers an inquiry.
func (h *Host) supplies(question []byte) (answer []byte) {
	for len(question) > 0 {
		var request protocol.CopyRequest
		var err error
		if question, err = request.UnmarshalMsg(question); err != nil {
			return nil
		}
		supply, _ := h.Stores.Supply(NeedOf(&request)) // none reaches nowhere
		answer, _ = supply.Reach.MarshalMsg(answer)    // cannot fail
	}
	return answer
}

func (s *seat) takeSupplies(from string, m *Message) {
	if s.gleaning.take(from, m.Nonce, m.Data); s.leader != nil {
		s.leader.storesAhead.take(from, m.Nonce, m.Data)
		s.leader.formerStores.take(from, m.Nonce, m.Data)
	}
}

func (q *inquiry) take(from string, nonce uint64, answer []byte) {
	if nonce != q.nonce || q.reaches == nil {
		return
	}
	reaches := make([]cluster.Position, len(q.holes))
	for i := range reaches {
		var err error
		if answer, err = reaches[i].UnmarshalMsg(answer); err != nil {
			return
		}
	}
	q.reaches[from] = reaches
}

// best returns the node whose supply for a hole is to be taken first.
func (q *inquiry) best(hole int, nodes []cluster.Node) (best cluster.Node, found bool) {
	var reach cluster.Position
	for _, node := range nodes {
		if reaches := q.reaches[node.Name]; reaches != nil && store.Precedes(reaches[hole], reach) {
			best, reach, found = node, reaches[hole], true
		}
	}
	return best, found
}

// holders returns the nodes that may have files of the range.
func (s *seat) holders() []cluster.Node {
	nodes := s.host.whereHeard(slices.Concat(s.state.Departed, s.state.Descriptor.Former))
	for _, other := range s.state.Descriptor.Seats {
		nodes = append(nodes, other.Node)
	}
	return nodes
}

// isAnswered reports whether every seat has answered, unless it is forgotten, and other holders have had time to.
func (s *seat) isAnswered(q *inquiry) bool {
	return !slices.ContainsFunc(s.holders(), func(node cluster.Node) bool {
		other, seated := s.state.Descriptor.SeatOn(node.Name)
		awaited := seated && !s.isFenced(other.ID) || s.host.Peers.Alive(node.Name) || s.host.now-q.began < reportGrace
		return awaited && q.reaches[node.Name] == nil
	})
}
