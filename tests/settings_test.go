package tests

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/lab/knownbug"
)

func (n *node) putBuckets(body string) outcome {
	answer, _ := n.send(http.MethodPut, "/v1/buckets?"+n.consentTo(http.MethodPut, "/v1/buckets", body), body)
	return answer
}

// stalled runs an act on a client of its own, which stands still during meanwhile, just before it sends
// its first write or, with claimed, the first after it has claimed a version of the retention.
func (c *cluster) stalled(claimed bool, act func(context.Context, *client.Client) error, meanwhile func()) error {
	db, reached, resume, ended := c.connect(c.nodes...), make(chan struct{}), make(chan struct{}), make(chan error, 1)
	before, err := c.db.PrepareRetention(c.t.Context(), 0, time.Now())
	check(c.t, err)
	stood := false
	ctx := admission.WhileWanted(c.t.Context(), func() error {
		now, err := c.db.PrepareRetention(c.t.Context(), 0, time.Now())
		if err == nil && !stood && (!claimed || now.Fence != before.Fence) {
			stood = true
			close(reached)
			select {
			case <-resume:
			case <-c.t.Context().Done():
			}
		}
		return err
	})
	go func() { ended <- act(ctx, db) }()
	select {
	case <-reached:
	case err := <-ended:
		c.t.Fatalf("it ended with too few writes: %v", err)
	}
	meanwhile()
	close(resume)
	return <-ended
}

func TestARestoreThatIsGivenUpSetsNoSetting(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.db.Write(t.Context(), []client.Point{{Feeder: "1", Meter: "1", Channel: "kw", Time: time.Now().UnixNano()}}))
	check(t, old.db.SetRetention(t.Context(), time.Hour))
	old.backUp(dest)
	restore := func(ctx context.Context, db *client.Client) error {
		_, err := db.Restore(ctx, client.Storage{Path: dest}, client.RestoreOptions{})
		return err
	}
	for _, claimed := range []bool{false, true} {
		c := newCluster(t, setup{}).found()
		u := customer{c, "u", 1000}
		err := c.stalled(claimed, restore, func() {
			check(t, c.command("loss", "resent", "--all").is(0, "no range is marked"))
			u.write(0, 4)
		})
		check(t, expect(err != nil, "the restore went on"))
		check(t, c.command("retention").is(0, "retention: off"))
		check(t, u.has(c.db, 0, 1, 2, 3))
	}
}

func TestACollectorThatWritesFirstDoesNotCostARestoreItsBuckets(t *testing.T) {
	old, dest := startCluster(t, setup{}), t.TempDir()
	check(t, old.db.Write(t.Context(), []client.Point{{Feeder: "7", Meter: "7", Channel: "kw", Time: time.Now().UnixNano()}}))
	check(t, old.command("buckets", "set", "north", "south").is(0))
	old.backUp(dest)

	c := newCluster(t, setup{}).found()
	check(t, c.nodes[0].postTo("north", copyLines("1", "9@0=1")).is(http.StatusNoContent))
	check(t, c.command("delete", "--meter", "1", "--yes").is(0))
	_, err := c.db.Restore(t.Context(), client.Storage{Path: dest}, client.RestoreOptions{})
	check(t, err)
	check(t, c.command("buckets").is(0, `["north" "south"]`))
}

// shorten is what a gateway does with a request for a retention that has consent.
func shorten(ctx context.Context, db *client.Client) error {
	prepared, err := db.PrepareRetention(ctx, time.Hour, time.Now())
	if err != nil {
		return err
	}
	return prepared.Do(ctx)
}

func TestASettingThatWasReadOrRepeatedIsSafeFromAStalledChange(t *testing.T) {
	c := startCluster(t, setup{})
	u := customer{c, "u", 1000}
	for _, look := range []func() error{
		func() error { return c.command("retention").is(0, "retention: off") },
		func() error { return c.nodes[1].get("/v1/retention").is(http.StatusOK, "off") },
		func() error { return c.command("retention", "off").is(0, "retention: off") },
	} {
		err := c.stalled(true, shorten, func() {
			check(t, look())
			u.write(0, 4)
		})
		check(t, expect(err != nil, "the change went on"))
		check(t, c.command("retention").is(0, "retention: off"))
		check(t, u.has(c.db, 0, 1, 2, 3))
	}
	// One whose caller still waits begins again.
	check(t, c.stalled(true, func(ctx context.Context, db *client.Client) error { return db.SetRetention(ctx, time.Hour) }, func() {
		check(t, c.command("retention").is(0, "retention: off"))
	}))
	check(t, u.has(c.db))
}

