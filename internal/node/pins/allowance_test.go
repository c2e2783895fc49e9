package pins_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/node/pins"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

type noSeats struct{ pins.Seats }

func (noSeats) SeatsIn(keys.Spans) []replica.SeatState { return nil }

func TestEachTokenAtAGatewayHasPinsOfItsOwn(t *testing.T) {
	const limit = 8
	type turn struct {
		user protocol.TokenName
		gets int
	}
	for name, c := range map[string]struct {
		trusted bool
		turns   []turn
	}{
		"a gateway":                 {true, []turn{{"alice", limit}, {"bob", limit}, {"", limit}, {"alice", 0}}},
		"a client":                  {false, []turn{{"", limit}, {"invented", 0}}},
		"a gateway on a read token": {false, []turn{{"alice", 4}, {"bob", 2}, {"carol", 1}, {"dave", 1}, {"erin", 0}}},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		table := pins.New("n", noSeats{}, pins.Limits{Queries: limit, Erasure: time.Minute}, random)
		for _, each := range c.turns {
			got := 0
			for range 2 * limit {
				request := protocol.PinRequest{Query: protocol.PinID(random.Uint64()), Step: protocol.PinTake}
				if err := request.For.Set(format.V7{}, each.user); err != nil {
					t.Fatal(err)
				}
				table.Serve(0, pins.Caller{Name: "caller", Trusted: c.trusted}, &request, func(reply *protocol.PinReply) {
					if reply.Fault.Code == protocol.OK {
						got++
					}
				})
			}
			if got != each.gets {
				t.Errorf("%s: %q has got %d, want %d", name, each.user, got, each.gets)
			}
		}
	}
}
