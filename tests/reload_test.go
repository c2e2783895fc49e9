package tests

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"meterline/client"
)

// hangUp sends each node SIGHUP, and waits until it has logged the phrase once more.
func hangUp(nodes []*node, phrase string) {
	for _, n := range nodes {
		before := strings.Count(n.logged(), phrase)
		n.signal(syscall.SIGHUP)
		eventually(n.t, n.name+" to log "+phrase, func() error {
			return errors.Join(n.program.Failure(), expect(strings.Count(n.logged(), phrase) > before, "not yet"))
		})
	}
}

const reloaded, notReloaded = `msg="reloaded the credentials"`, "nothing has changed"

func (c *cluster) setNodeFile(name string, parts ...string) {
	check(c.t, os.WriteFile(filepath.Join(c.secrets, "node", name), []byte(strings.Join(parts, "\n")+"\n"), 0o600))
}

func TestTokensReloadAndNameTheirActs(t *testing.T) {
	c, visitor := startSecured(t)
	const token = "mtl_alices"
	tokens, authority := secret(t, c.secrets, "node", "tokens.sha256"), secret(t, c.secrets, "node", "ca.crt")
	alice, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: c.adminFolder(), Token: token})
	check(t, err)
	defer alice.Close()
	accepted := func(want bool) {
		t.Helper()
		eventually(t, "the token's standing", func() error {
			err, code := alice.Write(t.Context(), series("1", "kw", 1)), visitor.get("/v1/status?p="+token).code
			return expect((err == nil) == want && errors.Is(err, client.ErrDenied) != want && (code == http.StatusOK) == want, "%v and %d", err, code)
		})
	}
	accepted(false)
	c.setNodeFile("tokens.sha256", tokens, fmt.Sprintf("admin %x alice", sha256.Sum256([]byte(token))))
	hangUp(c.nodes, reloaded)
	accepted(true)

	check(t, alice.SetBuckets(t.Context(), client.Buckets{Names: []string{"raw"}}))
	check(t, expect(errors.Is(alice.Init(t.Context(), client.InitOptions{}), client.ErrInvalid), "a second init"))
	const all = `{"all": true}`
	answer, _ := visitor.send(http.MethodPut, "/v1/buckets?p="+token+"&"+c.nodes[0].consentTo(http.MethodPut, "/v1/buckets", all), all)
	check(t, answer.is(http.StatusNoContent))
	spare := c.add()
	c.awaitHealthy()
	check(t, alice.Leave(t.Context(), spare.addr, nil))
	for _, act := range []string{"set", "init", "leave", `"PUT /v1/buckets"`} {
		eventually(t, act+" to be logged", func() error {
			lines := c.logged("act=" + act + " token=alice from=127.0.0.1")
			return expect(lines > 0 && (lines == 1 || act == "set") && c.logged(token) == 0, "%d lines", lines)
		})
	}

	// Each of these would revoke her, if any part of it were taken.
	for _, files := range [][2]string{
		{tokens + "\nadmin cut-short", authority}, {"", authority}, {tokens, ""},
		{tokens, authority + "\n" + authority[:200]}, {tokens, secret(t, makeCredentials(t), "node", "ca.crt")},
	} {
		c.setNodeFile("tokens.sha256", files[0])
		c.setNodeFile("ca.crt", files[1])
		hangUp(c.nodes, notReloaded)
		accepted(true)
	}
	c.setNodeFile("ca.crt", authority)
	hangUp(c.nodes, reloaded)
	accepted(false) // also on the connections that she has open
}

func TestCertificatesChangeUnderLoad(t *testing.T) {
	c, _ := startSecured(t)
	fresh, old := makeCredentials(t, "--host", c.host), t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(c.secrets)))
	both := []string{secret(t, old, "node", "ca.crt"), secret(t, fresh, "node", "ca.crt")}
	check(t, os.WriteFile(filepath.Join(c.adminFolder(), "ca.crt"), []byte(strings.Join(both, "\n")), 0o600))
	c.nodes[0].web.Transport.(asAdmin).TLSClientConfig.RootCAs.AppendCertsFromPEM([]byte(both[1]))
	c.db = c.connect(c.nodes...)
	oldPeer, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: old})
	check(t, err)
	defer oldPeer.Close()
	check(t, oldPeer.Write(t.Context(), series("1", "other", 1)))
	f := c.fill(1)
	f.live(1)

	c.setNodeFile("ca.crt", both...)
	hangUp(c.nodes, reloaded)
	c.setNodeFile("node.crt", secret(t, fresh, "node", "node.crt"))
	hangUp(c.nodes, notReloaded) // without its key
	c.setNodeFile("node.key", secret(t, fresh, "node", "node.key"))
	hangUp(c.nodes, reloaded)
	c.setNodeFile("ca.crt", both[1])
	hangUp(c.nodes, reloaded)

	eventually(t, "the old certificate to be shut out", func() error {
		_, err := oldPeer.Status(t.Context())
		return expect(errors.Is(err, client.ErrDenied), "%v", err)
	})
	c.add()
	c.awaitHealthy()
	for _, n := range c.nodes { // through each gateway's own client
		check(t, n.post(lineForEveryMeter()).is(http.StatusNoContent))
	}
	f.finish()
}

