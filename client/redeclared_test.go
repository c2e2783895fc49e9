package client_test

import (
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

func TestAnExchangeLeavesTheEmptyFeederOnlyOnceItIsUnderItsOwn(t *testing.T) {
	t.Parallel()
	f := newRandomFleet(t, 1)
	f.fileSwapped("", 0, 1)
	f.declareSwap("", swap.Final)
	f.fileSwapped("1", 1, 72)
	f.Split(keys.EmptyFeeder.End)
	f.on(protocol.MethodWrite, func(c call) ([][]byte, error) {
		request, reply := routetest.Decode[protocol.WriteRequest](c.request), &protocol.WriteReply{}
		for _, piece := range request.Pieces {
			result := protocol.WriteResult{Fault: protocol.Fault{Code: protocol.Invalid}}
			if piece.Asks || !keys.EmptyFeeder.End.Less(piece.End) {
				request.Pieces = []protocol.WritePiece{piece}
				c.request, _ = request.MarshalMsg(nil)
				frames, _ := f.honest(c)
				result = routetest.Decode[protocol.WriteReply](frames[0]).Results[0]
			} else {
				time.Sleep(100 * time.Millisecond) // so that a withdrawal which has been sent lands first
			}
			reply.Results = append(reply.Results, result)
		}
		return answer(reply)
	})
	named := swap
	named.Feeder = "1"
	wantError(t, f.client.DeclareExchanges(t.Context(), []client.Exchange{named}), client.ErrInvalid)
	f.expectSwapHours("1", 12)
}
