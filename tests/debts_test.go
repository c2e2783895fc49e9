package tests

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"meterline/client"
)

func TestALargeCorrectionUnderAnotherFeederIsSavedInPieces(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	points := make([]client.Point, 150_000)
	for value, feeder := range []string{"1", "2"} {
		for i := range points {
			points[i] = client.Point{Feeder: feeder, Meter: fmt.Sprint(i % 3), Channel: "kw", Time: slotTime(int64(i)), Value: float64(value)}
		}
		check(t, c.db.Write(t.Context(), points))
	}
	corrected, rows := 0, c.db.Query(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}})
	for rows.Next() {
		for _, value := range rows.Columns().Values {
			corrected += int(value)
		}
	}
	check(t, rows.Err())
	check(t, expect(corrected == len(points), "%d of %d readings are corrected on their first feeder", corrected, len(points)))
}

func TestABodyThatMovesAMeterThroughManyFeedersIsSavedInTurns(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	const moves = 50
	var lines strings.Builder
	for i := range moves {
		fmt.Fprintf(&lines, "p,feeder=%d,meter=m kw=1 %d\n", i, epoch+i)
	}
	check(t, c.nodes[0].post(lines.String()).is(http.StatusNoContent))
	saved, err := c.db.Count(t.Context(), client.Query{All: true})
	check(t, err)
	check(t, expect(saved == moves, "%d of %d points are saved", saved, moves))
}
