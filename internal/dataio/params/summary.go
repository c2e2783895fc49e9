package params

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"meterline/client"
)

// Summary is what a user adds to a selection to have it summarized.
type Summary struct {
	Every                     string
	Total, ByFeeder, Increase bool
}

// Query checks the summary of q's points. Each error names the parameter at fault.
func (s Summary) Query(q client.Query, zone *time.Location) (summary client.SummaryQuery, err error) {
	summary = client.SummaryQuery{Query: q, Zone: zone, Total: s.Total, ByFeeder: s.ByFeeder, Increase: s.Increase}
	count, inMonths := strings.CutSuffix(s.Every, "mo")
	switch {
	case s.Every == "":
		return summary, errors.New("every: give the length of a bucket, such as 15m, 1h, 1d or 1mo")
	case inMonths:
		summary.Months, err = strconv.Atoi(count)
	default:
		summary.Every, err = Duration(s.Every)
	}
	if err != nil {
		return summary, fmt.Errorf("every: %.64q is not a length such as 15m, 1h, 1d or 1mo", s.Every)
	}
	return summary, summary.Validate()
}

// List checks a listing that is narrowed by the selection's meters and feeders.
func (s Selection) List(level client.Level, limit int) (q client.ListQuery, err error) {
	q = client.ListQuery{Level: level, Limit: limit}
	if q.Meters, err = meterList(s.Meters); err != nil {
		return q, fmt.Errorf("meter: %w", err)
	}
	if q.Feeders, err = feederList(s.Feeders); err != nil {
		return q, fmt.Errorf("feeder: %w", err)
	}
	return q, q.Validate()
}
