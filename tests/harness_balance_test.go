package tests

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
)

var (
	keeperForBalance = regexp.MustCompile(`msg="making a keeper" range=(\w+) why=balance on=(\S+)|msg="moving a seat" range=(\w+) why=balance from=\S+ to=(\S+) keeper=true`)
	copiedHistory    = regexp.MustCompile(`msg="copied history" range=(\w+) bytes=(\d+)`)
)

// hold is for a test that depends on where the ranges are. It lets them settle, pauses
// balancing, and returns them. Until release, only a repair changes them or the directory's.
func (c *cluster) hold() (points []span) {
	c.t.Helper()
	c.settle()
	check(c.t, c.command("balance", "pause").is(0))
	eventually(c.t, "the tree to show the last moves", func() error {
		var directory []span
		directory, points = c.allRanges()
		all := append(directory, points...)
		return cmp.Or(expect(!slices.ContainsFunc(all, span.moving), "%v", layoutOf(all)), c.healthy())
	})
	return points
}

// release lets the rest of a test meet splits and moves again.
func (c *cluster) release() {
	c.t.Helper()
	check(c.t, c.command("balance", "resume").is(0))
}

func (s span) moving() bool { return s.leader == nil || len(s.seats) != 5 || len(s.keepers) != 3 }

// addedForBalance returns the keepers that the balancer has begun to add so far, by range. It may add one at any time.
func (c *cluster) addedForBalance() map[string][]*node {
	added := map[string][]*node{}
	for _, n := range c.nodes {
		for _, match := range keeperForBalance.FindAllStringSubmatch(n.logged(), -1) {
			id := match[1] + match[3]
			added[id] = append(added[id], c.named(match[2]+match[4]))
		}
	}
	return added
}

// mustHaveCopiedOnlyForBalance allows a copy only to a keeper that the balancer has added.
func (c *cluster) mustHaveCopiedOnlyForBalance() {
	c.t.Helper()
	for _, n := range c.running() {
		copied := n.copied()
		eventually(c.t, "the log to account for the history that "+n.name+" has copied", func() error {
			logged := 0.0
			for _, match := range copiedHistory.FindAllStringSubmatch(n.logged(), -1) {
				if !slices.Contains(c.addedForBalance()[match[1]], n) {
					c.t.Fatalf("history had to be copied to %s: %s", n, match[0])
				}
				bytes, _ := strconv.ParseFloat(match[2], 64)
				logged += bytes
			}
			return expect(logged >= copied, "it has %v of %v bytes", logged, copied)
		})
	}
}
