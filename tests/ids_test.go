package tests

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// declareUniqueUnchecked stands for an earlier release's command, or one whose look came just before a second value.
func (c *cluster) declareUniqueUnchecked() {
	declarer := remote.New(route.Config{Seeds: addrs(c.nodes)}, transport.NewPoolFor(transport.Security{}, addrs(c.nodes)), time.Minute)
	defer declarer.Close()
	check(c.t, setting.Set(c.t.Context(), declarer.Setting(remote.DeclarationsSetting), `{"ids":"unique"}`))
	check(c.t, c.db.DeclareIDs(c.t.Context(), client.IDsUnique))
}

func TestWithUniqueIDsTheLastWriteSetsAReadingOnEveryFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	c.send("m", "1@0=5 1@10=5 1@20=5 2@0=6 2@10=6 2@20=6")
	check(t, c.nodes[0].post(copyLines("m", "@0=8")).is(http.StatusBadRequest, "name the feeder"))
	check(t, c.command("declare", "ids", "unique").is(1, `meter "m" has different values of "p.kw" at 2026-01-01T00:00:00Z under feeders "1" and "2", as do at least 2 more`))
	c.wantCopies("m", "1@0=5 1@10=5 1@20=5 2@0=6 2@10=6 2@20=6")
	c.declareUniqueUnchecked()
	// The two values that were stored before have no order, and stay until one is sent again.
	check(t, c.command("query", "--meter", "m").is(1, "two values"))
	c.send("m", "2@0=7 2@20=7")
	c.wantCopies("m", "1@0=7 1@10=5 1@20=7 2@0=7 2@10=6 2@20=7")
	c.send("m", "@0=8 3@10=9")
	c.wantCopies("m", "1@0=8 1@10=9 1@20=7 2@0=8 2@10=9 2@20=7 3@10=9")
	check(t, c.nodes[0].post(copyLines("in-one-request", "3@0=1 1@0=2 2@0=3 1@10=4 2@10=5 2@20=6 1@20=7")).is(http.StatusNoContent))
	c.wantCopies("in-one-request", "1@0=3 1@10=5 1@20=7 2@0=3 2@10=5 2@20=7 3@0=3")

	check(t, c.db.DeclareIDs(t.Context(), client.IDsUndeclared))
	c.send("m", "3@0=1")
	c.wantCopies("m", "1@0=8 1@10=9 1@20=7 2@0=8 2@10=9 2@20=7 3@0=1 3@10=9")
}

func TestWithIDsPerFeederNothingIsJoinedEvenByARestore(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.db.DeclareIDs(t.Context(), client.IDsPerFeeder))
	for _, points := range []string{"@0=1", "1@0=2 2@0=3", "@0=4"} {
		c.send("m", points)
	}
	c.wantCopies("m", "@0=4 1@0=2 2@0=3")
	c.backUp(dest)
	restored := newCluster(t, setup{}).found()
	check(t, restored.command("restore", dest).is(0))
	restored.wantCopies("m", "@0=4 1@0=2 2@0=3")
}

func TestRangesComeToFollowADeclarationThatNeverReachedThem(t *testing.T) {
	c := startCluster(t, setup{})
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	for _, span := range []keys.Span{keys.Space(keys.SpaceDirectory), keys.Space(keys.SpacePoints)} {
		var located protocol.LocateReply
		check(t, pool.Ask(t.Context(), c.nodes[0].addr, protocol.MethodLocate, &protocol.LocateRequest{Key: span.Start}, &located))
		earlier := &protocol.EraseRequest{Range: located.Routes[0].ID, Spans: []keys.Span{span}, Rule: &turns.Rule{Version: 1, IDs: client.IDsPerFeeder, Everywhere: true}}
		eventually(t, "an earlier rule", func() error {
			return expect(slices.ContainsFunc(c.nodes, func(n *node) bool {
				var result protocol.WriteResult
				return pool.Ask(t.Context(), n.addr, protocol.MethodJoin, earlier, &result) == nil && result.Fault.Code == protocol.OK
			}), "no node takes it")
		})
	}
	c.send("m", "@0=2")
	c.send("m", "1@0=2")
	left, err := c.db.Count(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("")}})
	check(t, errors.Join(err, expect(left == 1, "the empty feeder has %d points", left)))
	check(t, c.command("declare", "channel", "p.kw", "load").is(0)) // a later version, which the command takes to no range
	eventually(t, "the declared rule", func() error {
		left, err := c.db.Count(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("")}})
		return errors.Join(err, expect(left == 0, "the copy is still there"))
	})
	c.wantCopies("m", "1@0=2")
}

func TestNoDeclarationDropsAValue(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.db.DeclareIDs(t.Context(), client.IDsPerFeeder))
	c.send("m", "1@0=5 1@10=6")
	c.send("m", "@0=7 @10=6")
	rows := c.db.Query(t.Context(), client.Query{Meters: []string{"m"}})
	check(t, rows.Drain())
	check(t, expect(rows.Explain().Points == 4, "the answer by meter has %s", rows.Explain()))
	check(t, c.command("declare", "ids", "undeclared").is(1, `meter "m"`, "delete one"))
	c.wantCopies("m", "@0=7 @10=6 1@0=5 1@10=6")
	c.send("m", "@0=5")
	check(t, c.command("declare", "ids", "undeclared").is(0))
	c.wantCopies("m", "1@0=5 1@10=6")
}

