package tests

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func (c *cluster) values(q client.Query) (values []float64) {
	c.t.Helper()
	rows := c.db.Query(c.t.Context(), q)
	for rows.Next() {
		values = append(values, rows.Columns().Values...)
	}
	check(c.t, rows.Err())
	return values
}

func TestReadingSentWithAndWithoutAFeederIsOne(t *testing.T) {
	c := startCluster(t, setup{})
	write := func(meter string, writes ...string) client.Query {
		for _, points := range writes {
			check(t, c.nodes[0].post(copyLines(meter, points)).is(http.StatusNoContent))
		}
		return client.Query{Meters: []string{meter}}
	}
	for want, q := range map[string]client.Query{
		"[2]":   write("unnamed-first", "@0=1", "9@0=2"),
		"[3]":   write("then-both", "@0=1", "9@0=2 @0=3"),
		"[4]":   write("named-first", "9@0=1", "@0=4"),
		"[5 7]": write("two-feeders", "9@0=5", "10@0=7"),
	} {
		values := c.values(q)
		count, err := c.db.Count(t.Context(), q)
		check(t, errors.Join(err, expect(fmt.Sprint(values) == want && int(count) == len(values), "%s has %v, counted as %d, want %s", q.Meters, values, count, want)))
	}
	c.wantCopies("then-both", "9@0=3")
}

func TestReplacedReadingLeavesTheEmptyFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	nine := []client.FeederSpan{client.Feeder("9")}
	deletes := map[string]func(meter string){
		"by-feeder": func(string) { check(t, c.db.Delete(t.Context(), client.Query{Feeders: nine})) },
		"prepared": func(meter string) {
			prepared, err := c.db.PrepareDelete(t.Context(), client.Query{Meters: []string{meter}, Feeders: nine})
			check(t, err)
			check(t, prepared.Do(t.Context()))
		},
	}
	for meter, remove := range deletes {
		for _, points := range []string{"@0=1 @10=2 @20=3 @30=4 @40=5", "9@0=6 9@10=7 9@30=8 10@40=9"} {
			check(t, c.nodes[0].post(copyLines(meter, points)).is(http.StatusNoContent))
		}
		c.wantCopies(meter, "@20=3 9@0=6 9@10=7 9@30=8 10@40=9")
		remove(meter)
		c.wantCopies(meter, "@20=3 10@40=9")
		values := c.values(client.Query{Meters: []string{meter}})
		check(t, expect(fmt.Sprint(values) == "[3 9]", "after the delete, %s has %v", meter, values))
		check(t, c.nodes[0].post(copyLines(meter, "@0=10")).is(http.StatusNoContent))
		c.wantCopies(meter, "@0=10 @20=3 10@40=9")
	}
}

func TestABackfillOfManySeriesStopsNoQuery(t *testing.T) {
	c := startCluster(t, setup{})
	const meters, channels = 510, 100
	for slot, feeder := range []string{"", "", "9"} {
		var points []client.Point
		for i := range meters * channels {
			points = append(points, client.Point{Feeder: feeder, Meter: fmt.Sprint(i / channels), Channel: fmt.Sprint(i % channels), Time: slotTime(int64(min(slot, 1))), Value: float64(slot)})
		}
		check(t, c.db.Write(t.Context(), points))
	}
	values := c.values(client.Query{All: true, Latest: true})
	check(t, expect(len(values) == 2*meters*channels && !slices.Contains(values, 1), "%d last readings, or a replaced one", len(values)))
}

// The call is that of a client which gave up, and it reaches the leader only after another client's correction.
func TestALateWriteUndoesNoCorrectionWithNoFeeder(t *testing.T) {
	c, _ := startSecured(t)
	n := c.nodes[0]
	correct := map[int64]func(){
		10: func() { check(t, n.post(copyLines("m", "@10=2")).is(http.StatusNoContent)) },
		20: func() {
			path := filepath.Join(t.TempDir(), "lines")
			check(t, os.WriteFile(path, []byte(copyLines("m", "@20=2")), 0o600))
			check(t, meterline(t, "write", path, "--precision", "s", "--addr", n.addr, "--credentials", filepath.Join(c.secrets, "write")).is(0))
		},
	}
	check(t, n.post(copyLines("m", "9@0=0")).is(http.StatusNoContent))
	security, err := auth.ForClient(filepath.Join(c.secrets, "write"), "", nil)
	check(t, err)
	pool := transport.NewPool(security)
	defer pool.Close()
	for at, write := range correct {
		deliver := c.holdUpWrite(pool, "9", "m", at, 1)
		write()
		deliver()
	}
	c.wantCopies("m", "@10=2 @20=2 9@0=0")
	check(t, n.post(copyLines("m", "9@10=3")).is(http.StatusNoContent))
	c.wantCopies("m", "@20=2 9@0=0 9@10=3")
}

