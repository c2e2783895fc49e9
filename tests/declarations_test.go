package tests

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meterline/client"
)

// hourlyLines gives a meter's readings of e.kwh on feeder 14, for the hours of the first day and the midnight after it.
func hourlyLines(meter string, value func(hour int64) int64) (lines string) {
	for hour := range int64(25) {
		lines += fmt.Sprintf("e,feeder=14,meter=%s kwh=%d %d\n", meter, value(hour), epoch+3600*hour)
	}
	return lines
}

// Meter 1 exports 24 in the day. Meter 2 uses 24, and at 12:30 is exchanged for one that reads 8 higher.
var solarAndExchanged = hourlyLines("1", func(h int64) int64 { return 900 - h }) + hourlyLines("2", func(h int64) int64 { return 5000 + h + h/13*8 })

const (
	exchangesHeader = "feeder,meter,channel,time,final,initial\n"
	theExchange     = "14,2,e.kwh,2026-01-01T12:30:00Z,5012.5,5020.5\n"
)

func (c *cluster) say(line string) outcome { return c.command(strings.Fields(line)...) }

// daysIncrease returns the sum of all meters on the first day, and how many are estimated.
func daysIncrease(t *testing.T, db *client.Client) (day client.Summary, err error) {
	from := time.Unix(epoch, 0)
	rows := db.Summarize(t.Context(), client.SummaryQuery{Query: client.Query{All: true, From: from, To: from.Add(24 * time.Hour)}, Every: 24 * time.Hour, Total: true, Increase: true})
	for rows.Next() {
		day = rows.Run().Summaries[0]
	}
	return day, rows.Err()
}

func (c *cluster) wantIncrease(sum float64, estimated int64) {
	c.t.Helper()
	day, err := daysIncrease(c.t, c.db)
	check(c.t, errors.Join(err, expect(day.Sum == sum && day.Estimated == estimated, "the increase is %+v, want %v with %d estimated", day, sum, estimated)))
}

func (c *cluster) wantExchanges(rows string) {
	c.t.Helper()
	for _, got := range []outcome{c.say("declare exchanges"), c.running()[0].get("/v1/declarations/exchanges?meter=2&channel=e.kwh")} {
		check(c.t, expect(got.text == exchangesHeader+rows, "the exchanges are\n%s", got.text))
	}
}

func TestBackupsCarryDeclarationsAndExchanges(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.nodes[0].post(solarAndExchanged).is(http.StatusNoContent))
	check(t, c.say("declare channel e.kwh net --meter 1 --valid -0.5..").is(0))
	c.wantIncrease(8, 0)
	check(t, c.say("declare exchange --meter 2 --channel e.kwh --time 2026-01-01T13:30 --tz Europe/Berlin --final 5012.5 --initial 5020.5").is(0))
	check(t, c.say("declare ids unique").is(0))
	check(t, c.say("declare channel p.kw load --interval 1m").is(0))
	c.wantIncrease(0, 0)
	dest := t.TempDir()
	c.backUp(dest)

	restored := newCluster(t, setup{}).found()
	check(t, restored.say("declare channel p.kw load --interval 15m").is(0))
	check(t, restored.command("restore", dest).is(0))
	check(t, restored.say("declare").is(0, "ids are unique", "net", "15m", "-0.5.."))
	restored.wantExchanges(theExchange)
	restored.wantIncrease(0, 0)
}

func TestExchangesAreInNoOrdinaryAnswerAndGoWithTheirReadings(t *testing.T) {
	c := startCluster(t, setup{})
	n := c.nodes[0]
	check(t, n.post(solarAndExchanged).is(http.StatusNoContent))
	answers := func() (all string) {
		for _, path := range []string{"points?all=true", "points?meter=2,3", "points?feeder=14..15&latest=true", "summary?meter=2,3&every=1h",
			"summary?all=true&every=1h&total=true&to=2026-01-03", "feeders", "meters", "channels", "channels?meter=2,3"} {
			answer := n.get("/v1/" + path)
			check(t, answer.is(http.StatusOK))
			all += answer.text
		}
		return all
	}
	before := answers()
	post := func(query, rows string) outcome {
		answer, _ := n.send(http.MethodPost, "/v1/declarations/exchanges"+query, exchangesHeader+rows)
		return answer
	}
	const unread = "15,3,e.kwh,2026-01-01,7,0\n"
	check(t, post("", theExchange+"15,3,e.kwh,noon,7,0\n").is(http.StatusBadRequest, "line 3"))
	check(t, post("", theExchange+unread[2:]).is(http.StatusBadRequest, "has no readings"))
	c.wantExchanges("")
	check(t, post("", theExchange+unread).is(http.StatusNoContent))
	check(t, expect(answers() == before, "the answers have changed to\n%s", answers()))

	check(t, post("?withdraw=true", "15,3,e.kwh,2026-01-02,,\n").is(http.StatusBadRequest, "has no exchange"))
	for range 2 {
		check(t, post("?withdraw=true", unread).is(http.StatusNoContent))
	}
	check(t, c.say("delete --meter 2 --channel p.kw --yes").is(0))
	check(t, c.say("delete --meter 2 --to 2026-01-01T12:30 --yes").is(0))
	c.wantExchanges(theExchange)

	file := filepath.Join(t.TempDir(), "exchanges.csv")
	check(t, os.WriteFile(file, []byte(exchangesHeader+theExchange), 0o600))
	for _, selection := range []string{"--feeder 14 --channel e.kwh", "--meter 2"} {
		check(t, c.say("delete --yes "+selection).is(0))
		c.wantExchanges("")
		check(t, c.command("declare", "exchange", "--file", file).is(0, "declared 1 exchange"))
		c.wantExchanges(theExchange)
	}
	check(t, c.say("retention 30d --yes").is(0))
	eventually(t, "the exchange to expire", func() error { return expect(c.say("declare exchanges").text == exchangesHeader, "it is listed") })
}

