package tests

import (
	"archive/zip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"meterline/client"
)

// Release 0.1.0 wrote testdata/moved-meters-0.1.0.zip: five nodes and four ranges of points, killed just after
// the last two readings. Every fifth meter changes feeder half way, and every 25th again for those two.
const movedMeters, movedSlots = 300, 80

func movedPoint(meter, slot int) client.Point {
	feeder := meter % 6
	if meter%25 == 0 && slot >= 78 {
		feeder = 9
	} else if meter%5 == 0 && slot >= 40 {
		feeder = (feeder + 3) % 6
	}
	return client.Point{
		Feeder: strconv.Itoa(feeder), Meter: strconv.Itoa(meter), Channel: "power.kw",
		Time: (1767225600 + 10*int64(slot)) * 1e9, Value: float64((meter*7919 + slot*slot*31) % 1000),
	}
}

// readMeter fails the test unless the answer is want. It reports whether the directory was read.
func readMeter(t *testing.T, db *client.Client, want []client.Point) (usedDirectory bool) {
	t.Helper()
	var got []client.Point
	rows := db.Query(t.Context(), client.Query{Meters: []string{want[0].Meter}})
	defer rows.Close()
	for rows.Next() {
		run := rows.Columns()
		for i, at := range run.Times {
			got = append(got, client.Point{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel, Time: at, Value: run.Values[i]})
		}
	}
	check(t, rows.Err())
	check(t, expect(slices.Equal(got, want), "meter %s has %d points, and not its %d", want[0].Meter, len(got), len(want)))
	explained := rows.Explain()
	return explained.Scans != len(explained.Visits) || slices.ContainsFunc(explained.Visits, func(v client.Visit) bool { return v.Range == "r1" })
}

func movedPoints() [][]client.Point {
	stored := make([][]client.Point, movedMeters)
	for meter := range stored {
		for slot := range movedSlots {
			stored[meter] = append(stored[meter], movedPoint(meter, slot))
		}
	}
	return stored
}

func readMeters(t *testing.T, db *client.Client, stored [][]client.Point) (usedDirectory int) {
	t.Helper()
	for _, want := range stored {
		if readMeter(t, db, want) {
			usedDirectory++
		}
	}
	return usedDirectory
}

// readWithWrongGuesses has a client learn its guesses from the feeders' answers, so that a moved meter's lacks a feeder.
// That client then moves some meters again, behind the back of the cluster's own.
func (c *cluster) readWithWrongGuesses(stored [][]client.Point) (usedDirectory int) {
	t, learner := c.t, c.connect(c.nodes...)
	readMeters(t, c.db, stored)
	readMeters(t, learner, stored[:30])
	rows := learner.Query(t.Context(), client.Query{Feeders: []client.FeederSpan{{First: "0", Last: "9"}}})
	for rows.Next() {
		continue
	}
	rows.Close()
	usedDirectory = readMeters(t, learner, stored)
	for meter := 0; meter < movedMeters; meter += 7 {
		point := movedPoint(meter, movedSlots)
		point.Feeder = fmt.Sprint("new", meter%2)
		check(t, learner.Write(t.Context(), []client.Point{point}))
		readMeter(t, c.db, append(stored[meter], point))
	}
	return usedDirectory
}

func TestMetersThatMovedUnderTheFirstReleaseAreReadWhole(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader(filepath.Join("testdata", "moved-meters-0.1.0.zip"))
	check(t, err)
	defer archive.Close()
	c := newCluster(t, setup{prepare: func(n *node) {
		if n.name == "n0" {
			check(t, os.CopyFS(filepath.Dir(n.dir), archive))
		}
	}})
	c.awaitHealthy()
	used := c.readWithWrongGuesses(movedPoints())
	check(t, expect(used == movedMeters, "only %d queries read the directory", used))
}

func TestMovedMetersAreReadWholeWithoutTheDirectory(t *testing.T) {
	c, stored := startCluster(t, setup{splitBytes: 16 << 10, initFlags: []string{"--skip-directory"}}), movedPoints()
	for slot := 0; slot < movedSlots; slot += 2 {
		var points []client.Point
		for _, meter := range stored {
			points = append(points, meter[slot:slot+2]...)
		}
		check(t, c.db.Write(t.Context(), points))
	}
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	used := c.readWithWrongGuesses(stored)
	check(t, expect(used < movedMeters/2, "%d queries needed the directory, though their feeders had been read", used))
}

func TestAWriteTokenIsEnoughToMoveAMeter(t *testing.T) {
	c, _ := startSecured(t, "--skip-directory")
	collector, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: filepath.Join(c.secrets, "write")})
	check(t, err)
	defer collector.Close()
	points := []client.Point{movedPoint(5, 0), movedPoint(5, 40)}
	check(t, collector.Write(t.Context(), points[:1]))
	eventually(t, "a query without the directory", func() error { return expect(!readMeter(t, c.db, points[:1]), "it was read") })
	check(t, collector.Write(t.Context(), points[1:]))
	readMeter(t, c.db, points)
}
