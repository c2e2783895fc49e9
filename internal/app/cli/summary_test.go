package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"

	"meterline/client"
)

const summaryHeader = "feeder,meter,channel,time,count,min,max,sum,mean,first,last,estimated\n"

const totalHeader = "feeder,meter,channel,time,count,min,max,sum,mean,first,last,estimated,covered\n"

// Meter 1 moves from feeder 9 to 10, and its reading at 20 s is stored under both.
const movingMeter = `p,feeder=9,meter=1 w=1 10
p,feeder=9,meter=1 w=2 20
p,feeder=10,meter=1 w=2 20
p,feeder=10,meter=1 w=6 30
p,feeder=10,meter=1 w=5 70
p,feeder=10,meter=2 w=99,v=230 10
p,feeder=10,meter=2 w=0.5 10
p,meter=a\,b w=1 10
`

func arrowRows(t *testing.T, data string) string {
	stream, err := ipc.NewReader(strings.NewReader(data))
	if err != nil || !stream.Next() {
		t.Fatalf("no batch: %v", err)
	}
	batch := stream.RecordBatch()
	rows := make([]string, batch.NumRows())
	for i := range rows {
		for c, column := range batch.Columns() {
			cell := column.ValueStr(i)
			if times, ok := column.(*array.Timestamp); ok {
				cell = fmt.Sprint(times.Value(i))
			}
			rows[i] = strings.TrimSpace(rows[i] + " " + batch.ColumnName(c) + "=" + cell)
		}
	}
	return strings.Join(rows, "\n")
}

func parquetRows(t *testing.T, data string) string {
	file := parquet.NewReader(strings.NewReader(data))
	cells := make([]parquet.Row, file.NumRows())
	if n, err := file.ReadRows(cells); n < len(cells) {
		t.Fatal(err)
	}
	rows := make([]string, len(cells))
	for i := range rows {
		for c, field := range file.Schema().Fields() {
			rows[i] = strings.TrimSpace(rows[i] + " " + field.Name() + "=" + cells[i][c].String())
		}
	}
	return strings.Join(rows, "\n")
}

func TestSummariesGoByWhatIsDeclaredOfIDs(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.request(204, "POST", "/write?precision=s", "p,feeder=1,meter=7 kwh=101 0\np,feeder=2,meter=7 kwh=102 20\np,feeder=1,meter=7 kwh=104 40\np,feeder=2,meter=7 kwh=107 60\n")
	const at = ",7,p.kwh,1970-01-01T00:00:00Z,"
	for _, c := range []struct{ ids, summary, increase string }{
		{"unique", "2" + at + "4,101,107,414,103.5,101,107,0\n", "1" + at + "1,2,2,2,2,,,0,0.005555555555555556\n2" + at + "1,4,4,4,4,,,0,0.011111111111111112\n"},
		{"per-feeder", "1" + at + "2,101,104,205,102.5,101,104,0\n2" + at + "2,102,107,209,104.5,102,107,0\n", "1" + at + "1,3,3,3,3,,,0,0.011111111111111112\n2" + at + "1,5,5,5,5,,,0,0.011111111111111112\n"},
	} {
		u.run(0, "", "declare", "ids", c.ids)
		u.equal(u.request(200, "GET", "/v1/summary?meter=7&every=1h", ""), summaryHeader+c.summary)
		u.equal(u.request(200, "GET", "/v1/summary?feeder=1..2&every=1h&increase=true", ""), totalHeader+c.increase)
	}
}

