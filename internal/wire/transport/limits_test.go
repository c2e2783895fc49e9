package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestFrameLimit(t *testing.T) {
	n := startNode(t, ServerConfig{Calls: func(_ context.Context, method uint8, request []byte, reply *Reply) error {
		if method == read {
			return reply.Finish(noise())
		}
		return reply.Finish(request)
	}})
	pool := newPool(t, Security{})
	largest := noise()[:MaxFrameBytes]
	if got, err := call(t.Context(), pool, n.addr, write, largest); err != nil || !bytes.Equal(got, largest) {
		t.Errorf("the largest frame: %d bytes, %v", len(got), err)
	}
	if _, err := call(t.Context(), pool, n.addr, write, noise()); !errors.Is(err, ErrNotSent) {
		t.Errorf("too large a request: %v", err)
	}
	if _, err := call(t.Context(), pool, n.addr, read, nil); err == nil || !strings.Contains(err.Error(), "over the limit") {
		t.Errorf("too large a reply: %v", err)
	}
}

func TestRequestMemoryLimit(t *testing.T) {
	n := startNode(t, ServerConfig{MaxCallMemory: 3 << 19, Calls: func(ctx context.Context, method uint8, request []byte, reply *Reply) error {
		err := reply.Send(request)
		if method == write {
			<-ctx.Done()
		}
		return err
	}})
	pool, large := newPool(t, Security{}), noise()[:1<<20]
	holder, err := pool.Call(t.Context(), n.addr, write, large)
	must(t, err)
	_, err = holder.Recv()
	must(t, err)

	if _, err := call(t.Context(), pool, n.addr, read, large); !errors.Is(err, ErrOverloaded) || !errors.Is(err, ErrNotSent) {
		t.Errorf("beyond the limit: %v", err)
	}
	mustEcho(t, pool, n.addr, read)
	holder.Close()
	eventually(t, "the memory's return", func() bool { return n.memory.Load() == 0 })
	_, err = call(t.Context(), pool, n.addr, read, large)
	must(t, err)
}

func TestConnectionLimitSparesPeers(t *testing.T) {
	messages := make(chan []byte, 1)
	n := startNode(t, ServerConfig{MaxConnections: 3, Calls: echo, Messages: func(m []byte) { messages <- m }, HTTP: http.NotFoundHandler()})
	var hogs []*Pool
	for i := range 3 {
		hogs = append(hogs, newPool(t, Security{}))
		startWaiting(t.Context(), t, hogs[i], n.addr)
	}
	pool := newPool(t, Security{})
	if _, err := call(t.Context(), pool, n.addr, read, nil); !errors.Is(err, ErrOverloaded) || !errors.Is(err, ErrNotSent) {
		t.Errorf("a call beyond the limit: %v", err)
	}
	response, err := http.Get("http://" + n.addr + "/write")
	must(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || response.Header.Get("Retry-After") == "" {
		t.Errorf("HTTP beyond the limit: %s, %v", response.Status, response.Header)
	}
	// They are told before they are closed, and two fill all the room beyond so small a limit.
	eventually(t, "the refused connections to close", func() bool { return n.connections.Load() == 3 })
	newMesh(t, Security{}, nil).Send(n.addr, LaneControl, nil)
	receive(t, messages)

	for _, hog := range hogs {
		hog.Close()
	}
	eventually(t, "connections to close", func() bool { return n.connections.Load() == 1 })
	mustEcho(t, pool, n.addr, read)
}

func TestIdleConnectionsAreSwept(t *testing.T) {
	n, pool := startNode(t, ServerConfig{Calls: echo}), newPool(t, Security{})
	mustEcho(t, pool, n.addr, read)
	pool.watch(now() + idleTimeout)
	eventually(t, "the connection to close", func() bool { return n.connections.Load() == 0 })
	eventually(t, "the host to be forgotten", func() bool {
		pool.mu.Lock()
		defer pool.mu.Unlock()
		return len(pool.hosts) == 0
	})
	mustEcho(t, pool, n.addr, read)
}

func TestHTTPSharesThePortAndOtherVersionsAreRefused(t *testing.T) {
	n := startNode(t, ServerConfig{Calls: echo, HTTP: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "console")
	})})
	for path, want := range map[string]string{"/": "console", callsPath: `speaks meterline/6, meterline/7, not \"meterline/1\"`} {
		request, err := http.NewRequest(http.MethodGet, "http://"+n.addr+path, nil)
		must(t, err)
		request.Header.Set("Upgrade", "meterline/1")
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), want) {
			t.Errorf("%s gave %s", path, body)
		}
	}
}

func TestDiallingAnotherProgram(t *testing.T) {
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	_, err := call(t.Context(), newPool(t, Security{}), other.Listener.Addr().String(), read, nil)
	if !errors.Is(err, ErrNotSent) || !strings.Contains(err.Error(), "not a Meterline node") {
		t.Error(err)
	}
}

// Go's client, like a browser, keeps a connection that it dialled and then did not need, and sends no POST again.
func TestAConnectionThatIsNotYetUsedLastsAsAnIdleOneDoes(t *testing.T) {
	t.Parallel()
	var spares []net.Conn
	for _, other := range []func(context.Context, net.Conn){nil, func(context.Context, net.Conn) {}} {
		conn, err := net.Dial("tcp", startNode(t, ServerConfig{HTTP: http.NotFoundHandler(), Other: other}).addr)
		must(t, err)
		defer conn.Close()
		spares = append(spares, conn)
	}
	time.Sleep(handshakeTimeout + 300*time.Millisecond)
	for _, conn := range spares {
		_, err := io.WriteString(conn, "POST / HTTP/1.0\r\n\r\n")
		must(t, err)
		if answer, err := io.ReadAll(conn); !bytes.Contains(answer, []byte("404")) {
			t.Errorf("its first request got %q, %v", answer, err)
		}
	}
}
