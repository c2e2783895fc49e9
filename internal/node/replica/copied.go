package replica

import (
	"fmt"
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// In a copied folder, a seat counts as a lost disk until it has been cleared there. Its record
// stays as it was, so that an operator can still say that the folder has only been moved.

// CopyAdvice ends every message about a copied folder that its peers cannot clear.
const CopyAdvice = "stop each node that is on a copy, and say what its folder is: `meterline node moved --current --dir DIR` if it was copied after the node last ran, " +
	"`meterline node moved --old --dir DIR` if it is an earlier backup, or `meterline node separate --dir DIR --as LABEL` if the original is still in use"

func (s *seat) isCopy() bool {
	return s.host.Copy != 0 && !s.host.adopted && s.meta.ClearedIn != s.host.Copy
}

// holdsCopy leaves out an empty seat, which brings nothing from the folder.
func (s *seat) holdsCopy() bool { return s.isCopy() && (s.state != nil || !s.meta.Intact.Empty()) }

// noteCleared drops what the copy says of earlier seats and of halves that have split off, as it may have missed their entries.
func (s *seat) noteCleared() {
	if s.isCopy() {
		s.meta.disown()
	}
	if s.meta.ClearedIn != s.host.Copy {
		s.meta.ClearedIn = s.host.Copy
		s.saveMeta()
	}
}

func (m *seatMeta) disown() { m.Intact, m.Earlier = keys.Span{}, nil }

// HasCopies reports whether any seat came with a copied folder, and has yet to be cleared.
func (h *Host) HasCopies() bool {
	return h.Copy != 0 && !h.adopted && slices.ContainsFunc(h.ordered, (*seat).holdsCopy)
}

// ClearedAny reports whether any seat has been cleared in a copied folder, in this start or an earlier one.
func (h *Host) ClearedAny() bool {
	return slices.ContainsFunc(h.ordered, func(s *seat) bool { return !s.isCopy() })
}

// Adopt reports whether a copied folder may be taken for the node's own, since nothing on its disk vouches for more than it holds.
func (h *Host) Adopt() bool {
	if h.HasCopies() {
		return false
	}
	if !h.adopted {
		for _, s := range h.ordered {
			if s.isCopy() {
				s.meta.disown()
				s.saveMeta()
			}
		}
		h.disownTombstones()
		h.adopted, h.adoptedTicket = true, h.Log.Seal()
		h.needed = max(h.needed, h.adoptedTicket)
	}
	return h.Durable(h.adoptedTicket)
}

// copiesAmong returns the seats that have reported from copied folders in this round.
func (s *seat) copiesAmong(lost []cluster.Seat) []cluster.Seat {
	return slices.DeleteFunc(slices.Clone(lost), func(other cluster.Seat) bool {
		held := s.holdingOf(other)
		return held == nil || !held.Copied
	})
}

func copyProblem(lost, copies []cluster.Seat) string {
	return fmt.Sprintf("%d of its disks count as lost, with the copied or restored folders of %s, and no loss can be accepted with a copy; bring a node back on its own folder, or %s",
		len(lost), nodeNames(copies), CopyAdvice)
}
