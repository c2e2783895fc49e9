package tests

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"

	"meterline/client"

	"github.com/jackc/pgx/v5"
)

func TestMetricsTellOfStatementsAndBackups(t *testing.T) {
	c := startCluster(t, setup{})
	eventually(t, "a write", func() error {
		return c.nodes[0].post("power,feeder=1,meter=1 kw=1 1767225600").is(http.StatusNoContent)
	})
	const lastBackup = "meterline_last_backup_timestamp_seconds"
	c.nodes[0].awaitMetric(lastBackup, zero)
	began := c.backUp(t.TempDir()).Began
	g := c.startGateway(c.nodes[0])
	for _, n := range []*node{c.nodes[1], g} {
		n.awaitMetric(lastBackup, func(seconds float64) bool { return int64(seconds) == began.Unix() })
	}

	db, err := pgx.Connect(t.Context(), "postgresql://any@"+g.addr+"/meterline")
	check(t, err)
	defer db.Close(t.Context())
	var count int
	check(t, db.QueryRow(t.Context(), "select count(*) from readings where meter = $1", "1").Scan(&count))
	_, err = db.Exec(t.Context(), "select 1; select 2; select 1/count(*) from readings where meter = 'none'")
	check(t, failsWith(err, "22012"))
	_, err = db.Exec(t.Context(), "selekt")
	check(t, failsWith(err, "42601"))
	for outcome, want := range map[string]float64{"ok": 3, "invalid": 2, "internal": 0} {
		got := g.metric(fmt.Sprintf("meterline_sql_statements_total{outcome=%q}", outcome))
		check(t, expect(got == want, "%v statements count as %s, want %v", got, outcome, want))
	}
	check(t, expect(g.metric("meterline_sql_execution_seconds_count") == 4, "not every execution was timed"))

	alerts, err := os.ReadFile("../deploy/alerts.yml")
	check(t, err)
	pages := outcome{text: c.nodes[1].get("/metrics").text + c.nodes[0].get("/metrics").text + g.get("/metrics").text}
	for _, name := range regexp.MustCompile(`meterline_\w+`).FindAllString(string(alerts), -1) {
		check(t, pages.is(0, "# TYPE "+name+" "))
	}
}

func TestANewClientLearnsTheLoad(t *testing.T) {
	c := startCluster(t, setup{})
	c.fill(1)
	eventually(t, "the load", func() error {
		load, err := c.connect(c.nodes[0]).Load(t.Context())
		leads := 0
		for _, n := range load.Nodes {
			if leads += n.Leads; n.Cores == 0 && n.State == client.NodeUp {
				t.Errorf("%s did not tell its load", n.Name)
			}
		}
		sorted := slices.IsSortedFunc(load.Busiest, func(a, b client.BusyRange) int { return cmp.Compare(b.Load.Cores, a.Load.Cores) })
		whole := len(load.Nodes) == len(c.nodes) && leads >= 2 && len(load.Busiest) == min(leads, 10)
		return errors.Join(err, expect(whole && sorted && load.Busiest[0].Load.Cores > 0, "it is %+v", load))
	})
}
