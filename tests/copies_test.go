package tests

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

const movedAdvice, separateAdvice = "meterline node moved", "meterline node separate"

// copyFolders returns a cluster, not yet started, with the same names and data at other addresses.
func (c *cluster) copyFolders() *cluster {
	copied := &cluster{setup: c.setup, t: c.t, dir: c.t.TempDir()}
	c.t.Cleanup(copied.stop)
	for _, n := range c.nodes {
		check(c.t, os.CopyFS(copied.newNode().dir, os.DirFS(n.dir)))
	}
	for _, n := range copied.nodes {
		n.join = addrs(copied.nodes)
	}
	copied.db = copied.connect(copied.nodes...)
	return copied
}

// sayMoved has an operator say that the folders of stopped nodes replace their originals.
func sayMoved(nodes ...*node) {
	for _, n := range nodes {
		check(n.t, meterline(n.t, "node", "moved", "--current", "--dir", n.dir).is(0, "takes the place of its original"))
	}
}

// diary is the readings that one cluster has acknowledged.
type diary struct {
	c     *cluster
	lines []string
}

// backUp stops a cluster that has one reading, and copies its folders.
func backUp(t *testing.T) (live, copied *diary) {
	live = &diary{c: startCluster(t, setup{})}
	live.write("before")
	for _, n := range live.c.nodes {
		n.terminate()
	}
	return live, &diary{live.c.copyFolders(), slices.Clone(live.lines)}
}

// write saves a reading through each running node.
func (d *diary) write(meter string) {
	for _, n := range d.c.running() {
		count := len(d.lines)
		line := fmt.Sprintf("power,feeder=diary,meter=%s-%03d kw=1 %d", meter, count, 1767225600+count)
		eventually(d.c.t, "a write", func() error { return n.post(line).is(http.StatusNoContent) })
		d.lines = append(d.lines, fmt.Sprintf("diary,%s-%03d,", meter, count))
	}
}

// verify requires that every node returns just what the cluster has acknowledged.
func (d *diary) verify() {
	d.c.t.Helper()
	d.c.awaitHealthy()
	for _, n := range d.c.running() {
		answer := n.get("/v1/points?feeder=diary&format=csv")
		check(d.c.t, answer.is(http.StatusOK, d.lines...))
		check(d.c.t, expect(strings.Count(answer.text, "power.kw") == len(d.lines), "%s has points of another history:\n%s", n, answer.text))
	}
}

// restartInTurn leaves each name free for a while, and writes meanwhile.
func (d *diary) restartInTurn(meter string) {
	for _, n := range d.c.nodes {
		kill(n)
		d.c.awaitSilent(n)
		d.write(meter)
		n.start()
		d.c.awaitHealthy()
	}
}

func TestCopyRefusesToStartBesideItsOriginalUntilItIsSeparated(t *testing.T) {
	live, drill := backUp(t)
	start(drill.c.nodes...)
	start(live.c.nodes...)
	for i, n := range drill.c.nodes {
		n.mustHaveRefused("already running at "+live.c.nodes[i].addr, separateAdvice)
	}
	live.write("live")

	check(t, meterline(t, "node", "separate", "--dir", live.c.nodes[0].dir, "--as", "drill").is(1))
	check(t, meterline(t, "node", "separate", "--dir", t.TempDir(), "--as", "drill").is(1, "not the folder of a node"))
	for _, n := range drill.c.nodes {
		check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "drill").is(0, "now belongs"))
	}
	check(t, meterline(t, "node", "separate", "--dir", drill.c.nodes[0].dir, "--as", "drill").is(0, "already separated"))
	start(drill.c.nodes...)
	drill.write("drill")
	live.restartInTurn("live")
	live.verify()
	drill.verify()
}

// It is said to have moved, so it runs, as a clone of whole disks would. The folders that stayed are then the copy.
func TestCopyThatStartsFirstNeverMixesWithItsOriginal(t *testing.T) {
	live, moved := backUp(t)
	sayMoved(moved.c.nodes...)
	start(moved.c.nodes...)
	moved.write("moved")
	moved.verify()

	// Paused, the copy is as good as cut off.
	for _, n := range moved.c.nodes {
		n.pause()
	}
	start(live.c.nodes...)
	live.write("live")
	for _, n := range moved.c.nodes {
		n.resume()
	}
	keepApart(t, live, moved)
}

