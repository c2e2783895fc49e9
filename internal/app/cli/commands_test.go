package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestMistakesInTheCommandLine(t *testing.T) {
	u := user{t: t}
	for line, message := range map[string]string{
		"quary":                          "query",
		"query":                          "a meter or a feeder",
		"query --meter 1 --format xml":   "parquet",
		"query --feeder 2..1":            "backward",
		"write --precision d":            "ns, us, ms and s",
		"import x --tz Mars/Olympus":     "Europe/Berlin",
		"node":                           `"dir"`,
		"node --dir x --split-bytes big": "64MiB",
		"node leave":                     "name some nodes",
		"up --nodes 3":                   "at least 5",
		"list":                           "missing; use `meterline list (feeders | meters | channels)",
		"backup":                         "missing; use `meterline backup DEST",
		"query 8812":                     "use `meterline query (--meter M |",
		"sql select 1":                   `unexpected argument "1"`,
		"node lst":                       `unknown command "lst"`,
	} {
		_, stderr := u.run(exitUsage, "", strings.Fields(line)...)
		u.contains(stderr, message)
	}
}

func TestEnvironmentStandsInForFlagsAndStaysSecret(t *testing.T) {
	t.Setenv("METERLINE_TOKEN", "hunter2")
	t.Setenv("METERLINE_SPLIT_BYTES", "lots")
	u := user{t: t}
	if help, _ := u.run(0, "", "query", "--help"); strings.Contains(help, "hunter2") {
		t.Error("help shows the token")
	}
	_, stderr := u.run(exitUsage, "", "node", "--dir", t.TempDir())
	u.contains(stderr, "METERLINE_SPLIT_BYTES")
}

func TestFailedExportKeepsTheOldFile(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "out.csv")
	for _, outcome := range []error{nil, io.ErrUnexpectedEOF} {
		err := writeWhole(path, func(w io.Writer) error { fmt.Fprint(w, outcome); return outcome })
		text, _ := os.ReadFile(path)
		if files, _ := os.ReadDir(dir); !errors.Is(err, outcome) || string(text) != "<nil>" || len(files) != 1 {
			t.Errorf("after %v: error %v, file %q, folder %v", outcome, err, text, files)
		}
	}
}

func TestCommandsOnACluster(t *testing.T) {
	t.Parallel()
	_, shared := startCluster(t)
	for name, test := range map[string]func(user){
		"write and query": testWriteAndQuery, "awkward writes": testAwkwardWrites, "export and import": testExportAndImport,
		"live input": testLiveInput, "operators": testOperators,
	} {
		t.Run(name, func(t *testing.T) { test(user{t, shared.addr}) })
	}
}

func testWriteAndQuery(u user) {
	_, stderr := u.run(exitFailed, `power,feeder=10,meter=8812 kw=2 1767225610
power,feeder=9,meter=8812 kw=1.25 1767225600
power,feeder=9 kw=3 1767225600
power,meter=007,phase=a kw=4 1767225600
`, "write", "--precision", "s")
	u.contains(stderr, "line 3: no meter tag")
	const first, second = "9,8812,power.kw,2026-01-01T00:00:00Z,1.25\n", "10,8812,power.kw,2026-01-01T00:00:10Z,2\n"
	const third = ",007,\"power.kw,phase=a\",2026-01-01T00:00:00Z,4\n"
	for selection, want := range map[string]string{
		"meter=8812":                         first + second,
		"feeder=9..10&from=2026-01-01":       first + second,
		"meter=8812&feeder=10":               second,
		"meter=8812&to=2026-01-01T00:00:10Z": first,
		"meter=7":                            "",
		`feeder=""&channel=power.kw,phase=a`: third,
		"meter=007,8812&channel=other":       "",
	} {
		args := []string{"query", "--format=csv"}
		for pair := range strings.SplitSeq(selection, "&") {
			args = append(args, "--"+pair)
		}
		stdout, _ := u.run(0, "", args...)
		u.equal(stdout, csvHeader+want)
		u.equal(u.request(200, "GET", "/v1/points?"+selection, ""), csvHeader+want)
	}
	stdout, stderr := u.run(0, "", "query", "--meter", "8812", "--explain", "--partial")
	u.contains(stdout, "FEEDER")
	u.contains(stderr, "hops")
}

func testAwkwardWrites(u user) {
	now := time.Now().Unix()
	for i, c := range []struct {
		// Each write is fields and timestamps, one pair a line.
		writes []string
		status int
		values string
	}{
		{[]string{"w=1 1767225600\nw=9007199254740993i 1767225610"}, 400, "1"},
		{[]string{"w=0.125 1767225600\nw=0.25 1767225610\nw=1.8e19 1767225620\nw=0.375 1767225630"}, 204, "0.125 0.25 18000000000000000000 0.375"},
		{[]string{"w=1 1767225600\nw=2 1767225610", "w=3 1767225610\nw=4 1767225620"}, 204, "1 3 4"},
		{[]string{"w=1 1767225600\nw=2 1767225600"}, 204, "2"},
		{[]string{fmt.Sprint("w=1 ", now), fmt.Sprint("w=2 ", now-7*86400), fmt.Sprint("w=3 ", now+3600)}, 204, "2 1 3"},
		{[]string{"w=12.5 1767225600", "w=12i 1767225610", "w=true 1767225620"}, 204, "12.5 12 1"},
		{[]string{"w=1 1767225600000\nw=2 1767225600"}, 400, "2"},
	} {
		series := fmt.Sprintf("p,feeder=awkward,meter=a%d ", i)
		for _, lines := range c.writes {
			u.request(c.status, "POST", "/api/v2/write?precision=s", series+strings.ReplaceAll(lines, "\n", "\n"+series))
		}
		var values []string
		for _, row := range strings.Fields(u.request(200, "GET", fmt.Sprint("/v1/points?meter=a", i), ""))[1:] {
			values = append(values, strings.Split(row, ",")[4])
		}
		u.equal(strings.Join(values, " "), c.values)
	}
}

