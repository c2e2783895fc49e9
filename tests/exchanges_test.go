package tests

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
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

// exchangeFor is theExchange as it is listed if it was declared for another feeder.
func exchangeFor(feeder string) string { return feeder + strings.TrimPrefix(theExchange, "14") }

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
			c.wantExchanges(exchangeFor(first))

			check(t, c.say("delete --feeder 14 --yes").is(0))
			c.wantExchanges("")
			check(t, c.command("restore", dest, "--feeder", "14").is(0))
			c.wantIncrease(24, 0)
			c.wantExchanges(exchangeFor(first))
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

func TestAnExchangeThatMayBeANamesakesKeepsItsMark(t *testing.T) {
	c := startRefiled(t, "undeclared", "")
	check(t, c.nodes[0].post(strings.ReplaceAll(hourlyLines("2", func(h int64) int64 { return 70 + h }), "=14", "=15")).is(http.StatusNoContent))
	check(t, c.say(`delete --feeder "",15 --yes`).is(0))
	day, err := daysIncrease(t, c.db)
	check(t, expect(err == nil && day.Estimated == 1, "the increase is %+v: %v", day, err))
}

// A reading on feeder 7 needs it, however old, since the next there would make a step across it.
func TestADeleteTakesTheExchangeOfItsOwnReadings(t *testing.T) {
	c := startRefiled(t, "unique", "14")
	check(t, c.nodes[0].post("e,feeder=7,meter=2 kwh=4000 1760000000\np,feeder=8,meter=2 kw=1 1760000000\n").is(http.StatusNoContent))
	check(t, c.say("delete --feeder 14 --yes").is(0))
	c.wantExchanges(exchangeFor("14"))
	check(t, c.say("delete --feeder 7,14 --yes").is(0))
	c.wantExchanges("")
}

// The new meter reads 8 higher, which is no break. So under feeder 14 the register would pass for a namesake.
func TestADeleteIsRefusedWhileShiftedOrScaledReadingsWouldLoseTheirExchange(t *testing.T) {
	c := startCluster(t, setup{})
	const declare = "declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --feeder "
	for _, refiled := range []struct {
		scale, shift int64
		answer, left string
		increase     float64
	}{
		{40, 0, "14 --final 200500 --initial 200820", "14,2,e.kwh,2026-01-01T12:30:00Z,200500,200820\n", 960},
		{1, 9000, "14 --final 14012.5 --initial 14020.5", "14,2,e.kwh,2026-01-01T12:30:00Z,14012.5,14020.5\n", 24},
		{1, 9000, "7 --withdraw", "", 32},
	} {
		c.fileExchanged("7")
		check(t, c.say(declare+"7 --final 5012.5 --initial 5020.5").is(0))
		check(t, c.nodes[0].post(hourlyLines("2", func(h int64) int64 { return refiled.scale*(5000+h+h/13*8) + refiled.shift })).is(http.StatusNoContent))

		old := client.Query{Feeders: []client.FeederSpan{client.Feeder("7")}}
		check(t, expect(c.say("delete --feeder 7 --yes").is(0) != nil, "the delete has passed"))
		_, err := c.db.PrepareDelete(t.Context(), old)
		check(t, expect(errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), `declare the exchange for feeder "14"`), "the delete is prepared with %v", err))
		points, err := c.db.Count(t.Context(), old)
		check(t, expect(err == nil && points == 25, "%d points are left: %v", points, err))

		check(t, c.say(declare+refiled.answer).is(0))
		check(t, c.say("delete --feeder 7 --yes").is(0))
		c.wantExchanges(refiled.left)
		c.wantIncrease(refiled.increase, 0)
		check(t, c.say("delete --meter 2 --yes").is(0))
	}
}

