package client_test

import (
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/wire/protocol"
)

func TestFinishingWaitsOutWordOfAKilledNodeThoughAnotherIsSilent(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 8)
		var raised atomic.Bool
		began := time.Now()
		f.handle(func(c call) ([][]byte, error) {
			if c.method == protocol.MethodUpgrade {
				raised.Store(true)
				return answer(&protocol.Fault{})
			} else if c.method != protocol.MethodRoster {
				return f.honest(c)
			}
			reply := routetest.Decode[protocol.RosterReply](f.Handle(f.addrs[c.node], c.method, c.request)[0])
			reply.Upgrade = protocol.UpgradeProgress{Version: format.Latest - 1, Latest: format.Latest}
			switch {
			case raised.Load():
				reply.Upgrade.Version = format.Latest
			case time.Since(began) >= protocol.KeptApartLasts:
			case c.node == 7:
				<-c.ctx.Done()
				return nil, c.ctx.Err()
			default:
				reply.Upgrade.OlderPeers = []protocol.OlderProgram{{Name: "killed", Latest: format.Latest - 1}}
			}
			return answer(reply)
		})
		_, err := c.FinishUpgrade(t.Context(), client.FinishOptions{})
		if must(t, err); !raised.Load() {
			t.Error("no node was told")
		}
	})
}
