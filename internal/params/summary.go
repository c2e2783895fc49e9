package params

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"meterline/client"
)

// Summary is what a user adds to a selection to have it summarized.
type Summary struct {
	Every, Zone string
	Total       bool
}

// Query checks the summary of q's points. Each error names the parameter at fault.
func (s Summary) Query(q client.Query) (summary client.SummaryQuery, err error) {
	summary = client.SummaryQuery{Query: q, Total: s.Total}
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
	if s.Zone == "Local" {
		return summary, errors.New("tz: Local differs from one machine to the next; name a zone, such as Europe/Berlin")
	}
	// In a URL, an unescaped plus sign arrives as a space.
	if summary.Zone, err = Zone(cmp.Or(strings.ReplaceAll(s.Zone, " ", "+"), "UTC")); err != nil {
		return summary, fmt.Errorf("tz: %w", err)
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
