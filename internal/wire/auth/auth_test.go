package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func create(t *testing.T, hosts ...string) string {
	dir := filepath.Join(t.TempDir(), "credentials")
	must(t, Create(dir, hosts...))
	return dir
}

func tokenIn(t *testing.T, dir string, right Right) string {
	text, err := os.ReadFile(filepath.Join(dir, right.String(), tokenFile))
	must(t, err)
	return strings.TrimSpace(string(text))
}

var noContent = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusNoContent) })

func startNode(t *testing.T, dir string) (addr string, messages <-chan []byte) {
	security, guard, err := ForNode(dir)
	must(t, err)
	arrived := make(chan []byte, 10)
	server := transport.NewServer(transport.ServerConfig{
		Security: security,
		Calls:    func(_ context.Context, _ uint8, _ []byte, reply *transport.Reply) error { return reply.Finish() },
		Messages: func(m []byte) { arrived <- m },
		HTTP:     guard.Require(Read, noContent),
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return listener.Addr().String(), arrived
}

func client(t *testing.T, dir, token string, config *tls.Config) transport.Security {
	t.Helper()
	security, err := ForClient(dir, token, config)
	must(t, err)
	return security
}

func call(t *testing.T, security transport.Security, addr string, method uint8) error {
	pool := transport.NewPool(security)
	defer pool.Close()
	stream, err := pool.Call(t.Context(), addr, method, nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = stream.Recv()
	return err
}

func denied(err error) bool {
	return errors.Is(err, transport.ErrDenied) && errors.Is(err, transport.ErrNotSent)
}

func TestRightsForCalls(t *testing.T) {
	dir := create(t)
	addr, _ := startNode(t, filepath.Join(dir, NodeFolder))
	for method, allowed := range map[uint8]string{
		protocol.MethodHello:   "read write admin node",
		protocol.MethodLocate:  "read write admin node",
		protocol.MethodScan:    "read admin node",
		protocol.MethodStatus:  "read admin node",
		protocol.MethodWrite:   "write admin node",
		protocol.MethodWave:    "write admin node",
		protocol.MethodParcel:  "write admin node",
		protocol.MethodGather:  "write admin node",
		protocol.MethodInit:    "admin node",
		protocol.MethodLeave:   "admin node",
		protocol.MethodForget:  "admin node",
		protocol.MethodResent:  "admin node",
		protocol.MethodTicket:  "admin node",
		protocol.MethodMark:    "admin node",
		protocol.MethodRoster:  "read admin node",
		protocol.MethodHolders: "write admin node",
		protocol.MethodTags:    "write admin node",
		protocol.MethodLookUp:  "write admin node",
		protocol.MethodCopy:    "node",
		200:                    "node",
	} {
		for _, folder := range []string{"read", "write", "admin", "node"} {
			err := call(t, client(t, filepath.Join(dir, folder), "", nil), addr, method)
			if want := strings.Contains(allowed, folder); want && err != nil || !want && !denied(err) {
				t.Errorf("method %d as %s: %v", method, folder, err)
			}
		}
	}
}

func TestMismatchedCredentialsAreDeniedWithAReason(t *testing.T) {
	ours, theirs := create(t), create(t)
	secured, _ := startNode(t, ours)
	plain, _ := startNode(t, "")
	trusting := client(t, filepath.Join(ours, "read"), "", nil).DialTLS
	foreignPeer := trusting.Clone()
	foreignPeer.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &client(t, theirs, "", nil).DialTLS.Certificates[0], nil
	}
	for _, c := range []struct {
		security     transport.Security
		addr, reason string
	}{
		{client(t, "", "", nil), secured, "credentials are needed"},
		{client(t, "", "", trusting), secured, "a token is needed"},
		{client(t, "", tokenIn(t, theirs, Admin), trusting), secured, "not one of this cluster's"},
		{client(t, theirs, "", nil), secured, "not trusted"},
		{client(t, "", tokenIn(t, ours, Admin), nil), secured, "not trusted"},
		{client(t, "", "", foreignPeer), secured, "refused the TLS handshake"},
		{client(t, ours, tokenIn(t, ours, Write), nil), secured, "needs the read right"},
		{client(t, ours, "", nil), plain, "does not use TLS"},
	} {
		if err := call(t, c.security, c.addr, protocol.MethodScan); !denied(err) || !strings.Contains(err.Error(), c.reason) {
			t.Errorf("got %v, want a denial with %q", err, c.reason)
		}
	}
	must(t, call(t, client(t, "", "", nil), plain, protocol.MethodCopy))
}

func TestOnlyPeersSendMessages(t *testing.T) {
	dir := create(t)
	addr, messages := startNode(t, dir)
	admin := transport.NewMesh(client(t, filepath.Join(dir, "admin"), "", nil), nil)
	defer admin.Close()
	admin.Send(addr, transport.LaneControl, []byte("admin"))
	for admin.Dropped() == 0 && len(messages) == 0 {
		time.Sleep(time.Millisecond)
	}
	security, _, err := ForNode(dir)
	must(t, err)
	peer := transport.NewMesh(security, nil)
	defer peer.Close()
	peer.Send(addr, transport.LaneControl, []byte("peer"))
	if got := <-messages; string(got) != "peer" {
		t.Errorf("a message from %s arrived", got)
	}
}

func TestOrdinaryHTTPSClientsAcceptTheGivenHosts(t *testing.T) {
	dir := create(t, "db.example.test", "*.nodes.example.test", "192.0.2.7")
	addr, _ := startNode(t, dir)
	roots := client(t, filepath.Join(dir, "read"), "", nil).DialTLS.RootCAs
	for name, want := range map[string]bool{
		"": true, "localhost": true, "db.example.test": true, "n1.nodes.example.test": true, "192.0.2.7": true, "other.example.test": false,
	} {
		https := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, ServerName: name}, ForceAttemptHTTP2: true, DisableKeepAlives: true}
		response, err := (&http.Client{Transport: https}).Get("https://" + addr + "/?p=" + tokenIn(t, dir, Read))
		if (err == nil) != want {
			t.Errorf("as %q: %v", name, err)
		}
		if err == nil {
			body, _ := io.ReadAll(response.Body)
			must(t, response.Body.Close())
			if response.StatusCode != http.StatusNoContent {
				t.Errorf("as %q: %s", name, body)
			}
		}
	}
}

