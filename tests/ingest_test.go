package tests

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"meterline/client"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// wantCopies requires all that is stored for a meter, given as "feeder@seconds after the epoch=value".
func (c *cluster) wantCopies(meter, want string) {
	c.t.Helper()
	var got []string
	rows := c.db.Query(c.t.Context(), client.Query{Feeders: []client.FeederSpan{{Last: "999"}}})
	for rows.Next() {
		for i, at := range rows.Columns().Times {
			if run := rows.Columns(); run.Meter == meter {
				got = append(got, fmt.Sprintf("%s@%d=%v", run.Feeder, at/1e9-epoch, run.Values[i]))
			}
		}
	}
	check(c.t, errors.Join(rows.Err(), expect(strings.Join(got, " ") == want, "meter %s has %q, want %q", meter, got, want)))
}

// copyLines turns points given as for wantCopies into line protocol.
func copyLines(meter, points string) (lines string) {
	for point := range strings.FieldsSeq(points) {
		var at, value int64
		feeder, rest, _ := strings.Cut(point, "@")
		if _, _ = fmt.Sscanf(rest, "%d=%d", &at, &value); feeder != "" {
			feeder = ",feeder=" + feeder
		}
		lines += fmt.Sprintf("p%s,meter=%s kw=%d %d\n", feeder, meter, value, epoch+at)
	}
	return lines
}

func TestPointWithNoFeederNeverMakesASecondCopy(t *testing.T) {
	c, _ := startSecured(t)
	n, writeFolder := c.nodes[0], filepath.Join(c.secrets, "write")
	ways := map[string]func(meter, lines string) outcome{
		"http": func(_, lines string) outcome { return n.post(lines) },
		// A write token cannot read, so a node looks for it.
		"cli": func(meter, lines string) outcome {
			path := filepath.Join(t.TempDir(), meter)
			check(t, os.WriteFile(path, []byte(lines), 0o600))
			return meterline(t, "write", path, "--precision", "s", "--addr", n.addr, "--credentials", writeFolder)
		},
	}
	for way, write := range ways {
		for i, story := range []struct{ writes, want, refusal string }{
			{"9@0=999 | @0=1", "9@0=1", ""},
			{"9@0=999 @0=1", "9@0=1", ""},
			{"@0=1 9@0=999", "9@0=999", ""},
			{"@0=999 | @0=1", "@0=1", ""},
			{"9@0=5 | @10=6 | @10=7", "@10=7 9@0=5", ""},
			{"9@0=5 10@10=6 | @0=1 @10=2", "9@0=1 10@10=2", ""},
			{"@0=5 | 9@0=6 | @0=1", "9@0=1", ""},
			{"9@0=5 10@0=7 | @0=1", "9@0=5 10@0=7", "name the feeder"},
			{"9@0=5 | 10@0=7 @0=1", "9@0=5", "name the feeder"},
		} {
			meter := fmt.Sprint(way, i)
			var last outcome
			for points := range strings.SplitSeq(story.writes, "|") {
				last = write(meter, copyLines(meter, points))
			}
			refused := last.code != 0 && last.code != http.StatusNoContent
			check(t, expect(refused == (story.refusal != "") && strings.Contains(last.text, story.refusal), "%s by %s: %v", story.writes, way, last))
			want := story.want
			if way == "http" && refused {
				want = "9@0=5 10@0=7" // it saves the other lines
			}
			c.wantCopies(meter, want)
		}
	}
	check(t, n.post(copyLines("m", "9@0=5 10@0=7 9@10=1")).is(http.StatusNoContent))
	check(t, n.post(copyLines("m", "@10=2 @0=1 @20=3")).is(http.StatusBadRequest, "partial write: line 2:", `"refused_lines":1`, "points saved: 2"))
	path := filepath.Join(t.TempDir(), "m.csv")
	check(t, os.WriteFile(path, []byte("time,p.kw\n2026-01-01T00:00:10Z,4\n"), 0o600))
	check(t, c.command("import", path, "--meter", "m").is(0))
	c.wantCopies("m", "@20=3 9@0=5 9@10=4 10@0=7")
}

