package tests

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

// fileExchanged sends the day of meter 2 of solarAndExchanged under a feeder.
func (c *cluster) fileExchanged(feeder string) {
	c.t.Helper()
	if feeder != "" {
		feeder = ",feeder=" + feeder
	}
	lines := hourlyLines("2", func(h int64) int64 { return 5000 + h + h/13*8 })
	check(c.t, c.nodes[0].post(strings.ReplaceAll(lines, ",feeder=14", feeder)).is(http.StatusNoContent))
}

// startRefiled has that meter's exchange declared under one feeder, and its readings then sent under 14.
func startRefiled(t *testing.T, ids, first string) *cluster {
	c := startCluster(t, setup{})
	check(t, c.say("declare ids "+ids).is(0))
	c.fileExchanged(first)
	check(t, c.say("declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5012.5 --initial 5020.5").is(0))
	c.fileExchanged("14")
	return c
}

func TestAnExchangeOutlastsTheFeederThatItWasDeclaredFor(t *testing.T) {
	t.Parallel()
	for ids, first := range map[string]string{"undeclared": "", "unique": "7"} {
		t.Run(ids, func(t *testing.T) {
			c, dest := startRefiled(t, ids, first), t.TempDir()
			c.backUp(dest)
			old := client.Query{Feeders: []client.FeederSpan{client.Feeder(first)}}
			if first == "" {
				check(t, c.db.Delete(t.Context(), old))
			} else {
				prepared, err := c.db.PrepareDelete(t.Context(), old)
				check(t, err)
				check(t, prepared.Do(t.Context()))
			}
			c.wantIncrease(24, 0)
			c.wantExchanges(theExchange)

			check(t, c.say("delete --feeder 14 --yes").is(0))
			c.wantExchanges("")
			check(t, c.command("restore", dest, "--feeder", "14").is(0))
			c.wantIncrease(24, 0)
			c.wantExchanges(theExchange)
		})
	}
}

func TestAnExchangeOutlastsIDsThatPartItFromItsReadings(t *testing.T) {
	c, dest := startRefiled(t, "undeclared", ""), t.TempDir()
	c.backUp(dest)
	check(t, c.say("declare ids per-feeder").is(0))
	c.wantIncrease(24, 0)
	check(t, c.say("delete --meter 2 --yes").is(0))
	check(t, c.command("restore", dest).is(0))
	c.wantIncrease(24, 0)
}

func TestAnExchangeThatMayBeANamesakesHandsOnItsMark(t *testing.T) {
	c := startRefiled(t, "undeclared", "")
	check(t, c.nodes[0].post(strings.ReplaceAll(hourlyLines("2", func(h int64) int64 { return 70 + h }), "=14", "=15")).is(http.StatusNoContent))
	check(t, c.say(`delete --feeder "",15 --yes`).is(0))
	day, err := daysIncrease(t, c.db)
	check(t, expect(err == nil && day.Estimated == 1, "the increase is %+v: %v", day, err))
}

func TestADeleteTakesTheExchangeOfItsOwnReadings(t *testing.T) {
	c := startRefiled(t, "unique", "14")
	check(t, c.nodes[0].post("e,feeder=7,meter=2 kwh=4000 1760000000\n").is(http.StatusNoContent))
	check(t, c.say("delete --feeder 14 --yes").is(0))
	c.wantExchanges("")
}

func TestAnExchangeOutlastsTheRefilingOfTheReadingsBeforeIt(t *testing.T) {
	c := startRefiled(t, "unique", "14")
	earlier := strings.SplitAfter(hourlyLines("2", func(h int64) int64 { return 5000 + h }), "\n")[:13]
	check(t, c.nodes[0].post(strings.ReplaceAll(strings.Join(earlier, ""), "=14", "=7")).is(http.StatusNoContent))
	check(t, c.say("delete --feeder 14 --to 2026-01-01T13:00:00Z --yes").is(0))
	c.wantIncrease(24, 0)
}

// Feeder 8 has the exchange, and the readings of some hours around it. Those of 12:00 and 13:00 are deleted.
func TestADeleteOfSomeTimesGoesByTheReadingsThatItLeaves(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.say("declare ids unique").is(0))
	for hours, heirs := range map[[2]int][]string{{12, 14}: {"7", "9"}, {11, 14}: {"9"}, {12, 16}: {"7"}, {10, 16}: nil} {
		lines := strings.SplitAfter(hourlyLines("2", func(h int64) int64 { return 5000 + h + h/13*8 }), "\n")
		for feeder, some := range map[string][]string{"=7": lines[:hours[0]], "=8": slices.Concat(lines[:1], lines[hours[0]:hours[1]], lines[24:]), "=9": lines[hours[1]:]} {
			check(t, c.nodes[0].post(strings.ReplaceAll(strings.Join(some, ""), "=14", feeder)).is(http.StatusNoContent))
		}
		check(t, c.say("declare exchange --feeder 8 --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5012.5 --initial 5020.5").is(0))
		check(t, c.say("delete --feeder 8 --from 2026-01-01T12:00:00Z --to 2026-01-01T13:30:00Z --yes").is(0))
		var want string
		for _, feeder := range heirs {
			want += feeder + strings.TrimPrefix(theExchange, "14")
		}
		c.wantExchanges(want)
		check(t, c.say("delete --meter 2 --yes").is(0))
	}
}

func TestAWithdrawalBesideADeleteLeavesNoCopy(t *testing.T) {
	c := startRefiled(t, "unique", "7")
	e := []client.Exchange{{Feeder: "7", Meter: "2", Channel: "e.kwh", Time: time.Unix(epoch+45000, 0), Final: 5012.5, Initial: 5020.5}}
	for try := range 20 {
		check(t, c.db.DeclareExchanges(t.Context(), e))
		deleted := make(chan error, 1)
		go func() {
			deleted <- c.db.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("7")}})
		}()
		time.Sleep(time.Duration(try*try) * 50 * time.Microsecond)
		check(t, errors.Join(c.db.WithdrawExchanges(t.Context(), e), <-deleted))
		left, err := c.db.Exchanges(t.Context(), client.Query{All: true})
		check(t, expect(err == nil && len(left) == 0, "try %d leaves %v: %v", try, left, err))
	}
}
