package tests

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// python has duckdb. It is read before TestMain clears the environment.
var python = os.Getenv("METERLINE_TEST_PYTHON")

// mirror is a user's copy: each value's text, by names and time. It follows docs/guide/changes.md, and uses none of our code.
type mirror map[[3]string]map[int64]string

func compareNames(a, b []string) int {
	rank := func(id string) int {
		if strings.Trim(id, "0123456789") == "" {
			return len(id)
		}
		return 1000
	}
	return cmp.Or(rank(a[0])-rank(b[0]), cmp.Compare(a[0], b[0]), rank(a[1])-rank(b[1]), cmp.Compare(a[1], b[1]), cmp.Compare(a[2], b[2]))
}

// apply takes a pull or an export as CSV, and returns its rows.
func (m mirror) apply(t *testing.T, text string) [][]string {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	check(t, err)
	nanos := func(text, open string) int64 {
		at, err := time.Parse(time.RFC3339Nano, cmp.Or(text, open))
		if err != nil {
			t.Fatal(err)
		}
		return at.UnixNano()
	}
	for _, d := range rows[1:] {
		if d[4] != "" {
			continue
		}
		from, to := nanos(d[3], "1700-01-01T00:00:00Z"), nanos(d[8], "2200-01-01T00:00:00Z")
		for names, points := range m {
			if compareNames(names[:], d) >= 0 && (d[5]+d[6] == "" || compareNames(names[:], d[5:]) < 0) && cmp.Or(d[9], names[2]) == names[2] {
				if maps.DeleteFunc(points, func(at int64, _ string) bool { return from <= at && at < to }); len(points) == 0 {
					delete(m, names)
				}
			}
		}
	}
	for _, p := range rows[1:] {
		if names := [3]string(p); p[4] != "" {
			if m[names] == nil {
				m[names] = map[int64]string{}
			}
			m[names][nanos(p[3], "")] = p[4]
		}
	}
	return rows[1:]
}

func (m mirror) mustEqual(t *testing.T, export string) {
	t.Helper()
	want := mirror{}
	want.apply(t, export)
	for _, names := range slices.AppendSeq(slices.Collect(maps.Keys(m)), maps.Keys(want)) {
		check(t, expect(maps.Equal(m[names], want[names]), "of %q the mirror has %d points and an export %d, or other values", names, len(m[names]), len(want[names])))
	}
}

// pull brings a mirror up to date with the command.
func (c *cluster) pull(m mirror, cursorFile string, selection ...string) (rows int) {
	c.t.Helper()
	answer := c.command(append([]string{"changes", "--format", "csv", "--cursor", cursorFile, "--timeout", "1m"}, selection...)...)
	check(c.t, answer.is(0))
	return len(m.apply(c.t, answer.text))
}

// duckMirror returns what feeds DuckDB as the guide says, and what compares it with an export. Without Python they do nothing.
func (c *cluster) duckMirror() (pull, compare func()) {
	if python == "" {
		c.t.Log("set METERLINE_TEST_PYTHON to a Python with duckdb, to check the guide's mirror too")
		return func() {}, func() {}
	}
	page, err := os.ReadFile("../docs/guide/changes.md")
	check(c.t, err)
	_, apply, _ := strings.Cut(string(page), "```sql\n")
	apply, _, _ = strings.Cut(apply, "```")
	dir := c.t.TempDir()
	execute := func(statements string) outcome {
		return run(c.t, dir, python, "-c", "import duckdb, sys; print(duckdb.connect('mirror.db', config={'threads': 2}).execute(sys.argv[1]).fetchall())", statements)
	}
	return func() {
			check(c.t, c.command("changes", "--all", "--cursor", dir+"/cursor", "--output", dir+"/changes.parquet", "--timeout", "1m").is(0))
			check(c.t, execute(apply).is(0))
		}, func() {
			check(c.t, c.command("query", "--all", "--output", dir+"/all.parquet").is(0))
			const export = "(SELECT feeder, meter, channel, time_ns, value FROM 'all.parquet')"
			check(c.t, execute("("+export+" EXCEPT ALL FROM readings) UNION ALL (FROM readings EXCEPT ALL "+export+") LIMIT 9").is(0, "[]"))
		}
}

