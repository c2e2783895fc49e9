package tests

import (
	"bytes"
	"context"
	wire "encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// customer is a meter that has been on two feeders, and whose values can be looked for on a disk.
// Its feeders sort just after a fleet's, so it shares their last range.
type customer struct {
	c    *cluster
	name string
	seed int
}

const customerSlots = 400

func (u customer) point(slot int64) client.Point {
	return client.Point{Feeder: "1" + strconv.Itoa(int(slot%2)), Meter: u.name, Channel: "kw", Time: slotTime(slot), Value: reading(u.seed, slot)}
}

func (u customer) write(from, to int64) {
	u.c.t.Helper()
	var points []client.Point
	for slot := from; slot < to; slot++ {
		points = append(points, u.point(slot))
	}
	check(u.c.t, u.c.db.Write(u.c.t.Context(), points))
}

// onDisk names the files that have any of the values of the slots before to. They do not compress, so a log has them
// as they are. The first value of a block is stored whole too.
func (u customer) onDisk(to int64, nodes ...*node) (files []string) {
	for _, n := range nodes {
		_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
			data, _ := os.ReadFile(path) // folders, and files that have just gone
			for slot := range to {
				if bytes.Contains(data, wire.LittleEndian.AppendUint64(nil, math.Float64bits(reading(u.seed, slot)))) {
					files = append(files, strings.TrimPrefix(path, u.c.dir))
					break
				}
			}
			return nil
		})
	}
	return files
}

// has checks, by every kind of query, that the customer has exactly the given slots.
func (u customer) has(db *client.Client, slots ...int64) error {
	ctx := u.c.t.Context()
	for _, q := range []client.Query{{Meters: []string{u.name}}, {Feeders: []client.FeederSpan{{First: "10", Last: "11"}}}} {
		var got, latest []int64
		for list, q := range map[*[]int64]client.Query{&got: q, &latest: {Meters: q.Meters, Feeders: q.Feeders, Latest: true}} {
			rows := db.Query(ctx, q)
			for rows.Next() {
				for _, at := range rows.Columns().Times {
					if rows.Columns().Meter == u.name {
						*list = append(*list, (at-slotTime(0))/int64(10*time.Second))
					}
				}
			}
			if rows.Err() != nil {
				return rows.Err()
			}
		}
		if slices.Sort(got); !slices.Equal(got, slots) || slices.ContainsFunc(latest, func(slot int64) bool { return !slices.Contains(slots, slot) }) {
			return wrong("%+v gives the slots %v and the latest %v, not %v", q, got, latest, slots)
		}
	}
	mine := client.Query{Meters: []string{u.name}}
	if n, err := db.Count(ctx, mine); err != nil || n != int64(len(slots)) {
		return errors.Join(err, expect(err != nil, "the summaries count %d points", n))
	}
	names := db.List(ctx, client.ListQuery{Level: client.Meters, Meters: mine.Meters})
	defer names.Close()
	for _, kind := range []client.SummaryQuery{{Total: true}, {Increase: true}} {
		kind.Query, kind.Every = mine, time.Hour
		rows := db.Summarize(ctx, kind)
		defer rows.Close()
		if len(slots) == 0 && rows.Next() {
			return wrong("%+v gives %+v", kind, rows.Run())
		}
	}
	return expect(names.Next() == (len(slots) > 0), "the listing has %+v (%v)", names.Name(), names.Err())
}

func slotsBetween(from, to int64) (slots []int64) {
	for slot := from; slot < to; slot++ {
		slots = append(slots, slot)
	}
	return slots
}