func TestOnlyAnAdminDeclares(t *testing.T) {
	c, _ := startSecured(t)
	for _, right := range []string{"read", "write"} {
		db, err := client.New(client.Config{Addrs: addrs(c.nodes), Credentials: filepath.Join(c.secrets, right)})
		check(t, err)
		t.Cleanup(db.Close)
		for _, err := range []error{
			db.DeclareIDs(t.Context(), client.IDsUnique),
			db.DeclareChannel(t.Context(), client.Channel{Name: "e.kwh", Kind: client.KindNet}),
			db.DeclareExchanges(t.Context(), []client.Exchange{{Feeder: "14", Meter: "2", Channel: "e.kwh", Time: time.Unix(epoch, 0)}}),
		} {
			check(t, expect(errors.Is(err, client.ErrDenied), "with the %s token: %v", right, err))
		}
	}
	check(t, c.say("declare").is(0, "ids are undeclared", "no channel"))
	c.wantExchanges("")
}

func TestAfterALossOfTheSettingsFiguresAreEstimatedUntilDeclarationsAreConfirmed(t *testing.T) {
	c := startCluster(t, setup{})
	check(t, c.say("declare channel e.kwh net").is(0))
	c.loseSettings(true)
	eventually(t, "the buckets", func() error { return c.say("buckets set --all").is(0) })
	eventually(t, "a write", func() error { return c.nodes[0].post(solarAndExchanged).is(http.StatusNoContent) })
	check(t, c.say("declare").is(0, "declare confirm"))
	check(t, c.say("declare channel e.kwh net").is(0))
	c.wantIncrease(8, 2)
	check(t, c.say("declare confirm").is(0))
	c.wantIncrease(8, 0)
}

func TestAGatewayThatFollowsAFeederShowsNoExchange(t *testing.T) {
	c := startCluster(t, setup{})
	n, now := c.nodes[0], time.Now().Truncate(time.Second)
	check(t, n.post(fmt.Sprintf("e,feeder=7,meter=1 kwh=1 %d", now.Unix()-10)).is(http.StatusNoContent))
	const recent, crowd = "/v1/points?feeder=7&last=5m", 100
	before := n.get(recent).text
	scans := func() float64 { return c.total(func(n *node) float64 { return n.metric("meterline_scans_total") }) }
	// The first is in the copy when that is fetched, and the second comes as a write.
	for _, meter := range []string{"1", "2"} {
		check(t, c.db.DeclareExchanges(t.Context(), []client.Exchange{{Feeder: "7", Meter: meter, Channel: "e.kwh", Time: now.Add(-5 * time.Second)}}))
		eventually(t, "a crowd that needs few scans", func() error {
			made, answers := -scans(), make([]outcome, crowd)
			var readers sync.WaitGroup
			for i := range answers {
				readers.Go(func() { answers[i] = n.get(recent) })
			}
			readers.Wait()
			for _, answer := range answers {
				check(t, expect(answer.code != http.StatusOK || answer.text == before, "the answer is %q", answer.text))
			}
			made += scans()
			return expect(made < crowd/4, "%d queries made %v scans", crowd, made)
		})
	}
}

// Each round moves the sum by a declaration and by an exchange, with one keeper of the settings dead or paused, under a stream of writes.
func TestEveryNodeUsesADeclarationAtOnceWhileOthersFail(t *testing.T) {
	c := startCluster(t, setup{})
	fleet := c.fill(1).live(1)
	check(t, c.nodes[0].post(strings.ReplaceAll(solarAndExchanged, "feeder=14,meter=", "feeder=x,meter=x")).is(http.StatusNoContent))
	net := client.Channel{Name: "e.kwh", Kind: client.KindNet}
	for round := range 4 {
		victim := c.directory()[0].keepers[round%3]
		fail, mend, exported := victim.pause, victim.resume, "-24"
		if net.Kind = client.KindNet; round%2 == 1 {
			fail, mend, exported, net.Kind = func() { kill(victim) }, victim.start, "0", client.KindRegister
		}
		fail()
		exchange := client.Exchange{Meter: "x2", Channel: "e.kwh", Time: time.Unix(epoch+45000, 0), Final: 5012.5 + float64(round), Initial: 5020.5}
		eventually(t, "the declarations", func() error {
			return errors.Join(c.db.DeclareChannel(t.Context(), net), c.db.DeclareExchanges(t.Context(), []client.Exchange{exchange}))
		})
		for _, n := range c.running() {
			var answer outcome
			eventually(t, "an answer", func() error {
				answer = n.get("/v1/summary?meter=x1,x2&from=2026-01-01&to=2026-01-02&every=1d&increase=true&format=json")
				return answer.is(http.StatusOK)
			})
			check(t, answer.is(http.StatusOK, `"sum":`+exported+",", fmt.Sprintf(`"sum":%d,`, 24+round)))
		}
		mend()
		c.awaitHealthy()
	}
	fleet.finish()
}