// Batches of few meters, of neighbours, and of meters far apart are each looked up in their own way.
func TestManyCorrectionsWithNoFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	const meters = 6000
	points := make([]client.Point, meters)
	for i := range points {
		points[i] = client.Point{Feeder: fmt.Sprint(i % 7), Meter: fmt.Sprint(i), Channel: "kw", Time: slotTime(0)}
	}
	check(t, c.db.Write(t.Context(), points))
	for _, stride := range []int{1, 10, 150, 1000} {
		var corrections []client.Point
		for i := 0; i < meters; i += stride {
			points[i].Value = float64(stride)
			corrections = append(corrections, client.Point{Meter: points[i].Meter, Channel: "kw", Time: slotTime(0), Value: points[i].Value})
		}
		check(t, c.db.Write(t.Context(), corrections))
		var want uint64
		for _, p := range points {
			want += math.Float64bits(p.Value)
		}
		count, sum := countAndSum(t, c.db, client.Query{Feeders: []client.FeederSpan{{Last: "9"}}})
		check(t, expect(count == meters && sum == want, "every %d: %d points, or a wrong sum", stride, count))
	}
}

// Each meter is corrected over and over, with no feeder and through any node, while nodes die.
func TestCorrectionsWithNoFeederThroughFaults(t *testing.T) {
	c := startCluster(t, setup{})
	const writers, meters = 4, 50
	round := func(writer, value int, feeder string) (lines string) {
		for meter := range meters {
			lines += copyLines(fmt.Sprint(writer*meters+meter), fmt.Sprintf("%s@0=%d", feeder, value))
		}
		return lines
	}
	var saved [writers]atomic.Int64
	var stop atomic.Bool
	var running sync.WaitGroup
	for writer := range writers {
		check(t, c.nodes[0].postTo("raw", round(writer, 0, "9")).is(http.StatusNoContent))
		running.Go(func() {
			for try := 0; !stop.Load() && t.Context().Err() == nil; try++ {
				answer := c.nodes[try%len(c.nodes)].postTo("raw", round(writer, int(saved[writer].Load()+1), ""))
				if answer.code == http.StatusNoContent {
					saved[writer].Add(1)
				} else if answer.code != 0 && answer.code != http.StatusServiceUnavailable {
					t.Errorf("a collector would drop its batch: %v", answer)
				}
			}
		})
	}
	t.Cleanup(running.Wait)
	progress := func() {
		for writer := range writers {
			before := saved[writer].Load()
			eventually(t, "more corrections", func() error { return expect(saved[writer].Load() > before+5, "too few") })
		}
	}
	for _, victim := range []*node{c.directory()[0].leader, c.ranges()[0].keepers[1]} {
		progress()
		kill(victim)
		progress()
		start(victim)
		c.awaitHealthy()
	}
	stop.Store(true)
	running.Wait()
	for writer := range writers {
		last := int(saved[writer].Load() + 1)
		eventually(t, "the last round", func() error { return c.nodes[0].postTo("raw", round(writer, last, "")).is(http.StatusNoContent) })
		for meter := range meters {
			c.wantCopies(fmt.Sprint(writer*meters+meter), fmt.Sprint("9@0=", last))
		}
	}
}

func (n *node) postTo(bucket, lines string) outcome {
	answer, _ := n.send(http.MethodPost, writePath+"&bucket="+bucket, lines)
	return answer
}

