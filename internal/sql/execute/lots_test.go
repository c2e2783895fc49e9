package execute

import (
	"slices"
	"strings"
	"testing"
)

// The list has two periods for each meter, and some meters with no readings. So a left join has unpaired rows of both kinds.
const periodList = "(select (n / 2)::text meter, n % 2 = 0 early from generate_series(0, 809) n) m"

var joinsByMeter = []string{
	periodList + " left join # r using (meter)",
	periodList + " left join # r on r.meter = m.meter and early and value > 1",
	"# r right join " + periodList + " on r.meter = m.meter and early = (r.feeder = '1')",
	periodList + " join # r using (meter) where value > 1",
	periodList + " join # r using (meter) where value > 125.5",
}

func TestAWindowByMeterHoldsFewMetersAfterAnyJoin(t *testing.T) {
	peakFrom := func(source string) int {
		f := &fleet{meters: 400, readings: 1000}
		f.ask(t, "select count(*) from (select value - lag(value) over (partition by m.meter, channel order by time) rise from "+strings.ReplaceAll(source, "#", "readings")+") s where rise > 0")
		return f.peak
	}
	inner := peakFrom(periodList + " join # r using (meter)")
	for _, source := range joinsByMeter {
		if peak := peakFrom(source); peak > 4*inner {
			t.Errorf("%s held %d bytes, and an inner join %d", source, peak, inner)
		}
	}
}

func TestAMetersRowsStayTogetherAfterAnyJoin(t *testing.T) {
	for _, source := range joinsByMeter {
		job := "select meter, max(n), count(*), count(value), sum(value) from (select m.meter, value, row_number() over (partition by m.meter) n from " + source + ") s group by 1"
		f := &fleet{meters: 400, readings: 300}
		want := f.ask(t, strings.ReplaceAll(job, "#", "(select * from readings order by 1 offset 0)")) // a sort has one stretch
		if got := f.ask(t, strings.ReplaceAll(job, "#", "readings")); !slices.Equal(got, want) || len(got) == 0 {
			t.Errorf("%s: got %d rows, and want %d others", source, len(got), len(want))
		}
	}
}
