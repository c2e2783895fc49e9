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
	// By has lists of attributes.
	By []string
}

// IsGiven reports whether any of it is.
func (s Summary) IsGiven() bool {
	return s.Every != "" || s.Total || s.ByFeeder || s.Increase || len(s.By) > 0
}

// Query checks the summary of q's points. Each error names the parameter at fault.
func (s Summary) Query(q client.Query, zone *time.Location) (summary client.SummaryQuery, err error) {
	summary = client.SummaryQuery{Query: q, Zone: zone, Total: s.Total, ByFeeder: s.ByFeeder, Increase: s.Increase, By: items(s.By)}
	if s.Every == "" {
		return summary, errors.New("every: give the length of a bucket, such as 15m, 1h, 1d or 1mo")
	}
	if summary.Every, summary.Months, err = period("every", s.Every); err != nil {
		return summary, err
	}
	return summary, summary.Validate()
}

// period reads a length of time, or a number of months.
func period(name, text string) (length time.Duration, months int, err error) {
	if count, inMonths := strings.CutSuffix(text, "mo"); inMonths {
		months, err = strconv.Atoi(count)
	} else {
		length, err = Duration(text)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("%s: %.64q is not a length such as 15m, 1h, 1d or 1mo", name, text)
	}
	return length, months, nil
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
