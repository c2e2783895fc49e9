package tests

import (
	"errors"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// replacedCopies has the folders and a backup of release abbebab, in which the empty feeder has a range apart from feeders 5 to 8. It was sent, in turn:
//
//	m:     @0=999 @10=2, and then 5@0=1 6@20=3
//	other: 7@0=4
//	apart: @0=1 @10=2, and then 8@20=3
//	lone:  @0=5
const replacedCopies = "testdata/replaced-copies-abbebab.zip"

func TestAnEarlierReleasesReplacedCopiesAreDropped(t *testing.T) {
	upgraded := newCluster(t, setup{prepare: unzip(replacedCopies)})
	// It is asked from its first moment, and must refuse until it can be right.
	eventually(t, "the first delete", func() error { return upgraded.command("delete", "--feeder", "5", "--yes").is(0) })
	restored := newCluster(t, setup{}).found()
	check(t, restored.command("restore", filepath.Join(upgraded.dir, "backups")).is(0))
	restored.wantCopies("m", "@10=2 5@0=1 6@20=3")
	restored.send("m", "-5")
	for _, c := range []*cluster{upgraded, restored} {
		c.wantCopies("m", "@10=2 6@20=3")
		c.wantCopies("lone", "@0=5")
		c.send("apart", "8@10=4")
		c.wantCopies("apart", "@0=1 8@10=4 8@20=3")
	}
}

func TestARestoreOfTheEmptyFeederGivesNoReplacedCopy(t *testing.T) {
	original := t.TempDir()
	unzip(replacedCopies)(&node{t: t, name: "n0", dir: filepath.Join(original, "n0")})
	dest := filepath.Join(original, "backups")
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest, "--feeder", `""`).is(1, "may have been replaced", "restore these feeders too: 5\n"))
	c.wantCopies("m", "")
	check(t, c.command("restore", dest, "--feeder", `"",5`).is(0))
	c.wantCopies("m", "@10=2 5@0=1")
}

func TestABackupReadsTheEmptyFeederFirst(t *testing.T) {
	original, dest := startCluster(t, setup{}), t.TempDir()
	original.backUp(dest)
	original.send("m", "@0=999 @10=999 @20=3")
	var failure error
	_, err := original.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(p client.BackupProgress) {
		if p.Done == p.Parts-1 {
			failure = original.nodes[0].post(copyLines("m", "5@0=1 6@10=2")).is(http.StatusNoContent)
		}
	}})
	check(t, errors.Join(err, failure))
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	c.wantCopies("m", "@20=3 5@0=1 6@10=2")
}

func TestRetentionUncoversNoReplacedCopy(t *testing.T) {
	const period, feeders = 400 * time.Second, "123456789"
	c := startCluster(t, setup{splitBytes: smallRanges})
	var bulk []client.Point
	for i := range int64(3 * megabyte / 8) {
		bulk = append(bulk, client.Point{Feeder: string(feeders[i%9]), Meter: "bulk", Channel: "kw", Time: time.Now().UnixNano() + i*1e9, Value: reading(0, i)})
	}
	check(t, c.db.Write(t.Context(), bulk))
	c.filled = 2 * megabyte
	c.settle()
	q, edge := client.Query{Meters: strings.Split(feeders, "")}, time.Now().Add(-period)
	for _, named := range []bool{false, true} {
		var points []client.Point
		for _, meter := range q.Meters {
			for i := range 3000 {
				p := client.Point{Meter: meter, Channel: "kw", Time: edge.Add(time.Duration(i) * 50 * time.Millisecond).UnixNano(), Value: 999}
				if named {
					p.Feeder, p.Value = meter, 1
				}
				points = append(points, p)
			}
		}
		check(t, c.db.Write(t.Context(), points))
	}
	// Turning it off stops each range where it is.
	for _, lasts := range []time.Duration{0, 1500 * time.Millisecond, 2500 * time.Millisecond, 3500 * time.Millisecond} {
		check(t, c.db.SetRetention(t.Context(), period))
		time.Sleep(lasts)
		check(t, c.db.SetRetention(t.Context(), 0))
		for _, value := range c.values(q) {
			check(t, expect(value == 1, "after %s of retention, the value %v is back", lasts, value))
		}
	}
	left := len(c.values(q))
	check(t, expect(0 < left && left < 9*3000, "%d points are left", left))
}
