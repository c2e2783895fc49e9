package tests

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meterline/client"
	"meterline/internal/node/pins"
)

func TestAClosedClientLeavesNoPins(t *testing.T) {
	c := startCluster(t, setup{})
	connect := func() *client.Client {
		db, err := client.New(client.Config{Addrs: addrs(c.nodes)})
		check(t, err)
		return db
	}
	// The answer is too long to be held back, so it is pinned.
	writer, random := connect(), rand.New(rand.NewPCG(1, 1))
	defer writer.Close()
	for feeder := range 4 {
		var points []client.Point
		for i := range int64(60_000) {
			points = append(points, client.Point{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(feeder, "-", i/1000), Channel: "kw", Time: 1767225600e9 + i%1000*1e10, Value: random.Float64()})
		}
		check(t, writer.Write(t.Context(), points))
	}
	for preview := range pins.DefaultLimits(0).Queries + 20 {
		db := connect()
		rows := db.Query(t.Context(), client.Query{All: true})
		began := rows.Next()
		db.Close()
		if rows.Close(); !began {
			t.Fatalf("after %d previews: %v", preview, rows.Err())
		}
	}
}