func TestCopyThatStartsCutOffNeverMixesOnceItReachesItsOriginal(t *testing.T) {
	live, copied := backUp(t)
	start(live.c.nodes...)
	live.write("live")
	for _, n := range live.c.nodes {
		n.pause()
	}
	sayMoved(copied.c.nodes...)
	start(copied.c.nodes...)
	copied.write("copy")
	for _, n := range live.c.nodes {
		n.resume()
	}
	keepApart(t, live, copied)
}

// keepApart has two histories seek each other's nodes, under load, and a client meet both.
func keepApart(t *testing.T, live, copied *diary) {
	both := addrs(slices.Concat(live.c.nodes, copied.c.nodes))
	db := live.c.connect(live.c.nodes[0], copied.c.nodes[0]) // it first dials while the second is down
	for _, n := range slices.Concat(live.c.nodes, copied.c.nodes) {
		n.join = both
	}
	f := live.c.fill(1).live(1)
	copied.restartInTurn("copy")
	live.restartInTurn("live")
	f.finish()
	live.verify()
	copied.verify()
	for _, c := range []*cluster{live.c, copied.c} {
		check(t, expect(c.logged(separateAdvice) > 0, "no node says why it turns the others away"))
	}

	kill(copied.c.nodes[0])
	_, err := db.Status(t.Context())
	check(t, err)
	copied.c.nodes[0].start()
	copied.c.awaitHealthy()
	kill(live.c.nodes...)
	_, err = db.Status(t.Context())
	check(t, outcome{0, fmt.Sprint(err)}.is(0, "different histories", "start it again"))
}

func TestClonedMachineStopsWhileItsOriginalServes(t *testing.T) {
	c := startCluster(t, setup{})
	f := c.fill(1).live(1)
	original := c.nodes[0]
	identity, err := os.ReadFile(filepath.Join(original.dir, "identity.json"))
	check(t, err)
	for reason, flags := range map[string][]string{
		"the address given by --advertise":    {"--advertise", original.addr},
		"already running at " + original.addr: nil,
	} {
		// With no log, only its peers can say where the original is.
		clone := *original
		clone.addr, clone.dir, clone.log, clone.flags = freeAddr(t), t.TempDir(), filepath.Join(t.TempDir(), "log"), flags
		check(t, os.WriteFile(filepath.Join(clone.dir, "identity.json"), identity, 0o600))
		clone.start()
		program := clone.program
		t.Cleanup(func() { _ = program.Stop() })
		clone.mustHaveRefused(reason, separateAdvice)
	}
	f.progress()
	c.awaitHealthy()
	f.finish()
}

func TestNodeWhoseNameWasTakenInAPauseExitsOrRejoins(t *testing.T) {
	t.Parallel()
	for name, secondStays := range map[string]bool{"the second stays": true, "the second is stopped": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, setup{})
			f := c.fill(1)
			first, second := c.nodes[1], *c.nodes[1]
			first.pause()
			t.Cleanup(func() {
				if first.program != nil {
					kill(first)
				}
			})
			c.awaitSilent(first)
			second.addr, second.dir, second.log, second.join = freeAddr(t), t.TempDir(), filepath.Join(t.TempDir(), "log"), addrs(c.running())
			c.nodes[1] = &second
			second.start()
			c.awaitHealthy()
			if secondStays {
				first.resume()
				first.mustHaveRefused("already running at " + second.addr)
			} else {
				kill(&second)
				c.nodes[1] = first
				first.resume()
			}
			c.awaitHealthy()
			f.verify()
		})
	}
}

func TestCopyOfTwoFoldersAcceptsALossOnlyOnceItIsSeparated(t *testing.T) {
	_, copied := backUp(t)
	c := copied.c
	kept, emptied := c.nodes[:2], c.nodes[2:]
	forget := []string{"node", "forget", "--accept-loss"}
	startWithThreeEmpty := func() {
		for _, n := range emptied {
			check(t, os.RemoveAll(n.dir))
		}
		start(c.nodes...)
	}
	for _, n := range emptied {
		forget = append(forget, n.name)
	}
	startWithThreeEmpty()
	awaitCopyAdvice(c.nodes...)
	check(t, c.command(forget...).is(1, movedAdvice, separateAdvice))
	awaitCopyAdvice(c.nodes...)

	kill(c.nodes...)
	for _, n := range kept {
		check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "drill").is(0))
	}
	startWithThreeEmpty()
	c.db = c.connect(c.nodes...)
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command(forget...).is(0))
}

