package sim

import (
	"testing"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// Writes that reach a leader in one turn share an entry, but neither a deadline nor an outcome.
func TestWritesThatArriveTogetherKeepTheirOwnDeadlinesAndOutcomes(t *testing.T) {
	script(t, func(w *world) {
		w.holdDice(true)
		w.complain(w.write(w.clients[0], w.spread()))
		leader := w.settled(pointsRange).leader
		var saved protocol.WriteRequest
		w.weather.intercept = func(to *machine, x *exchange) bool {
			if x.method == protocol.MethodWrite {
				to.decode(x, &saved)
			}
			return false
		}
		w.complain(w.write(w.clients[0], w.spread()))

		var codes [4]protocol.Code
		answered := 0
		leader.now(func() {
			for i, left := range []time.Duration{time.Hour, 0, time.Hour, time.Second} {
				request := saved
				request.Sequence += uint64(1 + i)
				// Each has a key of its own, or the later ones would be turned back.
				var own batch.Builder
				first, _ := batch.Batch(saved.Pieces[0].Batch).Bounds()
				own.Add([]byte(first.Series), first.Time+int64(1+i), 0)
				request.Pieces = []protocol.WritePiece{saved.Pieces[0]}
				if request.Pieces[0].Batch, _ = own.Encode(nil, 0, 1, protocol.MaxPieceBytes); i == 2 {
					request.Pieces[0].Batch = []byte("no batch")
				}
				leader.node.PrepareWrite(&request, leader.clock()+left).Submit(leader.clock(), func(reply *protocol.WriteReply) {
					codes[i], answered = reply.Results[0].Fault.Code, answered+1
				})
			}
		})
		w.until("all are answered", func() bool { return answered == len(codes) })
		if want := [...]protocol.Code{protocol.OK, protocol.Overloaded, protocol.Invalid, protocol.OK}; codes != want {
			w.failf("got codes %v, want %v", codes, want)
		}
	})
}
