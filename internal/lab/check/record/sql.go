package record

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"meterline/internal/dataio/export"
	"meterline/internal/lab/check/history"
	"meterline/internal/sql/render"
)

// askInSQL makes one of the other loads' queries, where SQL can tell all that the checker needs: it keeps to the channels whose
// times are whole microseconds, and to one feeder, since a reading that is stored under two is two rows.
func (r *Recorder) askInSQL(now time.Duration) {
	var q history.Query
	switch n := rand.IntN(8); {
	case n < 2:
		q = r.workload.crowdQuery(now)
		q.Channel, q.From = corrected, q.From-int64(hotPeriod)
	case n < 5:
		q = r.workload.liveQuery(now)
		if q.Channel = live; n == 3 {
			q.Latest, q.From, q.To = true, math.MinInt64, math.MaxInt64
		} else if n == 4 {
			q.Every = time.Minute
		}
		if len(q.Meters) > 0 {
			q.Meters, q.LastFeeder = nil, r.workload.feederName(int(now/strickenPeriod)%feeders)
		}
	case n < 7:
		q = r.workload.archiveQuery(now)
		q.Channel = archive
	default:
		q = r.workload.figureQuery(r.workload.someRegister())
	}
	q.FirstFeeder, q.AllowPartial = q.LastFeeder, false
	for _, bound := range []*int64{&q.From, &q.To} {
		if *bound != math.MinInt64 && *bound != math.MaxInt64 {
			*bound -= *bound % 1000
		}
	}
	r.read(q, 0, inSQL{r.anyClient()})
}

// inSQL reads as `meterline sql` does.
type inSQL struct{ native }

func (s inSQL) read(ctx context.Context, r *history.Read) error {
	var answer bytes.Buffer
	r.SQL = statement(r.Query)
	if _, err := render.Write(ctx, render.Engine(s.client), r.SQL, &answer, export.JSON); err != nil {
		return err
	}
	subject, parse := "points", parseJSON
	if r.Query.Every > 0 {
		subject, parse = "summaries", parseSummaries
	}
	_, err := parse(bytes.Replace(answer.Bytes(), []byte("rows"), []byte(subject), 1), r)
	if r.Garbled = err != nil; err == nil {
		r.Outcome = history.Complete
	}
	return err
}

func statement(q history.Query) string {
	const keyOrder = " ORDER BY CASE WHEN meter ~ '^[0-9]+$' THEN length(meter) END, meter, time"
	literal := func(t int64) string {
		if open, is := map[int64]string{math.MinInt64: "'-infinity'", math.MaxInt64: "'infinity'"}[t]; is {
			return open
		}
		return time.Unix(0, t).UTC().Format("'" + time.RFC3339Nano + "'")
	}
	every := fmt.Sprintf("'%d s'", q.Every/time.Second)
	where, arguments := fmt.Sprintf(" WHERE channel = '%s'", q.Channel), every+", "+literal(q.From)+", "+literal(q.To)
	for name, ids := range map[string]string{"feeder": q.FirstFeeder, "meter": strings.Join(q.Meters, ",")} {
		if ids != "" && q.Integrates() {
			arguments += fmt.Sprintf(", %ss => '{%s}'", name, ids)
		} else if ids != "" {
			where += fmt.Sprintf(" AND %s = ANY ('{%s}')", name, ids)
		}
	}
	readings := " FROM readings" + where + " AND time >= " + literal(q.From) + " AND time < " + literal(q.To)
	if q.ByFeeder {
		arguments += ", per => 'feeder'"
	} else if q.Total {
		arguments += ", per => 'all'"
	}
	switch {
	case q.Increase:
		return "SELECT * FROM increases(" + arguments + ")" + where + keyOrder
	case q.Integrates():
		return "SELECT * FROM totals(" + arguments + ")" + where + keyOrder
	case q.Latest:
		return "SELECT * FROM latest" + where + keyOrder
	case q.Every > 0:
		return "SELECT feeder, meter, channel, date_bin(" + every + ", time, 'epoch') AS time, count(*), min(value), max(value), sum(value)" + readings + " GROUP BY 1, 2, 3, 4" + keyOrder
	}
	return "SELECT *" + readings + " AND value <> 0.0005" + keyOrder // a filter for the keepers, which no value fails
}