func TestCopyOfNodesThatAreDownChangesNothingInTheirCluster(t *testing.T) {
	live, drill := backUp(t)
	start(live.c.nodes...)
	live.write("live")
	down, copies := live.c.nodes[3:], drill.c.nodes[3:]
	kill(down...)
	start(copies...)
	live.write("meanwhile")
	for _, n := range copies {
		var answer outcome
		eventually(t, "the copy to listen", func() error {
			answer = n.post("power,feeder=diary,meter=drill kw=1 1767225600")
			return expect(answer.is(0, "connection refused") != nil, "%v", answer)
		})
		check(t, answer.is(http.StatusServiceUnavailable))
	}
	check(t, drill.c.command("delete", "--feeder", "diary", "--yes", "--timeout", "2s").is(1))
	eventually(t, "the reason", func() error {
		return expect(drill.c.logged(movedAdvice) > 0, "no node of the copy has logged it")
	})
	start(down...)
	for i, n := range copies {
		n.mustHaveRefused("already running at " + down[i].addr)
	}
	live.verify()
}

func TestMoversThatNameOnlyEachOtherNeedNoOperator(t *testing.T) {
	live, moved := backUp(t)
	c := live.c
	stayed, movers := c.nodes[:2], c.nodes[2:]
	for i, n := range movers {
		n.addr, n.join = moved.c.nodes[2+i].addr, addrs(moved.c.nodes[2:])
	}
	for _, n := range stayed {
		n.join = addrs(stayed)
	}
	start(c.nodes...)
	c.db = c.connect(c.nodes...)
	live.write("after")
	live.verify()
}

func TestNodeThatMissedAMoveIsToldTheStepThatWorks(t *testing.T) {
	live, moved := backUp(t)
	c := live.c
	movers, late := c.nodes[:4], c.nodes[4]
	for i, n := range movers {
		n.addr, n.join = moved.c.nodes[i].addr, addrs(moved.c.nodes[:4])
	}
	start(movers...)
	c.db = c.connect(movers...)
	c.awaitProblem("needs an answer from "+late.name+";", "--disks-are-current")
	check(t, c.command("node", "forget", late.name, "--disks-are-current").is(0))
	live.write("meanwhile")

	late.start()
	step := regexp.MustCompile(`if it has moved, restart ` + late.name + ` with (\S+) in --join`)
	var advice []string
	eventually(t, "the advice", func() error {
		said := meterline(t, "status", "--addr", late.addr).text
		advice = step.FindStringSubmatch(said)
		return expect(advice != nil && !strings.Contains(said, "forget"), "it says %s", said)
	})
	silent := movers[slices.Index(addrs(movers), advice[1])].name
	for _, flags := range [][]string{{silent}, {"--missing"}, {"--accept-loss", silent}} {
		check(t, meterline(t, append([]string{"node", "forget", "--addr", late.addr}, flags...)...).is(1, "is not gone", "--join"))
	}

	late.terminate()
	late.join = append(late.join, advice[1])
	late.start()
	live.write("after")
	live.verify()
}

// Seats that have moved take the consent only once the root range has run. A query would wait for them for all of the time-out.
func TestALossIsAcceptedAtNewAddressesWithinAGivenTimeout(t *testing.T) {
	_, copied := backUp(t)
	c := copied.c
	forget := []string{"node", "forget", "--accept-loss", "--timeout", "60s"}
	for _, n := range c.nodes[:2] {
		check(t, meterline(t, "node", "separate", "--dir", n.dir, "--as", "drill").is(0))
	}
	for _, n := range c.nodes[2:] {
		check(t, os.RemoveAll(n.dir))
		forget = append(forget, n.name)
	}
	start(c.nodes...)
	c.awaitProblem("UNAVAILABLE", "--accept-loss")
	check(t, c.command(forget...).is(0))
}
