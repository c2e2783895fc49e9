package tests

import (
	"regexp"
	"slices"
	"strconv"
)

var (
	keeperForBalance = regexp.MustCompile(`msg="making a keeper" range=(\w+) why=balance on=(\S+)|msg="moving a seat" range=(\w+) why=balance from=\S+ to=(\S+) keeper=true`)
	copiedHistory    = regexp.MustCompile(`msg="copied history" range=(\w+) bytes=(\d+)`)
)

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
