package tests

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/lab/testport"
)

// setup describes a cluster. The zero value is five nodes with default settings.
type setup struct {
	nodes, zones int
	// splitBytes is the size at which ranges split, if not the default.
	splitBytes int
	flags      []string
	initFlags  []string
	// faultyDisks runs nodes whose disks obey node.setDisk.
	faultyDisks bool
	// host is the loopback address of its nodes, if the test needs to know it beforehand.
	host string
	// secrets is a folder made by `meterline credentials`.
	secrets string
	// prepare is called for each node before its first start.
	prepare func(*node)
}

const (
	megabyte = 1 << 20
	// smallRanges is a splitBytes at which a few megabytes make many ranges. A point
	// counts as one byte until it is flushed, so the first split needs two megabytes.
	smallRanges = megabyte / 4
)

type cluster struct {
	setup
	t     *testing.T
	dir   string
	nodes []*node
	db    *client.Client
	// filled is how many bytes the test has saved at least, which tells how many ranges to expect.
	filled int
}

// startCluster runs the test in parallel, on a new and healthy cluster.
func startCluster(t *testing.T, s setup) *cluster {
	t.Parallel()
	return newCluster(t, s).found()
}

// newCluster starts nodes that belong to no cluster yet.
func newCluster(t *testing.T, s setup) *cluster {
	c := &cluster{setup: s, t: t, dir: t.TempDir()}
	for range cmp.Or(s.nodes, 5) {
		c.newNode()
	}
	t.Cleanup(c.stop)
	for _, n := range c.nodes {
		n.join = addrs(c.nodes[:min(5, len(c.nodes))])
		n.start()
	}
	c.db = c.connect(c.nodes...)
	return c
}

func (c *cluster) found() *cluster {
	check(c.t, c.command(append([]string{"init"}, c.initFlags...)...).is(0, "founded"))
	c.awaitHealthy()
	return c
}

func (c *cluster) newNode() *node {
	if c.host == "" {
		c.host = testport.NewHost()
	}
	name := fmt.Sprintf("n%d", len(c.nodes))
	n := &node{
		t: c.t, name: name, addr: testport.ReserveOn(c.t, c.host), binary: binary, flags: slices.Clone(c.flags),
		dir: filepath.Join(c.dir, name), log: filepath.Join(c.dir, name+".log"),
		scheme: "http", web: &http.Client{Timeout: patience, Transport: &http.Transport{DisableKeepAlives: true, ExpectContinueTimeout: patience}},
	}
	if c.splitBytes > 0 {
		n.flags = append(n.flags, "--split-bytes", strconv.Itoa(c.splitBytes))
	}
	if c.zones > 0 {
		n.flags = append(n.flags, "--zone", fmt.Sprintf("zone%d", len(c.nodes)%c.zones))
	}
	if c.faultyDisks {
		var err error
		n.binary, err = os.Executable()
		check(c.t, err)
	}
	if c.prepare != nil {
		c.prepare(n)
	}
	c.nodes = append(c.nodes, n)
	return n
}

// add starts a new machine that is given one live address.
func (c *cluster) add(flags ...string) *node {
	live := c.running()
	n := c.newNode()
	n.join, n.flags = addrs(live[len(live)-1:]), append(n.flags, flags...)
	n.start()
	return n
}

// stop also fails the test if a node died unasked, and then shows what the nodes logged.
func (c *cluster) stop() {
	for _, n := range c.nodes {
		if n.program == nil {
			continue
		}
		if err := n.program.Failure(); err != nil {
			c.t.Errorf("%s %v", n, err)
		} else {
			_ = syscall.Kill(n.program.PID(), syscall.SIGKILL)
		}
		_ = n.program.Stop()
	}
	for _, n := range c.nodes {
		if lines := strings.SplitAfter(n.logged(), "\n"); c.t.Failed() {
			c.t.Logf("the log of %s (%s) ends:\n%s", n, n.addr, strings.Join(lines[max(0, len(lines)-8):], ""))
			_ = os.WriteFile(filepath.Join(c.t.ArtifactDir(), n.name+".log"), []byte(n.logged()), 0o600)
		}
	}
}

func addrs(nodes []*node) (list []string) {
	for _, n := range nodes {
		list = append(list, n.addr)
	}
	return list
}

func without(nodes []*node, these ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(these, n) })
}

func (c *cluster) running() []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.running() })
}

func (c *cluster) adminFolder() string {
	if c.secrets == "" {
		return ""
	}
	return filepath.Join(c.secrets, "admin")
}

// connect returns a client that has cached nothing.
func (c *cluster) connect(via ...*node) *client.Client {
	db, err := client.New(client.Config{Addrs: addrs(via), Credentials: c.adminFolder(), Patience: 20 * time.Second})
	check(c.t, err)
	c.t.Cleanup(db.Close)
	return db
}

// command runs the program as an operator would, against the running nodes.
func (c *cluster) command(args ...string) outcome {
	return meterline(c.t, append(args, "--addr", strings.Join(addrs(c.running()), ","), "--credentials="+c.adminFolder())...)
}

func (c *cluster) status(n *node) (status client.Status, err error) {
	if err := n.program.Failure(); err != nil {
		c.t.Fatalf("%s %v", n, err)
	}
	answer := n.get("/v1/status")
	if err := answer.is(http.StatusOK); err != nil {
		return status, err
	}
	return status, json.Unmarshal([]byte(answer.text), &status)
}