// No node knows of the request when the setting is read. See journal/bugs/read-setting-changes-later.md.
func TestSettingAPeriodCancelsAChangeThatAProxyHolds(t *testing.T) {
	c := startCluster(t, setup{})
	c.settle()
	n := c.nodes[0]
	heldUp := n.agree(http.MethodPut, "/v1/retention?period=1h")
	check(t, c.command("retention", "off").is(0))
	late, _ := n.send(http.MethodPut, heldUp, "")
	check(t, late.is(http.StatusConflict, "nothing has changed"))
	check(t, n.get("/v1/retention").is(http.StatusOK, "off"))
}

func TestReadingThePeriodCancelsAChangeThatAProxyHolds(t *testing.T) {
	c := startCluster(t, setup{})
	c.settle()
	n := c.nodes[0]
	heldUp := n.agree(http.MethodPut, "/v1/retention?period=1h")
	check(t, c.command("retention").is(0, "off"))
	late, _ := n.send(http.MethodPut, heldUp, "")
	check(t, late.is(http.StatusConflict, "nothing has changed"))
	check(t, n.get("/v1/retention").is(http.StatusOK, "off"))
}

func TestReadingTheBucketsOrTheIDsCancelsAChangeThatAProxyHolds(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	for _, each := range []struct{ read, change, body string }{
		{"/v1/buckets", "/v1/buckets?", `{"all": true}`},
		{"/v1/declarations", "/v1/declarations/ids?ids=unique&", ""},
	} {
		heldUp := each.change + n.consentTo(http.MethodPut, each.change, each.body)
		check(t, n.get(each.read).is(http.StatusOK))
		late, _ := n.send(http.MethodPut, heldUp, each.body)
		if err := late.is(http.StatusConflict, "nothing has changed"); err != nil {
			t.Error(each.change, err)
		}
	}
	check(t, n.post(kw("1", "1", 0, 1)).is(http.StatusNoContent)) // the first name is still taken
}

func TestAReaderThatMayNotWriteLeavesAChangeAlone(t *testing.T) {
	c, _ := startSecured(t)
	check(t, c.stalled(true, shorten, func() {
		check(t, meterline(t, "retention", "--addr", c.nodes[0].addr, "--credentials", filepath.Join(c.secrets, "read")).is(0, "retention: off"))
	}))
	check(t, c.command("retention").is(0, "retention: 1h"))
}

func TestAListOfBucketsThatWasHeldUpUndoesNoLaterOne(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	const stale = `{"names": ["stale"]}`
	for i, later := range []func(name string) error{
		func(name string) error { return c.command("buckets", "set", name).is(0) },
		func(name string) error {
			return c.nodes[1].putBuckets(`{"names": ["` + name + `"]}`).is(http.StatusNoContent)
		},
	} {
		name, yes := fmt.Sprint("later", i), n.consentTo(http.MethodPut, "/v1/buckets", stale)
		check(t, later(name))
		for _, heldUp := range []string{"/v1/buckets", "/v1/buckets?" + yes} {
			answer, _ := n.send(http.MethodPut, heldUp, stale)
			check(t, answer.is(http.StatusConflict, "nothing has changed"))
		}
		check(t, n.get("/v1/buckets").is(http.StatusOK, `["`+name+`"]`))
	}
}

