package tests

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meterline/client"
	"meterline/internal/lab/testport"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func makeCredentials(t *testing.T, flags ...string) string {
	secrets := filepath.Join(t.TempDir(), "secrets")
	check(t, meterline(t, append([]string{"credentials", secrets}, flags...)...).is(0))
	return secrets
}

func secret(t *testing.T, path ...string) string {
	text, err := os.ReadFile(filepath.Join(path...))
	check(t, err)
	return strings.TrimSpace(string(text))
}

// asAdmin adds a token to the harness's own requests.
type asAdmin struct {
	*http.Transport
	token string
}

func (a asAdmin) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Token "+a.token)
	return a.Transport.RoundTrip(r)
}

// startSecured also returns a view of the first node that sends no token of its own.
func startSecured(t *testing.T, initFlags ...string) (*cluster, *node) {
	t.Parallel()
	host := testport.NewHost()
	secrets, roots := makeCredentials(t, "--host", host), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(secret(t, secrets, "read", "ca.crt")))
	trusting := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	c := newCluster(t, setup{initFlags: initFlags, host: host, secrets: secrets, splitBytes: smallRanges, flags: []string{"--credentials", filepath.Join(secrets, "node")}, prepare: func(n *node) {
		n.scheme, n.web.Transport = "https", asAdmin{trusting, secret(t, secrets, "admin", "token")}
	}}).found()
	visitor := *c.nodes[0]
	visitor.web = &http.Client{Transport: trusting, Timeout: patience}
	return c, &visitor
}

func TestNodeRefusesToListenBeyondLoopbackWithoutCredentials(t *testing.T) {
	t.Parallel()
	addr := freeAddr(t)
	port := addr[strings.Index(addr, ":"):]
	for _, listen := range []string{"0.0.0.0" + port, "[::]" + port, port} {
		check(t, meterline(t, "node", "--dir", t.TempDir(), "--listen", listen, "--advertise", addr).is(1, "credentials"))
	}
}

func TestSecuredClusterRepairsUnderLoad(t *testing.T) {
	c, _ := startSecured(t)
	f := c.fill(2)
	emptied := c.settle()[0].leader
	f.live(1)
	destroy(emptied)
	emptied.start()
	emptied.awaitMetric("meterline_repair_bytes_total", positive)
	c.awaitHealthy()
	f.finish()
}

func TestTokensGiveOnlyTheirRights(t *testing.T) {
	c, n := startSecured(t)
	const line, query = "power,meter=1 kw=1 1767225600", "/v1/points?meter=1"
	check(t, n.get("/health").is(http.StatusOK))
	check(t, n.get(query).is(http.StatusUnauthorized))
	check(t, n.post(line).is(http.StatusUnauthorized))
	plain := *n
	plain.scheme = "http"
	check(t, expect(plain.get("/health").code != http.StatusOK, "it answered without TLS"))

	for right, want := range map[string]struct{ write, read int }{
		"read":    {http.StatusForbidden, http.StatusOK},
		"write":   {http.StatusNoContent, http.StatusForbidden},
		"admin":   {http.StatusNoContent, http.StatusOK},
		"unknown": {http.StatusUnauthorized, http.StatusUnauthorized},
	} {
		token := "mtl_unknown"
		if right != "unknown" {
			token = secret(t, c.secrets, right, "token")
		}
		basic := base64.StdEncoding.EncodeToString([]byte("telegraf:" + token))
		for _, form := range []string{"Token " + token, "Token user:" + token, "Bearer " + token, "Basic " + basic} {
			check(t, n.post(line, "Authorization", form).is(want.write))
			check(t, n.get(query, "Authorization", form).is(want.read))
		}
		check(t, n.get(query+"&u=user&p="+token).is(want.read))

		db, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: filepath.Join(c.secrets, "read"), Token: token})
		check(t, err)
		defer db.Close()
		rows := db.Query(t.Context(), feederOne)
		for rows.Next() {
			continue
		}
		for call, result := range map[string]struct {
			err     error
			allowed bool
		}{
			"query": {rows.Err(), want.read == http.StatusOK},
			"write": {db.Write(t.Context(), series("1", "kw", 1)), want.write == http.StatusNoContent},
			"init":  {db.Init(t.Context(), client.InitOptions{}), right == "admin"},
		} {
			check(t, expect(errors.Is(result.err, client.ErrDenied) != result.allowed, "%s with the %s token: %v", call, right, result.err))
		}
		if right != "admin" {
			err := db.Leave(t.Context(), n.name, nil)
			check(t, expect(errors.Is(err, client.ErrDenied), "leave with the %s token: %v", right, err))
		}
	}
}

func TestOnlyNodeCredentialsSpeakAsAPeer(t *testing.T) {
	c, n := startSecured(t)
	for _, folder := range []string{"read", "write", "admin", "node"} {
		security, err := auth.ForClient(filepath.Join(c.secrets, folder), "", nil)
		check(t, err)
		pool := transport.NewPool(security)
		defer pool.Close()
		request, err := new(protocol.CopyRequest).MarshalMsg(nil)
		check(t, err)
		stream, err := pool.Call(t.Context(), n.addr, protocol.MethodCopy, request)
		if err == nil {
			_, err = stream.Recv()
			stream.Close()
		}
		check(t, expect(errors.Is(err, transport.ErrDenied) == (folder != "node"), "copying history with the %s folder: %v", folder, err))
	}
	check(t, meterline(t, "node", "--dir", t.TempDir(), "--listen", freeAddr(t), "--credentials", filepath.Join(c.secrets, "admin")).is(1, "node"))

	// Neither another authority's certificate nor none at all lets a node join.
	outsiders := []*node{c.add("--credentials", filepath.Join(makeCredentials(t, "--host", c.host), "node")), c.newNode()}
	outsiders[1].join, outsiders[1].flags = []string{n.addr}, nil
	outsiders[1].start()
	eventually(t, "the outsiders to start", func() error {
		return expect(!slices.ContainsFunc(outsiders, func(o *node) bool { return !strings.Contains(o.logged(), "listening") }), "not yet")
	})
	throughout(t, settleTime, func() error {
		status, err := c.status(c.nodes[0])
		joined := strings.Contains(outsiders[0].logged()+outsiders[1].logged(), "joined")
		return expect(err == nil && status.Nodes == 5 && !joined, "%+v, %v", status, err)
	})
}

func TestPageFromAnotherOriginCannotUseALocalCluster(t *testing.T) {
	n := startCluster(t, setup{}).nodes[0]
	const line = "power,meter=1 kw=1 1767225600"
	for _, headers := range [][]string{
		{"Origin", "https://elsewhere.example"},
		{"Origin", "null"},
		{"Sec-Fetch-Site", "cross-site"},
		{"Host", "rebound.example"},
	} {
		check(t, n.post(line, headers...).is(http.StatusForbidden))
		check(t, n.get("/v1/points?meter=1", headers...).is(http.StatusForbidden))
	}
	wantPoints(t, n, "meter=1")
	check(t, n.post(line, "Origin", n.url("")).is(http.StatusNoContent))
}
