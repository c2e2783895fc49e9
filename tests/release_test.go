package tests

import (
	"archive/zip"
	"flag"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/vfs"
	"meterline/internal/storage/wal"
)

var release = flag.String("release", "", "write this version's data folders to testdata/releases, under this name")

// The archives hold these points, so what this file generates must never change.
const (
	archivedNodes  = 6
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

// verifyArchivedSummaries reads the hours that are stored beside the blocks, for the meters that have no NaN.
func (c *cluster) verifyArchivedSummaries() {
	c.t.Helper()
	for meter := 3; meter < archivedMeters; meter++ {
		var want, got []client.Summary
		var channel string
		for _, p := range archivedPoints(meter, 0, archivedSlots, true) {
			if hour := p.Time - p.Time%int64(time.Hour); p.Channel != channel || want[len(want)-1].Time != hour {
				want, channel = append(want, client.Summary{Time: hour, Min: p.Value, Max: p.Value, First: p.Value}), p.Channel
			}
			s := &want[len(want)-1]
			s.Count, s.Min, s.Max, s.Sum, s.Last = s.Count+1, min(s.Min, p.Value), max(s.Max, p.Value), s.Sum+p.Value, p.Value
		}
		rows := c.db.Summarize(c.t.Context(), client.SummaryQuery{Query: oneMeter(meter).query, Every: time.Hour})
		for rows.Next() {
			got = append(got, rows.Run().Summaries...)
		}
		check(c.t, rows.Err())
		rows.Close()
		same := slices.EqualFunc(got, want, func(a, b client.Summary) bool {
			near := math.Abs(a.Sum-b.Sum) < 1e-6
			a.Sum, b.Sum = 0, 0
			return a == b && near
		})
		check(c.t, expect(same, "the %d hours of meter %d are not those of its points", len(got), meter))
	}
}

// noteKinds adds the kinds of file in a node's folder: their names, with 0 for each number or stamp.
func noteKinds(t *testing.T, kinds map[string]bool, folder fs.FS) {
	number := regexp.MustCompile(`stamp-.*|[0-9]\.reserve|[0-9a-f]{10,}`)
	check(t, fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, err error) error {
		kinds[number.ReplaceAllString(strings.TrimSuffix(name, vfs.TempSuffix), "0")] = true
		return err
	}))
}

// noteRecords adds the kinds of live record in a node's log.
func (f folder) noteRecords(kinds map[string]bool) {
	f.withLog(func(log *wal.Log) {
		for _, g := range log.Groups() {
			if len(g.Snapshot()) == 0 {
				kinds["a tombstone"] = true
				continue
			}
			kinds["a snapshot"] = true
			for index := g.Base().Index + 1; index <= g.Last().Index; index++ {
				entries, err := g.Entries(index, index+1, 1)
				check(f.t, err)
				if e := entries[0]; e.Kind != 0 {
					kinds["a change of voters"] = true
				} else if command, _ := rangestate.DecodeCommand(e.Data); command.Change != nil {
					kinds["another change"] = true
				} else if len(command.Writes) > 0 {
					kinds["a write"] = true
				}
			}
		}
	})
}

// A new kind of file needs an archive that has one, or a later release could break it unnoticed.
func TestArchivesHoldEveryKindOfStoredThing(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	c.fill(2)
	c.settle()
	written := map[string]bool{"a snapshot": true, "a tombstone": true, "a write": true, "a change of voters": true, "another change": true}
	for _, n := range c.nodes {
		n.terminate()
		noteKinds(t, written, os.DirFS(n.dir))
	}
	archived := map[string]bool{"ballast": true, "log/0": true, "points/0": true} // only zeros, as the log's reserves are; and stamps, which hold in no copy
	// Nor does a planned stop's note. The store's TestAStopsNoteOfVersion6IsStillRead keeps its bytes.
	archived["points/stopped"] = true
	archives, _ := filepath.Glob(filepath.Join("testdata", "releases", "*.zip"))
	for _, path := range archives {
		for i := range archivedNodes {
			f := archivedFolder(t, filepath.Base(path), "n"+strconv.Itoa(i))
			noteKinds(t, archived, os.DirFS(f.path))
			f.noteRecords(archived)
		}
	}
	for kind := range written {
		if !archived[kind] {
			t.Errorf("no archive holds %s", kind)
		}
	}
	check(t, expect(written["points/0.seg"] && written["hints"], "the cluster wrote only %v", written))
}

