package tests

import (
	"bytes"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meterline/client"
)

const (
	attributesHeader  = "meter,feeder,valid_from,valid_to,phase,transformer\n"
	connections       = "Meter,valid_from,transformer,phase\n1,,T1,A\n2,,T1,B\n2,2026-01-01T18:00,T2,B\n3,,=T2,\n"
	listedConnections = attributesHeader + "1,,,,A,T1\n2,,,2026-01-01T18:00:00Z,B,T1\n2,,2026-01-01T18:00:00Z,,B,T2\n3,,,,,'=T2\n"
	firstDay          = " --from 2026-01-01 --to 2026-01-02 --every 1d --format csv"
)

func (c *cluster) loadMeters(text string) outcome {
	path := filepath.Join(c.t.TempDir(), "meters.csv")
	check(c.t, os.WriteFile(path, []byte(text), 0o600))
	return c.command("meters", "load", path)
}

// startConnected has the meters 1 to 4, which use 1 to 4 in each hour. The last has no attributes.
func startConnected(t *testing.T) *cluster {
	c := startCluster(t, setup{})
	for meter := range int64(4) {
		check(t, c.nodes[0].post(hourlyLines(fmt.Sprint(meter+1), func(h int64) int64 { return 100 + h*(meter+1) })).is(http.StatusNoContent))
	}
	check(t, c.loadMeters(connections).is(0, "loaded 4 rows"))
	return c
}

func (c *cluster) wantText(command, want string) {
	c.t.Helper()
	got := c.say(command)
	check(c.t, got.is(0))
	check(c.t, expect(got.text == want, "%s gives\n%sand not\n%s", command, got.text, want))
}

func TestAttributesSelectAndAddUpThroughTheCommandLineAndHTTP(t *testing.T) {
	c := startConnected(t)
	c.wantText("meters --format csv", listedConnections)
	c.wantText("meters --format csv --where transformer=T1 --at 2026-01-02", attributesHeader+"1,,,,A,T1\n")
	const header = "feeder,meter,channel,time,count,min,max,sum,mean,first,last,estimated,covered,transformer\n"
	const byTransformer = header + ",,e.kwh,2026-01-01T00:00:00Z,1,96,96,96,96,,,0,1,\n,,e.kwh,2026-01-01T00:00:00Z,1,72,72,72,72,,,0,1,'=T2\n" +
		",,e.kwh,2026-01-01T00:00:00Z,2,24,36,60,30,,,0,0.875,T1\n,,e.kwh,2026-01-01T00:00:00Z,1,12,12,12,12,,,0,0.25,T2\n"
	c.wantText("query --all --increase --by transformer"+firstDay, byTransformer)
	c.wantText("query --feeder 14 --increase --by transformer --by-feeder"+firstDay, strings.ReplaceAll(byTransformer, "\n,", "\n14,"))
	c.wantText("query --where transformer=T2 --where transformer=T9 --latest --format csv", "feeder,meter,channel,time,value\n14,2,e.kwh,2026-01-02T00:00:00Z,148\n")
	check(t, c.say("query --where transformer=T9 --total"+firstDay).is(0))
	check(t, c.say("query --where tarif=x").is(1, `"tarif"`, "[phase transformer]"))
	check(t, c.command("query", "--all", "--by", "phase", "--every", "1d", "--output", filepath.Join(t.TempDir(), "by.parquet")).is(0))

	n := c.nodes[1]
	check(t, n.get("/v1/summary?all=true&increase=true&by=transformer&from=2026-01-01&to=2026-01-02&every=1d").is(http.StatusOK, byTransformer))
	check(t, n.get("/v1/points?where=phase=B&where=transformer=T2&to=2026-01-01T19:00").is(http.StatusOK, "value\n14,2,e.kwh,2026-01-01T18:00:00Z,136\n"))
	first, headers := n.send("GET", "/v1/changes?attributes=true", "")
	check(t, first.is(http.StatusOK, "1,,,,A,T1,false"))
	loaded, _ := n.send("POST", "/v1/attributes", "meter,phase\n4,C")
	check(t, loaded.is(http.StatusNoContent))
	check(t, n.get("/v1/attributes?meter=4&format=json").is(http.StatusOK, `"phase":"C","transformer":null`))
	later, _ := n.send("POST", "/v1/changes?attributes=true", headers.Get("Meterline-Cursor"))
	check(t, later.is(http.StatusOK, "4,,,,,,true\n4,,,,C,,false\n"))
	refused, _ := n.send("POST", "/v1/attributes", "meter,phase\n4,A\n,B\n")
	check(t, refused.is(http.StatusBadRequest, "line 3"))
}

func TestABadRowOfAttributesNamesItsLineAndChangesNothing(t *testing.T) {
	c := startConnected(t)
	many := "meter,valid_from,tariff\n" + strings.Repeat("1,,night\n", 200_000)
	for text, words := range map[string]string{
		many + "2,soon,day\n": "line 200002", many + "2,,da": "line 200002", "meter,tariff\n1,a,b\n": "line 2", "meter,tariff\n1,\"a\nb\"\n": "line 2",
		"meter,sum\n1,2\n": "line 1", "id;tariff\n": "line 1", "": "line 1", "meter,tariff\n1,\"" + strings.Repeat("x", 5<<20): "after line 1",
	} {
		got := c.loadMeters(text)
		check(t, expect(got.code != 0 && strings.Contains(got.text, words), "%.40q gives %v", text, got))
	}
	c.wantText("meters --format csv", listedConnections)
}

