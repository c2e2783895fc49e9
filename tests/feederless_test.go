package tests

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"meterline/client"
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
