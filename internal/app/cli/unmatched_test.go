package cli

import (
	"strings"
	"testing"
)

func TestANameThatMatchesNothingIsReported(t *testing.T) {
	t.Parallel()
	_, u := startCluster(t)
	u.request(204, "POST", "/write?precision=s", "p,feeder=14,meter=1 kw=1 1767225600\np,feeder=F2,meter=2 kw=1,v=230 1767225600\n")
	const total = " --from 2026-01-01 --to 2026-01-02 --every 1d --total"
	for _, c := range [][2]string{
		{"query --feeder 14-20 --format csv", `feeder "14-20"; a span is written as in 14..20`},
		{"query --feeder 14,30..40", `feeder "30..40"`},
		{"query --meter 1,3 --every 1d", `meter "3"`},
		{"query --all --channel p.kw --channel p.kv", `channel "p.kv"`},
		{"query --feeder 14,15" + total, `feeder "15"`},
		{"query --meter 1,2 --channel p.v" + total, `meter "1"`},
		{"list meters --feeder 14-20 --format csv", `feeder "14-20"`},
		{"delete --feeder 14-20 --yes", `feeder "14-20"`},
		{"delete --meter 1 --channel p.kv --yes", `channel "p.kv"`},

		{"query --feeder 10..20,F1..F3 --channel p.kw", ""},
		{"query --meter 1,2 --latest", ""},
		{"query --meter 1,2 --channel p.kw" + total, ""},
		{"list meters --feeder 14,F2 --limit 1", ""},
		{"delete --meter 1,2 --yes", ""},
	} {
		if _, said := u.run(0, "", strings.Fields(c[0])...); !strings.Contains(said, c[1]) || c[1] == "" && said != "" {
			t.Errorf("%s said %q, want %q", c[0], said, c[1])
		}
	}
}
