package transport

import (
	"context"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
)

const nextVersion = format.Latest + 1

func speaking(member *Member, earliest, latest format.Version) *Member {
	member.spoken = format.Span{Earliest: earliest, Latest: latest}
	return member
}

func TestOlderAndNewerClientsAreServedWhileTheySpeakTheClustersVersion(t *testing.T) {
	member := speaking(NewMember(func(error) {}), format.Latest, nextVersion)
	member.Set("ours", lineOf(1))
	upgraded := startNode(t, ServerConfig{Calls: echo, Security: Security{Member: member}})
	behind := NewMember(func(error) {})
	behind.Set("ours", lineOf(1))
	behind.RaiseVersion(format.Latest)
	outdated := startNode(t, ServerConfig{Calls: echo, Security: Security{Member: behind}}).addr
	older := newPool(t, Security{})
	same := newPool(t, Security{Member: speaking(NewMember(nil), format.Latest, nextVersion)})
	newer := newPool(t, Security{Member: speaking(NewMember(nil), nextVersion, nextVersion+1)})

	mustEcho(t, same, outdated, write)
	mustEcho(t, same, upgraded.addr, write)
	mustBeRefused(t, newer, upgraded.addr, "finish its upgrade")
	mustBeRefused(t, newer, outdated, "use the same release")
	if clients := upgraded.OlderClients(); len(clients) != 0 || same.Version() != format.Latest {
		t.Errorf("older clients are %v, and a client is at version %d", clients, same.Version())
	}
	mustEcho(t, older, upgraded.addr, write)
	if clients := upgraded.OlderClients(); len(clients) != 1 || clients[0].Latest != format.Latest {
		t.Errorf("older clients are %v", clients)
	}

	member.RaiseVersion(nextVersion)
	mustBeRefused(t, older, upgraded.addr, "use the same release") // though its session was open
	mustEcho(t, same, upgraded.addr, write)
	mustEcho(t, newer, upgraded.addr, write)
	if err := same.security.Probe(t.Context(), upgraded.addr); err != nil || same.Version() != nextVersion {
		t.Errorf("a client is at version %d: %v", same.Version(), err)
	}
	if err := same.security.Probe(t.Context(), outdated); err == nil {
		t.Error("a client that may use the new version dials a node that cannot")
	}
}

// It may be about to join or found a cluster of any version that it speaks.
func TestANodeWithNoClusterIsNotRefusedForItsEarliestVersion(t *testing.T) {
	member := speaking(NewMember(func(error) {}), format.Earliest-1, format.Earliest)
	blank := startNode(t, ServerConfig{Calls: echo, Security: Security{Member: member}}).addr
	mustEcho(t, newPool(t, Security{Member: NewMember(nil)}), blank, write)
	member.Set("ours", lineOf(1))
	mustBeRefused(t, newPool(t, Security{Member: NewMember(nil)}), blank, "stop every node")
}

// A delete by meter must not read the directory by the earlier version's rules, once the node that it asks goes by the later one's.
func TestACallerKnowsOfANewVersionByItsNextAnswer(t *testing.T) {
	newNode := func() *Member {
		member := speaking(NewMember(func(error) {}), format.Latest, nextVersion)
		member.Set("ours", lineOf(1))
		return member
	}
	for name, caller := range map[string]*Member{"a client": speaking(NewMember(nil), format.Latest, nextVersion), "another node": newNode()} {
		member := newNode()
		addr, pool := startNode(t, ServerConfig{Calls: echo, Security: Security{Member: member}}).addr, newPool(t, Security{Member: caller})
		mustEcho(t, pool, addr, write)
		member.RaiseVersion(nextVersion)
		if mustEcho(t, pool, addr, write); pool.Version() != nextVersion {
			t.Errorf("%s is at version %d", name, pool.Version())
		}
	}
}

// A keeper that has missed the finish takes the scan on the old session, and catches up for its read check.
func TestACallerKnowsOfAVersionThatTheNodeLearnsDuringItsScan(t *testing.T) {
	for _, method := range []uint8{protocol.MethodScan, protocol.MethodLookUp} {
		member := speaking(NewMember(func(error) {}), format.Latest, nextVersion)
		member.Set("ours", lineOf(1))
		catchUp := func(_ context.Context, _ uint8, request []byte, reply *Reply) error {
			member.RaiseVersion(nextVersion)
			return reply.Finish(request)
		}
		addr := startNode(t, ServerConfig{Calls: catchUp, Security: Security{Member: member}}).addr
		pool := newPool(t, Security{Member: speaking(NewMember(nil), format.Latest, nextVersion)})
		if mustEcho(t, pool, addr, method); pool.Version() != nextVersion {
			t.Errorf("after a call of method %d, the caller is at version %d", method, pool.Version())
		}
	}
}
