package tests

import "testing"

func TestReplacedNodeOffersItsFilesAndKeepsItsRangesWhole(t *testing.T) {
	// Smaller ranges are not offered.
	c := startCluster(t, setup{nodes: 6, splitBytes: 2 * megabyte, flags: []string{"--repair-after", "4s"}})
	f := c.fill(12)
	away := c.busiest(c.settle())
	f.live(1)
	kill(away)
	c.awaitReplaced(away)
	away.start()
	eventually(t, "an offer to be taken", func() error { return expect(c.logged("a node is back with its files") > 0, "none is") })
	f.progress()
	f.verifyCopy(away)
}
