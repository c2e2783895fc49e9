package route

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// recall has the ranges of some points, given by their ascending indexes, decide whether the wave of a ticket has saved them.
// The rest are then the write's alone, as if it had never offered them.
func (s *scatter) recall(ticket receipts.Ticket, indexes []int) {
	all, points := s.rounds, new(batch.Builder)
	for _, i := range indexes {
		points.Add(all.points.Point(i))
	}
	recall := newRepeatable(s.env, whereabouts.Recall, points)
	recall.tickets = new(receipts.Tickets)
	recall.tickets.Add(ticket)
	recall.onSaved = func(p *piece, _ *cluster.Route, result *protocol.WriteResult) {
		for _, i := range indexes[p.from:p.to] {
			if result.Recalled {
				s.fates[i] = protocol.Alone
			} else if s.fates[i], all.saved = protocol.Saved, true; result.Horizon != nil {
				all.noteExpired(i, i+1, *result.Horizon)
			}
		}
	}
	s.recalls = append(s.recalls, recall)
}

func (s *scatter) stepRecalls(maySend bool) {
	s.recalls = slices.DeleteFunc(s.recalls, func(recall *rounds) bool {
		recall.step(maySend && s.rounds.failure == nil)
		if s.rounds.fail(recall.failure); recall.complete() {
			recall.close()
		}
		return recall.complete()
	})
}
