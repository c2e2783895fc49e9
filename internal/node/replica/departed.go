package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// No delete reaches a node that has left a range. So the range lists it until it reports that its disk
// has none of the range's points, or an operator declares it scrapped. The leader keeps asking.

// A node that answers is asked every askCleanEvery, and others ever less often, down to askSilentEvery.
const askCleanEvery, askSilentEvery = 500 * time.Millisecond, 10 * time.Second

// askIdlerEvery is for a node whose log will not be expunged for some time, as after nearly every move.
const askIdlerEvery = 4 * time.Second

// rollOfDeparted is a leader's timing of its questions, by node.
type rollOfDeparted map[string]struct{ heardAt, askAt time.Duration }

// cleaning is a machine's side of it.
type cleaning struct {
	// logThrough has, for each range of which only bytes in the log's files may be left, the position that those end at.
	logThrough map[cluster.RangeID]int64
	// askedAt may be to come, for a leader that has been told to wait.
	askedAt    time.Duration
	looseFiles bool
}

// SetLooseFiles says whether errors have set files aside that no manifest lists, and that may so be of any range.
func (h *Host) SetLooseFiles(some bool) { h.cleaning.looseFiles = some }

// AskedIfCleanAt returns when a range last showed that it counts this machine as a former holder.
func (h *Host) AskedIfCleanAt() time.Duration { return h.cleaning.askedAt }

func (s *seat) askDeparted() {
	h, l := s.host, s.leader
	if len(s.state.Departed) == 0 {
		l.departed = nil
		return
	} else if l.departed == nil {
		l.departed = rollOfDeparted{}
	}
	for _, node := range h.whereHeard(s.state.Departed) {
		times, known := l.departed[node.Name]
		if !known {
			times.heardAt = h.now
		}
		if h.now >= times.askAt {
			times.askAt = h.now + min(max((h.now-times.heardAt)/4, askCleanEvery), askSilentEvery)
			l.departed[node.Name] = times
			h.send(node, Message{Kind: KindCleanAsk, Range: s.rangeID, Nonce: s.state.Descriptor.Generation(), Route: new(s.route())})
		}
	}
}

func (h *Host) answerIfClean(from cluster.Node, m *Message) {
	if m.Route == nil {
		return
	}
	answer, wait := Message{Kind: KindUnclean}, time.Duration(0)
	if h.isCleanOf(m.Route) {
		answer = Message{Kind: KindClean, Nonce: m.Nonce}
	} else if !h.draining && h.expunging.dueAt > h.now+askIdlerEvery {
		answer.Nonce, wait = unhurried, askIdlerEvery
	}
	h.cleaning.askedAt = max(h.cleaning.askedAt, h.now+wait)
	h.reply(from, m, answer)
}

func (h *Host) isCleanOf(route *cluster.Route) bool {
	c := &h.cleaning
	logged := func(s *seat) bool {
		return s.known().Span.Overlaps(route.Span) || s.baseSpan.Overlaps(route.Span) || s.strayAt > s.log.Base().Index
	}
	stored := func(st *store.Store) bool { return st.Status().Span.Overlaps(route.Span) }
	if slices.ContainsFunc(h.ordered, logged) || slices.ContainsFunc(h.Stores.All(), stored) {
		delete(c.logThrough, route.ID)
		return false
	}
	if _, noted := c.logThrough[route.ID]; !noted {
		c.logThrough[route.ID] = h.expunging.through
	}
	if h.draining && len(h.ordered) == 0 {
		h.hurryExpunge()
	}
	if h.Log.Start() < c.logThrough[route.ID] || c.looseFiles || h.Stores.HasRemnants() {
		return false
	}
	delete(c.logThrough, route.ID)
	return true
}

// hearDeparted takes an answer. One to an earlier descriptor may be from before the node had a seat again.
func (s *seat) hearDeparted(from cluster.Node, m *Message) {
	if times, asked := s.leader.departed[from.Name]; asked {
		times.heardAt, times.askAt = s.host.now, min(times.askAt, s.host.now+askCleanEvery)
		if m.Kind == KindUnclean && m.Nonce == unhurried {
			times.askAt = (s.host.now/askIdlerEvery + 1) * askIdlerEvery // so that a machine's questions go together
		}
		s.leader.departed[from.Name] = times
	}
	if m.Kind == KindClean && s.listsAsDeparted(from.Name) {
		s.release(from.Name, m.Nonce)
	}
}

func (s *seat) listsAsDeparted(name string) bool {
	return s.state != nil && slices.ContainsFunc(s.state.Departed, func(node cluster.Node) bool { return node.Name == name })
}

// DepartedAmong returns those of some nodes that one of this machine's ranges lists.
func (h *Host) DepartedAmong(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !slices.ContainsFunc(h.ordered, func(s *seat) bool { return s.listsAsDeparted(name) })
	})
}

func (s *seat) release(name string, generation uint64) {
	s.propose(&rangestate.Change{Action: rangestate.Release, Generation: generation, Seat: cluster.Seat{Node: cluster.Node{Name: name}}})
}

// Scrap has the ranges that this machine leads stop listing some nodes. The caller repeats it until none is left.
func (h *Host) Scrap(now time.Duration, request *protocol.ScrapRequest) (reply protocol.ScrapReply) {
	h.now = now
	for _, name := range request.Nodes {
		for _, s := range h.ordered {
			if !s.listsAsDeparted(name) {
				continue
			}
			if reply.Left = append(reply.Left, name); s.leader != nil {
				s.release(name, s.state.Descriptor.Generation())
			}
		}
	}
	reply.Left = slices.Compact(reply.Left)
	return reply
}
