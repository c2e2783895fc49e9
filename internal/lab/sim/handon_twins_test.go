package sim

import (
	"context"
	"fmt"
	"math"
	"testing"

	"meterline/internal/caller/query"
	"meterline/internal/caller/route"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
)

// Feeder 20 has the readings 100, 101 and so on, and an exchange after the second.
func TestWithUndeclaredIDsAnExchangeFollowsRefiledReadingsAndSparesANamesake(t *testing.T) {
	tellRefiling(t, map[string]refiling{"undeclared": {ids: declared.IDsUndeclared}}, func(j *joiners, _ refiling) {
		a, admin := &analyst{w: j.w, client: j.w.newClient()}, j.w.newClient()
		for meter, c := range []struct {
			other []float64
			want  string
		}{
			{[]float64{100, 101, 102, 103}, "101.5 101.25;"}, {[]float64{100, 101}, "NaN 101.25;"}, {[]float64{70, 71, 72, 73}, ""}, {[]float64{100}, ""},
		} {
			j.mustWriteRegister("20", meter)
			j.mustDeclareOn(meter, "20")
			j.mustWriteBatch(func(points *batch.Builder) {
				for at, value := range c.other {
					p := j.point("30", meter, at)
					points.Add([]byte(p.Key()+p.Meter), p.time, value)
				}
			})
			j.beginDelete(admin, meter, math.MaxInt, "20").finish()
			a.interrupt(math.MaxInt, nil, func() error {
				left, err := query.Exchanges(context.Background(), a, route.Request{Meters: []string{j.point("", meter, 0).Meter}, To: math.MaxInt64})
				var got string
				for _, e := range left {
					got += fmt.Sprintf("%v %v;", e.Final, e.Initial)
				}
				if got != c.want {
					t.Errorf("a feeder with %v gets %q, and not %q", c.other, got, c.want)
				}
				return err
			})
		}
	})
}
