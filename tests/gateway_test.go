package tests

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/testport"
)

// startGateway returns a gateway process in the guise of a node, which is reached as the given one is.
func (c *cluster) startGateway(like *node, flags ...string) *node {
	g := &node{t: c.t, name: "gateway", addr: testport.ReserveOn(c.t, c.host), log: filepath.Join(c.t.TempDir(), "gateway.log"), scheme: like.scheme, web: like.web}
	argv := []string{"/usr/bin/env", "GOMAXPROCS=2", binary, "gateway", "--addr", strings.Join(addrs(c.nodes), ","), "--listen", g.addr}
	var err error
	g.program, err = localcluster.StartProgram(append(argv, flags...), g.log)
	check(c.t, err)
	c.t.Cleanup(func() {
		if g.program != nil {
			check(c.t, g.program.Failure())
			g.terminate()
		}
	})
	eventually(c.t, "the gateway to start", func() error { return g.get("/ping").is(http.StatusNoContent) })
	return g
}

func TestAGatewayServesWhatANodeDoes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{})
	g, stranger := c.startGateway(c.nodes[0]), c.startGateway(c.nodes[0], "--cluster", "another")
	check(t, g.get("/health").is(http.StatusServiceUnavailable))
	c.found()
	eventually(t, "the gateway to be ready", func() error { return g.get("/ready").is(http.StatusOK) })

	line := func(value int) string {
		return fmt.Sprintf("power,feeder=1,meter=1 kw=%d %d", value, time.Now().Unix()-10)
	}
	check(t, g.post(line(0)).is(http.StatusNoContent))
	for _, path := range []string{"/", "/v1/points?meter=1", "/v1/points?feeder=1&format=json", "/v1/summary?meter=1&every=1h", "/v1/meters", "/v1/retention"} {
		got, want := g.get(path), c.nodes[0].get(path)
		check(t, expect(got == want && got.code == http.StatusOK, "%s gave %v, and at a node %v", path, got, want))
	}
	value := 0
	eventually(t, "a copy to answer", func() error {
		value++
		check(t, c.nodes[1].post(line(value)).is(http.StatusNoContent))
		for range 20 {
			check(t, g.get("/v1/points?feeder=1&from=now-5m").is(http.StatusOK, fmt.Sprintf(",%d\n", value)))
		}
		return expect(g.metric("meterline_followed_answers_total") > 0, "none has")
	})
	check(t, meterline(t, "status", "--addr", g.addr).is(1, "this is a gateway"))
	check(t, stranger.get("/health").is(http.StatusServiceUnavailable))
	check(t, stranger.post(line(0)).is(http.StatusServiceUnavailable))

	kill(c.nodes[:2]...)
	eventually(t, "a write", func() error { return g.post(line(-1)).is(http.StatusNoContent) })
	eventually(t, "a query", func() error { return g.get("/v1/points?meter=1").is(http.StatusOK, ",-1\n") })
	kill(c.nodes[2:]...)
	eventually(t, "the gateway to fail its check", func() error { return g.get("/health").is(http.StatusServiceUnavailable) })
}

func TestAGatewayHeedsTokensAndTheirRevocation(t *testing.T) {
	c, visitor := startSecured(t)
	const token, line, query = "mtl_alices", "power,meter=1 kw=1 1767225600", "/v1/points?meter=1"
	tokens := secret(t, c.secrets, "node", "tokens.sha256")
	c.setNodeFile("tokens.sha256", tokens, fmt.Sprintf("read %x alice", sha256.Sum256([]byte(token))))
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "node"))
	eventually(t, "the gateway to be ready", func() error { return g.get("/health").is(http.StatusOK) })
	writer, alice := []string{"Authorization", "Token " + secret(t, c.secrets, "write", "token")}, []string{"Authorization", "Token " + token}

	check(t, g.post(line).is(http.StatusUnauthorized))
	check(t, g.post(line, alice...).is(http.StatusForbidden))
	eventually(t, "a write", func() error { return g.post(line, writer...).is(http.StatusNoContent) })
	check(t, g.get(query).is(http.StatusUnauthorized))
	check(t, g.get(query, writer...).is(http.StatusForbidden))
	check(t, g.get("/v1/purge", alice...).is(http.StatusForbidden))
	eventually(t, "a query", func() error { return g.get(query, alice...).is(http.StatusOK, "power.kw") })

	c.setNodeFile("tokens.sha256", tokens)
	hangUp([]*node{g}, reloaded)
	check(t, g.get(query, alice...).is(http.StatusUnauthorized))
}