// healthy requires that every running node sees a sound cluster of just the running nodes.
func (c *cluster) healthy() error {
	live := c.running()
	for _, n := range live {
		s, err := c.status(n)
		if err != nil {
			return err
		}
		if s.Nodes != len(live) || s.Ranges == 0 || s.RangesUnderReplicated+s.RangesUnavailable+len(s.Problems)+len(s.SilentNodes) > 0 {
			return fmt.Errorf("of %d running nodes, %s reports %+v", len(live), n, s)
		}
	}
	return nil
}

func (c *cluster) awaitHealthy() {
	c.t.Helper()
	eventually(c.t, "a healthy cluster", c.healthy)
}

// awaitProblem waits until `meterline status` prints all the phrases.
func (c *cluster) awaitProblem(phrases ...string) {
	c.t.Helper()
	eventually(c.t, "status to explain the problem", func() error { return c.command("status").is(0, phrases...) })
}

// awaitSilent waits until every running node's status shows that the nodes are
// away. After that, a healthy status cannot be one from before they went.
func (c *cluster) awaitSilent(nodes ...*node) {
	c.t.Helper()
	for _, witness := range c.running() {
		eventually(c.t, "status to name the silent nodes", func() error {
			s, err := c.status(witness)
			unnamed := slices.ContainsFunc(nodes, func(n *node) bool { return !slices.Contains(s.SilentNodes, n.name) })
			return cmp.Or(err, expect(!unnamed, "%s reports %+v", witness, s))
		})
	}
}

// awaitReplaced waits until some nodes have no seat, and the cluster is healthy without them.
func (c *cluster) awaitReplaced(nodes ...*node) {
	c.t.Helper()
	seated := func(s span) bool { return len(without(s.seats, nodes...)) < len(s.seats) }
	eventually(c.t, "the seats of lost nodes to be replaced", func() error {
		all := slices.Concat(c.allRanges())
		return expect(!slices.ContainsFunc(all, seated), "%v", layoutOf(all))
	})
	c.awaitHealthy()
}

// span is a range, with its seats as nodes.
type span struct {
	id, from, to   string
	leader         *node
	seats, keepers []*node
}

func (c *cluster) named(name string) *node {
	if at := slices.IndexFunc(c.nodes, func(n *node) bool { return n.name == name }); at >= 0 {
		return c.nodes[at]
	}
	return nil
}

// ranges lists the ranges of points in key order, leaving out those of the directory.
func (c *cluster) ranges() []span {
	c.t.Helper()
	_, points := c.allRanges()
	return points
}

func (c *cluster) directory() []span {
	c.t.Helper()
	directory, _ := c.allRanges()
	return directory
}

// firstLeader waits for the first range to name its leader.
func (c *cluster) firstLeader() (leader *node) {
	c.t.Helper()
	eventually(c.t, "a leader of the first range", func() error {
		leader = c.directory()[0].leader
		return expect(leader != nil, "it names none")
	})
	return leader
}

func (c *cluster) allRanges() (directory, points []span) {
	c.t.Helper()
	var spans []span
	var ranges []client.Range
	eventually(c.t, "the list of ranges", func() (err error) {
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*time.Second)
		defer cancel()
		ranges, err = c.db.Ranges(ctx)
		return err
	})
	first := slices.IndexFunc(ranges, func(r client.Range) bool { return r.From == "points" })
	for _, r := range ranges {
		s := span{id: r.ID, from: r.From, to: r.To, leader: c.named(r.Leader)}
		for _, seat := range r.Seats {
			if s.seats = append(s.seats, c.named(seat.Node.Name)); seat.Role == "keeper" {
				s.keepers = append(s.keepers, c.named(seat.Node.Name))
			}
		}
		spans = append(spans, s)
	}
	return spans[:first:first], spans[first:]
}

// settle waits until the cluster is healthy, with no split or move under way, and returns its ranges.
func (c *cluster) settle() []span {
	c.t.Helper()
	return c.stillFor(time.Second)
}

// stillFor waits longer than settle. Even so a last move for balance may follow, at a random time, unless the test calls hold.
func (c *cluster) stillFor(still time.Duration) (spans []span) {
	c.t.Helper()
	layout, since := "", time.Now()
	eventually(c.t, "the ranges to settle", func() error {
		spans = c.ranges()
		moving := slices.ContainsFunc(spans, span.moving)
		unsplit := c.splitBytes > 0 && len(spans) < c.filled/c.splitBytes
		unspread := len(spans) >= len(c.nodes) && slices.ContainsFunc(c.running(), func(n *node) bool { return len(keptBy(spans, n)) == 0 })
		if now := fmt.Sprint(layoutOf(spans)); now != layout || moving || unsplit || unspread {
			layout, since = now, time.Now()
		}
		if time.Since(since) < still {
			return fmt.Errorf("they are %s", layout)
		}
		return c.healthy()
	})
	return spans
}

func layoutOf(spans []span) (lines []string) {
	for _, s := range spans {
		lines = append(lines, fmt.Sprint(s.id, s.seats, s.keepers))
	}
	return lines
}

// keptBy returns the ranges whose points are on a node.
func keptBy(spans []span, n *node) []span {
	return slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return !slices.Contains(s.keepers, n) })
}

// busiest returns the node that keeps the most ranges.
func (c *cluster) busiest(spans []span) *node {
	return slices.MaxFunc(c.running(), func(a, b *node) int { return len(keptBy(spans, a)) - len(keptBy(spans, b)) })
}

// total sums a measure over the running nodes.
func (c *cluster) total(measure func(*node) float64) (sum float64) {
	for _, n := range c.running() {
		sum += measure(n)
	}
	return sum
}

// logged counts a phrase in the logs of all nodes, running or not.
func (c *cluster) logged(phrase string) (count int) {
	for _, n := range c.nodes {
		count += strings.Count(n.logged(), phrase)
	}
	return count
}
