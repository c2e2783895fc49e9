package tests

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meterline/client"
	ranges "meterline/internal/cluster"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/storage/wal"
)

// An exchanged archive has folders and a backup for one rule of ids, which was declared last. On e.kwh, each of these meters uses 1 an hour for a day,
// and at 12:30 is exchanged for one that reads 8 higher.
//
//	meter  sent under     exchange
//	1      14             declared for 14
//	2      none, then 14  declared while it had no feeder
//	3      14             declared, and withdrawn
//	4      7, then 14     declared for 7
//	5      7 and 14       declared for each, and with an initial reading that is 0.25 too high for 7
//	6      7, then 14     declared for 7, where the meter was then deleted
//	7      7 and 14       declared for each, and withdrawn for 14
//
// Unless ids are per feeder, the folders also owe for a write that came after the backup: see movingPoints.
// From version 6 on they have archivedAttributes, an ignored tag and valid values, and those with ids per feeder were left by `shutdown`.
var exchangedIDs = []string{"undeclared", "unique", "per-feeder"}

const archivedAttributes = "meter,feeder,valid_from,phase,transformer\n1,14,,A,T1\n1,14,2026-01-01T18:00:00Z,A,T2\n3,14,,B,T1\n"

func exchangedArchive(release, ids string) string {
	return filepath.Join("testdata", "exchanged", release+"-"+ids+".zip")
}

// movingPoints are those of meter 100. They had the value 1 under formerFeeder, and were being sent with 2 under feeder 20 when all nodes were killed.
func movingPoints(feeder string, value float64) (points []client.Point) {
	for slot := range int64(50_000) {
		points = append(points, client.Point{Feeder: feeder, Meter: "100", Channel: "p.kw", Time: slotTime(slot), Value: value})
	}
	return points
}

var formerFeeder = map[string]string{"undeclared": "", "unique": "19"}

// verifyExchanged wants the increases of the meters whose exchanges no rule of ids puts in doubt.
func (c *cluster) verifyExchanged() {
	c.t.Helper()
	c.verifyIncreases(map[string]float64{"1": 24, "3": 32, "6": 24})
}

func (c *cluster) verifyIncreases(wanted map[string]float64) {
	c.t.Helper()
	from := time.Unix(epoch, 0)
	for meter, want := range wanted {
		var days []client.Summary
		rows := c.db.Summarize(c.t.Context(), client.SummaryQuery{Query: client.Query{Meters: []string{meter}, From: from, To: from.Add(24 * time.Hour)}, Every: 24 * time.Hour, Increase: true})
		for rows.Next() {
			days = append(days, rows.Run().Summaries...)
		}
		check(c.t, rows.Err())
		check(c.t, expect(len(days) == 1 && days[0].Sum == want, "meter %s has the increases %+v, want %v", meter, days, want))
	}
}

// verifyMoved wants the debt paid: the empty feeder's copies are gone, and a named feeder's have the new value.
func (c *cluster) verifyMoved(former string) {
	c.t.Helper()
	all := len(movingPoints("", 0))
	for feeder, want := range map[string]int{"20": all, former: min(len(former), 1) * all} {
		eventually(c.t, "the payment", func() error {
			answer := c.nodes[0].get("/v1/points?meter=100&feeder=" + cmp.Or(feeder, "%22%22"))
			rows, corrected := strings.Count(answer.text, "Z,"), strings.Count(answer.text, "Z,2\n")
			return expect(answer.code == http.StatusOK && rows == want && corrected == want, "feeder %q gives %d, and %d of %d rows are corrected", feeder, answer.code, corrected, rows)
		})
	}
}

// archivedExchanges are those that are listed, under any rule of ids.
const archivedExchanges = `feeder,meter,channel,time,final,initial
,2,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
7,4,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
7,5,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.75
7,6,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
7,7,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
14,1,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
14,5,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5
`

func (c *cluster) verifyArchivedAttributes() {
	c.t.Helper()
	c.wantText("meters --format csv", attributesHeader+"1,14,,2026-01-01T18:00:00Z,A,T1\n1,14,2026-01-01T18:00:00Z,,A,T2\n3,14,,,B,T1\n")
	check(c.t, c.say("query --where transformer=T2 --latest --format csv").is(0, "\n14,1,e.kwh,"))
	check(c.t, c.say("declare").is(0, "ignored tags: rack", "0..100"))
}

func TestFoldersWithExchangesAndDebtsOpenWhole(t *testing.T) {
	t.Parallel()
	for i := range 2 * len(exchangedIDs) {
		release, ids := []string{"e91e0900", "4dd2912e"}[i%2], exchangedIDs[i/2]
		t.Run(release+"-"+ids, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, setup{prepare: unzip(exchangedArchive(release, ids))})
			c.awaitHealthy()
			if former, joined := formerFeeder[ids]; joined {
				c.verifyMoved(former)
			}
			c.verifyExchanged()
			if ids == "undeclared" { // its exchange is on feeder 7, with the same readings
				check(t, c.say("query --feeder 14 --meter 4 --every 1d --to 2026-01-02 --increase --format json").is(0, `"estimated":1`))
			}
			before := c.say("declare exchanges").text
			eventually(t, "a node to move the exchanges", func() error { return c.nodes[0].get("/v1/changes?all=true&exchanges=true").is(http.StatusOK) })
			c.finishUpgrade()
			c.verifyExchanged()
			c.wantText("declare exchanges", before)
			if release == "4dd2912e" {
				c.wantText("declare exchanges", archivedExchanges)
				c.verifyArchivedAttributes()
				restored := newCluster(t, setup{}).found()
				check(t, restored.command("restore", filepath.Join(c.dir, "backups")).is(0))
				restored.wantText("declare exchanges", archivedExchanges)
				restored.verifyArchivedAttributes()
			}

			check(t, c.say("delete --meter 1,3,6 --yes").is(0))
			check(t, c.command("restore", filepath.Join(c.dir, "backups"), "--overwrite").is(0))
			c.verifyExchanged()

			check(t, c.say("delete --meter 1,2,3,4,6 --yes").is(0))
			check(t, c.command("restore", filepath.Join(c.dir, "backups"), "--overwrite", "--feeder", "14").is(0))
			c.verifyExchanged()
			if ids != "per-feeder" { // these were declared for other feeders
				c.verifyIncreases(map[string]float64{"2": 24, "4": 24})
			}
		})
	}
}

