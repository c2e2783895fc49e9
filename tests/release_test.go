package tests

import (
	"archive/zip"
	"flag"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/client"
)

var release = flag.String("release", "", "write this version's data folders to testdata/releases, under this name")

// The archives hold these points, so what this file generates must never change.
const (
	archivedMeters = 12
	archivedSlots  = 1500
	// Slots from lateSlots on are written last, so that they are only in the logs.
	lateSlots = archivedSlots - 20
)

// archivedPoints returns a meter's points in the order of its answer. They have each kind of clock and of value.
func archivedPoints(meter int, from, to int64, corrected bool) (points []client.Point) {
	for _, channel := range []string{"energy.kwh", "power.kw"} {
		for slot := from; slot < to; slot++ {
			noise := math.Float64bits(reading(meter, slot))
			p := client.Point{Feeder: strconv.Itoa(meter / 3), Meter: strconv.Itoa(meter), Channel: channel}
			if meter == 0 && slot >= archivedSlots/2 {
				p.Feeder = "north"
			}
			p.Time = slotTime(slot*int64(1+meter%2*59)) + int64(meter%3)*int64(noise%1000)*1e6
			switch watts := float64(noise % 4000); {
			case slot%97 == 96:
				continue
			case corrected && slot%50 == 0:
				p.Value = -1
			case channel == "energy.kwh":
				p.Value = float64(slot*7+int64(noise%7)) / 1000
			case meter == 1:
				p.Value = float64(float32(watts / 1000))
			case meter == 2 && slot%10 == 1:
				p.Value = math.Float64frombits(noise | 0x7ff8<<48)
			default:
				p.Value = watts / 1000
			}
			points = append(points, p)
		}
	}
	return points
}

func (c *cluster) verifyArchivedPoints() {
	c.t.Helper()
	for meter := range archivedMeters {
		var got []client.Point
		rows := c.db.Query(c.t.Context(), oneMeter(meter).query)
		for rows.Next() {
			run := rows.Columns()
			for i, at := range run.Times {
				got = append(got, client.Point{Feeder: run.Feeder, Meter: run.Meter, Channel: run.Channel, Time: at, Value: run.Values[i]})
			}
		}
		check(c.t, rows.Err())
		rows.Close()
		same := slices.EqualFunc(got, archivedPoints(meter, 0, archivedSlots, true), func(a, b client.Point) bool {
			bitsA, bitsB := math.Float64bits(a.Value), math.Float64bits(b.Value)
			a.Value, b.Value = 0, 0
			return a == b && bitsA == bitsB
		})
		check(c.t, expect(same, "the %d points of meter %d are not those that were saved", len(got), meter))
	}
}

func TestFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob(filepath.Join("testdata", "releases", "*.zip"))
	check(t, expect(len(archives) > 0, "there are no archives"))
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			archive, err := zip.OpenReader(path)
			check(t, err)
			defer archive.Close()
			c := newCluster(t, setup{prepare: func(n *node) {
				if n.name == "n0" {
					check(t, os.CopyFS(filepath.Dir(n.dir), archive))
				}
			}})
			c.awaitHealthy()
			c.verifyArchivedPoints()
			check(t, expect(c.logged("damaged")+c.logged("without the stored hints") == 0, "a node could not read its folder"))
			check(t, expect(c.total((*node).copied) == 0, "history had to be copied"))
			check(t, c.nodes[0].post("power,feeder=1,meter=new kw=1").is(http.StatusNoContent))
		})
	}
}

func TestWriteTheFoldersOfThisRelease(t *testing.T) {
	if *release == "" {
		t.Skip("runs once for each release, with -release VERSION")
	}
	port := 0
	// The folders remember these addresses, and will dial them wherever they are opened.
	c := startCluster(t, setup{splitBytes: 16 << 10, prepare: func(n *node) { port++; n.addr = fmt.Sprintf("127.84.20.1:%d", 2000+port) }})
	save := func(from, to int64, keep func(client.Point) bool, corrected bool) {
		for meter := range archivedMeters {
			points := slices.DeleteFunc(archivedPoints(meter, from, to, corrected), func(p client.Point) bool { return !keep(p) })
			check(t, c.db.Write(t.Context(), points))
		}
	}
	all := func(client.Point) bool { return true }
	save(0, lateSlots, all, false)
	eventually(t, "splits", func() error { return expect(len(c.ranges()) > 2, "there are too few") })
	time.Sleep(4 * settleTime) // for the last splits, flushes and compactions
	save(0, lateSlots, func(p client.Point) bool { return p.Value == -1 }, true)
	save(lateSlots, archivedSlots, all, true)
	c.awaitHealthy()
	c.verifyArchivedPoints()
	kill(c.nodes...)

	folders := t.TempDir()
	for _, n := range c.nodes {
		check(t, os.Remove(filepath.Join(n.dir, "ballast")))
		check(t, os.CopyFS(filepath.Join(folders, n.name), os.DirFS(n.dir)))
	}
	file, err := os.Create(filepath.Join("testdata", "releases", *release+".zip"))
	check(t, err)
	archive := zip.NewWriter(file)
	check(t, archive.AddFS(os.DirFS(folders)))
	check(t, archive.Close())
	check(t, file.Close())
}
