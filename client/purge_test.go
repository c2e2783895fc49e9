package client_test

import (
	"path/filepath"
	"testing"

	"meterline/internal/auth"
	"meterline/internal/cluster"
	"meterline/internal/keys"
	"meterline/internal/protocol"
)

func TestPurgePassesOverAStrangerAtAReplacedNodesAddress(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(t, auth.Create(dir))
	security, _, err := auth.ForNode(dir)
	must(t, err)
	stranger := newFake(t, 5, security)
	f, c := start(t, 5)
	f.on(protocol.MethodPurge, func(call) ([][]byte, error) {
		return answer(&protocol.PurgeReply{
			Custody:  []protocol.Custody{{Span: keys.Everything}},
			Replaced: []cluster.Node{{Name: "gone", Addr: stranger.addrs[0]}},
		})
	})
	if left, err := c.Unpurged(t.Context()); err != nil || len(left) > 0 {
		t.Errorf("got %v and %v", left, err)
	}
}
