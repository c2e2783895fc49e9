package tests

import (
	"fmt"
	"testing"

	"meterline/client"
)

func TestABackupBesideRefilingsHasEachReading(t *testing.T) {
	backUpBesideRefilings(t, startCluster(t, setup{splitBytes: smallRanges}), "1")
}

func TestABackupBesideRefilingsHasEachReadingWithIDsPerFeeder(t *testing.T) {
	original := startCluster(t, setup{splitBytes: smallRanges})
	check(t, original.command("declare", "ids", "per-feeder").is(0))
	backUpBesideRefilings(t, original, "1")
}

func TestABackupBesideRefilingsToTheEmptyFeederHasEachReading(t *testing.T) {
	original := startCluster(t, setup{splitBytes: smallRanges})
	check(t, original.command("declare", "ids", "per-feeder").is(0))
	backUpBesideRefilings(t, original, "")
}

func backUpBesideRefilings(t *testing.T, original *cluster, first string) {
	const meters = 400
	dest := t.TempDir()
	filed := func(meter, moves int) client.Point {
		return client.Point{Feeder: []string{first, "9"}[(meter+moves)%2], Meter: fmt.Sprint("m", meter), Channel: "kw", Time: slotTime(0), Value: float64(meter)}
	}
	var points []client.Point
	for meter := range meters {
		points = append(points, filed(meter, 0))
	}
	check(t, original.db.Write(t.Context(), points))
	done := original.beginSlowBackup(dest)
	for i := 0; len(done) == 0; i++ {
		from, to := filed(i%meters, i/meters), filed(i%meters, i/meters+1)
		check(t, original.db.Write(t.Context(), []client.Point{to}))
		check(t, original.db.Delete(t.Context(), client.Query{Meters: []string{from.Meter}, Feeders: []client.FeederSpan{{First: from.Feeder, Last: from.Feeder}}}))
	}
	check(t, <-done)

	c := newCluster(t, setup{}).found()
	check(t, c.command("restore", dest).is(0))
	held := map[float64]bool{}
	for _, value := range c.values(client.Query{Feeders: []client.FeederSpan{{First: first, Last: first}, {First: "9", Last: "9"}}}) {
		held[value] = true
	}
	check(t, expect(len(held) == meters, "the backup has %d of %d readings", len(held), meters))
}