func TestCreateKeepsSecretsApart(t *testing.T) {
	dir := create(t)
	paths, err := filepath.Glob(filepath.Join(dir, "*", "*"))
	must(t, err)
	var keys, tokens []string
	for _, path := range paths {
		text, err1 := os.ReadFile(path)
		info, err2 := os.Stat(path)
		must(t, errors.Join(err1, err2))
		name := strings.TrimPrefix(path, dir+"/")
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", name, info.Mode())
		}
		if strings.Contains(string(text), "PRIVATE KEY") {
			keys = append(keys, name)
		}
		if strings.HasPrefix(string(text), "mtl_") || strings.Contains(string(text), " mtl_") {
			tokens = append(tokens, name)
		}
	}
	if !slices.Equal(keys, []string{"gateway/gateway.key", "node/node.key"}) || !slices.Equal(tokens, []string{"admin/token", "gateway/token", "read/token", "write/token"}) {
		t.Errorf("keys are in %v and tokens in %v", keys, tokens)
	}
}

func TestMistakesAreExplained(t *testing.T) {
	dir, mixed := create(t), create(t)
	must(t, os.Rename(filepath.Join(dir, "write", authorityFile), filepath.Join(mixed, NodeFolder, authorityFile)))
	forNode := func(dir string) error {
		_, _, err := ForNode(dir)
		return err
	}
	for want, err := range map[string]error{
		"never overwritten":      Create(dir),
		"without a scheme":       Create(t.TempDir(), "db:8420"),
		"a client's credentials": forNode(filepath.Join(dir, "admin")),
		"no such file":           forNode(filepath.Join(dir, "missing")),
		"not usable":             forNode(mixed),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestCheckListen(t *testing.T) {
	for listen, loopback := range map[string]bool{
		"127.0.0.1:8420": true, "127.3.2.1:0": true, "[::1]:8420": true, "localhost:8420": true,
		":8420": false, "0.0.0.0:8420": false, "[::]:8420": false, "192.0.2.7:8420": false, "localhost.example.test:8420": false,
	} {
		if err := CheckListen(listen, ""); (err == nil) != loopback {
			t.Errorf("%s without credentials: %v", listen, err)
		}
		must(t, CheckListen(listen, "credentials"))
	}
}

func FuzzParseDigests(f *testing.F) {
	f.Add("# note\n\nread " + strings.Repeat("ab", 32) + " grafana\n")
	f.Add("peer " + strings.Repeat("ab", 32))
	f.Add("admin ab")
	f.Fuzz(func(t *testing.T, text string) {
		rights, _ := parseDigests(text)
		for _, right := range rights {
			if !slices.Contains(tokenRights, right.Right) {
				t.Errorf("a token has the %s right", right)
			}
		}
	})
}

// OpenSSL's strict mode, which is Python's default, insists on this.
func TestCertificateNamesItsAuthorityKey(t *testing.T) {
	if len(client(t, create(t), "", nil).DialTLS.Certificates[0].Leaf.AuthorityKeyId) == 0 {
		t.Error("there is no authority key identifier")
	}
}

func TestTwoAuthoritiesAllowARollingChange(t *testing.T) {
	old, fresh := filepath.Join(create(t), NodeFolder), filepath.Join(create(t), NodeFolder)
	first, err1 := os.ReadFile(filepath.Join(old, authorityFile))
	second, err2 := os.ReadFile(filepath.Join(fresh, authorityFile))
	must(t, errors.Join(err1, err2))
	for _, dir := range []string{old, fresh} {
		must(t, os.WriteFile(filepath.Join(dir, authorityFile), slices.Concat(first, second), 0o600))
	}
	for from, to := range map[string]string{old: fresh, fresh: old} {
		addr, _ := startNode(t, to)
		must(t, call(t, client(t, from, "", nil), addr, protocol.MethodCopy))
	}
}
