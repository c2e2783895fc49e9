package tests

import (
	"net/http"
	"os"
	"testing"
)

// leaveSnapshot has the first node save writes that the returned folder lacks. That folder has stamps of its own, like
// a snapshot of a whole device. The next two nodes are left stopped, so the last two have needed the first's acknowledgements.
func leaveSnapshot(live *diary) (snapshot string) {
	c := live.c
	old := c.nodes[0]
	live.write("before")
	kill(old)
	snapshot = old.dir + ".snapshot"
	check(c.t, os.CopyFS(snapshot, os.DirFS(old.dir)))
	check(c.t, meterline(c.t, "node", "moved", "--current", "--dir", snapshot).is(0))
	old.start()
	eventually(c.t, "the seats to be cleared", func() error { return old.get("/ready").is(http.StatusOK) })
	kill(c.nodes[1:3]...)
	live.write("later")
	live.write("last")
	return snapshot
}

func TestForgetRefusesADiskThatWasRolledBack(t *testing.T) {
	live := &diary{c: startCluster(t, setup{})}
	c, old := live.c, live.c.nodes[0]
	old.dir = leaveSnapshot(live)
	kill(old)
	old.start()
	old.awaitLogged("has had a later disk")
	c.awaitSilent(c.nodes[1:3]...)
	check(t, c.command("node", "forget", c.nodes[1].name, c.nodes[2].name).is(0, "refusing the disk of "+old.name, "too few partners answer to vouch for "+c.nodes[3].name))
	c.awaitProblem("UNAVAILABLE", old.name, "--accept-loss")
	start(c.nodes[1:3]...)
	live.verify()
}

func TestForgetTrustsNoDiskThatCouldUndoAWrite(t *testing.T) { forgetBesideOldDisks(t, 1) }

// The last two nodes are down whenever the first run past their snapshots, so neither has seen a later state of them.
func forgetBesideOldDisks(t *testing.T, rolledBack int) {
	live := &diary{c: startCluster(t, setup{})}
	c, old, away := live.c, live.c.nodes[:rolledBack], live.c.nodes[rolledBack:3]
	live.write("before")
	kill(c.nodes[3:]...)
	c.awaitSilent(c.nodes[3:]...)
	const snapshot = ".snapshot"
	for _, n := range old {
		n.pause()
	}
	for _, n := range old {
		check(t, os.CopyFS(n.dir+snapshot, os.DirFS(n.dir)))
	}
	for _, n := range old {
		n.resume()
		check(t, meterline(t, "node", "moved", "--current", "--dir", n.dir+snapshot).is(0))
	}
	live.write("later")
	kill(c.nodes[:3]...)
	for _, n := range old {
		n.dir += snapshot
	}
	start(without(c.nodes, away...)...)
	awaitRecovering := func() { // the command deals only with nodes that are listening
		for _, n := range c.running() {
			eventually(t, n.name+" to wait for the others", func() error {
				return n.get("/v1/points?feeder=diary").is(http.StatusServiceUnavailable, "recovery needs an answer from")
			})
		}
	}
	awaitRecovering()
	forget := []string{"node", "forget"}
	for _, n := range away {
		forget = append(forget, n.name)
	}
	check(t, c.command(forget...).is(1, "nothing is forgotten", old[0].name, "--disks-are-current", "node moved --old"))

	kill(old...)
	for _, n := range old {
		check(t, meterline(t, "node", "moved", "--old", "--dir", n.dir).is(0))
	}
	start(old...)
	awaitRecovering()
	check(t, c.command(forget...).is(0))
	c.awaitProblem("UNAVAILABLE", old[0].name, "--accept-loss")
	start(away...)
	live.verify()
}

func TestForgettingOneNodeTrustsNoTwoDisksThatCouldUndoAWrite(t *testing.T) {
	forgetBesideOldDisks(t, 2)
}

// Stamps of their own make the copies pass for clones of whole devices.
func TestACloneAtItsOriginalsAddressesOwnsItsBackups(t *testing.T) {
	c, dest := smallBackup(t)
	kill(c.nodes...)
	swapForCopy(c.nodes...)
	sayMoved(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	check(t, c.command("backup", "verify", dest, "--number", "1").is(0))
	check(t, c.command("backup", dest, "--keep", "1").is(0))
	check(t, c.command("backup", "verify", dest, "--number", "1").is(1))
	check(t, c.command("backup", "verify", dest, "--number", "2").is(0))
}

func TestACloneOfANodeThatRanOnServesNobodyUnlessJoinLeadsToItsCluster(t *testing.T) {
	live := &diary{c: startCluster(t, setup{})}
	c, clone := live.c, live.c.nodes[0]
	snapshot := leaveSnapshot(live)
	start(c.nodes[1:3]...)
	for _, n := range c.nodes[1:3] {
		eventually(t, "the seats to be cleared", func() error { return n.get("/ready").is(http.StatusOK) })
	}
	live.write("again")
	kill(clone)
	c.awaitSilent(clone)
	clone.dir, clone.addr, clone.join = snapshot, freeAddr(t), nil
	clone.start()
	clone.awaitLogged("an earlier snapshot or a clone", "--join", separateAdvice)
	check(t, clone.post("power,feeder=diary,meter=clone kw=1").is(http.StatusServiceUnavailable))
	check(t, meterline(t, "delete", "--feeder", "diary", "--yes", "--addr", clone.addr, "--timeout", "1s").is(1))

	kill(clone)
	clone.join = addrs(c.nodes[3:])
	clone.start()
	live.verify()
}
