package auth

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// parseLines takes a tokens file in which SUM stands for one token's digest.
func parseLines(text string) (*grant, error) {
	sum := digestOf("mtl_alices")
	grants, err := parseDigests("# tokens\r\n" + strings.ReplaceAll(text, "SUM", fmt.Sprintf("%x", sum)) + "\r\n")
	return grants[sum], err
}

func TestALimitHoldsWhereverItFollowsTheRight(t *testing.T) {
	for _, text := range []string{
		"read queries=4 time=30s SUM alice", "read SUM queries=4 time=30s alice", "read SUM alice time=30s queries=4", "read queries=4 SUM alice\ttime=30s",
		"read SUM alice\nread queries=4 time=30s SUM alice", "read queries=4 time=30s SUM alice\nread SUM alice", "read queries=4 SUM\nread queries=4 time=30s SUM alice",
	} {
		g, err := parseLines(text)
		must(t, err)
		if q := g.quota.Load(); q == nil || q.limits != (limits{4, 30 * time.Second}) || g.name != "alice" {
			t.Errorf("%q gives %q the limits %v", text, g.name, q)
		}
	}
}

func TestALimitThatCannotBeAppliedIsRefusedByItsLine(t *testing.T) {
	files := []string{"queries=4 read SUM", "queries=4"}
	for _, limit := range []string{
		"slots=4", "uid=1000", "parallel = 2", "querys=4", "query=4", "qeuries=4", "quries=4", "max_queries=4", "tmie=30", "tme=30", "timeout=30", "duration=30s", "limit=4", "max=4",
		"Queries=4", "TIME=30s", "--queries=4", `"queries=4"`, "queries:4", "time: 30s", "queries = 4", "queries =4", "queries= 4", "queries 4", "time 30s",
		"queries=4,time=30s", "bob,queries=4", "queries=four", "queries=", "queries=0", "queries=-1", "time=30", "time=1d", "queries=4 queries=5",
	} {
		files = append(files, "read "+limit+" SUM alice", "read SUM "+limit+" alice", "read SUM alice "+limit)
	}
	for _, text := range files {
		if _, err := parseLines(text); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") {
			t.Errorf("%q gives %v", text, err)
		}
	}
	if _, err := parseLines("read queries=4 SUM\nread queries=8 SUM"); err == nil || !strings.HasPrefix(err.Error(), "line 3: ") {
		t.Errorf("two lines that differ give %v", err)
	}
}

func TestANameInQuotesMaySetANumber(t *testing.T) {
	if g, err := parseLines(`read SUM "uid=1000" queries=2`); err != nil || g.name != "uid=1000" || g.quota.Load().queries != 2 {
		t.Errorf("got %v, %v", g, err)
	}
}

// Before there were limits, all that followed the digest was the name.
func TestANameThatIsLikeNoLimitIsKept(t *testing.T) {
	for _, name := range []string{"grafana", "Alice Smith", "CN=alice,OU=grid", "env=prod", "timezone=UTC", "host:8420", "real time queries", "max 2", "time series 2", "bob # until 12:30"} {
		if g, err := parseLines("read SUM " + name); err != nil || g.name != name || g.quota.Load() != nil {
			t.Errorf("%q gives %v, %v", name, g, err)
		}
	}
}