func TestAMirrorFedByChangesEqualsAnExport(t *testing.T) {
	c := startCluster(t, setup{splitBytes: smallRanges})
	g, f := c.startGateway(c.nodes[0]), c.fill(1)
	write := func(lines ...string) {
		eventually(t, "a write", func() error { return g.post(strings.Join(lines, "\n")).is(http.StatusNoContent) })
	}
	at := func(seconds int) string { return fmt.Sprint(" ", epoch+seconds) }
	all, some, file, cursor := mirror{}, mirror{}, filepath.Join(t.TempDir(), "cursor"), ""
	pullDuck, compareDuck := c.duckMirror()
	pull := func() (rows int) {
		t.Helper()
		var answer outcome
		eventually(t, "a pull over HTTP", func() error {
			answer = g.get("/v1/changes?feeder=2..5,north&channel=kw&channel=power.kw" + cursor)
			return answer.is(http.StatusOK)
		})
		got := some.apply(t, answer.text)
		cursor = "&cursor=" + got[len(got)-1][10]
		pullDuck()
		return c.pull(all, file, "--all")
	}
	compare := func() {
		t.Helper()
		all.mustEqual(t, c.export("--all"))
		some.mustEqual(t, c.export("--feeder", "2..5,north", "--channel", "kw", "--channel", "power.kw"))
		compareDuck()
	}
	write("power,meter=lone kw=1"+at(0), "power,meter=lone kw=2"+at(10), "power,meter=lone kw=3"+at(20), "power,feeder=5,meter=1 kw=4 1000000000",
		"power,feeder=north,meter=a kw=5,v=6"+at(0), "power,feeder=north,meter=ab kw=7"+at(0), "power,feeder=north,meter=99 kw=8,v=9"+at(0), "power,feeder=10,meter=7 kw=1"+at(0))
	whole := pull()
	check(t, expect(c.pull(all, file, "--all") == 0, "a pull with nothing new has rows"))

	// A late reading, a correction, and a reading that gets its feeder.
	write("power,feeder=3,meter=24 kw=10"+at(-86400), "power,feeder=north,meter=ab kw=11"+at(0), "power,feeder=4,meter=lone kw=12"+at(10))
	rows := pull()
	check(t, expect(rows < whole/100, "three changes took %d rows, of %d", rows, whole))
	compare()

	before := len(c.ranges())
	check(t, c.command("delete", "--meter", "a", "--yes").is(0))
	f.grow(2)
	eventually(t, "a split", func() error { return expect(len(c.ranges()) > before, "%d ranges", before) })
	victims := c.ranges()[0].keepers[:2]
	f.outage.Store(true)
	f.live(16)
	kill(victims...)
	pull()
	f.progress()
	f.stop()
	pull()
	check(t, c.command("delete", "--meter", "99", "--channel", "power.v", "--yes").is(0))
	check(t, c.command("delete", "--feeder", "1..9", "--from", "2026-01-01T01:00:00Z", "--to", "2026-01-01T15:00:00Z", "--yes").is(0))
	write("power,feeder=3,meter=24 kw=13"+at(7200), "power,feeder=north,meter=a kw=14"+at(10))
	start(victims...)
	c.awaitHealthy()
	check(t, c.command("retention", fmt.Sprintf("%dd", (time.Now().Unix()-epoch)/86400+30), "--yes").is(0))
	kill(c.nodes...)
	start(c.nodes...)
	c.awaitHealthy()
	pull()
	compare()
}

