package execute

import (
	"fmt"
	"testing"

	"meterline/internal/lab/knownbug"
)

func TestKnownBugAWindowByMeterHoldsManyMetersAfterALeftJoin(t *testing.T) {
	peakFrom := func(source string) int {
		f := &fleet{meters: 400, readings: 1000}
		f.ask(t, "select count(*) from (select value - lag(value) over (partition by meter, channel order by time) rise from "+source+") s where rise > 0")
		return f.peak
	}
	const list = "(select n::text meter from generate_series(0, 399) n) m"
	inner, left := peakFrom(list+" join readings using (meter)"), peakFrom(list+" left join readings using (meter)")
	var symptom error
	if left > 4*inner {
		symptom = fmt.Errorf("it held %d bytes, and %d after an inner join", left, inner)
	}
	knownbug.Shows(t, symptom)
}
