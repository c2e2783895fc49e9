package tests

import (
	"net/http"
	"strings"
	"testing"

	"meterline/internal/lab/knownbug"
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

func TestCollectorThatNamesNoClusterWritesToNoStranger(t *testing.T) {
	c := startCluster(t, setup{})
	dead := c.nodes[0]
	kill(dead)
	strangerAt(t, dead.addr)
	knownbug.Shows(t, dead.post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusServiceUnavailable))
}