func TestRetentionCanBeSetWhileDisksAreFull(t *testing.T) {
	t.Parallel()
	test := func(c *cluster, fill func(*node)) {
		t := c.t
		c.fill(2)
		c.settle()
		for _, n := range c.nodes {
			fill(n)
		}
		for _, n := range c.nodes {
			n.awaitMetric("meterline_disk_full", positive)
		}
		check(t, c.command("retention", "1h", "--yes").is(0, "retention: 1h"))
		left, err := c.db.Count(t.Context(), client.Query{All: true})
		check(t, expect(err == nil && left == 0, "%d points are left: %v", left, err))
		for _, n := range c.nodes {
			eventually(t, "the files to go", func() error { return expect(n.stored() < megabyte/4, "%s has %.0f bytes", n, n.stored()) })
		}
	}
	t.Run("injected", func(t *testing.T) {
		test(startCluster(t, setup{faultyDisks: true}), func(n *node) { n.setDisk(diskHasReserve) })
	})
	t.Run("tmpfs", func(t *testing.T) {
		test(startCluster(t, setup{prepare: mountSmallDisk}), func(n *node) {
			// A node that met the full disk meanwhile would give up its ballast, and the junk would take that room too.
			n.pause()
			fillDisk(n)
			n.resume()
		})
	})
}

// Whatever fills the disks goes on, and takes all the room that a node frees.
func TestRetentionCanBeSetAndNodesRestartedWhileNoFileCanGrow(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	f := c.fill(2)
	for _, n := range c.nodes {
		eventually(t, "the log's reserves", func() error {
			_, err := os.Stat(filepath.Join(n.dir, "log", "3.reserve"))
			return err
		})
		n.setDisk(diskHasNoBlock)
	}
	for _, n := range c.nodes {
		kill(n)
		n.start()
		eventually(t, "a node to be ready", func() error { return n.get("/ready").is(http.StatusOK) })
		n.awaitMetric("meterline_disk_full", positive)
	}
	f.verify()
	check(t, c.command("retention", "1h", "--yes").is(0, "retention: 1h"))
	for _, n := range c.nodes {
		n.setDisk(diskSound)
	}
	c.awaitHealthy()
	left, err := c.db.Count(t.Context(), client.Query{All: true})
	check(t, expect(err == nil && left == 0, "%d points are left: %v", left, err))
}

// A file system that copies on write refuses even to overwrite the reserves.
func TestRetentionCanBeSetWhileDisksTakeNoByte(t *testing.T) {
	c := startCluster(t, setup{faultyDisks: true})
	c.fill(2)
	for _, n := range c.nodes {
		n.setDisk(diskHasNone)
	}
	for _, n := range c.nodes {
		n.awaitMetric("meterline_disk_full", positive)
	}
	set := c.command("retention", "1h", "--yes", "--timeout", "3s")
	if set.code != 0 {
		check(t, set.is(1))
	}
	knownbug.Shows(t, set.is(0, "retention: 1h"))
	for _, n := range c.nodes {
		n.setDisk(diskSound)
	}
	c.awaitHealthy()
	check(t, c.command("retention", "1h", "--yes").is(0, "retention: 1h"))
}

func TestTheBucketsThatWereReadCanBePutBackWithOneMore(t *testing.T) {
	c := newCluster(t, setup{}).found()
	check(t, c.command("buckets", "set", "raw").is(0))
	buckets, err := c.db.Buckets(t.Context())
	check(t, err)
	buckets.Names = append(buckets.Names, "staging")
	check(t, c.db.SetBuckets(t.Context(), buckets))
	after, err := c.db.Buckets(t.Context())
	check(t, err)
	check(t, expect(after.Accepts("staging") && after.FirstOrg, "got %+v", after))
}

func TestARetentionThatLeavesWhatItCountedFails(t *testing.T) {
	c, day := startCluster(t, setup{}), 24*time.Hour
	check(t, c.db.Write(t.Context(), []client.Point{{Feeder: "1", Meter: "1", Channel: "kw", Time: time.Now().UnixNano()}}))
	// To one who counts by this time, the nodes' clocks are 100 days slow.
	prepared, err := c.db.PrepareRetention(t.Context(), 30*day, time.Now().Add(100*day))
	check(t, err)
	if err := prepared.Do(t.Context()); !errors.Is(err, client.ErrUnknown) || !strings.Contains(err.Error(), "clocks") {
		t.Errorf("the point that was counted remains, and the error is %v", err)
	}
	check(t, c.db.SetRetention(t.Context(), 30*day))
}
