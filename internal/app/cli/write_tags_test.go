package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"meterline/internal/lab/knownbug"
)

func TestARunningWriteFollowsTheIgnoredTags(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	sender, finish := u.pipe()
	fmt.Fprintln(sender, "p,feeder=1,meter=1 kw=1 1767225600")
	eventually(t, func() bool { return u.values("1") == "1" })
	u.run(0, "", "declare", "ignored-tags", "model")
	second := 1767225600
	eventually(t, func() bool {
		second++
		fmt.Fprintf(sender, "p,feeder=1,meter=2,model=a kw=2 %d\n", second)
		out, _ := u.run(0, "", "query", "--meter", "2", "--format", "csv")
		return strings.Contains(out, "1,2,p.kw,2026")
	})
	u.contains(finish(), "saved")
}

func TestACorrectionUnderAnotherIgnoredTagReplacesItsReading(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.run(0, "", "declare", "ignored-tags", "firmware")
	u.run(0, "p,feeder=1,meter=1,firmware=a kw=1 1767225600\n", "write", "--precision", "s")
	u.run(0, "p,feeder=1,meter=1,firmware=b kw=2 1767225600\n", "write", "--precision", "s")
	if got := u.values("1"); got != "2" {
		t.Errorf("the meter has %q", got)
	}
}

func TestKnownBugSeriesThatDifferInAnIgnoredTagOverwriteEachOtherAcrossBodies(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.run(0, "", "declare", "ignored-tags", "circuit")
	var code int
	for _, line := range []string{"p,feeder=1,meter=1,circuit=a kw=1 1767225600\n", "p,feeder=1,meter=1,circuit=b kw=2 1767225600\n"} {
		code = Run(t.Context(), []string{"write", "--precision", "s", "--addr", u.addr}, strings.NewReader(line), io.Discard, io.Discard)
	}
	var symptom error
	if code == 0 && u.values("1") == "2" {
		symptom = errors.New("the second circuit's reading has replaced the first's")
	}
	knownbug.Shows(t, symptom)
}