func TestSummaries(t *testing.T) {
	t.Parallel()
	nodes, u := startCluster(t)
	u.request(204, "POST", "/write?precision=s", movingMeter)

	byMeter := summaryHeader + "10,1,p.w,1970-01-01T00:00:00Z,3,1,6,9,3,1,6,0\n10,1,p.w,1970-01-01T00:01:00Z,1,5,5,5,5,5,5,0\n"
	u.equal(u.request(200, "GET", "/v1/summary?meter=1&every=1m", ""), byMeter)
	stdout, _ := u.run(0, "", "query", "--meter", "1", "--every", "1m", "--format", "csv")
	u.equal(stdout, byMeter)
	u.equal(u.request(200, "GET", "/v1/summary?feeder=9&every=1mo&tz=+01:00", ""), summaryHeader+"9,1,p.w,1969-12-31T23:00:00Z,2,1,2,3,1.5,1,2,0\n")
	// Meter 1 holds 1, 2 and 6 for 10 s each, and from 70 s holds 5 for as long, which its uneven gaps make a guess. A lone reading holds for a minute.
	u.equal(u.request(200, "GET", "/v1/summary?feeder=9..10&every=100s&total=true", ""), totalHeader+
		",,p.v,1970-01-01T00:00:00Z,1,230,230,138,230,,,1,0.6\n,,p.w,1970-01-01T00:00:00Z,2,0.5,3.5,1.7,1.7,,,2,0.5\n")
	u.equal(u.request(200, "GET", "/v1/summary?feeder=10&channel=p.v&every=1h&total=true&format=json&partial=true", ""), `{"summaries":[
{"feeder":"","meter":"","channel":"p.v","time":"1970-01-01T00:00:00Z","count":1,"min":230,"max":230,"sum":3.8333333333333335,"mean":230,"first":null,"last":null,"estimated":1,"covered":0.016666666666666666}
],"partial":false}
`)
	u.equal(u.request(200, "GET", "/v1/summary?meter=3&every=1h", ""), summaryHeader)
	stdout, _ = u.run(0, "", "query", "--feeder", "10", "--every", "1d", "--tz", "Europe/Berlin", "--total")
	u.equal(strings.Join(strings.Fields(stdout), " "), "FEEDER METER CHANNEL TIME COUNT MIN MAX SUM MEAN FIRST LAST ESTIMATED COVERED "+
		"p.v 1970-01-01T00:00:00+01:00 1 230 230 0.1597222222 230 1 0.000694 p.w 1970-01-01T00:00:00+01:00 2 0.5 4.333333 0.001851851852 1.777778 2 0.000521")
	const held = "feeder= meter= channel=p.v time=0 count=1 min=230 max=230 sum=138 mean=230 first=NaN last=NaN estimated=1 covered=0.6"
	u.equal(arrowRows(t, u.request(200, "GET", "/v1/summary?meter=2&channel=p.v&every=100s&total=true&format=arrow", "")), held)
	stdout, _ = u.run(0, "", "query", "--meter", "2", "--channel", "p.v", "--every", "100s", "--total", "--format", "parquet")
	u.equal(parquetRows(t, stdout), held)
	stdout, _ = u.run(0, "", "sql", "--format", "csv", "select estimated, covered from totals('100 s') where channel = 'p.v' and covered < 1")
	u.equal(stdout, "estimated,covered\n1,0.6\n")

	const secondRow = "feeder=10 meter=1 channel=p.w time=60000000000 count=1 min=5 max=5 sum=5 mean=5 first=5 last=5 estimated=0"
	const firstRow = "feeder=10 meter=1 channel=p.w time=0 count=3 min=1 max=6 sum=9 mean=3 first=1 last=6 estimated=0"
	u.equal(arrowRows(t, u.request(200, "GET", "/v1/summary?meter=1&every=1m&format=arrow", "")), firstRow+"\n"+secondRow)
	stdout, _ = u.run(0, "", "query", "--meter", "1", "--every", "1m", "--format", "parquet")
	u.equal(parquetRows(t, stdout), firstRow+"\n"+strings.Replace(secondRow, "time=60000000000", "time=60000000", 1)) // in microseconds

	for query, complaint := range map[string]string{
		"meter=1": "every", "every=1h": "meter or a feeder", "meter=1&every=500ms": "whole number of seconds", "meter=1&every=0mo": "positive",
		"meter=1&every=1h&tz=Mars": "tz", "meter=1&every=1s&last=90d": "7776000 buckets", "meter=1&every=1h&totl=true": "totl",
		"meter=1&every=1h&format=parquet": "format", "meter=1&every=1h&total=yes": "total",
	} {
		u.contains(u.request(400, "GET", "/v1/summary?"+query, ""), complaint)
	}
	for _, flags := range []string{"--total", "--tz Mars", "--every soon"} {
		u.run(exitUsage, "", strings.Fields("query --meter 1 "+flags)...)
	}

	u.equal(u.request(200, "GET", "/v1/feeders", ""), "feeder\n\"\"\n9\n10\n")
	u.equal(u.request(200, "GET", "/v1/meters?limit=3", ""), "feeder,meter\n,\"a,b\"\n9,1\n10,1\n")
	u.equal(u.request(200, "GET", "/v1/channels?feeder=10", ""), "feeder,meter,channel\n10,1,p.w\n10,2,p.v\n10,2,p.w\n")
	u.equal(u.request(200, "GET", "/v1/meters?meter=1&format=json", ""),
		`{"meters":[`+"\n"+`{"feeder":"9","meter":"1"},`+"\n"+`{"feeder":"10","meter":"1"}`+"\n"+`],"partial":false}`+"\n")
	u.request(400, "GET", "/v1/feeders?limit=-1", "")
	stdout, _ = u.run(0, "", "list", "channels", "--meter", "2")
	u.equal(stdout, "FEEDER  METER     CHANNEL\n10      2         p.v\n10      2         p.w\n")
	u.run(exitUsage, "", "list", "houses")

	for i := 2; i < 5; i++ {
		if err := nodes.Kill(i); err != nil {
			t.Fatal(err)
		}
	}
	var checks sync.WaitGroup
	check := func(name string, test func(user)) {
		checks.Go(func() { t.Run(name, func(t *testing.T) { test(user{t, u.addr}) }) })
	}
	for name, path := range map[string]string{"summary": "/v1/summary?every=1h&feeder=10", "total": "/v1/summary?every=1h&feeder=9..10&total=true", "list": "/v1/meters?feeder=10"} {
		check(name, func(u user) { u.request(503, "GET", path, "") })
		check(name+" in part", func(u user) { u.contains(u.request(206, "GET", path+"&partial=true", ""), "# PARTIAL ANSWER") })
	}
	check("Arrow in part", func(u user) {
		u.contains(arrowRows(t, u.request(206, "GET", "/v1/summary?every=1h&feeder=10&format=arrow&partial=true", "")), "estimated=(null) missing=missing [")
	})
	for _, command := range []string{"query --feeder 10 --every 1h", "list feeders"} {
		check(command, func(u user) {
			u.run(exitFailed, "", strings.Fields(command+" --timeout 1s")...)
			stdout, _ := u.run(exitPartial, "", strings.Fields(command+" --timeout 1s --partial")...)
			u.contains(stdout, "PARTIAL ANSWER")
		})
	}
	checks.Wait()
}