// holdUpWrite makes the call that a client would send now, for a meter that it has registered.
func (c *cluster) holdUpWrite(pool *transport.Pool, feeder, meter string, at int64, value float64) (deliver func()) {
	t, located := c.t, protocol.LocateReply{}
	key := keys.Meter(feeder, meter).Start
	eventually(t, "the range", func() error {
		err := pool.Ask(t.Context(), c.nodes[0].addr, protocol.MethodLocate, &protocol.LocateRequest{Key: key}, &located)
		return errors.Join(err, expect(len(located.Routes) > 0 && located.Routes[0].Span.Contains(key), "got %v", located))
	})
	leaderSays := func(piece protocol.WritePiece, writer uint64) (result protocol.WriteResult) {
		piece.Range, piece.End = located.Routes[0].ID, located.Routes[0].Span.End
		eventually(t, "the leader's answer", func() error {
			for _, n := range c.nodes {
				var reply protocol.WriteReply
				if pool.Ask(t.Context(), n.addr, protocol.MethodWrite, &protocol.WriteRequest{Writer: writer, Sequence: 1, Pieces: []protocol.WritePiece{piece}}, &reply) != nil {
					continue
				}
				if result = reply.Results[0]; slices.Contains([]protocol.Code{protocol.OK, protocol.Forgotten, protocol.Overtaken, protocol.Unregistered}, result.Fault.Code) {
					return nil
				}
			}
			return fmt.Errorf("the last is %+v", result.Fault)
		})
		return result
	}
	seen := leaderSays(protocol.WritePiece{Asks: true}, 1).Index
	var late batch.Builder
	late.Add(keys.AppendSeries(nil, feeder, meter, "p.kw"), (epoch+at)*1e9, value)
	encoded, _ := late.Encode(nil, 0, 1, protocol.MaxPieceBytes)
	return func() {
		leaderSays(protocol.WritePiece{Since: seen, Seen: seen, Registered: seen, Batch: encoded}, uint64(at))
	}
}

func TestALateWriteUndoesNoRestoreOfTheEmptyFeeder(t *testing.T) {
	c, dest := newCluster(t, setup{prepare: unzip(replacedCopies)}), t.TempDir()
	eventually(t, "the upgrade", func() error { return c.command("delete", "--feeder", "5..7", "--yes").is(0) })
	c.awaitHealthy()
	c.send("apart", "8@30=4") // that feeder then has the turn
	c.backUp(dest)
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	deliver := c.holdUpWrite(pool, "8", "apart", 10, 666)
	check(t, c.command("restore", dest, "--overwrite", "--feeder", `""`).is(0))
	deliver()
	c.wantCopies("apart", "@0=1 @10=2 8@20=3 8@30=4")
	eventually(t, "the same call with no restore", func() error {
		c.holdUpWrite(pool, "8", "apart", 10, 666)()
		return c.command("query", "--feeder", "8").is(0, "666")
	})
	c.wantCopies("apart", "@0=1 8@10=666 8@20=3 8@30=4")
}

// The look-up's cost must follow the batch, and not the history between its readings or the meters on the empty feeder.
func TestLookUpOfCorrectionsReadsLittle(t *testing.T) {
	c := startCluster(t, setup{})
	served := func(metric string, points []client.Point) float64 {
		measure := func(n *node) float64 { return n.metric(metric) }
		before := c.total(measure)
		check(t, c.db.Write(t.Context(), points))
		return c.total(measure) - before
	}
	const meters = 500
	batch := func(feeder string, slot int64) (points []client.Point) {
		for i := range meters {
			points = append(points, client.Point{Feeder: feeder, Meter: fmt.Sprint(i), Channel: "kw", Time: slotTime(slot)})
		}
		return points
	}
	check(t, c.db.Write(t.Context(), batch("7", 0)))
	check(t, c.db.Write(t.Context(), batch("", 1)))
	scans := served("meterline_scans_total", batch("", 2))
	check(t, expect(scans < meters/5, "new readings of %d meters took %v scans", meters, scans))

	history := make([]client.Point, 1_000_000)
	for i := range history {
		history[i] = client.Point{Feeder: "7", Meter: "long", Channel: "kw", Time: slotTime(int64(i)), Value: reading(1, int64(i))}
	}
	for some := range slices.Chunk(history, 100_000) {
		check(t, c.db.Write(t.Context(), some))
	}
	ends := []client.Point{history[0], history[len(history)-1]}
	ends[0].Feeder, ends[1].Feeder = "", ""
	read := served("meterline_points_read_total", ends)
	check(t, expect(read < float64(len(history)), "two corrections read %v points", read))
	check(t, expect(len(c.values(client.Query{Feeders: []client.FeederSpan{client.Feeder("")}, Meters: []string{"long"}})) == 0, "a correction was not placed"))
}

func TestAnExpiredReadingWithAndWithoutItsFeederIsNotCountedAsSaved(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.command("retention", "30d", "--yes").is(0))
	file := filepath.Join(c.dir, "lines")
	lines := fmt.Sprintf("p,feeder=1,meter=old kw=1 1000000000\np,meter=old kw=1 1000000000\np,feeder=1,meter=new kw=1 %d\n", time.Now().Unix())
	check(t, os.WriteFile(file, []byte(lines), 0o600))
	check(t, c.command("write", "--precision", "s", file).is(1, "refused 1 point for their age, and saved 1 point;"))
}

func TestAReadingWithAndWithoutItsFeederIsCountedOnce(t *testing.T) {
	c := startCluster(t, setup{})
	file := filepath.Join(c.dir, "lines")
	check(t, os.WriteFile(file, []byte(kw("1", "2", 0, 1)+kw("", "2", 0, 1)), 0o600))
	check(t, c.command("write", "--precision", "s", file).is(0, "saved 1 point\n"))
}
