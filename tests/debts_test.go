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
	const moves = 130
	var lines strings.Builder
	for i := range moves {
		fmt.Fprintf(&lines, "p,feeder=%d,meter=m kw=1 %d\n", i, epoch+i)
	}
	check(t, c.nodes[0].post(lines.String()).is(http.StatusNoContent))
	saved, err := c.db.Count(t.Context(), client.Query{All: true})
	check(t, err)
	check(t, expect(saved == moves, "%d of %d points are saved", saved, moves))
}

func TestABackupOfAChainOfMovesIsRestored(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.db.DeclareIDs(t.Context(), client.IDsUnique))
	points := make([]client.Point, 6000)
	for i := range points {
		points[i] = client.Point{Feeder: fmt.Sprint((i + 1) / 2), Meter: fmt.Sprint(i / 2), Channel: "kw", Time: slotTime(int64(i % 2))}
	}
	check(t, c.db.Write(t.Context(), points))
	c.backUp(dest)
	restored := newCluster(t, setup{}).found()
	check(t, restored.command("restore", dest).is(0, "6,000 points"))
	// Each round registers all that is left.
	written := restored.total(func(n *node) float64 { return n.metric("meterline_points_written_total") })
	check(t, expect(written < 20*float64(len(points)), "it took %v points and directory entries", written))
}
