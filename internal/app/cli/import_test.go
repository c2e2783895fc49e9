package cli

import (
	"context"
	"io"
	"strings"
	"testing"
)

func TestAnExportWithAReplacedCopyImportsExactly(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	const export = csvHeader + ",7,kw,2026-01-01T00:00:00Z,1\n9,7,kw,2026-01-01T00:00:00Z,2\n"
	for range 2 {
		u.run(0, export, "import", "-")
		u.equal(u.both("/v1/points", "all=true"), csvHeader+"9,7,kw,2026-01-01T00:00:00Z,2\n")
	}
	u.run(0, csvHeader+",7,kw,2026-01-01T00:00:00Z,3\n", "import", "-")
	u.equal(u.both("/v1/points", "feeder=9"), csvHeader+"9,7,kw,2026-01-01T00:00:00Z,3\n")
}

func TestImportRefusesEmptyAndRepeatedFlags(t *testing.T) {
	for _, flags := range [][]string{{"--tz", ""}, {"--feeder", ""}, {"--tz", "UTC", "--tz", "+01:00"}, {"--period", "0s"}} {
		user{t: t}.run(exitUsage, "t,w\n2026-01-01,1\n", append([]string{"import", "-", "--meter", "7", "--dry-run"}, flags...)...)
	}
}

func TestAnInterruptedImportSaysWhatItSaved(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	silent, writer := io.Pipe()
	defer writer.Close()
	go func() {
		_, _ = io.WriteString(writer, "t,w\n1706706000,1")
		interrupt()
	}()
	var said strings.Builder
	if code := Run(ctx, []string{"import", "-", "--meter", "7"}, silent, io.Discard, &said); code != exitFailed || !strings.Contains(said.String(), "nothing was saved") {
		t.Errorf("exit code %d: %s", code, &said)
	}
}

func TestWithIDsPerFeederAnExportByMeterImports(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	const first, unplaced, placed = "14,1,kw,2026-01-01T00:00:00Z,1\n", "kw,2026-01-01T00:00:00Z,3\n", "14,2,kw,2026-01-01T00:00:00Z,2\n"
	const export = csvHeader + first + `"","2",` + unplaced + placed
	u.run(exitFailed, export, "import", "-")
	u.run(0, "", "declare", "ids", "per-feeder")
	u.run(0, export, "import", "-")
	u.equal(u.both("/v1/points", "all=true"), csvHeader+",2,"+unplaced+first+placed)
	u.run(exitFailed, export+`"","2",kw,2026-01-01T00:00:00Z,4`+"\n", "import", "-")
}
