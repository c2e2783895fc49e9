package tests

import "testing"

func TestPurgeDoesNotPassOnTheWordOfANodeWithNoSeat(t *testing.T) {
	c := startCluster(t, setup{})
	customer{c, "u", 1000}.write(0, 4)
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	kill(c.nodes[1:]...)
	destroy(c.nodes[0])
	c.nodes[0].start()
	eventually(t, "purge to say that it knows too little", func() error {
		answer := c.command("purge")
		if answer.is(0) == nil {
			t.Fatal("purge passed, though no node with a seat has answered")
		}
		return answer.is(1, "no node with a seat")
	})
}