// owes reports whether any range has a debt at the end of the folder's log.
func (f folder) owes() (owes bool) {
	f.withLog(func(log *wal.Log) {
		for _, g := range log.Groups() {
			state, err := rangestate.Restore(g.Snapshot())
			if err != nil { // it is no seat
				continue
			}
			for index := g.Base().Index + 1; index <= g.Last().Index; index++ {
				entries, err := g.Entries(index, index+1, 1)
				check(f.t, err)
				command, _ := rangestate.DecodeCommand(entries[0].Data)
				state.Apply(ranges.Position{Term: entries[0].Term, Index: index}, &command)
			}
			owes = owes || len(state.Turns.Debts) > 0
		}
	})
	return owes
}

// killInDebt tries later and later, until all nodes are killed between a write's entry and its payment.
func (c *cluster) killInDebt(former string) {
	for delay := 10 * time.Millisecond; ; delay += delay / 2 {
		check(c.t, c.db.Write(c.t.Context(), movingPoints(former, 1)))
		ctx, cancel := context.WithCancel(c.t.Context())
		ended := make(chan error)
		go func() { ended <- c.db.Write(ctx, movingPoints("20", 2)) }()
		time.Sleep(delay)
		kill(c.nodes...)
		cancel()
		check(c.t, expect(<-ended != nil, "the write was acknowledged before any kill met its debt"))
		allOwe := true
		for _, n := range c.nodes {
			copied := folder{c.t, c.t.TempDir()} // opening a log may change it
			check(c.t, os.CopyFS(copied.path, os.DirFS(n.dir)))
			allOwe = allOwe && copied.owes()
		}
		if allOwe {
			return
		}
		start(c.nodes...)
		c.awaitHealthy()
		check(c.t, c.say("delete --meter 100 --yes").is(0))
	}
}

func TestWriteTheFoldersOfThisReleaseWithExchanges(t *testing.T) {
	if *release == "" {
		t.Skip("runs once for each release, with -release VERSION")
	}
	for _, ids := range exchangedIDs {
		t.Run(ids, func(t *testing.T) {
			port := 0
			// The folders remember these addresses, and will dial them wherever they are opened.
			c := newCluster(t, setup{prepare: func(n *node) { port++; n.addr = fmt.Sprintf("127.84.22.1:%d", 2000+port) }}).found()
			send := func(meter string, tags ...string) {
				for _, tag := range tags {
					lines := hourlyLines(meter, func(h int64) int64 { return 5000 + h + h/13*8 })
					check(t, c.nodes[0].post(strings.ReplaceAll(lines, ",feeder=14", tag)).is(http.StatusNoContent))
				}
			}
			const on7, on14, right = ",feeder=7", ",feeder=14", " --final 5012.5 --initial 5020.5"
			declare := func(flags ...string) {
				for _, each := range flags {
					check(t, c.say("declare exchange --channel e.kwh --time 2026-01-01T12:30:00Z "+each).is(0))
				}
			}
			for meter, tags := range map[string][]string{"1": {on14}, "2": {""}, "3": {on14}, "4": {on7}, "5": {on7, on14}, "6": {on7}, "7": {on7, on14}} {
				send(meter, tags...)
			}
			declare("--meter 1"+right, "--meter 2"+right, "--meter 3"+right, "--meter 3 --withdraw", "--meter 4"+right, "--meter 6"+right,
				"--meter 5 --feeder 14"+right, "--meter 5 --feeder 7 --final 5012.5 --initial 5020.75",
				"--meter 7 --feeder 7"+right, "--meter 7 --feeder 14"+right, "--meter 7 --feeder 14 --withdraw")
			for _, meter := range []string{"2", "4", "6"} {
				send(meter, on14)
			}
			for _, line := range []string{"delete --feeder 7 --meter 6 --yes", "declare channel p.kw load --interval 10s --valid 0..100",
				"declare channel e.kwh net --meter 1", "declare ignored-tags rack", "declare ids " + ids} {
				check(t, c.say(line).is(0))
			}
			check(t, c.loadMeters(archivedAttributes).is(0))
			t.Log(c.say("declare exchanges").text)
			folder := t.TempDir()
			check(t, c.command("backup", filepath.Join(folder, "backups")).is(0))
			if former, joined := formerFeeder[ids]; joined {
				c.killInDebt(former)
			} else {
				c.shutDown()
			}
			c.archive(folder, exchangedArchive(*release, ids))
		})
	}
}