func testExportAndImport(u user) {
	text := []byte(csvHeader)
	for i := range batchPoints + 1000 {
		text = fmt.Appendf(text, "'=big,\"x,y\",c,%s,%v\n", time.Unix(1767225600+int64(i), 0).UTC().Format(time.RFC3339), float64(i)/7)
	}
	// The first value is corrected in a later batch.
	wrongFirst := strings.Replace(string(text), "Z,0\n", "Z,99\n", 1) + "'=big,\"x,y\",c,2026-01-01T00:00:00Z,0\n"
	path := filepath.Join(u.t.TempDir(), "big.csv")
	_, refusal := u.run(exitFailed, wrongFirst, "import", "-")
	u.contains(refusal, "two values at 2026-01-01T00:00:00Z: 99 and 0")
	for range 2 {
		u.run(0, wrongFirst, "import", "-", "--last-wins")
		u.run(0, "", "query", "--meter", `x\,y`, "--feeder", "=big", "--output", path)
		exported, _ := os.ReadFile(path)
		u.equal(string(exported), string(text))
	}
	_, stderr := u.run(exitFailed, "t,w\n2026-01-01,1\n2026-01-02,x\n", "import", "-", "--meter", "bad")
	u.contains(stderr, "nothing was saved")
	stdout, _ := u.run(0, "t;w\n01.01.2026 01:00;1,5\n", "import", "-", "--meter", "bad", "--tz", "Europe/Berlin", "--dry-run")
	u.equal(stdout, csvHeader+",bad,w,2026-01-01T00:00:00Z,1.5\n")
	u.equal(u.request(200, "GET", "/v1/points?meter=bad", ""), csvHeader)
}

func TestBackupRecipeKeepsEveryFeederAndName(t *testing.T) {
	t.Parallel()
	_, source := startCluster(t)
	_, target := startCluster(t)
	path := filepath.Join(t.TempDir(), "2026-01-01.csv")
	backUp := func(u user) string {
		u.run(0, "", "query", "--all", "--from", "2026-01-01", "--to", "2026-01-02", "--output", path)
		text, _ := os.ReadFile(path)
		return string(text)
	}
	source.equal(backUp(source), csvHeader)
	target.run(0, "", "import", path)

	text := csvHeader
	for _, names := range []string{",a,time", "14,b,kw", "100000,c,kw", `" x ","d ","k` + "\r" + `w"`, "north,'=e,kw"} {
		text += names + ",2026-01-01T00:00:00.000000007Z,1.5\n"
	}
	source.run(0, text, "import", "-")
	first := backUp(source)
	source.equal(strings.Join(slices.Sorted(strings.Lines(first)), ""), strings.Join(slices.Sorted(strings.Lines(text)), ""))
	target.run(0, "", "import", path)
	target.equal(backUp(target), first)
}

func testLiveInput(u user) {
	in, feed := io.Pipe()
	code := make(chan int)
	go func() { code <- Run(u.t.Context(), []string{"write", "--addr", u.addr}, in, io.Discard, io.Discard) }()
	fmt.Fprint(feed, "p,feeder=live,meter=live w=1 1\np,feeder=live,meter=live w=2")
	eventually(u.t, func() bool { return u.request(200, "GET", "/v1/points?meter=live", "") != csvHeader })
	fmt.Fprint(feed, "5 2\n")
	if feed.Close(); <-code != 0 {
		u.t.Error("the write failed")
	}
	u.equal(u.request(200, "GET", "/v1/points?meter=live", ""),
		csvHeader+"live,live,p.w,1970-01-01T00:00:00.000000001Z,1\nlive,live,p.w,1970-01-01T00:00:00.000000002Z,25\n")
}

func eventually(t testing.TB, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still waiting after a minute")
		}
	}
}

func testOperators(u user) {
	stdout, _ := u.run(0, "", "status", "--json")
	for _, text := range []string{stdout, u.request(200, "GET", "/v1/status", "")} {
		var status map[string]json.RawMessage
		err := json.Unmarshal([]byte(text), &status)
		for _, name := range []string{"nodes", "ranges", "tree_height", "ranges_under_replicated", "ranges_unavailable"} {
			if err = errors.Join(err, json.Unmarshal(status[name], new(int))); err != nil {
				u.t.Fatalf("%s in %s: %v", name, text, err)
			}
		}
	}
	stdout, _ = u.run(0, "", "status", "--ranges")
	u.contains(stdout, u.addr)
	_, stderr := u.run(exitFailed, "", "init")
	u.contains(stderr, "already belongs")
	stdout, _ = u.run(0, "", "init", "--if-new")
	u.contains(stdout, "already founded")
	_, stderr = u.run(exitFailed, "", "init", "--if-new", "--meter-tag", "serial")
	u.contains(stderr, `--meter-tag "meter"`)
	u.run(exitFailed, "", "node", "forget", u.addr)
	u.contains(u.request(200, "GET", "/metrics", ""), "meterline_ready 1")
	u.contains(u.request(200, "GET", "/debug/pprof/goroutine?debug=1", ""), "goroutine profile")
}
