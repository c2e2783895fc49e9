package console_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"meterline/client"
	"meterline/internal/auth"
	"meterline/internal/cluster"
	"meterline/internal/httpapi"
	"meterline/internal/server"
)

// secured is five real nodes in this process, with credentials on.
type secured struct {
	secrets string
	addrs   []string
	stops   []context.CancelFunc
	client  *client.Client
	// summary, if set, answers in place of /v1/summary.
	summary atomic.Pointer[http.HandlerFunc]
}

func startSecured(t *testing.T) *secured {
	s := &secured{secrets: filepath.Join(t.TempDir(), "secrets")}
	must(t, auth.Create(s.secrets))
	// The ports are below those that the system hands out, or another socket
	// could be given one between its choice here and its node's start.
	var listeners []net.Listener
	for port := 10_000 + rand.IntN(5000); len(listeners) < cluster.Voters; port++ {
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(port))
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		}
		must(t, err)
		listeners, s.addrs = append(listeners, listener), append(s.addrs, listener.Addr().String())
	}
	var nodes sync.WaitGroup
	quiet := slog.New(slog.DiscardHandler)
	for i, addr := range s.addrs {
		ctx, stop := context.WithCancel(t.Context())
		s.stops = append(s.stops, stop)
		config := server.Config{
			Dir: t.TempDir(), Listen: addr, Join: s.addrs[:2], Credentials: filepath.Join(s.secrets, auth.NodeFolder), Logger: quiet,
			HTTP: func(g server.Gateway) http.Handler {
				return s.intercept(httpapi.New(httpapi.Config{Client: g.Client, Ready: g.Ready, Metrics: g.Metrics, Guard: g.Guard, Logger: quiet}))
			},
		}
		must(t, listeners[i].Close())
		nodes.Go(func() {
			if err := server.Run(ctx, config); err != nil {
				t.Error(err)
			}
		})
	}
	t.Cleanup(nodes.Wait)

	var err error
	s.client, err = client.New(client.Config{Addrs: s.addrs, Credentials: filepath.Join(s.secrets, "admin")})
	must(t, err)
	t.Cleanup(s.client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), stepPatience)
	defer cancel()
	must(t, s.client.Init(ctx, client.InitOptions{}))
	return s
}

func (s *secured) intercept(api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if summary := s.summary.Load(); summary != nil && r.URL.Path == "/v1/summary" {
			(*summary)(w, r)
		} else {
			api.ServeHTTP(w, r)
		}
	})
}

func (s *secured) token(t *testing.T, right string) string {
	token, err := os.ReadFile(filepath.Join(s.secrets, right, "token"))
	must(t, err)
	return strings.TrimSpace(string(token))
}

// keyPin lets a browser trust this cluster's certificate, and no other.
func (s *secured) keyPin(t *testing.T) string {
	dir := filepath.Join(s.secrets, auth.NodeFolder)
	pair, err := tls.LoadX509KeyPair(filepath.Join(dir, "node.crt"), filepath.Join(dir, "node.key"))
	must(t, err)
	digest := sha256.Sum256(pair.Leaf.RawSubjectPublicKeyInfo)
	return base64.StdEncoding.EncodeToString(digest[:])
}
