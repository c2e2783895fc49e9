package tests

import (
	"strings"
	"testing"
)

func TestWithNoSpareTheAdviceIsToStartTheNode(t *testing.T) {
	c := startCluster(t, setup{})
	down := c.nodes[4]
	kill(down)
	c.awaitProblem("DEGRADED", "no answer from "+down.name+"; start it", "there is no spare")
	status, err := c.status(c.nodes[0])
	check(t, err)
	if problems := strings.Join(status.Problems, "\n"); strings.Contains(problems, "forget") {
		t.Errorf("forgetting a node mends nothing here: %s", problems)
	}
	down.start()
	c.awaitHealthy()
}
