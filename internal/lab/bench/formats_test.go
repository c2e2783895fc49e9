package bench

import (
	"strings"
	"testing"
	"time"
)

func TestFormatsAnswerInEveryForm(t *testing.T) {
	c := comparison{config: smallRun(t), rounds: 1, log: quiet}
	c.config.Duration = time.Millisecond
	var table strings.Builder
	must(t, c.run(t.Context(), &table))
	sizes := map[string]int64{}
	for _, trial := range c.trials {
		sizes[strings.TrimSuffix(trial.name, " meterline")] = trial.size
	}
	for kind, buckets := range map[string]int64{"meter-1d": 24, "feeder-hour": 60} {
		points := sizes[kind+" client"]
		if rows := sizes[kind+" summary"]; points < 8000 || rows < buckets-1 || rows > buckets+1 || sizes[kind+" summary-csv"] < 50*rows ||
			sizes[kind+" arrow"] < 16*points || sizes[kind+" arrow"] > 17*points || sizes[kind+" json-gzip"] < points || sizes[kind+" json-gzip"] > 12*points ||
			sizes[kind+" arrow-plain"] < 20*points || sizes[kind+" csv"] < 35*points || sizes[kind+" json"] < 80*points {
			t.Errorf("%s:\n%s", kind, &table)
		}
	}
}