func TestDailySummariesFollowDaylightSaving(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	for day, want := range map[time.Time]int{time.Date(2026, 10, 25, 0, 0, 0, 0, time.UTC): 9000, time.Date(2026, 3, 29, 0, 0, 0, 0, time.UTC): 8280} {
		var lines strings.Builder
		for at := day.Unix() - 2*86400; at < day.Unix()+3*86400; at += 10 {
			fmt.Fprintf(&lines, "p,feeder=1,meter=%d w=0.1 %d\n", want, at)
		}
		u.request(204, "POST", "/write?precision=s", lines.String())
		var answer struct{ Summaries []struct{ Count int } }
		body := u.request(200, "GET", fmt.Sprintf("/v1/summary?meter=%d&every=1d&tz=Europe/Berlin&format=json", want), "")
		if err := json.Unmarshal([]byte(body), &answer); err != nil || len(answer.Summaries) != 6 {
			t.Fatal(err, body)
		}
		u.equal(fmt.Sprint(answer.Summaries[1:4]), fmt.Sprintf("[{8640} {%d} {8640}]", want))
	}
}

// The answer is tens of megabytes, so its keeper is still sending when it is killed.
func TestSummaryResumesOnAnotherKeeper(t *testing.T) {
	t.Parallel()
	nodes, _ := startCluster(t)
	c, err := client.New(client.Config{Addrs: nodes.Addrs(), Timeout: time.Minute, Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const buckets, perBucket = 300_000, 3
	batch := client.Batch{TrustTimes: true}
	for i := range int64(buckets * perBucket) {
		_ = batch.Add(client.Point{Feeder: "1", Meter: "1", Channel: "w", Time: i * 1e9, Value: float64(i)}) // the names are sound
	}
	if err := c.WriteBatch(t.Context(), &batch); err != nil {
		t.Fatal(err)
	}
	answer := c.Summarize(t.Context(), client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}}, Every: perBucket * time.Second})
	defer answer.Close()
	var next int64
	for answer.Next() {
		if next == 0 {
			if err := nodes.Kill(slices.Index(nodes.Addrs(), answer.Explain().Visits[0].Node)); err != nil {
				t.Fatal(err)
			}
		}
		for _, got := range answer.Run().Summaries {
			v := float64(next)
			if want := (client.Summary{Time: next * 1e9, Count: perBucket, Min: v, Max: v + 2, Sum: 3*v + 3, First: v, Last: v + 2}); got != want {
				t.Fatalf("got %+v, want %+v", got, want)
			}
			next += perBucket
		}
	}
	if answer.Err() != nil || next != buckets*perBucket || len(answer.Explain().Visits) < 2 {
		t.Fatalf("%d points were summarized: %v\n%s", next, answer.Err(), answer.Explain())
	}
}

