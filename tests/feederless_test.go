package tests

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"meterline/client"
	"meterline/internal/knownbug"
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
	c.wantCopies("then-both", "@0=3 9@0=3")
}

func TestReplacedReadingLeavesTheEmptyFeeder(t *testing.T) {
	c := startCluster(t, setup{})
	for _, point := range []string{"@0=1", "9@0=2"} {
		check(t, c.nodes[0].post(copyLines("m", point)).is(http.StatusNoContent))
	}
	values := c.values(client.Query{All: true})
	knownbug.Shows(t, expect(len(values) == 1, "one reading comes as %v", values))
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