func TestOneBucketCannotOverwriteAnother(t *testing.T) {
	c, _ := startSecured(t)
	raw, staging := copyLines("1", "9@0=1"), copyLines("1", "9@0=999")
	check(t, c.command("buckets").is(0, "the first name"))
	check(t, c.nodes[0].postTo("raw", raw).is(http.StatusNoContent))
	for _, n := range c.nodes {
		check(t, n.postTo("staging", staging).is(http.StatusServiceUnavailable, "meterline buckets"))
		answer, _ := n.send(http.MethodPost, "/write?precision=s&db=staging", staging)
		check(t, answer.is(http.StatusServiceUnavailable, "meterline buckets"))
		check(t, errors.Join(n.postTo("raw", raw).is(http.StatusNoContent), n.postTo("", staging).is(http.StatusServiceUnavailable, "meterline buckets")))
	}
	c.wantCopies("1", "9@0=1")
	check(t, expect(c.nodes[1].metric(`meterline_http_writes_refused_total{reason="bucket"}`) == 3, "the refusals were not counted"))

	for _, slip := range [][]string{{"buckets", "list"}, {"buckets", "set"}, {"buckets", "set", "a,b"}, {"buckets", "set", "a", "--all"}} {
		check(t, c.command(slip...).is(2))
	}
	check(t, c.command("buckets", "set", "staging", "other").is(0, `["other" "staging"]`))
	for _, n := range c.nodes {
		eventually(t, "the new list", func() error {
			return errors.Join(n.postTo("staging", raw).is(http.StatusNoContent), n.postTo("raw", raw).is(http.StatusServiceUnavailable))
		})
	}
	for body, status := range map[string]int{`{}`: 400, `{"name": ["a"]}`: 400, `{"names": ["` + strings.Repeat("n", 129) + `"]}`: 400, `{"names": ["a"], "all": true}`: 400, `{"names": ["b"]}`: 409} {
		answer, _ := c.nodes[2].send(http.MethodPut, "/v1/buckets", body)
		check(t, answer.is(status))
	}
	check(t, c.nodes[2].putBuckets(`{"names": ["b"]}`).is(http.StatusNoContent))
	for _, right := range []string{"read", "write"} {
		check(t, meterline(t, "buckets", "set", "--all", "--addr", c.nodes[0].addr, "--credentials", filepath.Join(c.secrets, right)).is(1, "right"))
	}
	c.tryToSetWithAWriteToken()
	c.blackout()
	check(t, c.nodes[3].get("/v1/buckets").is(http.StatusOK, `{"names":["b"],"orgs":[""]}`))
	check(t, c.nodes[3].postTo("raw", raw).is(http.StatusServiceUnavailable, "meterline buckets"))
	check(t, expect(c.logged(`act=set token=admin-`) > 0, "the change was not logged"))
}

// A mark of loss is lifted only after the data has been sent again, so it must not stop any write.
func TestLostDataCanBeSentAgainWithABucketAndNoFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.nodes[0].postTo("raw", copyLines("1", "9@0=1")).is(http.StatusNoContent))
	lost := without(c.nodes, c.settle()[0].keepers[:2]...)
	destroy(lost...)
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name).is(0))
	c.awaitProblem("PARTIAL")
	eventually(t, "the write", func() error { return lost[0].postTo("raw", copyLines("1", "@0=2")).is(http.StatusNoContent) })
	check(t, c.command("loss", "resent", "--all").is(0))
	c.wantCopies("1", "9@0=2")
}

// tryToSetWithAWriteToken sends a setting's entry as if it were an ordinary point.
func (c *cluster) tryToSetWithAWriteToken() {
	security, err := auth.ForClient(filepath.Join(c.secrets, "write"), "", nil)
	check(c.t, err)
	pool := transport.NewPool(security)
	defer pool.Close()
	var entry batch.Builder
	entry.Add([]byte(keys.Setting("buckets").Start.Series+`{"all":true}`), keys.MaxTime-1, 0)
	encoded, _ := entry.Encode(nil, 0, 1, protocol.MaxPieceBytes)
	request, err := (&protocol.WriteRequest{Writer: 1, Sequence: 1, Pieces: []protocol.WritePiece{{Range: 1, Batch: encoded}}}).MarshalMsg(nil)
	check(c.t, err)
	stream, err := pool.Call(c.t.Context(), c.firstLeader().addr, protocol.MethodWrite, request)
	check(c.t, err)
	defer stream.Close()
	_, err = stream.Recv()
	check(c.t, expect(err != nil && strings.Contains(err.Error(), "admin right"), "setting with a write token: %v", err))
}

func TestWritesWithABadTokenAreCountedAndLogged(t *testing.T) {
	c, visitor := startSecured(t)
	for range 10 {
		check(t, visitor.post(copyLines("1", "9@0=1"), "Authorization", "Token mtl_wrong").is(http.StatusUnauthorized))
		check(t, visitor.post(copyLines("1", "9@0=1"), "Authorization", "Token "+secret(t, c.secrets, "read", "token")).is(http.StatusForbidden))
	}
	c.nodes[0].awaitMetric(`meterline_http_writes_refused_total{reason="token"}`, func(n float64) bool { return n == 20 })
	eventually(t, "a line in the log", func() error {
		lines := c.logged(`"refusing writes" reason=token from=127.0.0.1`)
		return expect(lines > 0 && lines < 5 && c.logged("mtl_") == 0, "there are %d", lines)
	})
}