func TestDeleteOutlastsAnAbsentNodeAndAnOldDisk(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	erased, neighbour := customer{c, "erased", 1000}, customer{c, "neighbour", 1001}
	erased.write(0, customerSlots/2)
	neighbour.write(0, customerSlots)
	f := c.fill(2)
	spans := c.settle()
	// Any delete makes its range flush, so that the first half is in files and the second in logs.
	check(t, c.command("delete", "--meter", "neighbour", "--channel", "none", "--yes").is(0, "deleted"))
	check(t, c.command("purge", "--wait").is(0, "no node holds"))
	erased.write(customerSlots/2, customerSlots)
	found := strings.Join(erased.onDisk(customerSlots, c.nodes...), " ")
	check(t, expect(strings.Contains(found, ".seg") && strings.Contains(found, ".wal"), "the values are only in %s", found))
	check(t, erased.has(c.db, slotsBetween(0, customerSlots)...))

	keepers := spans[len(spans)-1].keepers
	restored, absent := keepers[0], keepers[1]
	backup := filepath.Join(c.dir, "backup")
	kill(restored)
	check(t, os.CopyFS(backup, os.DirFS(restored.dir)))
	restored.start()
	c.awaitHealthy()
	f.live(1)
	kill(absent)

	check(t, c.command("delete", "--meter", "erased").is(1, "This removes 400 points", "nothing has changed"))
	check(t, c.command("delete", "--meter", "erased", "--yes").is(0, "deleted"))
	check(t, erased.has(c.db))
	check(t, c.command("purge").is(1, absent.name, "does not answer"))
	later := customer{c, "erased", 1002}
	later.write(7, 9)

	absent.start()
	check(t, c.command("purge", "--wait").is(0, "no node holds"))
	check(t, expect(len(erased.onDisk(customerSlots, c.nodes...)) == 0, "purged, but still in %v", erased.onDisk(customerSlots, c.nodes...)))

	c.awaitHealthy()
	destroy(restored)
	check(t, os.Rename(backup, restored.dir))
	check(t, expect(len(erased.onDisk(customerSlots, restored)) > 0, "the old disk has none of the values"))
	restored.start()
	eventually(t, "the old disk to lose the bytes unasked", func() error {
		files := erased.onDisk(customerSlots, c.nodes...)
		return expect(len(files) == 0, "they are in %v", files)
	})
	f.finish()
	c.awaitHealthy()
	spans = c.hold()
	if keepers = spans[len(spans)-1].keepers; slices.Contains(keepers, restored) {
		kill(without(keepers, restored)...)
	}
	eventually(t, "an answer", func() error { return neighbour.has(c.db, slotsBetween(0, customerSlots)...) })
	check(t, later.has(c.connect(c.running()...), 7, 8))
	check(t, expect(c.logged("act=delete") > 0 && c.logged("meters (1): erased") > 0, "the delete is not in the admin log"))
}

func TestDeleteThroughEveryDoor(t *testing.T) {
	c := startCluster(t, setup{})
	u, n := customer{c, "u", 1000}, c.nodes[0]
	u.write(0, customerSlots)
	at := func(slot int64) string { return time.Unix(0, slotTime(slot)).UTC().Format(time.RFC3339) }
	remove := func(query string) outcome {
		answer, _ := n.send(http.MethodDelete, "/v1/points?"+query, "")
		return answer
	}
	for _, bad := range []string{"yes=true", "meter=&yes=true", "meter=u&form=2026-01-01&yes=true", "meter=u&from=never&yes=true", "all=true&yes=true", "meter=u&yes=sure", "meter=u&yes=true"} {
		check(t, remove(bad).is(http.StatusBadRequest))
	}
	for _, bad := range [][]string{{}, {"--channel", "kw"}, {"--meter", ""}, {"--meter", "u", "--from", ""}, {"--meter", "u", "--from", at(9), "--to", at(1)}} {
		check(t, c.command(slices.Concat([]string{"delete", "--yes"}, bad)...).is(2))
	}
	if err := c.db.Delete(t.Context(), client.Query{All: true}); !errors.Is(err, client.ErrInvalid) || !errors.Is(err, client.ErrRefused) {
		t.Errorf("deleting all: %v", err)
	}
	check(t, remove("meter=u&from="+at(300)).is(http.StatusConflict, `"points":100`))
	check(t, u.has(c.db, slotsBetween(0, customerSlots)...))

	check(t, n.sendAgreed(http.MethodDelete, "/v1/points?meter=u&from="+at(300)).is(http.StatusNoContent))
	check(t, c.command("delete", "--feeder", "10..11", "--channel", "kw", "--to", at(290), "--yes").is(0))
	check(t, u.has(c.db, slotsBetween(290, 300)...))
	check(t, c.db.Delete(t.Context(), client.Query{Meters: []string{"u", "nobody"}, Feeders: []client.FeederSpan{client.Feeder("11")}}))
	check(t, u.has(c.db, 290, 292, 294, 296, 298))

	kill(c.nodes[2:]...)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := c.db.Delete(ctx, client.Query{Feeders: []client.FeederSpan{client.Feeder("10")}}); errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown) {
		t.Errorf("a delete with no majority: %v", err)
	}
	start(c.nodes[2:]...)
	check(t, c.command("delete", "--feeder", "10", "--yes").is(0))
	c.awaitHealthy()
	check(t, u.has(c.db))
	eventually(t, "the purge", func() error { return n.get("/v1/purge").is(http.StatusOK, "[]") })
}