// A cluster keeps the rule that it was founded with: any name, the first name, or the first where none counts as one.
var refusedSources = map[string][]string{
	"5a2adf5.zip": {"another"}, "abbebab.zip": {"one", "one&org=any", "another"}, "a8378ce3.zip": {"one", "one&org=any", "another"}, "e91e0900.zip": {"one", "one&org=any", "another"},
	"4dd2912e.zip": {"one", "one&org=any", "another"},
}

func (c *cluster) finishUpgrade() {
	c.t.Helper()
	check(c.t, c.command("upgrade", "finish").is(0))
	c.awaitHealthy()
	check(c.t, c.command("status", "--json").is(0, fmt.Sprintf(`"version": %d`, format.Latest)))
}

func TestFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	archives, _ := filepath.Glob(filepath.Join("testdata", "releases", "*.zip"))
	check(t, expect(len(archives) > 0, "there are no archives"))
	for _, path := range archives {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, setup{prepare: unzip(path)})
			c.awaitHealthy()
			c.verifyArchivedPoints()
			c.verifyArchivedSummaries()
			check(t, expect(c.logged("damaged")+c.logged("without the stored hints") == 0, "a node could not read its folder"))
			c.mustHaveCopiedOnlyForBalance()
			check(t, c.nodes[0].post("power,feeder=1,meter=new kw=1 1767225600").is(http.StatusNoContent))
			for _, source := range []string{"one", "one&org=any", "", "another"} {
				want := http.StatusNoContent
				if slices.Contains(refusedSources[filepath.Base(path)], source) {
					want = http.StatusServiceUnavailable
				}
				check(t, c.nodes[0].postTo(source, "power,feeder=1,meter=new kw=1 1767225600").is(want))
			}

			c.add() // on the folder of a node that had left
			c.awaitHealthy()
			c.verifyArchivedPoints()

			c.finishUpgrade()
			c.verifyArchivedPoints()
			c.verifyArchivedSummaries()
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
	// A visitor leaves changes of voters in the logs, and has only tombstones in its own.
	visitor := c.add()
	visitor.awaitMetric("meterline_seats", func(seats float64) bool { return seats > 1 })
	time.Sleep(settleTime)
	check(t, c.command("node", "leave", visitor.name).is(0, "safe to switch off"))
	visitor.terminate()
	save(0, lateSlots, func(p client.Point) bool { return p.Value == -1 }, true)
	save(lateSlots, archivedSlots, all, true)
	c.awaitHealthy()
	c.verifyArchivedPoints()
	kill(c.running()...)

	c.archive(t.TempDir(), filepath.Join("testdata", "releases", *release+".zip"))
}

// archive adds the folders of the nodes, which must have stopped, to a folder, and zips that.
func (c *cluster) archive(folder, path string) {
	for _, n := range c.nodes {
		check(c.t, os.Remove(filepath.Join(n.dir, "ballast")))
		check(c.t, os.CopyFS(filepath.Join(folder, n.name), os.DirFS(n.dir)))
	}
	file, err := os.Create(path)
	check(c.t, err)
	archive := zip.NewWriter(file)
	check(c.t, archive.AddFS(os.DirFS(folder)))
	check(c.t, archive.Close())
	check(c.t, file.Close())
}

// unzip is a setup's prepare, which gives the nodes the folders of an archive.
func unzip(path string) func(*node) {
	return func(n *node) {
		if n.name == "n0" {
			archive, err := zip.OpenReader(path)
			check(n.t, err)
			defer archive.Close()
			check(n.t, os.CopyFS(filepath.Dir(n.dir), archive))
		}
		if stamps, _ := filepath.Glob(filepath.Join(n.dir, "log", "stamp-*")); len(stamps) > 0 {
			sayMoved(n)
		}
	}
}
