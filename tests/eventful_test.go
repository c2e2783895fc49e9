package tests

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"meterline/client"
)

// An eventful archive has the aged one's history in all three orders, and what the commands below have left of these readings.
// The first is past the retention, and the third and fourth are deleted.
const (
	eventfulLines = `p,feeder=2,meter=20 kw=1 157766400
p,feeder=2,meter=20 kw=2 1767225600
p,feeder=2,meter=20 kw=3 1767312000
p,feeder=2,meter=21 kw=4 1767225600
p,feeder=2,meter=22 kw=5 1767225600`
	eventfulAnswer = `feeder,meter,channel,time,value
2,20,p.kw,2026-01-01T00:00:00Z,2
2,22,p.kw,2026-01-01T00:00:00Z,5
`
	eventfulRetention = 50 * 365 * 24 * time.Hour
)

func (c *cluster) keepsEventfulRetention() error {
	period, err := c.db.Retention(c.t.Context())
	return expect(err == nil && period.Period == eventfulRetention, "the retention is %v, %v", period, err)
}

// keepsRetentionAfterLoss wants the setting as a release left it. Only the first archive's believed a period after a loss.
func (c *cluster) keepsRetentionAfterLoss(archive string) error {
	if filepath.Base(archive) == "5a2adf5.zip" {
		return c.keepsEventfulRetention()
	}
	period, err := c.db.Retention(c.t.Context())
	return expect(err == nil && period.Lost, "the retention is %v, %v", period, err)
}

func (c *cluster) verifyEventful(archive string) {
	c.t.Helper()
	c.verifyAged(-1, 0, agedSlots)
	c.verifyAged(7, 0, agedSlots)
	for _, selection := range []string{"feeder=2", "meter=20,21,22"} {
		answer := c.nodes[0].get("/v1/points?" + selection)
		check(c.t, expect(answer.code == http.StatusOK && answer.text == eventfulAnswer, "%s gives %v", selection, answer))
	}
	c.verifyEventfulBuckets(archive)
}

func (c *cluster) verifyEventfulBuckets(archive string) {
	c.t.Helper()
	unnamed := http.StatusServiceUnavailable
	if filepath.Base(archive) == "5a2adf5.zip" { // its lists also took writes with no name
		unnamed = http.StatusNoContent
	}
	for source, status := range map[string]int{"raw&org=any": http.StatusNoContent, "": unnamed, "staging": http.StatusServiceUnavailable} {
		eventually(c.t, "the buckets", func() error { return c.nodes[0].postTo(source, "p,feeder=3,meter=30 kw=1 1767225600").is(status) })
	}
}

func (c *cluster) verifyAndLiftEventfulMark() {
	c.t.Helper()
	c.awaitProblem("PARTIAL")
	check(c.t, c.nodes[0].get("/v1/points?feeder=2").is(http.StatusServiceUnavailable))
	eventually(c.t, "a partial answer", func() error {
		return c.nodes[0].get("/v1/points?feeder=2&partial=true").is(http.StatusPartialContent, eventfulAnswer)
	})
	check(c.t, c.command("loss", "resent", "--all").is(0))
}

func TestEventfulFoldersAndBackupsOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob(filepath.Join("testdata", "eventful", "*.zip"))
	check(t, expect(len(archives) > 0, "there are no archives"))
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			c := newCluster(t, setup{nodes: 6, prepare: unzip(path)})
			c.verifyAndLiftEventfulMark()
			// The folders have been down for over an hour, after which the manual has the period confirmed.
			eventually(t, "the retention", func() error { return c.keepsRetentionAfterLoss(path) })
			check(t, c.db.SetRetention(t.Context(), eventfulRetention))
			c.awaitHealthy()
			c.verifyEventful(path)
			check(t, c.keepsEventfulRetention())
			c.keepersByOrder()
			check(t, expect(c.logged("damaged")+c.logged("without the stored hints") == 0, "a node could not read its folder"))
			c.mustHaveCopiedOnlyForBalance()
			c.finishUpgrade()
			c.verifyEventful(path)

			backups := filepath.Join(c.dir, "backups")
			whole, partial := newCluster(t, setup{}).found(), newCluster(t, setup{}).found()
			check(t, whole.command("restore", backups, "--number", "1").is(0))
			whole.verifyEventful(path)
			check(t, whole.keepsEventfulRetention())
			check(t, partial.command("restore", backups, "--partial").is(3))
			partial.verifyAndLiftEventfulMark()
			partial.awaitHealthy()
			partial.verifyEventful(path)
			check(t, partial.keepsRetentionAfterLoss(path))
		})
	}
}

func TestAnEarlierReleasesMarksStopNoCollector(t *testing.T) {
	t.Parallel()
	c := newCluster(t, setup{nodes: 6, prepare: unzip(filepath.Join("testdata", "eventful", "5a2adf5.zip"))})
	c.awaitProblem("PARTIAL")
	c.verifyEventfulBuckets("5a2adf5.zip")
	eventually(t, "the retention", c.keepsEventfulRetention)
}

func TestWriteTheFoldersOfThisReleaseAfterEvents(t *testing.T) {
	if *release == "" {
		t.Skip("runs once for each release, with -release VERSION")
	}
	port, aged := 0, unzip(filepath.Join("testdata", "aged", "0.1.0.zip"))
	// The folders remember these addresses, and will dial them wherever they are opened.
	c := newCluster(t, setup{nodes: 6, prepare: func(n *node) { aged(n); port++; n.addr = fmt.Sprintf("127.84.21.1:%d", 2000+port) }})
	c.awaitHealthy()
	c.finishUpgrade()
	keepers := c.keepersByOrder()
	check(t, c.nodes[0].post(eventfulLines).is(http.StatusNoContent))
	check(t, c.command("delete", "--meter", "21", "--yes").is(0))
	check(t, c.command("delete", "--meter", "20", "--from", "2026-01-02", "--yes").is(0))
	check(t, c.db.SetRetention(t.Context(), eventfulRetention))
	check(t, c.db.SetBuckets(t.Context(), client.Buckets{Names: []string{"raw"}}))
	folder := t.TempDir()
	check(t, c.command("backup", filepath.Join(folder, "backups")).is(0))

	lost := without(c.ranges()[0].seats, keepers[:2]...)
	destroy(lost...)
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0))
	c.awaitProblem("PARTIAL")
	c.keepersByOrder()
	check(t, c.command("backup", filepath.Join(folder, "backups"), "--partial").is(3))
	time.Sleep(4 * settleTime) // for the last copies
	kill(c.running()...)
	c.archive(folder, filepath.Join("testdata", "eventful", *release+".zip"))
}