func TestALaterRowWithNoFeederHoldsOnEvery(t *testing.T) {
	c := startConnected(t)
	check(t, c.loadMeters("meter,feeder,transformer\n1,15,T7\n4,14,T7\n").is(0))
	check(t, c.say("query --where transformer=T7 --increase --total"+firstDay).is(0, ",1,96,96,96,"))
	check(t, c.loadMeters("meter,feeder,transformer\n1,,T8\n4,,T8\n").is(0))
	c.wantText("meters --meter 1,4 --format csv", attributesHeader+"1,,,,A,T8\n4,,,,,T8\n")
	check(t, c.say("query --where transformer=T8 --increase --total"+firstDay).is(0, ",2,24,96,120,"))
}

// The meters take several calls. Each hundredth has changed feeder, and all those of one transformer change it at noon.
func TestKeepersAddUpByAttributes(t *testing.T) {
	const meters, transformers = 6000, 7
	c, file := startCluster(t, setup{}), bytes.NewBufferString("meter,valid_from,transformer\n")
	check(t, c.say("declare ids unique").is(0))
	var points []client.Point
	want := map[string]float64{}
	for meter := range meters {
		own := fmt.Sprint("T", meter%transformers)
		for hour := range int64(5) {
			feeder := meter / 5000
			if meter%100 == 0 && hour > 2 {
				feeder = 2
			}
			points = append(points, client.Point{Feeder: fmt.Sprint(feeder), Meter: fmt.Sprint(meter), Channel: "kwh", Time: (epoch + 6*3600*hour) * 1e9, Value: float64(hour * int64(meter%5))})
		}
		fmt.Fprintf(file, "%d,,%s\n", meter, own)
		if want[own] += float64(4 * (meter % 5)); own == "T0" {
			fmt.Fprintf(file, "%d,2026-01-01T12:00,new\n", meter)
			want[own], want["new"] = want[own]-float64(2*(meter%5)), want["new"]+float64(2*(meter%5))
		}
	}
	check(t, c.db.Write(t.Context(), points))
	check(t, c.loadMeters(file.String()).is(0))
	for _, byFeeder := range []bool{false, true} {
		q := client.SummaryQuery{Query: client.Query{All: true, From: time.Unix(epoch, 0), To: time.Unix(epoch+86400, 0)}, Every: 24 * time.Hour, Increase: true, By: []string{"transformer"}, ByFeeder: byFeeder}
		rows, got := c.db.Summarize(t.Context(), q), map[string]float64{}
		for rows.Next() {
			got[rows.Run().Attributes[0]] += rows.Run().Summaries[0].Sum
		}
		check(t, rows.Err())
		for name := range want {
			check(t, expect(math.Abs(got[name]-want[name]) < 1e-6 && len(got) == len(want), "by feeder %t gives %v for %v", byFeeder, got, want))
		}
	}
}

func TestAttributesAreBackedUpAndLeaveTheDisksWithTheirMeter(t *testing.T) {
	c, dest, cursor := startConnected(t), t.TempDir(), filepath.Join(t.TempDir(), "cursor")
	const secret = "a-customer-who-is-to-be-forgotten"
	check(t, c.nodes[0].post("e,feeder=15,meter=5 kwh=1 1767225600\n").is(http.StatusNoContent))
	check(t, c.loadMeters("meter,phase\n5,"+secret+"\n").is(0))
	c.backUp(dest)
	pull := "changes --attributes --format csv --cursor " + cursor
	check(t, c.say(pull).is(0, secret))

	check(t, c.say("delete --meter 5 --from 2020-01-01 --yes").is(0))
	check(t, c.say("meters --where phase="+secret).is(0, secret))
	prepared, err := c.db.PrepareDelete(t.Context(), client.Query{Meters: []string{"5"}})
	check(t, err)
	check(t, prepared.Do(t.Context()))
	check(t, c.say("purge --wait").is(0))
	for _, n := range c.nodes {
		_ = filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error { // files come and go
			data, _ := os.ReadFile(path)
			check(t, expect(!bytes.Contains(data, []byte(secret)), "%s still has it", path))
			return nil
		})
	}
	check(t, c.say(pull).is(0, "\n5,,,,,,true\n"))

	check(t, c.say("delete --meter 1 --yes").is(0))
	check(t, c.command("restore", dest, "--feeder", "15").is(0))
	c.wantText("meters --format csv --meter 1,5", attributesHeader+"5,,,,"+secret+",\n")
	check(t, c.say("meters --where phase="+secret).is(0, secret))
}

func TestAfterALossNoAnswerByAttributesIsWholeUntilAnAdminConfirms(t *testing.T) {
	c := startConnected(t)
	lost := c.nodes[:3]
	kill(lost...)
	for _, n := range lost {
		check(t, os.RemoveAll(n.dir))
	}
	start(lost...)
	c.awaitProblem("--accept-loss")
	check(t, c.command("node", "forget", "--accept-loss", lost[0].name, lost[1].name, lost[2].name).is(0))
	check(t, c.say("loss resent --all").is(0))
	check(t, c.say("meters").is(3, "declare confirm"))
	check(t, c.say("query --where transformer=T1").is(1, "declare confirm"))
	check(t, c.say("query --where transformer=T1 --partial").is(3))
	check(t, c.loadMeters(connections).is(0))
	check(t, c.say("declare confirm").is(0))
	c.wantText("meters --format csv", listedConnections)
}