// deleteWithout has a delete fail while some nodes are down, and then repeats it. It says if the first did not get half way.
func (c *cluster) deleteWithout(victims []*node) (notHalfWay error) {
	t := c.t
	kill(victims...)
	c.awaitProblem("UNAVAILABLE")
	remove := []string{"delete", "--feeder", "0..7", "--yes"}
	first := c.command(append(remove, "--timeout", "3s")...)
	check(t, first.is(1))
	start(victims...)
	c.awaitHealthy()
	left, err := c.db.Count(t.Context(), wholeFleet().query)
	check(t, err)
	all := int64(c.filled / 8)
	if left != all+fleetSize { // each meter also has a mark of its latest slot
		check(t, first.is(1, "unfinished", "safe to repeat", "points may remain in"))
	}
	notHalfWay = expect(left > 0 && left < all, "%d of %d points are left, after: %s", left, all, first.text)
	check(t, c.command(remove...).is(0, "deleted"))
	left, err = c.db.Count(t.Context(), wholeFleet().query)
	check(t, errors.Join(err, expect(left == 0, "%d points are left", left)))
	return notHalfWay
}

func TestDeleteThatFailsHalfWaySaysSoAndCanBeRepeated(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
	c.fill(2)
	spans := c.hold()
	check(t, c.deleteWithout(majorityOfSomeRanges(t, spans, spans[0]))) // the next test stops the first range
}

func TestADeleteGetsHalfWayWhileTheEmptyFeedersRangeIsDown(t *testing.T) {
	c := startCluster(t, setup{nodes: 8, splitBytes: smallRanges})
	c.fill(2)
	spans := c.hold()
	stopped := func(trio []*node) int {
		return len(slices.DeleteFunc(slices.Clone(spans), func(s span) bool { return len(without(s.seats, trio...)) >= 3 }))
	}
	victims := slices.MinFunc(slices.Collect(trios(spans[0].seats)), func(a, b []*node) int { return stopped(a) - stopped(b) })
	check(t, c.deleteWithout(victims))
}

// The calls are those that a client or a gateway sends, and come again as a delayed copy would, after a blackout.
func TestDelayedCallsDoNotCrossADelete(t *testing.T) {
	c := startCluster(t, setup{})
	u := customer{c, "u", 1000}
	u.write(0, 4)
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	points := keys.Space(keys.SpacePoints)
	var located protocol.LocateReply
	check(t, pool.Ask(t.Context(), c.nodes[0].addr, protocol.MethodLocate, &protocol.LocateRequest{Key: points.Start}, &located))
	route := located.Routes[0]
	writeOf := func(writer uint64, slot int64) *protocol.WriteRequest {
		var b batch.Builder
		p := u.point(slot)
		b.Add(keys.AppendSeries(nil, p.Feeder, p.Meter, p.Channel), p.Time, p.Value)
		encoded, _ := b.Encode(nil, 0, 1, protocol.MaxPieceBytes)
		return &protocol.WriteRequest{Writer: writer, Sequence: 1, Pieces: []protocol.WritePiece{{Range: route.ID, End: route.Span.End, Since: 1, Batch: encoded}}}
	}
	saved, abandoned := writeOf(1, 10), writeOf(2, 11)
	remove := &protocol.EraseRequest{Range: route.ID, Spans: []keys.Span{points}, From: slotTime(2), To: keys.MaxTime}
	deleted := false
	// leaderSays sends a call to every node until one gives the answer.
	leaderSays := func(want protocol.Code, write *protocol.WriteRequest) {
		t.Helper()
		eventually(t, "the leader's answer", func() error {
			var codes []protocol.Code
			for _, n := range c.nodes {
				reply := protocol.WriteReply{Results: make([]protocol.WriteResult, 1)}
				var err error
				if write != nil {
					err = pool.Ask(t.Context(), n.addr, protocol.MethodWrite, write, &reply)
				} else {
					err = pool.Ask(t.Context(), n.addr, remove.Method(), remove, &reply.Results[0])
				}
				if err != nil {
					continue
				}
				// Until the delete has succeeded, the senders are there to answer the leader.
				switch result := reply.Results[0]; {
				case !deleted && write != nil && result.Fault.Code == protocol.Overtaken:
					write.Pieces[0].Seen = result.Index
				case !deleted && write == nil && (result.Ticket != 0 || result.Fault.Code == protocol.Overtaken):
					remove.Ticket = result.Ticket
				default:
					codes = append(codes, result.Fault.Code)
				}
			}
			return expect(slices.Contains(codes, want), "the codes are %v, and not %d", codes, want)
		})
	}
	leaderSays(protocol.OK, saved)
	check(t, u.has(c.db, 0, 1, 2, 3, 10))
	leaderSays(protocol.OK, nil)
	deleted = true
	u.write(20, 21)
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	leaderSays(protocol.OK, saved)
	leaderSays(protocol.Outdated, abandoned)
	leaderSays(protocol.Overtaken, nil)
	check(t, u.has(c.db, 0, 1, 20))
}

