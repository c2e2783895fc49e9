package tickets

import (
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// idleGatherer returns a way to call one whose waves never leave. The reply is nil if the call waits for its wave.
func idleGatherer() (*gather.Gatherer, func(protocol.GatherRequest) *protocol.GatherReply) {
	router := route.New(route.Config{Rand: rand.New(rand.NewPCG(1, 1))})
	sender := gather.NewSender(router, 0, new(Sender))
	writer, clock := write.NewWriter(router, sender), func() time.Duration { return time.Second }
	g := gather.NewGatherer(sender, writer, clock, 0, func(gather.Task) {})
	g.Former = NewGatherer(g, router, sender, writer, clock)
	return g, func(request protocol.GatherRequest) (reply *protocol.GatherReply) {
		g.Take(&protocol.ParcelItem{Request: request}, func(answer *protocol.GatherReply) { reply = answer })
		return reply
	}
}

func batchOf(series []byte, points int64) []byte {
	var b batch.Builder
	for at := range points {
		b.Add(series, at, 0)
	}
	encoded, _ := b.Encode(nil, 0, b.Len(), protocol.MaxPieceBytes)
	return encoded
}

func TestAGathererLendsItsRightsOnlyToReadings(t *testing.T) {
	_, call := idleGatherer()
	reading := keys.AppendSeries(nil, "1", "2", "kw")
	ticket := call(protocol.GatherRequest{}).Ticket
	for name, points := range map[string][]byte{
		"nothing":           nil,
		"a cut batch":       batchOf(reading, 3)[:9],
		"a directory entry": batchOf(keys.AppendDirectoryEntry(nil, reading), 1),
		"an exchange":       batchOf(keys.AppendSeries(nil, "1", "2", keys.ExchangeChannel("kw")), 1),
	} {
		if reply := call(protocol.GatherRequest{Ticket: ticket, Batch: points}); reply == nil || reply.Fault.Code != protocol.Invalid {
			t.Errorf("%s: %+v", name, reply)
		}
	}
	if reply := call(protocol.GatherRequest{Ticket: ticket, Batch: batchOf(reading, 1)}); reply != nil {
		t.Errorf("a reading: %+v", reply)
	}
}

func TestAFullGathererRefusesNewWritesBeforeBegunOnes(t *testing.T) {
	g, call := idleGatherer()
	offer := protocol.GatherRequest{Ticket: call(protocol.GatherRequest{}).Ticket, Batch: batchOf(keys.AppendSeries(nil, "1", "2", "kw"), 50_000)}
	takenWhileShut := 0
	for call(offer) == nil {
		if call(protocol.GatherRequest{}).Fault.Code == protocol.Overloaded {
			takenWhileShut++
		}
		if held, most := g.Held(); held > most {
			t.Fatalf("it holds %d bytes", held)
		}
	}
	if takenWhileShut < 10 {
		t.Errorf("it took only %d offers after it had stopped giving tickets", takenWhileShut)
	}
}
