package tests

import (
	"net/http"
	"testing"
)

// wantSources requires a status from every node for each source, which is a write's parameters.
func (c *cluster) wantSources(status int, lines string, sources ...string) {
	c.t.Helper()
	for _, source := range sources {
		for _, n := range c.nodes {
			eventually(c.t, "the answer to "+source, func() error {
				answer, _ := n.send(http.MethodPost, writePath+"&"+source, lines)
				return answer.is(status)
			})
		}
	}
}

func TestANewClusterTakesOneSourceUntilOthersAreListed(t *testing.T) {
	c := startCluster(t, setup{})
	right, wrong := copyLines("1", "9@0=1"), copyLines("1", "9@0=999")
	c.wantSources(http.StatusNoContent, right, "org=grid&bucket=raw", "orgID=grid&bucket=raw")
	c.wantSources(http.StatusServiceUnavailable, wrong, "org=test&bucket=raw", "bucket=raw", "db=raw", "org=grid", "", "org=grid&bucket=raw&db=other")
	c.wantCopies("1", "9@0=1")

	check(t, c.command("buckets", "set", "raw", "").is(0, `accepted: ["" "raw"]`, `orgs: ["grid"]`))
	c.wantSources(http.StatusNoContent, right, "org=grid")
	check(t, c.command("buckets", "set", "raw", "", "--org", "grid", "--org", "").is(0, `orgs: ["" "grid"]`))
	c.wantSources(http.StatusNoContent, right, "", "db=raw", "org=grid&bucket=raw")
	c.wantSources(http.StatusServiceUnavailable, wrong, "org=test&bucket=raw")
	c.wantCopies("1", "9@0=1")
}

func TestNamesListedBeforeAnyWriteStillTakeOneOrgAndKeepItInABackup(t *testing.T) {
	c := startCluster(t, setup{})
	right, wrong := copyLines("1", "9@0=1"), copyLines("1", "9@0=999")
	check(t, c.command("buckets", "set", "raw").is(0, "the first org"))
	c.wantSources(http.StatusServiceUnavailable, wrong, "org=test&bucket=staging")
	c.wantSources(http.StatusNoContent, right, "org=grid&bucket=raw")
	place := t.TempDir()
	check(t, c.command("backup", place).is(0))
	restored := newCluster(t, setup{}).found()
	check(t, restored.command("restore", place).is(0))
	for _, each := range []*cluster{c, restored} {
		check(t, each.command("buckets").is(0, `accepted: ["raw"]`, `orgs: ["grid"]`))
		each.wantSources(http.StatusServiceUnavailable, wrong, "org=test&bucket=raw", "org=grid")
		each.wantCopies("1", "9@0=1")
	}
}

func TestAClusterOfTheFirstReleaseTakesAnyBucketUntilTheyAreListed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{prepare: unzip("testdata/releases/0.1.0.zip")})
	c.awaitHealthy()
	check(t, c.nodes[0].postTo("raw", copyLines("new", "9@0=1")).is(http.StatusNoContent))
	check(t, c.nodes[0].postTo("staging", copyLines("new", "9@0=999")).is(http.StatusNoContent))
	check(t, c.say("buckets set raw").is(0))
	c.wantSources(http.StatusServiceUnavailable, copyLines("new", "9@0=999"), "bucket=staging")
}
