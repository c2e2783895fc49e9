package tests

import (
	"encoding/base64"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"meterline/internal/wire/auth"
)

func (c *cluster) id() string {
	status, err := c.status(c.running()[0])
	check(c.t, err)
	return status.Cluster
}

func TestCallerThatNamesItsClusterUsesNoOther(t *testing.T) {
	c := startCluster(t, setup{})
	const line, other = "power,feeder=1,meter=1 kw=1 1767225600", "00000000000000ff"
	check(t, c.nodes[0].post(line, "Meterline-Cluster", other).is(http.StatusServiceUnavailable, other))
	check(t, c.command("query", "--feeder", "1", "--cluster", other, "--timeout", "1s").is(1, "is not cluster "+other))
	check(t, expect(!strings.Contains(c.nodes[0].get("/v1/points?feeder=1").text, "power.kw"), "the stranger's point was saved"))
	check(t, c.nodes[0].post(line, "Meterline-Cluster", c.id()).is(http.StatusNoContent))
	check(t, c.command("query", "--feeder", "1", "--cluster", c.id()).is(0, "power.kw"))

	stranger := c.add("--cluster", other)
	stranger.awaitLogged("--cluster rules out")
	check(t, meterline(t, "init", "--addr", stranger.addr).is(1, "is meant for cluster "+other))
}

func TestEmptiedNodeThatNamesItsClusterRejoinsWithNoSeed(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	n := c.nodes[4]
	n.join, n.flags = []string{freeAddr(t)}, append(n.flags, "--cluster", c.id())
	destroy(n)
	n.start()
	n.awaitLogged("joined")
	c.awaitHealthy()
	f.finish()
}

// Both clusters have the same credentials, and the collector has only the token that init left.
func TestCollectorThatNamesNoClusterWritesToNoStranger(t *testing.T) {
	c, collector := startSecured(t)
	const line = "power,feeder=1,meter=1 kw=1 1767225600"
	id, writeFolder, token := c.id(), filepath.Join(c.secrets, "write"), secret(t, c.secrets, "write", "token")
	check(t, collector.post(line, "Authorization", "Token "+token).is(http.StatusNoContent))
	early, _ := auth.SplitToken(token) // as it was before init
	check(t, collector.post(line, "Authorization", "Token "+early).is(http.StatusNoContent))

	kill(c.nodes...)
	stranger := c.strangerAt(collector)
	check(t, stranger.command("init").is(0, "is for cluster "+id, "mtl_SECRET.cluster-"))
	stranger.awaitHealthy()
	check(t, expect(secret(t, c.secrets, "write", "token") == token, "the second init has changed the first cluster's token"))

	basic := "Basic " + base64.StdEncoding.EncodeToString([]byte("user:"+token))
	for _, header := range []string{"Token " + token, "Token user:" + token, "Bearer " + token, basic} {
		check(t, collector.post(line, "Authorization", header).is(http.StatusServiceUnavailable, id))
	}
	answer, _ := collector.send(http.MethodPost, "/write?precision=s&p="+token, line)
	check(t, answer.is(http.StatusServiceUnavailable, id))
	lines := folder{t, t.TempDir()}
	lines.write("lines", line+"\n")
	write := []string{"write", filepath.Join(lines.path, "lines"), "--precision", "s", "--timeout", "1s", "--addr", collector.addr, "--credentials", writeFolder}
	check(t, meterline(t, write...).is(1))
	check(t, collector.post(line, "Authorization", "Token "+early).is(http.StatusServiceUnavailable, ".cluster-ID"))
	write = append(write, "--token", early)
	check(t, meterline(t, write...).is(1, ".cluster-ID"))
	check(t, expect(!strings.Contains(stranger.nodes[0].get("/v1/points?feeder=1").text, "power.kw"), "the stranger has saved the point"))

	check(t, collector.post(line, "Authorization", "Token "+auth.Named(early, stranger.id())).is(http.StatusNoContent))
	check(t, collector.post(line, "Authorization", "Token "+early, "Meterline-Cluster", stranger.id()).is(http.StatusNoContent))
	check(t, meterline(t, append(write, "--cluster", stranger.id(), "--timeout", "30s")...).is(0))
	check(t, meterline(t, "credentials", t.TempDir(), "--cluster", stranger.id()).is(0))
}

func TestASeparatedCopyTakesNoUnnamedToken(t *testing.T) {
	c, collector := startSecured(t)
	const line = "power,feeder=1,meter=1 kw=1 1767225600"
	early, _ := auth.SplitToken(secret(t, c.secrets, "write", "token"))
	kill(c.nodes...)
	for _, n := range c.nodes {
		check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "drill").is(0))
	}
	gateway := c.startGateway(collector, "--credentials", c.secrets)
	check(t, gateway.post(line, "Authorization", "Token "+early).is(http.StatusServiceUnavailable))
	start(c.nodes...)
	check(t, c.command("status", "--wait").is(0))
	info, err := c.connect(c.nodes...).Info(t.Context())
	check(t, err)
	eventually(t, "the gateway to be ready", func() error { return gateway.get("/health").is(http.StatusOK) })
	for _, door := range []*node{collector, gateway} {
		check(t, door.post(line, "Authorization", "Token "+early).is(http.StatusServiceUnavailable, ".cluster-ID"))
		check(t, door.post(line, "Authorization", "Token "+auth.Named(early, info.Cluster)).is(http.StatusNoContent))
	}
}

func TestNewCredentialsOfAFoundedClusterNameIt(t *testing.T) {
	t.Parallel()
	const id = "00000000000000ff"
	dir := filepath.Join(t.TempDir(), "new")
	check(t, meterline(t, "credentials", dir, "--cluster", "live").is(2, "16 hex digits"))
	check(t, meterline(t, "credentials", dir, "--cluster", id).is(0))
	check(t, expect(strings.HasSuffix(secret(t, dir, "write", "token"), ".cluster-"+id), "the write token does not name the cluster"))
}

func TestAnUnnamedTokenWritesToAnyClusterFoundedFromItsUnusedCredentials(t *testing.T) {
	c, collector := startSecured(t)
	early, _ := auth.SplitToken(secret(t, c.secrets, "write", "token"))
	kill(c.nodes...)
	folder{t, filepath.Join(c.secrets, "write")}.write("token", early+"\n")
	c.strangerAt(collector).found()
	check(t, collector.post("power,feeder=1,meter=1 kw=1 1767225600", "Authorization", "Token "+early).is(http.StatusNoContent))
}

// strangerAt starts new nodes with the same credentials, one of them at the address of a stopped node.
func (c *cluster) strangerAt(stopped *node) *cluster {
	alike := c.setup
	alike.prepare = func(n *node) {
		if c.prepare(n); n.name == stopped.name {
			n.addr = stopped.addr
		}
	}
	return newCluster(c.t, alike)
}