// The page has an import, and then each query with its answer.
func TestTheManualsExamplesOfSummaries(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../../docs/guide/summaries.md")
	if err != nil {
		t.Fatal(err)
	}
	blocks := regexp.MustCompile(`(?m)(^    .*\n)+`).FindAllString(string(page), -1)
	if len(blocks) != 7 {
		t.Fatalf("the page has %d blocks", len(blocks))
	}
	for i := range blocks {
		blocks[i] = strings.ReplaceAll(blocks[i], "    ", "")
	}
	_, u := startCluster(t)
	command, input, _ := strings.Cut(strings.TrimSuffix(blocks[0], "EOF\n"), "<<EOF\n")
	u.run(0, input, strings.Fields(command)[1:]...)
	for pair := range slices.Chunk(blocks[1:], 2) {
		stdout, _ := u.run(0, "", strings.Fields(pair[0])[1:]...)
		u.equal(stdout, pair[1])
	}
}

func TestValidValuesAreDeclaredAndListed(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.request(204, "POST", "/write?precision=s", "p,feeder=1,meter=7 kw=2 0\np,feeder=1,meter=7 kw=429496729.5 20\np,feeder=1,meter=7 kw=2 40\n")
	u.request(204, "PUT", u.consent("PUT", "/v1/declarations/channel?channel=p.kw&kind=load&interval=20s&valid=..100"), "")
	u.contains(u.request(200, "GET", "/v1/declarations", ""), `"valid":"..100"`)
	u.equal(u.request(200, "GET", "/v1/summary?feeder=1&every=1m&to=1970-01-01T00:01&total=true", ""), totalHeader+",,p.kw,1970-01-01T00:00:00Z,1,2,2,2,2,,,0,1\n")
	for _, valid := range []string{"5", "..", "0..0", "9..1", "a..b", "0..inf", "nan..1", "1..2..3"} {
		u.contains(u.request(400, "PUT", "/v1/declarations/channel?channel=p.kw&kind=load&valid="+valid, ""), "valid")
		u.run(exitUsage, "", "declare", "channel", "p.kw", "load", "--valid", valid)
	}
}
