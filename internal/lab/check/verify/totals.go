package verify

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/lab/check/history"
)

const (
	// A reading holds for at most this many usual intervals, which is the median of the gaps around it. See lapse.
	longestHold = 2.5
	gapsAround  = 4
)

type rowName struct {
	history.Series
	time int64
}

// totalRow is what one row of a total or an increase may say.
type totalRow struct {
	sum, count bounds
	size       float64
	due        bool
}

// add takes in a value that lies within bounds, times a weight.
func (t *totalRow) add(value bounds, weight float64) {
	a, b := value.low*weight, value.high*weight
	t.sum, t.size = bounds{t.sum.low + min(a, b), t.sum.high + max(a, b)}, t.size+max(math.Abs(a), math.Abs(b))
}

// totals is the rows that one read may give. It is worked out from the documents, for series that stay on one
// feeder, have no NaN, and keep to a rhythm. For increases they must also rise, with a reading in every bucket.
type totals struct {
	history.Query
	rows  map[rowName]*totalRow
	lapse lapse
}

type reading struct {
	time  int64
	value bounds
}

func (c *checker) checkTotals(r *history.Read) {
	t := totals{r.Query, map[rowName]*totalRow{}, c.finish.lapseFor(r.Call)}
	for _, s := range c.model.selected(r.Query) {
		t.addSeries(s, r.Call)
	}
	var last rowName
	for i, got := range r.Summaries {
		name := rowName{got.Series, got.Time}
		want := t.rows[name]
		if want == nil || i > 0 && cmp.Or(compareByFeeder(last.Series, name.Series), cmp.Compare(last.time, name.time)) >= 0 {
			c.report.violate(WrongTotal, r.ID, "read %s gave %+v out of order, or where nothing was written", r.Call, got)
			return
		}
		if !want.count.hold(float64(got.Count), 0) || !want.sum.hold(got.Sum, 1e-12*want.size) {
			c.report.violate(WrongTotal, r.ID, "read %s gave %+v, where the writes allow %+v", r.Call, got, *want)
			return
		}
		if last, want.due = name, false; want.sum.low == want.sum.high {
			c.report.add(&c.report.ExactTotalRows, 1)
		}
	}
	c.report.add(&c.report.TotalRows, len(r.Summaries))
	for name, want := range t.rows {
		if want.due {
			c.report.violate(WrongTotal, r.ID, "read %s lacks the row of %s", r.Call, describe(name.Series, name.time))
		}
	}
}

func (t *totals) addSeries(s *series, read history.Call) {
	var readings []reading
	sure := true
	for i := range s.keys {
		if values := s.keys[i].appendVisible(nil, read); len(values) > 0 {
			readings = append(readings, reading{s.keys[i].time, bounds{slices.Min(values), slices.Max(values)}})
			sure = sure && s.keys[i].owedTo(read)
		}
	}
	name := s.Series
	if t.Total {
		name = history.Series{Channel: s.Channel}
	} else if t.ByFeeder {
		name.Meter = ""
	}
	switch {
	case len(readings) == 0:
	case !sure || len(readings) <= 2*gapsAround:
		t.addDoubtful(name, readings)
	default:
		t.addSure(name, readings)
	}
}

func (t *totals) addSure(name history.Series, readings []reading) {
	counted := map[*totalRow]bool{}
	for i, now := range readings {
		end := now.time + int64(longestHold*float64(usualInterval(readings, i)))
		if i+1 < len(readings) && (t.Increase || readings[i+1].time < end) {
			end = readings[i+1].time
		} else if t.Increase {
			end = now.time + 1 // It adds no growth, but it counts.
		} else if due := now.time + usualInterval(readings, i); t.lapse != heldInFull {
			if t.lapse == eitherWay {
				t.allow(name, due, end, bounds{}.with(now.value))
			}
			end = due
		}
		t.eachRow(name, now.time, end, func(row *totalRow, from, to int64) {
			overlap := float64(min(end, to) - max(now.time, from))
			switch {
			case !t.Increase:
				row.add(now.value, overlap/float64(to-from))
			case i+1 < len(readings):
				row.add(readings[i+1].value, overlap/float64(end-now.time))
				row.add(now.value, -overlap/float64(end-now.time))
			}
			if row.due = true; !counted[row] && (now.time >= from || end >= to) {
				counted[row], row.count = true, bounds{row.count.low + 1, row.count.high + 1}
			}
		})
	}
}

// addDoubtful allows for a series of which any readings may be present.
func (t *totals) addDoubtful(name history.Series, readings []reading) {
	var most bounds
	for _, r := range readings {
		most = bounds{min(most.low, r.value.low), max(most.high, r.value.high)}
	}
	first, last := readings[0].time, readings[len(readings)-1].time
	t.allow(name, first, last+int64(longestHold*float64(max(last-first, int64(time.Minute)))), most)
}

// allow lets a series add anything within some bounds to the rows of some times.
func (t *totals) allow(name history.Series, start, end int64, most bounds) {
	t.eachRow(name, start, end, func(row *totalRow, _, _ int64) {
		row.add(most, 1)
		row.count.high++
	})
}

func usualInterval(readings []reading, i int) int64 {
	gaps := make([]int64, 0, 2*gapsAround+1)
	for j := max(i-gapsAround, 0); j <= i+gapsAround && j+1 < len(readings); j++ {
		gaps = append(gaps, readings[j+1].time-readings[j].time)
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2]
}

// eachRow visits the rows whose buckets meet start <= time < end, with the part of each that is in the window.
func (t *totals) eachRow(name history.Series, start, end int64, visit func(row *totalRow, from, to int64)) {
	start, end = max(start, t.From), min(end, t.To)
	every := int64(t.Every)
	for at := bucketOf(start, every); start < end && at < end; at += every {
		row := t.rows[rowName{name, at}]
		if row == nil {
			row = new(totalRow)
			t.rows[rowName{name, at}] = row
		}
		visit(row, max(at, t.From), min(at+every, t.To))
	}
}
