package console_test

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"meterline/client"
	"meterline/internal/app/httpapi"
	"meterline/internal/app/server"
	"meterline/internal/cluster"
	"meterline/internal/lab/testport"
	"meterline/internal/wire/auth"
)

// secured is five real nodes in this process, with credentials on.
type secured struct {
	secrets string
	addrs   []string
	dirs    []string
	// stops wait until their node has ended.
	stops  []func()
	client *client.Client
	// summary, if set, answers in place of /v1/summary.
	summary atomic.Pointer[http.HandlerFunc]
	// stands has handlers that answer in place of the node, by method and path.
	stands sync.Map
	// cutAfter, if set, is the bytes after which the connection of a real answer from /v1/points breaks.
	cutAfter atomic.Int64
}

func startSecured(t *testing.T) *secured {
	s := &secured{secrets: filepath.Join(t.TempDir(), "secrets")}
	s.addrs = testport.ReserveMany(t, cluster.Voters)
	must(t, auth.Create(s.secrets, netip.MustParseAddrPort(s.addrs[0]).Addr().String()))
	s.stops = make([]func(), len(s.addrs))
	for i := range s.addrs {
		s.dirs = append(s.dirs, t.TempDir())
		s.start(t, i)
	}

	var err error
	s.client, err = client.New(client.Config{Addrs: s.addrs, Credentials: filepath.Join(s.secrets, "admin")})
	must(t, err)
	t.Cleanup(s.client.Close)
	ctx, cancel := context.WithTimeout(t.Context(), stepPatience)
	defer cancel()
	must(t, s.client.Init(ctx, client.InitOptions{}))
	return s
}

// start runs node i until it is stopped, or t ends.
func (s *secured) start(t *testing.T, i int) {
	quiet := slog.New(slog.DiscardHandler)
	config := server.Config{
		Dir: s.dirs[i], Listen: s.addrs[i], Join: s.addrs[:2], Credentials: filepath.Join(s.secrets, auth.NodeFolder), Logger: quiet,
		HTTP: func(g server.Gateway) http.Handler {
			return s.intercept(httpapi.New(httpapi.Config{Client: g.Client, Ready: g.Ready, Metrics: g.Metrics, Guard: g.Guard, Logger: quiet}))
		},
	}
	ctx, stop := context.WithCancel(t.Context())
	var node sync.WaitGroup
	node.Go(func() {
		if err := server.Run(ctx, config); err != nil {
			t.Error(err)
		}
	})
	s.stops[i] = func() {
		stop()
		node.Wait()
	}
	t.Cleanup(node.Wait)
}

// cutWriter breaks the connection once so many bytes have been sent.
type cutWriter struct {
	http.ResponseWriter
	left int
}

func (w *cutWriter) Write(p []byte) (int, error) {
	n, err := w.ResponseWriter.Write(p[:min(len(p), w.left)])
	if w.left -= n; w.left == 0 {
		_ = http.NewResponseController(w.ResponseWriter).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

// openConsole logs in to the first node, from a browser whose own zone is not UTC.
func (s *secured) openConsole(t *testing.T, chromium string) tab {
	b := openTab(t, chromium, chromedp.Flag("ignore-certificate-errors-spki-list", s.keyPin(t, auth.NodeFolder)), chromedp.Env("TZ=America/New_York"))
	b.do(chromedp.Navigate(fmt.Sprintf("https://anyone:%s@%s/", s.token(t, "read"), s.addrs[0])))
	b.see("#health", "Healthy")
	return b
}

func (s *secured) intercept(api http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if left := s.cutAfter.Load(); left > 0 && r.URL.Path == "/v1/points" {
			w = &cutWriter{w, int(left)}
		}
		if summary := s.summary.Load(); summary != nil && r.URL.Path == "/v1/summary" {
			(*summary)(w, r)
		} else if stand, ok := s.stands.Load(r.Method + " " + r.URL.Path); ok {
			stand.(http.HandlerFunc)(w, r)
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

// keyPin lets a browser trust the certificate in one of this cluster's folders, and no other.
func (s *secured) keyPin(t *testing.T, folder string) string {
	name := filepath.Join(s.secrets, folder, folder)
	pair, err := tls.LoadX509KeyPair(name+".crt", name+".key")
	must(t, err)
	digest := sha256.Sum256(pair.Leaf.RawSubjectPublicKeyInfo)
	return base64.StdEncoding.EncodeToString(digest[:])
}
