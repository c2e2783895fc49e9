// Package params reads the times, lists and spans that the command line and
// the HTTP API share.
package params

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"strings"
	"time"

	"meterline/client"
)

// Selection is a query as a user types it. An empty string field counts as not given.
type Selection struct {
	Meters, Feeders, Channels []string
	// Where has conditions on attributes, as NAME=VALUE.
	Where          []string
	All, Latest    bool
	From, To, Last string
	// Zone is the clock of dates, local times and buckets.
	Zone string
}

// Query checks a selection. Each error names the parameter at fault.
func (s Selection) Query(now time.Time) (q client.Query, err error) {
	if q.Meters, err = meterList(s.Meters); err != nil {
		return q, fmt.Errorf("meter: %w", err)
	}
	if q.Feeders, err = feederList(s.Feeders); err != nil {
		return q, fmt.Errorf("feeder: %w", err)
	}
	if q.Where, err = conditions(s.Where); err != nil {
		return q, err
	}
	if q.All = s.All || len(q.Where) > 0 && len(q.Meters)+len(q.Feeders) == 0; !q.All && len(q.Meters)+len(q.Feeders) == 0 {
		return q, errors.New("give a meter or a feeder, or ask for all")
	}
	if q.Channels, err = channelList(s.Channels); err != nil {
		return q, fmt.Errorf("channel: %w", err)
	}
	q.Latest, q.TrustTimes = s.Latest, true // text has no unit to mistake
	if q.From, q.To, err = s.Window(now); err != nil {
		return q, err
	}
	if q.Latest && s.To == "" {
		q.To = time.Time{} // last would end it at this clock, which may be slow
	}
	return q, q.Validate()
}

// Deletion is Query for the points to delete.
func (s Selection) Deletion(now time.Time) (client.Query, error) {
	if len(s.Meters)+len(s.Feeders) == 0 {
		return client.Query{}, errors.New("give a meter or a feeder")
	}
	q, err := s.Query(now)
	return q, cmp.Or(err, q.ValidateDelete())
}

// MaxCursorBytes has room for a million ranges.
const MaxCursorBytes = 256 << 20

// Changes is Query for the points whose changes are asked for.
func (s Selection) Changes(now time.Time) (client.Query, error) {
	if !s.All && len(s.Feeders) == 0 {
		return client.Query{}, errors.New("give a feeder, or ask for all")
	}
	return s.Query(now)
}

// Location returns the zone, which is UTC unless one is given.
func (s Selection) Location() (*time.Location, error) {
	if s.Zone == "Local" || path.Base(s.Zone) == "localtime" {
		return nil, errors.New("tz: the local zone differs from one machine to the next; name one, such as Europe/Berlin")
	}
	// In a URL, an unescaped plus sign arrives as a space.
	zone, err := Zone(cmp.Or(strings.ReplaceAll(s.Zone, " ", "+"), "UTC"))
	if err != nil {
		return nil, fmt.Errorf("tz: %w", err)
	}
	return zone, nil
}

// Window reads From, To and Last alone. A zero time is an open bound.
func (s Selection) Window(now time.Time) (from, to time.Time, err error) {
	zone, err := s.Location()
	if err != nil {
		return from, to, err
	}
	if from, err = Time(s.From, now, zone); err != nil {
		return from, to, fmt.Errorf("from: %w", err)
	}
	if to, err = Time(s.To, now, zone); err != nil {
		return from, to, fmt.Errorf("to: %w", err)
	}
	if s.Last != "" {
		if s.From != "" {
			return from, to, errors.New("give from or last, not both")
		}
		length, err := Duration(s.Last)
		if err != nil {
			return from, to, fmt.Errorf("last: %w", err)
		}
		if s.To == "" {
			to = now
		}
		from = to.Add(-length)
	}
	if s.To != "" && to.Before(from) {
		return from, to, fmt.Errorf("from (%s) is after to (%s)", from.In(zone).Format(time.RFC3339), to.In(zone).Format(time.RFC3339))
	}
	if day, err := time.Parse(time.DateOnly, s.To); err == nil && s.From == s.To {
		return from, to, fmt.Errorf("to: a window stops as that day begins, so this one is empty; for the whole day, give %s", day.AddDate(0, 0, 1).Format(time.DateOnly))
	}
	return from, to, nil
}
