package tests

import (
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

func TestCommandsPassOverSilentAddresses(t *testing.T) {
	c := startCluster(t, setup{})
	var given []string
	for range 2 {
		silent, err := net.Listen("tcp", "127.0.0.1:0") // it never accepts, as a paused node does not
		check(t, err)
		defer silent.Close()
		given = append(given, silent.Addr().String())
	}
	addr := "--addr=" + strings.Join(append(given, c.nodes[0].addr), ",")
	check(t, meterline(t, "status", "--timeout=2s", addr).is(0, "healthy"))
	check(t, meterline(t, "status", "--ranges", "--timeout=2s", addr).is(0, "KEEPERS"))
	check(t, meterline(t, "query", "--meter=1", "--timeout=2s", addr).is(0))
	check(t, meterline(t, "status", "--timeout=1s", "--addr="+strings.Join(given, ",")).is(1, given...))
}

func TestStatusCountsThePointsThatQueriesReturn(t *testing.T) {
	c := startCluster(t, setup{})
	const meters, slots = 20, 2000
	var points []client.Point
	for meter := range meters {
		for slot := range int64(slots) {
			points = append(points, client.Point{Feeder: "1", Meter: strconv.Itoa(meter), Channel: "w", Time: slotTime(slot), Value: reading(meter, slot)})
		}
	}
	check(t, c.db.Write(t.Context(), points))

	// Each query takes one point of each meter, out of a block of hundreds.
	query := client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}, From: time.Unix(0, slotTime(slots/4)), To: time.Unix(0, slotTime(slots/4+1))}
	returned := 0
	const pace = 20 * time.Millisecond
	most := meters * float64(time.Second/pace)
	var shown float64
	for began := time.Now(); shown == 0 || time.Since(began) < 2*settleTime; time.Sleep(pace) {
		rows := c.db.Query(t.Context(), query)
		for rows.Next() {
			returned += len(rows.Columns().Times)
		}
		check(t, rows.Err())
		rows.Close()
		status, err := c.db.Status(t.Context())
		check(t, err)
		shown = status.PointsReadRate
		// A slow keeper's scan is sent to a second one too.
		check(t, expect(shown <= 2*most, "status shows %.0f points read a second, where clients get at most %.0f", shown, most))
		check(t, expect(time.Since(began) < patience, "status shows no reads of %d points", returned))
	}
}
