package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"meterline/internal/wire/protocol"
)

// patience only keeps a broken test from hanging.
const patience = 20 * time.Second

var testTLS = sync.OnceValue(func() Security {
	donor := httptest.NewTLSServer(nil)
	defer donor.Close()
	roots := x509.NewCertPool()
	roots.AddCert(donor.Certificate())
	return Security{DialTLS: &tls.Config{RootCAs: roots}, ListenTLS: &tls.Config{Certificates: donor.TLS.Certificates}}
})

func withAndWithoutTLS(t *testing.T, test func(*testing.T, Security)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { t.Parallel(); test(t, Security{}) })
	t.Run("tls", func(t *testing.T) { t.Parallel(); test(t, testTLS()) })
}

// node is a server that remembers the connections it has accepted.
type node struct {
	*Server
	net.Listener
	addr string

	mu       sync.Mutex
	accepted []net.Conn
}

func (n *node) Accept() (net.Conn, error) {
	conn, err := n.Listener.Accept()
	if err == nil {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.accepted = append(n.accepted, conn)
	}
	return conn, err
}

func (n *node) Close() error { return n.Listener.Close() }

func (n *node) stop() {
	_ = n.Server.Close()
	_ = n.Close()
}

func (n *node) conns() []net.Conn {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.accepted
}

func startNode(t testing.TB, config ServerConfig) *node { return startNodeAt(t, "127.0.0.1:0", config) }

func startNodeAt(t testing.TB, addr string, config ServerConfig) *node {
	t.Helper()
	var tcp net.ListenConfig
	tcp.SetMultipathTCP(false) // Go's default kind of listener takes no packet filter
	listener, err := tcp.Listen(t.Context(), "tcp", addr)
	must(t, err)
	n := &node{Server: NewServer(config), Listener: listener, addr: listener.Addr().String()}
	go func() { _ = n.Serve(n) }()
	t.Cleanup(n.stop)
	return n
}

func newPool(t testing.TB, security Security) *Pool {
	pool := NewPool(security)
	pool.newsAt = math.MaxInt64 // or a slow test would count a connection too many
	t.Cleanup(pool.Close)
	return pool
}

func newMesh(t testing.TB, security Security, onDown func(string)) *Mesh {
	mesh := NewMesh(security, onDown)
	t.Cleanup(mesh.Close)
	return mesh
}

func echo(_ context.Context, _ uint8, request []byte, reply *Reply) error {
	return reply.Finish(request)
}

// call returns a whole reply, joined.
func call(ctx context.Context, pool *Pool, addr string, method uint8, request []byte) ([]byte, error) {
	stream, err := pool.Call(ctx, addr, method, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var all []byte
	for {
		frame, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return all, nil
		} else if err != nil {
			return all, err
		}
		all = append(all, frame...)
	}
}

func mustEcho(t testing.TB, pool *Pool, addr string, method uint8) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	if got, err := call(ctx, pool, addr, method, []byte("hello")); err != nil || string(got) != "hello" {
		t.Fatalf("echo gave %q, %v", got, err)
	}
}

const (
	read  = protocol.MethodScan
	write = protocol.MethodWrite
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

func receive[T any](t testing.TB, from <-chan T) T {
	t.Helper()
	select {
	case v := <-from:
		return v
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

var noise = sync.OnceValue(func() []byte {
	b := make([]byte, MaxFrameBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b)
	return b
})