func TestWithUniqueIDsARestoredReadingHasOneValue(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	c.send("m", "1@0=5")
	c.send("both", "3@0=5 4@0=5")
	c.send("same", "3@0=5")
	c.backUp(dest)
	c.send("m", "2@0=7")
	c.send("both", "4@0=7")
	c.send("same", "4@0=5")
	const refusal = `feeder "2" has another value than the backup for meter "m"`
	check(t, c.command("restore", dest, "--overwrite").is(1, refusal))
	c.wantCopies("m", "1@0=7 2@0=7")
	check(t, c.command("restore", dest, "--overwrite", "--feeder", "3").is(1, `feeder "4" has another value than the backup for meter "both"`))
	check(t, c.command("delete", "--feeder", "1", "--yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "1").is(1, refusal))
	c.wantCopies("m", "2@0=7")

	check(t, c.command("delete", "--feeder", "2", "--meter", "m", "--yes").is(0))
	check(t, c.command("restore", dest, "--overwrite").is(0))
	c.wantCopies("m", "1@0=5")
	c.wantCopies("both", "3@0=5 4@0=5")
	c.wantCopies("same", "3@0=5 4@0=5")
}

func TestWithUniqueIDsABackupBringsNoSecondValue(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	c.send("m", "1@0=5 2@0=6")
	c.backUp(dest)
	c.send("m", "1@0=6")
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	c.send("m", "2@0=7")
	c.wantCopies("m", "1@0=7 2@0=7")
	check(t, c.command("restore", dest, "--overwrite").is(1, "ids are unique"))
	c.wantCopies("m", "1@0=7 2@0=7")
}

func TestAWriteTokenIsEnoughToTakeAMetersTurn(t *testing.T) {
	c, _ := startSecured(t)
	for _, points := range []string{"@0=1 @10=1", "9@0=2", "@20=3"} {
		path := filepath.Join(t.TempDir(), "lines")
		check(t, os.WriteFile(path, []byte(copyLines("m", points)), 0o600))
		check(t, meterline(t, "write", path, "--precision", "s", "--addr", c.nodes[0].addr, "--credentials", filepath.Join(c.secrets, "write")).is(0))
	}
	c.wantCopies("m", "@10=1 @20=3 9@0=2")
}

func TestSettledReadingsCostLiveWritesAndQueriesNoSearch(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	const slots = 35_040
	write := func(feeder string, from, to int64) {
		var points []client.Point
		for slot := from; slot < to; slot++ {
			points = append(points, client.Point{Feeder: feeder, Meter: "m", Channel: "kw", Time: slotTime(slot), Value: reading(0, slot)})
		}
		check(t, c.db.Write(t.Context(), points))
	}
	write("", 0, slots)
	write("8", 1, slots)
	write("9", slots, slots+1)
	served := func() float64 {
		return c.total(func(n *node) float64 { return n.metric("meterline_points_read_total") })
	}
	before := served()
	write("9", slots+1, slots+2)
	check(t, expect(served() == before, "a live reading had other feeders read"))

	rows := c.db.Query(t.Context(), client.Query{All: true, Latest: true, To: time.Unix(0, slotTime(2*slots))})
	check(t, rows.Drain())
	cost := rows.Explain()
	check(t, expect(cost.Points == 3 && cost.Bytes < 2000, "the last readings take %s", cost))
}

func TestWithIDsPerFeederADeletedFeederIsRestoredAlone(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.db.DeclareIDs(t.Context(), client.IDsPerFeeder))
	c.send("m", "@0=1 1@0=2")
	c.backUp(dest)
	c.send("m", "-1")
	check(t, c.command("restore", dest, "--feeder", "1").is(0))
	c.wantCopies("m", "@0=1 1@0=2")
	check(t, c.command("restore", dest, "--feeder", "1", "--overwrite").is(0))
	c.wantCopies("m", "@0=1 1@0=2")
}

func TestWithUniqueIDsACorrectionDuringARestoreStands(t *testing.T) {
	live, dest := startCluster(t, setup{}), t.TempDir()
	check(t, live.db.DeclareIDs(t.Context(), client.IDsUnique))
	live.send("m", "1@0=5 1@10=5")
	live.send("both", "3@0=5 4@0=5")
	live.backUp(dest)

	// The correction comes before the backup's reading, and before the ids are declared.
	fresh := newCluster(t, setup{}).found()
	check(t, fresh.restoreWith(dest, client.RestoreOptions{}, "check", func(func()) {
		fresh.send("m", "2@0=7")
		fresh.send("both", "5@0=7")
	}))
	fresh.wantCopies("m", "1@0=7 1@10=5 2@0=7")
	fresh.wantCopies("both", "3@0=7 4@0=7 5@0=7")

	// It comes after, and the restore is then repeated.
	live.send("both", "4@0=6")
	options := client.RestoreOptions{Overwrite: true}
	live.interruptRestore(dest, options, "load")
	live.send("m", "2@0=7")
	check(t, live.command("delete", "--feeder", "2", "--yes").is(1, "restore"))
	_, err := live.db.Restore(t.Context(), client.Storage{Path: dest}, options)
	check(t, err)
	live.wantCopies("m", "1@0=7 1@10=5 2@0=7")
	live.wantCopies("both", "3@0=5 4@0=5")
	live.send("m", "2@10=8")
	live.wantCopies("m", "1@0=7 1@10=8 2@0=7 2@10=8")
}
