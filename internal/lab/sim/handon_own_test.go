package sim

import (
	"math"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestADeleteLeavesAnotherFeedersExchangeAsItIs(t *testing.T) {
	at := exchangeOf(keys.Series{}).Time.UnixNano()
	for name, c := range map[string]struct {
		from, to int64
		differs  float64
	}{
		"with other readings":     {keys.MinTime, keys.MaxTime, 1},
		"ending between points":   {at, at + 1, 0},
		"starting between points": {at + 1, keys.MaxTime, 0},
	} {
		t.Run(name, func(t *testing.T) {
			tellRefiling(t, uniqueIDs, func(j *joiners, _ refiling) {
				a, register := &analyst{w: j.w, client: j.w.newClient()}, j.point("", 1, 0).Series
				j.mustSurround(1, "20", "30")
				j.mustDeclareOn(1, "30")
				e := exchangeOf(register)
				e.Feeder, e.Initial = "20", e.Initial+c.differs
				j.mustWriteBatch(func(points *batch.Builder) { e.Points(points.Add) })
				request := protocol.EraseRequest{Spans: keys.Spans{keys.Meter("20", register.Meter)}, From: c.from, To: c.to}
				j.beginErase(j.w.newClient(), request, math.MaxInt).finish()
				j.beginDelete(j.w.newClient(), 1, math.MaxInt, "20").finish() // for any half that is left there
				j.w.complain(a.checkExchange(register))
			})
		})
	}
}
