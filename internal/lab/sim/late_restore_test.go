package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// restoreWhatIsThere takes the steps of a restore that finds all its points in place, and so writes none.
func (w *world) restoreWhatIsThere(from, to int64) {
	leader := w.settled(pointsRange).leader
	var last protocol.WriteResult
	for _, step := range []restoring.Step{restoring.Claim, restoring.Open, restoring.Seal, restoring.Lift} {
		order := restoring.Order{Step: step, Name: restoring.Name{Backup: "b"}, Run: 1, Strict: true, Holds: []restoring.Hold{{Span: allPoints.Spans[0], From: from, To: to}}}
		request, done := protocol.EraseRequest{Range: pointsRange, Since: last.Index, Spans: allPoints.Spans, Mark: &order}, false
		leader.now(func() {
			leader.node.Seats.Erase(leader.clock(), &request, func(result protocol.WriteResult) { last, done = result, true })
		})
		if w.until("the restore's step", func() bool { return done }); last.Fault.Code != protocol.OK {
			w.failf("%s: %s", step, last.Fault.Message)
		}
	}
}

func TestARestoreThatWritesNothingVoidsTheTicketsForItsPoints(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		c, points := w.newClient(), w.spread()
		w.complain(w.write(w.clients[0], points))
		w.settled(pointsRange)
		earlier := deleteOfAll
		earlier.To = points[0].time
		ofAll := c.router.GetTickets(c, deleteOfAll, queryPatience)
		w.complain(w.finish(c, ofAll))
		ofEarlier := c.router.GetTickets(c, earlier, queryPatience)
		w.complain(w.finish(c, ofEarlier))

		w.restoreWhatIsThere(points[0].time, points[0].time+1)
		if err := w.finish(c, c.router.UseTickets(c, deleteOfAll, ofAll.Tickets(), queryPatience)); !errors.Is(err, write.ErrOvertaken) {
			w.failf("a ticket from before the restore gave: %v", err)
		}
		w.ledger.beginErasure(read.Request{Spans: earlier.Spans, From: earlier.From, To: earlier.To})
		w.complain(w.finish(c, c.router.UseTickets(c, earlier, ofEarlier.Tickets(), queryPatience)))
		w.readOften()
	})
}

func TestAnAbandonedWriteUndoesNoRestoreThatWritesNothing(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		c, points := w.clients[0], w.spread()
		stored := func() []string {
			r := w.quietRange()
			return r.leader.readWithin(time.Second, r)
		}
		w.complain(w.write(c, points))
		before := stored()
		deliver := w.abandonWrite(c, points)
		w.restoreWhatIsThere(keys.MinTime, keys.MaxTime)
		if deliver(); len(before) == 0 || !slices.Equal(stored(), before) {
			w.failf("the restored points have changed")
		}
		w.complain(w.write(c, points))
	})
}
