package sim

import (
	"testing"
	"time"

	"meterline/internal/node"
	"meterline/internal/wire/protocol"
)

// Raft declines proposals while the lead is being passed on, which here takes a while.
func TestADeleteThatMeetsAHandOverHangsNoNode(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		r, c := w.settled(pointsRange), w.newClient()
		request := deleteOfAll
		request.From, request.To = 1, 2 // no point is there, so the ledger need not be told
		asked := c.router.GetTickets(c, request, queryPatience)
		w.complain(w.finish(c, asked))
		w.runFor(protocol.MaxHold) // or the hand-over would wait for the delete
		until := w.now + 150*time.Millisecond
		w.weather.withhold = func(from, _ *machine, _ *node.Envelope) bool { return from == r.leader && w.now < until }
		r.leader.do(func() { r.leader.node.Seats.BeginStop(r.leader.clock()) })
		w.runFor(60 * time.Millisecond)
		// The ticket is void once the lead has passed, so either outcome is right.
		_ = w.finish(c, c.router.UseTickets(c, request, asked.Tickets(), queryPatience))
		w.until("another leads", func() bool { return !r.leader.leads(r) })
		w.complain(w.finish(c, c.router.Erase(c, request, queryPatience)))
		w.readOften()
	})
}
