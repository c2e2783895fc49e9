package cli

import (
	"fmt"
	"strings"
	"testing"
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
