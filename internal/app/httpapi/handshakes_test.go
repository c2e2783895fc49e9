package httpapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"meterline/internal/wire/transport"
)

func TestWritesWaitAtTheirDoorWhileHandshakesPileUp(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	l := defaultLimits
	l.patience = time.Hour
	g, certified := newGateway(t, l, nil), httptest.NewTLSServer(nil)
	certified.Close()
	port := transport.NewServer(transport.ServerConfig{Security: transport.Security{ListenTLS: certified.TLS}, Gate: g.config.Gate,
		HTTP: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/crowded" {
				g.ServeHTTP(w, r)
			} else if !transport.HandshakesPileUp(r.Context()) {
				w.WriteHeader(http.StatusNotFound)
			}
		})})
	defer port.Close()
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	must(err)
	go func() { _ = port.Serve(listener) }()

	dialer := tls.Dialer{Config: certified.Client().Transport.(*http.Transport).TLSClientConfig}
	// connect returns a function that posts a line, and that one a function that awaits the status.
	connect := func() func(path string) func() int {
		conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String())
		must(err)
		t.Cleanup(func() { conn.Close() })
		return func(path string) func() int {
			const line = "power,feeder=1,meter=1 kw=1 1767225600\n"
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", path, len(line), line)
			return func() int {
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				must(err)
				defer response.Body.Close()
				return response.StatusCode
			}
		}
	}
	var collectors []func(string) func() int
	for i := range 100 {
		collectors = append(collectors, connect())
		collectors[i]("/crowded")() // a connection that has never spoken is soon closed
	}

	release := takeAllCores(g)
	for collectors[0]("/crowded")() != http.StatusOK {
		go func() {
			if conn, err := dialer.DialContext(t.Context(), "tcp", listener.Addr().String()); err == nil {
				conn.Close()
			}
		}()
	}
	var statuses []func() int
	for _, post := range collectors {
		statuses = append(statuses, post("/write?precision=s"))
	}
	func() {
		defer release()
		g.awaitRequests(g.writes, len(collectors))
	}()
	for _, status := range statuses {
		if got := status(); got != http.StatusNoContent {
			t.Fatalf("a write got %d", got)
		}
	}
	g.awaitRequests(g.writes, 0)
}
