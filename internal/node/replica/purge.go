package replica

import (
	"cmp"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/wire/protocol"
)

// A log's files keep the entries that it has dropped until their space is worth freeing, which on a
// quiet machine is never. So they are expunged after a delete, and whenever the machine lets go
// of keys, since it would not hear of a later delete of those.
const (
	// An expunge copies the live log, so the machine waits for more reasons to gather. Operators are promised ten minutes.
	expungeAfterDelete = 10 * time.Second
	expungeAfterMove   = 5 * time.Minute
)

type expunging struct {
	// through is the log position to expunge to, at dueAt.
	through int64
	dueAt   time.Duration
}

func (h *Host) expungeWithin(patience time.Duration) {
	if e := &h.expunging; e.dueAt == 0 || h.now+patience < e.dueAt {
		e.dueAt = h.now + patience
	}
	h.expunging.through = h.Log.End()
}

func (h *Host) hurryExpunge() {
	if h.expunging.dueAt != 0 {
		h.expunging.dueAt = h.now
	}
}

func (h *Host) expungeIfDue() {
	if e := &h.expunging; e.dueAt != 0 && h.now >= e.dueAt {
		e.dueAt = 0
		h.Log.Expunge(e.through)
	}
}

// noteDropped follows the dropping of the log's entries above index, which may have held keys that are no longer the range's.
func (s *seat) noteDropped(index uint64, foreignKeys bool) {
	if s.baseErased.Deleted > index {
		s.host.expungeWithin(expungeAfterDelete)
	} else if foreignKeys {
		s.host.expungeWithin(expungeAfterMove)
	}
}

// noteUnnamed follows a change of the log's base, whose snapshot had names from that index on.
func (s *seat) noteUnnamed(named uint64) {
	if named != 0 && named != s.baseNamed {
		s.host.expungeWithin(expungeAfterDelete)
	}
}

// firstNamed returns the first delete whose names a purge waits for, or zero. Unless that needs an Unname, it only needs the floor to rise.
func (s *seat) firstNamed() (first uint64, needsEntry bool) {
	if !s.state.UnnamesAll() {
		first = s.state.Changes.FirstOfMeter()
		return first, first != 0
	}
	// A delete is a checkpoint, so the latest base has at least the record's names.
	oldestFirst := []uint64{s.baseNamed}
	for _, b := range s.bases {
		oldestFirst = append(oldestFirst, b.named)
	}
	return cmp.Or(oldestFirst...), oldestFirst[len(oldestFirst)-1] != 0
}

// purge has a leader unname the deletes, and returns the custody of the seat's log.
func (s *seat) purge() protocol.Custody {
	deleted := s.state.Erased.Deleted
	custody := protocol.Custody{Span: s.state.Descriptor.Span, Deleted: deleted, Clean: s.log.Base().Index, Epoch: s.state.Forks.EpochAt(deleted)}
	first, needsEntry := s.firstNamed()
	if first != 0 {
		format.Put(&custody.Named, protocol.Index(first))
	}
	if needsEntry && s.leader != nil {
		s.proposeChange(&rangestate.Change{Action: rangestate.Unname})
	}
	return custody
}

// Purge hurries the log and the stores, and says what may still hold deleted points.
func (h *Host) Purge(now time.Duration) (reply protocol.PurgeReply) {
	h.now, reply.Name = now, h.Self.Name
	clear(h.offersUntil)
	h.hurryExpunge()
	h.Stores.HurryPurges()
	reply.Leftovers.LogStart, reply.Leftovers.LogThrough = h.Log.Start(), h.expunging.through
	for _, s := range h.ordered {
		if s.state != nil {
			reply.Custody = append(reply.Custody, s.purge())
			for _, node := range s.state.Departed {
				if !slices.Contains(reply.Replaced, node) {
					reply.Replaced = append(reply.Replaced, node)
				}
			}
		}
	}
	// The index of a later delete in the right half says nothing of the left half's log.
	if slices.ContainsFunc(h.ordered, func(s *seat) bool {
		return s.state != nil && (s.baseSpan != s.state.Descriptor.Span || s.strayAt > s.log.Base().Index)
	}) {
		reply.Remnants = append(reply.Remnants, "the log of a range that has just split")
	}
	stores, logs := h.Stores.Stores(), len(reply.Custody)
	for _, st := range stores {
		status := st.Status()
		custody := protocol.Custody{Span: status.Span, Store: true, Clean: status.Flushed, Epoch: st.Epoch()}
		if status.Purging != 0 {
			custody.Clean = min(custody.Clean, status.Purging-1)
		}
		reply.Custody = append(reply.Custody, custody)
	}
	aside := h.Stores.Aside()
	for _, each := range aside {
		if each.WrittenOff {
			reply.WrittenOff++
		}
	}
	if len(aside) > reply.WrittenOff {
		reply.Remnants = append(reply.Remnants, "points that are set aside until their range has three whole copies")
	}
	// Last, since what a store is done with may be a remnant for a while.
	remnants := h.Stores.Remnants()
	if reply.Leftovers.FirstTainted, reply.Leftovers.LastFile = remnants.FirstTainted, remnants.LastFile; remnants.Others {
		reply.Remnants = append(reply.Remnants, protocol.OldFiles)
	}
	for i, st := range stores {
		if first, named := remnants.Named[st.ID()]; named {
			reply.Custody[logs+i].Clean = min(reply.Custody[logs+i].Clean, first-1)
		}
	}
	return reply
}