func TestOnlyAnAdminErases(t *testing.T) {
	c, n := startSecured(t)
	u := customer{c, "u", 1000}
	u.write(0, 4)
	for _, right := range []string{"read", "write"} {
		for _, args := range [][]string{{"delete", "--meter", "u", "--yes"}, {"delete", "--feeder", "10", "--yes"}, {"retention", "1d", "--yes"}, {"purge"}} {
			check(t, meterline(t, append(args, "--addr", n.addr, "--credentials", filepath.Join(c.secrets, right))...).is(1, "permission denied"))
		}
		for path, method := range map[string]string{"/v1/points?meter=u&yes=true": "DELETE", "/v1/retention?period=1d&yes=true": "PUT", "/v1/purge": "GET"} {
			answer, _ := n.send(method, path, "", "Authorization", "Token "+secret(t, c.secrets, right, "token"))
			check(t, answer.is(http.StatusForbidden))
		}
	}
	check(t, u.has(c.db, 0, 1, 2, 3))
	check(t, expect(c.logged("act=delete")+c.logged("act=retention") == 0, "a refused act is logged as done"))
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	check(t, c.command("retention", "730d", "--yes").is(0, "This removes 0 points", "retention: 730d"))
	check(t, expect(c.logged("act=delete token=admin") > 0 && c.logged("act=retention token=admin") > 0, "the acts are not logged with their token"))
}

// A client follows a feeder that it asks for often, and a keeper holds the answer ready.
func TestDeleteReachesCopiesOfABusyFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	now := time.Now()
	var points []client.Point
	for meter := range 200 {
		for ago := range 10 {
			points = append(points, client.Point{Feeder: "1", Meter: strconv.Itoa(meter), Channel: "kw", Time: now.Add(-time.Duration(ago) * time.Second).UnixNano()})
		}
	}
	check(t, c.db.Write(t.Context(), points))
	reader := c.connect(c.nodes...)
	read := func(q client.Query) (count int, followed bool) {
		q.From = now.Add(-time.Minute)
		rows := reader.Query(t.Context(), q)
		for rows.Next() {
			count += len(rows.Columns().Times)
		}
		check(t, rows.Err())
		return count, rows.Explain().Followed
	}
	feeder := client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}
	for meter := range 5 {
		eventually(t, "the feeder to be followed", func() error {
			for range 50 {
				if _, followed := read(feeder); followed {
					return nil
				}
			}
			return errors.New("it is not")
		})
		gone := client.Query{Meters: []string{strconv.Itoa(meter)}}
		read(gone)
		check(t, c.db.Delete(t.Context(), gone))
		for range 20 {
			all, _ := read(feeder)
			own, _ := read(gone)
			check(t, expect(all == len(points)-10*(meter+1) && own == 0, "after %d deletes the feeder has %d points, and the meter %d", meter+1, all, own))
		}
	}
}

