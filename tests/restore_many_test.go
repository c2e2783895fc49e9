package tests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// A span of named feeders stands for a list of them. Each call of a step is answered with every hold, so calls must not grow with the list.
func TestRestoreOfManyNamedFeedersTellsEachRangeOnce(t *testing.T) {
	const feeders = 6000
	source := startCluster(t, setup{})
	var lines strings.Builder
	for i := range feeders {
		fmt.Fprintf(&lines, "power,feeder=G%04d,meter=m%d kw=1 1767225600\n", i, i)
	}
	eventually(t, "a write", func() error { return source.nodes[0].post(lines.String()).is(http.StatusNoContent) })
	dest := t.TempDir()
	source.backUp(dest)

	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest, "--feeder", "G0001..G5998").is(0, "5,998 points"))
	check(t, expect(c.export("--all") == source.export("--feeder", "G0001..G5998"), "other points were restored"))
	claims := c.logged("claim: ")
	check(t, expect(0 < claims && claims < feeders/256, "the claim took %d calls", claims))
}