// The readings have gone from feeder 7 to 8 and 9, and are then shifted under 14. Only the delete that would take the exchange is refused.
func TestADeleteIsRefusedWhileShiftedReadingsWouldLoseAnInheritedExchange(t *testing.T) {
	c := startCluster(t, setup{})
	const declare = "declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --feeder "
	for _, answer := range []struct {
		words, left string
		increase    float64
	}{
		{"14 --final 14012.5 --initial 14020.5", "14,2,e.kwh,2026-01-01T12:30:00Z,14012.5,14020.5\n", 24},
		{"7 --withdraw", "", 32},
	} {
		c.fileExchanged("7")
		check(t, c.say(declare+"7 --final 5012.5 --initial 5020.5").is(0))
		c.fileExchanged("8")
		c.fileExchanged("9")
		check(t, c.say("delete --feeder 7 --yes").is(0))
		check(t, c.nodes[0].post(hourlyLines("2", func(h int64) int64 { return 14000 + h + h/13*8 })).is(http.StatusNoContent))
		check(t, c.say("delete --feeder 8 --yes").is(0))

		err := c.db.Delete(t.Context(), client.Query{Feeders: []client.FeederSpan{client.Feeder("9")}})
		check(t, expect(errors.Is(err, client.ErrInvalid) && strings.Contains(err.Error(), `withdraw it for feeder "7"`), "the delete ends with %v", err))
		c.wantExchanges(exchangeFor("7"))

		check(t, c.say(declare+answer.words).is(0))
		check(t, c.say("delete --feeder 9 --yes").is(0))
		c.wantExchanges(answer.left)
		c.wantIncrease(answer.increase, 0)
		check(t, c.say("delete --meter 2 --yes").is(0))
	}
}

func TestAnExchangeOutlastsTheRefilingOfTheReadingsBeforeIt(t *testing.T) {
	c := startRefiled(t, "unique", "14")
	earlier := strings.SplitAfter(hourlyLines("2", func(h int64) int64 { return 5000 + h }), "\n")[:13]
	check(t, c.nodes[0].post(strings.ReplaceAll(strings.Join(earlier, ""), "=14", "=7")).is(http.StatusNoContent))
	check(t, c.say("delete --feeder 14 --to 2026-01-01T13:00:00Z --yes").is(0))
	c.wantIncrease(24, 0)
}

