package tests

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

func TestARestoreOfTheEmptyFeederGivesNoReplacedCopy(t *testing.T) {
	original, dest := startCluster(t, setup{}), t.TempDir()
	for _, lines := range []string{copyLines("m", "@0=999 @10=2"), copyLines("m", "5@0=1 6@20=3") + copyLines("other", "7@0=4")} {
		check(t, original.nodes[0].post(lines).is(http.StatusNoContent))
	}
	original.backUp(dest)
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest, "--feeder", `""`).is(1, "may have been replaced", "restore these feeders too: 5\n"))
	c.wantCopies("m", "")
	check(t, c.command("restore", dest, "--feeder", `"",5`).is(0))
	c.wantCopies("m", "@10=2 5@0=1")
}

func TestABackupReadsTheEmptyFeederLast(t *testing.T) {
	original, dest := startCluster(t, setup{}), t.TempDir()
	original.backUp(dest)
	for _, lines := range []string{copyLines("m", "@0=999 @10=999 @20=3"), copyLines("m", "5@0=1 6@10=2")} {
		check(t, original.nodes[0].post(lines).is(http.StatusNoContent))
	}
	var failure error
	_, err := original.db.Backup(t.Context(), client.Storage{Path: dest}, client.BackupOptions{Progress: func(p client.BackupProgress) {
		if p.Done == p.Parts-1 {
			failure = original.db.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder(""), client.Feeder("5")}})
		}
	}})
	check(t, errors.Join(err, failure))
	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	c.wantCopies("m", "5@0=1 6@10=2")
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
