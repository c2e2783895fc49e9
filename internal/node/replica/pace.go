package replica

import (
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/pacing"
)

// This is the leader's side of package pacing.

// SetBusy gives the share of its cores, or of its loop, that the machine has lately used.
func (h *Host) SetBusy(share float64) { h.pacer.SetBusy(share) }

func (w *Write) paced() pacing.Write {
	return pacing.Write{
		Writer: w.Writer, Bytes: len(w.Batch), Nodes: w.Nodes, QueuedAt: w.queuedAt,
		Gathered: (w.Tickets != nil || w.isGathered()) && w.Kind == whereabouts.Points && w.Tries == 0 && w.BeganBy == 0,
	}
}

// mayPropose reports whether a leader may start an entry that is not full.
func (s *seat) mayPropose() bool {
	h, q := s.host, &s.leader.writeQueue
	if n := len(q.proposed); n > 0 && !h.pacer.MayFollow(h.now, q.proposed[0].at, q.proposed[n-1].at, h.Peers.UsualSync()) {
		return false
	}
	return h.pacer.MayPropose(h.now, &s.waiter, len(q.queued), func(i int) pacing.Write { return q.queued[i].paced() })
}