func TestAGatewayServesAllWithCredentialsThatAreNoPeers(t *testing.T) {
	c, visitor := startSecured(t)
	const line, query = "power,feeder=1,meter=1 kw=1 1767225600", "/v1/points?meter=1"
	own, admin := filepath.Join(c.secrets, "gateway"), []string{"Authorization", "Token " + secret(t, c.secrets, "admin", "token")}
	g := c.startGateway(visitor, "--credentials", c.secrets)
	eventually(t, "a write", func() error { return g.post(line, admin...).is(http.StatusNoContent) })
	check(t, g.get(query, admin...).is(http.StatusOK, "power.kw"))
	check(t, meterline(t, "sql", "--addr", g.addr, "--credentials", filepath.Join(c.secrets, "read"), "select 42 * count(*) from readings").is(0, "42"))
	check(t, meterline(t, "status", "--addr", g.addr, "--credentials", filepath.Join(c.secrets, "read")).is(1, "this is a gateway"))
	check(t, g.get("/v1/purge", admin...).is(http.StatusOK))
	check(t, expect(!strings.Contains(g.logged(), "speak as a peer"), "it took the node's folder"))
	hangUp([]*node{g}, reloaded)

	as := func(args ...string) outcome {
		return meterline(t, append(args, "--addr", c.nodes[0].addr, "--credentials", own)...)
	}
	check(t, as("node", "leave", c.nodes[1].name).is(1, "the token is a gateway's"))
	check(t, as("delete", "--meter", "1", "--yes").is(0))
	check(t, meterline(t, "node", "--dir", t.TempDir(), "--listen", freeAddr(t), "--credentials", own).is(1, "a node needs the folder named"))

	plain := *c.startGateway(visitor, "--credentials", own, "--plain-http")
	unasked := *g
	plain.scheme, unasked.scheme = "http", "http"
	eventually(t, "a plain query", func() error { return plain.get("/v1/status", admin...).is(http.StatusOK) })
	check(t, plain.get("/v1/status").is(http.StatusUnauthorized))
	check(t, expect(unasked.get("/v1/status", admin...).code != http.StatusOK, "a gateway takes plain HTTP unasked"))
	check(t, meterline(t, "gateway", "--listen", "0.0.0.0:0", "--credentials", own, "--plain-http").is(1, "in the clear"))

	check(t, os.WriteFile(filepath.Join(own, "token"), []byte(secret(t, c.secrets, "read", "token")), 0o600))
	reading := c.startGateway(visitor, "--credentials", own)
	eventually(t, "a query", func() error { return reading.get("/v1/status", admin...).is(http.StatusOK) })
	refused := reading.post(line, admin...)
	check(t, expect(refused.code >= 400 && strings.Contains(refused.text, "read right"), "a gateway with a read token answers a write with %v", refused))
}

func TestAGatewayRefusesToListenBeyondLoopbackWithoutCredentials(t *testing.T) {
	t.Parallel()
	addr := freeAddr(t)
	check(t, meterline(t, "gateway", "--addr", addr, "--listen", addr[strings.Index(addr, ":"):]).is(1, "credentials"))
}

func TestAnAdminListsAndCancelsQueries(t *testing.T) {
	c, visitor := startSecured(t)
	c.fill(4)
	g := c.startGateway(visitor, "--credentials", filepath.Join(c.secrets, "gateway"))
	token := secret(t, c.secrets, "read", "token")
	for _, at := range []*node{g, visitor} {
		var answer *http.Response
		eventually(t, "a long answer to begin", func() (err error) {
			if answer, err = at.web.Get(at.url("/v1/points?all=true&p=" + token)); err == nil && answer.StatusCode != http.StatusOK { //nolint:bodyclose // it is read below
				err = errors.Join(errors.New(answer.Status), answer.Body.Close())
			}
			return err
		})
		var listed []string
		eventually(t, "the query to be listed", func() error {
			list := c.command("queries")
			check(t, expect(!strings.Contains(list.text, "mtl_"), "a token is shown"))
			listed = regexp.MustCompile(`(?m)^(\w+) +read-\w+ .* ` + at.addr + ` +/v1/points\?all=true$`).FindStringSubmatch(list.text)
			return expect(listed != nil, "%v", list)
		})
		check(t, at.get("/v1/queries?p="+token).is(http.StatusForbidden))
		refused, _ := at.send(http.MethodDelete, "/v1/queries?id="+listed[1]+"&p="+token, "")
		check(t, refused.is(http.StatusForbidden))

		check(t, c.command("queries", "cancel", listed[1]).is(0, "cancelled"))
		body, err := io.ReadAll(answer.Body)
		answer.Body.Close()
		check(t, expect(err != nil && bytes.Contains(body, []byte("an admin has cancelled")), "%v, ending %q", err, body[max(len(body)-100, 0):]))
		check(t, c.command("queries", "cancel", listed[1]).is(1, "may have ended"))
	}
}