func TestHangupDoesNotKillAPlainNode(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{nodes: 1})
	eventually(t, "the node to start", func() error { return c.nodes[0].get("/ping").is(http.StatusNoContent) })
	hangUp(c.nodes, "without --credentials")
	check(t, c.nodes[0].get("/ping").is(http.StatusNoContent))
}

// Nothing gets a signal or is restarted, as on Kubernetes.
func TestRunningClientsAndGatewaysFollowAChangeOfCredentials(t *testing.T) {
	c, _ := startSecured(t)
	fresh, old := makeCredentials(t, "--host", c.host), t.TempDir()
	check(t, os.CopyFS(old, os.DirFS(c.secrets)))
	g := c.startGateway(c.nodes[0], "--credentials", filepath.Join(c.secrets, "gateway"))
	stale, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: filepath.Join(old, "admin")})
	check(t, err)
	defer stale.Close()
	check(t, stale.Write(t.Context(), series("1", "kw", 1)))

	set := func(folder, name string, from ...string) {
		var parts []string
		for _, secrets := range from {
			parts = append(parts, secret(t, secrets, folder, name))
		}
		path := filepath.Join(c.secrets, folder, name)
		check(t, os.WriteFile(path+".new", []byte(strings.Join(parts, "\n")+"\n"), 0o600))
		check(t, os.Rename(path+".new", path))
	}
	step := func(number int, change func(server string)) {
		change("node")
		change("gateway")
		for _, n := range append([]*node{g}, c.nodes...) {
			eventually(t, n.name+" to reload", func() error { return expect(strings.Count(n.logged(), reloaded) >= number, "not yet") })
		}
	}
	set("admin", "ca.crt", old, fresh)
	step(1, func(server string) { set(server, "ca.crt", old, fresh) })
	step(2, func(server string) { set(server, "tokens.sha256", old, fresh) })
	set("admin", "token", fresh)
	set("gateway", "token", fresh)
	step(3, func(server string) { set(server, server+".crt", fresh); set(server, server+".key", fresh) })
	step(4, func(server string) { set(server, "tokens.sha256", fresh) })
	step(5, func(server string) { set(server, "ca.crt", fresh) })

	_, err = stale.Status(t.Context())
	check(t, expect(errors.Is(err, client.ErrDenied), "the old credentials give %v", err))
	check(t, c.db.Write(t.Context(), series("1", "kw", 2)))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(secret(t, fresh, "admin", "ca.crt")))
	g.web = &http.Client{Timeout: patience, Transport: asAdmin{&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}, secret(t, fresh, "admin", "token")}}
	eventually(t, "the gateway to serve", func() error { return g.get("/v1/points?meter=1").is(http.StatusOK, "00:00:10Z") })
}

func TestARunningGatewayHasTheRightsOfItsPresentToken(t *testing.T) {
	c, visitor := startSecured(t)
	own, line := filepath.Join(c.secrets, "gateway"), "p,feeder=1,meter=1 v=1 10"
	full, admin := secret(t, own, "token"), []string{"Authorization", "Bearer " + secret(t, c.secrets, "admin", "token")}
	give := func(token string) {
		check(t, os.WriteFile(filepath.Join(own, "token.new"), []byte(token), 0o600))
		check(t, os.Rename(filepath.Join(own, "token.new"), filepath.Join(own, "token")))
	}
	give(secret(t, c.secrets, "read", "token"))
	g := c.startGateway(c.nodes[0], "--credentials", own)
	isRefused := func() error {
		answer := g.post(line, admin...)
		return expect(answer.code >= 400 && strings.Contains(answer.text, "read right"), "a write gets %v", answer)
	}
	eventually(t, "a write to be refused", isRefused)

	give(full)
	eventually(t, "a write to be saved", func() error { return g.post(line, admin...).is(http.StatusNoContent) })
	eventually(t, "a node to hear of the gateway", func() error {
		knows := func(n *node) bool { return n.get("/v1/queries", admin...).is(http.StatusOK, g.addr) == nil }
		return expect(knows(visitor) || slices.ContainsFunc(c.nodes, knows), "none has")
	})
	give(secret(t, c.secrets, "read", "token"))
	eventually(t, "a write to be refused again", isRefused)
	eventually(t, "a query", func() error { return g.get("/v1/points?meter=1", admin...).is(http.StatusOK, "00:00:10Z") })
}
