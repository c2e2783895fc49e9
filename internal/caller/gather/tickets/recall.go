package tickets

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// recall has the ranges of some points, given by their ascending indexes, decide whether the wave of a ticket has saved them.
// The rest are then the write's alone, as if it had never offered them.
func (s *scatter) recall(ticket receipts.Ticket, indexes []int) {
	all, points := s.Rounds, new(batch.Builder)
	for _, i := range indexes {
		points.Add(all.Points.Point(i))
	}
	recall := write.NewRepeatable(s.Job, whereabouts.Recall, points)
	recall.Offers = new(receipts.Tickets)
	recall.Offers.Add(ticket)
	recall.OnSaved = func(p *write.Piece, _ *cluster.Route, result *protocol.WriteResult) {
		status, horizon := ticket.StatusIn(result.Receipts)
		for _, i := range indexes[p.From:p.To] {
			if status == receipts.Recalled {
				s.Fates[i] = protocol.Alone
				continue
			}
			s.Fates[i], all.Saved = protocol.Saved, true
			if all.NoteSaved(i, i+1); horizon != keys.MinTime {
				all.NoteExpired(i, i+1, horizon)
			}
		}
	}
	s.recalls = append(s.recalls, recall)
}

func (s *scatter) stepRecalls(maySend bool) {
	s.recalls = slices.DeleteFunc(s.recalls, func(recall *write.Rounds) bool {
		recall.Step(maySend && s.Rounds.Failure == nil)
		if s.Rounds.Fail(recall.Failure); recall.Complete() {
			recall.Close()
		}
		return recall.Complete()
	})
}

// A carried gatherer that fails leaves hundreds of senders in doubt, and their calls would overwhelm its ranges' leaders.
// So they send their points to its successor, whose wave recalls all their tickets at once. That is safe to do late or twice, and needs no ticket.

// passesRecall reports whether a gatherer is to settle so many points of a share. A sender may do better for itself, if they are few and their gatherer lives, but has not reached their ranges.
func (s *scatter) passesRecall(sh *share, points int, reply *protocol.GatherReply) bool {
	if !sh.HasCourier() || len(sh.Gatherers) < 2 || sh.offers >= maxOffers || !reply.Gone && !reply.Reaches && points < gather.ManyPieces {
		return false
	}
	// One that has given them up may not reach their ranges. But the next needs time to find those.
	if onlyLost := slices.Equal(reply.Unsaved, gather.DoubtAll().Unsaved); reply.Gone || !onlyLost && !reply.Reaches && s.Now < s.Deadline-flow.Memory {
		sh.Gatherers, sh.Refusals = sh.Gatherers[1:], 0
	}
	return true
}

// recallFor returns the wave that a recall is to join. It needs mu.
func (g *Gatherer) recallFor(now time.Duration, at *gathering, ticket receipts.Ticket) *Wave {
	w := at.recalling
	if w == nil || !w.hasRoomFor(ticket.Number) || w.members[0].ticket.Gatherer != ticket.Gatherer {
		w = g.newWave(at, boarding{firstNumber: ticket.Number, Departure: gather.Departure{LeaveAt: max(now+at.Pace/4, at.leftAt+at.Pace/2)}, Tempo: at.Tempo})
		at.recalling = w
	}
	return w
}

func (w *Wave) noteRecalled(p *write.Piece, _ *cluster.Route, result *protocol.WriteResult) {
	if w.receipts == nil {
		w.receipts = make([][]receipts.Page, w.merged.Len())
	}
	for i := p.From; i < p.To; i++ {
		w.fates[i], w.receipts[i] = byReceipt, result.Receipts
	}
	w.news = true
}

// fateByReceipt may differ between two members with one key.
func (c *cargo) fateByReceipt(m *member, place int) protocol.Fate {
	_, at, _ := c.merged.Point(place)
	switch status, horizon := m.ticket.StatusIn(c.receipts[place]); {
	case status == receipts.Recalled:
		return protocol.Again
	case status != receipts.Saved:
		return protocol.Doubted
	case at < horizon:
		c.horizon = max(c.horizon, horizon)
		return protocol.Expired
	}
	return protocol.Saved
}
