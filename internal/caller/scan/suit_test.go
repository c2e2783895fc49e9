package scan

import (
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func TestCostsFollowTheShapeOfAScan(t *testing.T) {
	const now, hour = 1800000000e9, int64(time.Hour)
	meter, feeder := keys.Meter("1", "7"), keys.Feeders("1", "1")
	for name, c := range map[string]struct {
		span     keys.Span
		from, to int64
		spec     *digest.Spec
		want     *route.Costs
	}{
		"a feeder's last minutes": {feeder, now - hour/12, keys.MaxTime, nil, nil},
		"a meter's last day":      {meter, now - 24*hour, keys.MaxTime, nil, nil},
		"a meter's old hour":      {meter, now - 900*hour, now - 899*hour, nil, nil},
		"a meter's old day":       {meter, now - 900*hour, now - 876*hour, nil, &alongSeries},
		"a feeder's old hour":     {feeder, now - 900*hour, now - 899*hour, nil, &acrossTime},
		"a feeder since Monday":   {feeder, now - 72*hour, keys.MaxTime, nil, &acrossTime},
		"the meters of that time": {feeder, now - 72*hour, keys.MaxTime, &digest.Spec{Kind: digest.Meters}, &alongSeries},
		"a feeder's margins":      {feeder, now - 97*hour, keys.MaxTime, &digest.Spec{Kind: digest.Totals, Increase: true, Listed: true}, &acrossTime},
		"its moved meters' stays": {feeder, now - 97*hour, keys.MaxTime, &digest.Spec{Kind: digest.Stays, Increase: true, Listed: true}, &alongSeries},
		"all of a feeder":         {feeder, keys.MinTime, keys.MaxTime, nil, &alongSeries},
	} {
		if got := costsOf(&keys.Selection{Span: c.span, From: c.from, To: c.to}, c.spec, now); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}
