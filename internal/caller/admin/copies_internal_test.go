package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// earlierRights are those of a token at 0.6.0, or of any caller if it has no tokens.
type earlierRights struct{ token bool }

func (r earlierRights) MayCall(method uint8) error {
	if r.token && method == protocol.MethodSettings {
		return errors.New("only a node of the cluster may do this")
	}
	return nil
}

func (earlierRights) MaySendMessages() error { return nil }

// earlierNode refuses the question for copies in the words of 0.6.0.
func earlierNode(t *testing.T, clusterID string, rights earlierRights) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := transport.NewServer(transport.ServerConfig{
		Security: transport.Security{
			Member: transport.NewMember(func(error) {}),
			Admit:  func(*http.Request) (transport.Access, error) { return rights, nil },
		},
		Logger: slog.New(slog.DiscardHandler),
		Calls: func(_ context.Context, method uint8, _ []byte, reply *transport.Reply) error {
			if method != protocol.MethodHello {
				return fmt.Errorf("unknown call %d; upgrade this node", method)
			}
			return reply.Finish(routetest.Encode(&protocol.HelloReply{Settings: cluster.Settings{ID: clusterID}}))
		},
	})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String()
}

func TestAMemberWithTheEarlierProgramStandsInOnlyBeforeVersion7(t *testing.T) {
	for _, test := range []struct {
		clusterID string
		known     format.Version
		token     bool
		standsIn  bool
	}{{"ours", 6, false, true}, {"ours", 6, true, true}, {"", 6, false, false}, {"ours", 7, false, false}, {"ours", 7, true, false}} {
		seeds := []string{earlierNode(t, test.clusterID, earlierRights{test.token})}
		r := remote.New(route.Config{Seeds: seeds}, transport.NewPoolFor(transport.Security{}, seeds), time.Minute)
		r.Pool.RaiseVersion(test.known)
		_, err := New(r).settingCopies(t.Context())
		if r.Close(); (err == nil) != test.standsIn {
			t.Errorf("%+v: %v", test, err)
		}
	}
}
