package cli

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// both runs a query as a command and as a request, and returns the CSV on which they agree.
func (u user) both(path string, pairs ...string) string {
	u.t.Helper()
	args, values := []string{"query", "--format=csv"}, make([]string, len(pairs))
	for i, pair := range pairs {
		args, values[i] = append(args, "--"+pair), strings.NewReplacer(" ", "%20", `"`, "%22", ";", "%3B").Replace(pair)
	}
	stdout, _ := u.run(0, "", args...)
	u.equal(u.request(200, "GET", path+"?"+strings.Join(values, "&"), ""), stdout)
	return stdout
}

func TestSelectionsMeanWhatTheySay(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	const newYear = 1767225600
	var lines strings.Builder
	for hour := range 48 {
		fmt.Fprintf(&lines, "e,feeder=14,meter=1 kwh=1 %d\n", newYear+3600*hour)
	}
	fmt.Fprintf(&lines, "e,feeder=north,meter=2 kwh=2 %d\ne,feeder=north,meter=2 kwh=3 4000000000\n", time.Now().Unix()-1)
	u.request(204, "POST", "/write?precision=s", lines.String())

	u.equal(u.both("/v1/summary", "meter=1", "from=2026-01-01", "to=2026-01-02", "every=1d", "tz=America/New_York"),
		summaryHeader+"14,1,e.kwh,2026-01-01T05:00:00Z,24,1,1,24,1,1,1,0\n")
	u.equal(u.both("/v1/points", "feeder=14", "from=2026-01-01 02:00", "to=2026-01-01T03:00", "tz=America/New_York"),
		csvHeader+"14,1,e.kwh,2026-01-01T07:00:00Z,1\n")
	table, _ := u.run(0, "", "query", "--meter", "1", "--tz", "America/New_York")
	u.contains(table, " 2026-01-01T02:00:00-05:00 ")
	if got := u.both("/v1/points", "meter=2", "last=5m"); strings.Count(got, "\n") != 2 || !strings.HasSuffix(got, ",2\n") {
		t.Errorf("the last five minutes are %s", got)
	}
	u.run(0, "feeder,meter,channel,time,value\n14,\"{1,2}\",\"a,b\",2026-01-01T00:00:00Z,4\n", "import", "-")
	u.equal(u.both("/v1/points", `meter=\{1\,2\}`, `channel="a,b"`), csvHeader+`14,"{1,2}","a,b",2026-01-01T00:00:00Z,4`+"\n")
	u.equal(u.both("/v1/points", "all=true"), u.both("/v1/points", "feeder=14,north"))

	for _, query := range []string{
		"meter=8812..8815", "meter={1,2}", "meter=[1,2]", "meter=(1|2)", "meter=1 2", "meter=1\n2", "meter=88*", "meter=$meter", `meter="1"`, "meter='1','2'",
		"feeder=14&meter=", "meter=1&feeder=", "feeder=14...20", "feeder=F1..F10", "feeder=*", "meter=1&all=true",
		"meter=1&channel=a,b", "meter=1&channel=a,x=1,b", "meter=1&channel=e.*", "meter=1&channel=", "meter=1&chanel=a",
		"meter=1&from=", "meter=1&tz=", "meter=1&from=2026-01-01&from=2026-01-02", "meter=1&format=csv&format=json", "meter=1&from=1767225600",
		"meter=1&from=2026-03-08T02:30&tz=America/New_York", "meter=1&from=2026-01-01&to=2026-01-01",
	} {
		args, values := []string{"query"}, url.Values{}
		for pair := range strings.SplitSeq(query, "&") {
			name, value, _ := strings.Cut(pair, "=")
			values.Add(name, value)
			args = append(args, "--"+pair)
		}
		u.run(exitUsage, "", args...)
		u.request(400, "GET", "/v1/points?"+values.Encode(), "")
	}
	u.run(exitUsage, "", "list", "meters", "--feeder", "")
	u.request(400, "GET", "/v1/meters?feeder=", "")
	for _, list := range []string{"", "meter\n", "14,1\n", "1\n\"2\"\n", "1\r2\r", "1\x00\n\x00"} {
		u.run(exitUsage, list, "query", "--meter-file", "-")
	}
	u.request(415, "POST", "/v1/points?feeder=14", "meter=1")
	u.request(400, "GET", "/v1/points?feeder=14", "1\n")
	for _, flags := range []string{"--increase", "--by-feeder --every 1h", "--latest --every 1h"} {
		u.run(exitUsage, "", strings.Fields("query --meter 1 "+flags)...)
	}
	dir := t.TempDir()
	for _, flags := range []string{"o.csv.gz", "o.csv.gz --format csv", "o.xlsx", "o.tsv"} {
		u.run(exitUsage, "", strings.Fields("query --meter 1 --output "+filepath.Join(dir, flags))...)
	}
	if files, _ := os.ReadDir(dir); len(files) > 0 {
		t.Errorf("%v was written", files)
	}
}