func TestRetentionRemovesOldPointsAndRefusesThem(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	n := c.nodes[0]
	line := func(meter string, age time.Duration) string {
		return fmt.Sprintf("power,feeder=%s,meter=%[1]s kw=1 %d\n", meter, time.Now().Add(-age).Unix())
	}
	count := func() int64 {
		points, err := c.db.Count(t.Context(), client.Query{All: true})
		check(t, err)
		return points
	}
	// Ranges split by size, and each has a reading of this month and many of 2001.
	var old []client.Point
	for i := range int64(3 * megabyte / 8) {
		old = append(old, client.Point{Feeder: strconv.Itoa(int(i % 8)), Meter: "old", Channel: "kw", Time: (1e9 + i) * 1e9, Value: reading(0, i)})
	}
	for part := range slices.Chunk(old, len(old)/8) {
		check(t, c.db.Write(t.Context(), part))
	}
	check(t, n.post(line("1", 48*time.Hour)+line("7", 0)).is(http.StatusNoContent))
	c.filled = 2 * megabyte
	spans := c.settle()
	stored := c.total((*node).stored)

	check(t, c.command("retention").is(0, "retention: off"))
	for _, bad := range []string{"0", "-5d", "soon", "1500ms", "730"} {
		check(t, c.command("retention", bad).is(2))
	}
	check(t, c.command("retention", "30d").is(1, "This removes 393,216 points", "nothing has changed"))
	answer, _ := n.send(http.MethodPut, "/v1/retention?period=30d", "")
	check(t, answer.is(http.StatusConflict, `"points":393216`))
	check(t, expect(count() == int64(len(old))+2, "points went before anyone agreed"))

	absent := without(spans[0].keepers, n)[0]
	kill(absent)
	check(t, c.command("retention", "30d", "--yes").is(0, "This removes 393,216 points", "retention: 30d"))
	check(t, expect(count() == 2, "%d points are left", count()))
	absent.start()
	c.awaitHealthy()
	eventually(t, "the old files to go", func() error {
		left := c.total((*node).stored)
		return expect(left < stored/20, "%.0f of %.0f bytes are left", left, stored)
	})

	check(t, n.post(line("2", time.Hour)+line("3", 31*24*time.Hour)).is(http.StatusBadRequest, "line 2", `meter \"3\"`, "older than the retention", "points saved: 1"))
	err := c.db.Write(t.Context(), old[:2])
	if expired, ok := errors.AsType[*client.ExpiredError](err); !ok || len(expired.Points) != 2 || !errors.Is(err, client.ErrRefused) {
		t.Errorf("writing old points: %v", err)
	}
	file := filepath.Join(c.dir, "lines")
	check(t, os.WriteFile(file, []byte(line("4", 0)+line("5", 40*24*time.Hour)), 0o600))
	check(t, c.command("write", "--precision", "s", file).is(1, "refused 1 point for their age, and saved 1 point", `meter "5"`))
	check(t, expect(count() == 4, "%d points, not 4", count()))

	// The horizon moves by itself, also after a blackout.
	check(t, n.sendAgreed(http.MethodPut, "/v1/retention?period=8s").is(http.StatusNoContent))
	check(t, n.post(line("6", 0)+line("6", -time.Hour)).is(http.StatusNoContent))
	kill(c.nodes...)
	start(c.nodes...)
	eventually(t, "all but the future to expire", func() error {
		points, err := c.db.Count(t.Context(), client.Query{All: true})
		return errors.Join(err, expect(points == 1, "%d are left", points))
	})
	check(t, c.command("retention", "off").is(0, "retention: off"))
	check(t, n.get("/v1/retention").is(http.StatusOK, `"off"`))
	check(t, c.db.Write(t.Context(), old[:2]))
	throughout(t, settleTime, func() error { return expect(count() == 3, "%d points, not 3", count()) })
}

// The setting is saved alone, as when the command dies before it has told any range.
func TestRangesFollowARetentionThatNobodyToldThem(t *testing.T) {
	c := startCluster(t, setup{})
	u := customer{c, "u", 1000}
	u.write(0, 4)
	pool := transport.NewPool(transport.Security{})
	defer pool.Close()
	var entry batch.Builder
	entry.Add([]byte(keys.Setting("retention").Start.Series+"1h"), time.Now().UnixNano(), 0)
	encoded, _ := entry.Encode(nil, 0, 1, protocol.MaxPieceBytes)
	request := &protocol.WriteRequest{Writer: 1, Sequence: 1, Pieces: []protocol.WritePiece{{Range: 1, End: keys.Everything.End, Batch: encoded}}}
	eventually(t, "the points to expire", func() error {
		return errors.Join(pool.Ask(t.Context(), c.firstLeader().addr, protocol.MethodWrite, request, new(protocol.WriteReply)), u.has(c.db))
	})
}

// A range that says where its meters have been answers only for those that it has points of.
func TestDeleteInAClusterThatSkipsTheDirectory(t *testing.T) {
	c := startCluster(t, setup{initFlags: []string{"--skip-directory"}})
	u := customer{c, "u", 1000}
	has := func(slots ...int64) {
		t.Helper()
		throughout(t, time.Second/2, func() error { return u.has(c.db, slots...) })
	}
	u.write(0, 1)
	has(0)
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	has()
	u.write(1, 2) // on the other feeder
	has(1)
	u.write(2, 4)
	has(1, 2, 3)
	check(t, c.command("delete", "--feeder", "11", "--yes").is(0))
	has(2)
	u.write(5, 6)
	has(2, 5)
	check(t, c.command("delete", "--meter", "u", "--yes").is(0))
	has()
}