// Feeder 8 has the exchange, and the readings of some hours around it. Those of 12:00 and 13:00 are deleted.
func TestADeleteOfSomeTimesKeepsTheExchangeOfOtherFeedersReadings(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.say("declare ids unique").is(0))
	for _, hours := range [][2]int{{12, 14}, {11, 14}, {12, 16}, {10, 16}} {
		lines := strings.SplitAfter(hourlyLines("2", func(h int64) int64 { return 5000 + h + h/13*8 }), "\n")
		for feeder, some := range map[string][]string{"=7": lines[:hours[0]], "=8": slices.Concat(lines[:1], lines[hours[0]:hours[1]], lines[24:]), "=9": lines[hours[1]:]} {
			check(t, c.nodes[0].post(strings.ReplaceAll(strings.Join(some, ""), "=14", feeder)).is(http.StatusNoContent))
		}
		check(t, c.say("declare exchange --feeder 8 --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5012.5 --initial 5020.5").is(0))
		check(t, c.say("delete --feeder 8 --from 2026-01-01T12:00:00Z --to 2026-01-01T13:30:00Z --yes").is(0))
		c.wantExchanges(exchangeFor("8"))
		day, err := daysIncrease(t, c.db)
		check(t, expect(err == nil && day.Sum == 24, "with feeder 8 in the hours %v, the increase is %+v: %v", hours, day, err))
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

func TestAPullGivesTheReadingsBesideAnExchangeAgain(t *testing.T) {
	c, dir := startCluster(t, setup{}), t.TempDir()
	c.fileExchanged("14")
	c.fileExchanged("")
	check(t, c.nodes[0].post(hourlyLines("1", func(h int64) int64 { return h })).is(http.StatusNoContent))
	wantPull := func(flags string, want ...string) {
		t.Helper()
		pulled := c.say("changes --format csv --cursor " + filepath.Join(dir, strings.ReplaceAll(flags, " ", "")) + " " + flags)
		check(t, pulled.is(0))
		rows := strings.Split(strings.TrimSpace(pulled.text), "\n")[1:]
		check(t, expect(want == nil || slices.EqualFunc(rows, want[1:], strings.HasPrefix), "%s gives %q, and not %q", flags, rows, want))
	}
	const readings, others, themselves, exchange = "--feeder 14", "--feeder 15", "--all --exchanges", "declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z "
	beside := []string{"", "14,2,e.kwh,2026-01-01T12:00:00Z,5012,", "14,2,e.kwh,2026-01-01T13:00:00Z,5021,"}
	declared := []string{"", `14,2,"e.kwh,exchange=final",2026-01-01T12:30:00Z,5012.5,`, `14,2,"e.kwh,exchange=initial",2026-01-01T12:30:00Z,5020.5,`}
	for _, flags := range []string{readings, others, themselves} {
		wantPull(flags)
		wantPull(flags, "")
	}
	check(t, c.say(exchange+"--final 5012.5 --initial 5020.5").is(0))
	wantPull(readings, beside...)
	wantPull(themselves, declared...)
	for _, flags := range []string{readings, others, themselves} {
		wantPull(flags, "")
	}
	check(t, c.say(exchange+"--withdraw").is(0))
	wantPull(readings, beside...)
	wantPull(themselves, "", `14,2,"e.kwh,exchange=final",2026-01-01T12:30:00Z,,`, `14,2,"e.kwh,exchange=initial",2026-01-01T12:30:00Z,,`)
	check(t, c.say(exchange+"--final 5012.5 --initial 5020.5").is(0))
	wantPull(themselves, declared...)
	check(t, c.say("delete --meter 2 --yes").is(0))
	wantPull(themselves, "", ",,,,,")
}

func TestADeletedExchangeLeavesTheDisks(t *testing.T) {
	c := startCluster(t, setup{})
	const secret = "a-channel-that-is-to-be-forgotten"
	check(t, c.say("declare exchange --feeder 14 --meter 2 --time 2026-01-01T12:30:00Z --final 1 --initial 2 --channel "+secret).is(0))
	holders := func() (files []string) {
		for _, n := range c.nodes {
			_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(secret)) {
					files = append(files, path)
				}
				return nil
			})
		}
		return files
	}
	check(t, expect(len(holders()) > 0, "no file has the exchange"))
	check(t, c.say("delete --meter 2 --yes").is(0))
	check(t, c.say("purge --wait").is(0))
	check(t, expect(len(holders()) == 0, "%v still have it", holders()))
}

func TestAnExchangeExpiresByItself(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.say("retention 3s --yes").is(0))
	exchange := client.Exchange{Feeder: "14", Meter: "2", Channel: "e.kwh", Time: time.Unix(epoch, 0)}
	err := c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange})
	check(t, expect(errors.Is(err, client.ErrInvalid), "one that is past the retention gives %v", err))
	eventually(t, "a declaration", func() error {
		exchange.Time = time.Now().Truncate(time.Second)
		return c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange})
	})
	eventually(t, "the exchange to expire", func() error { return expect(c.say("declare exchanges").text == exchangesHeader, "it is listed") })
}

func TestAfterALossOfExchangesFiguresAreEstimatedUntilAnAdminConfirms(t *testing.T) {
	c := startRefiled(t, "unique", "14")
	lost := c.nodes[:3]
	kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.dir))
	}
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	c.fileExchanged("14")
	check(t, c.say("loss resent --all").is(0))
	other, dest := newCluster(t, setup{}).found(), t.TempDir()
	check(t, c.command("backup", dest).is(3, "declare confirm"))
	check(t, other.command("restore", dest, "--feeder", "14", "--partial").is(3, "is restored"))
	for _, each := range []*cluster{c, other} {
		day, err := daysIncrease(t, each.db)
		check(t, expect(err == nil && day.Estimated == 1, "the increase is %+v: %v", day, err))
	}
	check(t, c.say("declare exchange --meter 2 --channel e.kwh --time 2026-01-01T12:30:00Z --final 5012.5 --initial 5020.5").is(0))
	check(t, c.say("declare confirm").is(0))
	c.wantIncrease(24, 0)
}