func TestACursorThatCannotServeIsRefusedAndKept(t *testing.T) {
	c := startCluster(t, setup{})
	n, dir, dest, m := c.nodes[0], t.TempDir(), t.TempDir(), mirror{}
	file := filepath.Join(dir, "cursor")
	check(t, n.post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusNoContent))
	c.backUp(dest)
	c.pull(m, file, "--all")
	saved, err := os.ReadFile(file)
	check(t, err)
	sound := strings.TrimSpace(string(saved))
	refused := func(cursor string, code int, words string, args ...string) {
		t.Helper()
		check(t, os.WriteFile(file, []byte(cursor), 0o600))
		check(t, c.command(append([]string{"changes", "--cursor", file}, args...)...).is(code, words))
		left, _ := os.ReadFile(file)
		entries, _ := os.ReadDir(dir)
		check(t, expect(string(left) == cursor && len(entries) == 1, "a failed pull has left %q among %v", left, entries))
	}
	const advice = "empty your copy"
	for _, damaged := range []string{sound[:len(sound)-2], sound[1:], sound[:5] + sound[6:], "feeder,meter"} {
		refused(damaged, 1, advice, "--all", "--output", dir+"/out.csv")
		check(t, n.get("/v1/changes?all=true&cursor="+damaged).is(http.StatusBadRequest))
	}
	refused("", 1, advice, "--all")
	refused(sound, 1, advice, "--feeder", "1")
	refused(sound, 2, "same file", "--all", "--output", file)
	refused(sound, 1, "no such file", "--all", "--output", dir+"/absent/out.csv")
	check(t, n.get("/v1/changes?all=true&cursor=").is(http.StatusBadRequest))
	check(t, n.get("/v1/changes?meter=1").is(http.StatusBadRequest))
	empty, _ := n.send(http.MethodPost, "/v1/changes?all=true", "")
	check(t, empty.is(http.StatusBadRequest))

	check(t, n.post("power,feeder=1,meter=1 kw=2 1767225600").is(http.StatusNoContent))
	posted, _ := n.send(http.MethodPost, "/v1/changes?all=true&format=json", string(saved))
	check(t, posted.is(http.StatusOK, `"value":2}`, `"cursor":"`))

	check(t, c.command("restore", dest, "--overwrite").is(0))
	refused(sound, 1, advice, "--all")
	check(t, n.get("/v1/changes?all=true&cursor="+sound).is(http.StatusGone))
	check(t, os.Remove(file))
	clear(m)
	c.pull(m, file, "--all")
	m.mustEqual(t, c.export("--all"))
}

func TestADeleteOfTheEmptyChannelLeavesAMirrorItsOthers(t *testing.T) {
	c := startCluster(t, setup{})
	dir, m := t.TempDir(), mirror{}
	const rows = "feeder,meter,channel,time,value\n1,1,,2026-01-01T00:00:00Z,1\n1,1,kw,2026-01-01T00:00:00Z,2\n2,2,,2026-01-01T00:00:00Z,3\n2,2,kw,2026-01-01T00:00:00Z,4\n"
	check(t, os.WriteFile(dir+"/rows.csv", []byte(rows), 0o600))
	check(t, c.command("import", dir+"/rows.csv").is(0))
	c.pull(m, dir+"/cursor", "--all")
	for _, selection := range []string{"--meter=1", "--feeder=2..9"} {
		check(t, c.command("delete", selection, "--channel", `""`, "--yes").is(0))
		c.pull(m, dir+"/cursor", "--all")
		m.mustEqual(t, c.export("--all"))
	}
	check(t, expect(len(m) == 2, "the mirror has %v", m))
}

func TestAPullThatIsKilledAsItsCursorMovesLeavesItsWholeOutput(t *testing.T) {
	c := startCluster(t, setup{})
	dir, m := t.TempDir(), mirror{}
	cursor, output := dir+"/cursor", dir+"/out.csv"
	c.pull(m, cursor, "--all")
	read := func(path string) string {
		text, err := os.ReadFile(path)
		check(t, err)
		return string(text)
	}
	for meter := range 5 {
		check(t, c.nodes[0].post(fmt.Sprintf("power,feeder=1,meter=%d kw=1 1767225600", meter)).is(http.StatusNoContent))
		before := read(cursor)
		cmd, _ := c.begin("changes", "--all", "--cursor", cursor, "--output", output, "--timeout", "1m")
		for began := time.Now(); read(cursor) == before; time.Sleep(100 * time.Microsecond) {
			check(t, expect(time.Since(began) < time.Minute, "the cursor has not moved"))
		}
		_, _ = cmd.Process.Kill(), cmd.Wait() // it may have ended
		m.apply(t, read(output))
		check(t, os.Remove(output))
	}
	m.mustEqual(t, c.export("--all"))
}
