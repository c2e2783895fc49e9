package bench

import (
	"strings"
	"testing"
	"time"
)

// compare returns the last result of each row, by its operation, interface and store.
func compare(t *testing.T, c comparison, operations ...string) map[string]result {
	t.Helper()
	results := map[string]result{}
	c.config.Duration, c.config.CheckShare, c.config.Rate, c.config.LongMeters = time.Millisecond, 0, 0, 1
	c.config.Start, c.config.Timeout = time.Date(2026, 6, 1, 13, 0, 0, 0, time.UTC), patience
	c.batches, c.loads, c.rounds, c.log = []int{50}, []float64{0}, 1, quiet
	c.show = func(r result) { results[strings.TrimSuffix(r.operation+" "+r.form+" "+r.store, " meterline")] = r }
	must(t, c.run(t.Context(), operations))
	return results
}

func TestOperationsAnswerInEveryForm(t *testing.T) {
	t.Parallel()
	results := compare(t, comparison{config: smallRun(t), via: readForms}, "queries")
	if len(results) != 11*len(readForms) {
		t.Errorf("there are %d rows", len(results))
	}
	for _, want := range []struct {
		raw, summary string
		buckets      float64
	}{{"meter-1d", "summary-90d", 24}, {"feeder-1h", "feeder-total", 60}} {
		size := func(form string) float64 { return results[want.raw+" "+form].size }
		points, rows := size("client"), results[want.summary+" client"].size
		if points < 8000 || rows < want.buckets-1 || rows > want.buckets+1 || results[want.summary+" csv"].size < 50*rows ||
			size("arrow") < 16*points || size("arrow") > 17*points || size("json-gzip") < points || size("json-gzip") > 12*points ||
			size("arrow-plain") < 20*points || size("csv") < 35*points || size("json") < 80*points {
			for _, form := range readForms {
				t.Errorf("%s as %s has the size %v, and its summary %v", want.raw, form, size(form), results[want.summary+" "+form].size)
			}
		}
	}
}

func TestWritesOnTwoBuilds(t *testing.T) {
	t.Parallel()
	c := comparison{config: smallRun(t), via: writeForms}
	c.others = []string{c.config.Binary}
	results := compare(t, c, "scattered", "import")
	for _, row := range []string{"scattered-50 client", "scattered-50 line", "scattered-50 line-no-feeder", "import -"} {
		if r := results[row]; r.served+r.failed == 0 || r.served > 0 && r.size < 40 {
			t.Errorf("%s: %+v", row, r)
		}
	}
}
