package tests

import (
	"testing"
	"time"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/settle"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The names come with the loads' numbers, and may lie in another range than a meter's rows.
func TestAfterALossOfTheirNamesLaterLoadsOfAttributesStillCount(t *testing.T) {
	c, dest := startCluster(t, setup{}), t.TempDir()
	check(t, c.loadMeters("meter,tariff\n1,saved\n").is(0))
	c.backUp(dest)
	cluster := c.remote().Operations(t.Context())
	loseNames := func() {
		check(t, settle.Tell(cluster, protocol.EraseRequest{Spans: keys.Spans{keys.Records(keys.SpaceAttributes, "")}, From: keys.MinTime, To: keys.MaxTime}))
		c.doubtDeclarations()
	}
	wantTariff := func(tariff string) {
		t.Helper()
		check(t, c.say("declare confirm").is(0))
		c.wantText("meters --format csv", "meter,feeder,valid_from,valid_to,tariff\n1,,,,"+tariff+"\n")
	}
	// Several loads a second take the numbers ahead of the clock.
	check(t, (&attributes.Store{Cluster: cluster}).Begin([]string{"tariff"}, time.Now().Add(24*time.Hour).Unix()))
	check(t, c.loadMeters("meter,tariff\n1,wrong\n").is(0))

	loseNames()
	check(t, c.loadMeters("meter,tariff\n1,corrected\n").is(0))
	wantTariff("corrected")

	loseNames()
	check(t, c.command("restore", dest, "--overwrite").is(0))
	wantTariff("saved")
}
