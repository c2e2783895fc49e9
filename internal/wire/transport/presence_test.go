package transport

import (
	"testing"
	"time"

	"meterline/internal/base/format"
)

func TestAnUpgradedNodeSeesAnIdleClientOfItsLastStart(t *testing.T) {
	t.Parallel()
	before, idle := startNode(t, ServerConfig{Calls: echo}), newPool(t, Security{})
	mustEcho(t, idle, before.addr, write)
	before.stop()
	member := speaking(NewMember(func(error) {}), format.Latest, nextVersion)
	member.Set("ours", lineOf(1))
	upgraded := startNodeAt(t, before.addr, ServerConfig{Calls: echo, Security: Security{Member: member}})
	for end := time.Now().Add(20 * time.Second); len(upgraded.OlderClients()) == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the client has not shown itself")
		}
	}
}
