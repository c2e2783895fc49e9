// Package params reads the times, lists and spans that the command line and
// the HTTP API share.
package params

import (
	"errors"
	"fmt"
	"time"

	"meterline/client"
)

// Selection is a query as a user types it. Empty text counts as not given.
type Selection struct {
	Meters, Feeders, Channels []string
	From, To, Last            string
}

// Query checks a selection. Each error names the parameter at fault.
func (s Selection) Query(now time.Time) (q client.Query, err error) {
	if q.Meters, err = meterList(s.Meters); err != nil {
		return q, fmt.Errorf("meter: %w", err)
	}
	if q.Feeders, err = feederList(s.Feeders); err != nil {
		return q, fmt.Errorf("feeder: %w", err)
	}
	if len(q.Meters)+len(q.Feeders) == 0 {
		return q, errors.New("give a meter or a feeder")
	}
	// Channels hold commas and backslashes of their own, so they are taken as they are.
	for _, channel := range s.Channels {
		if channel != "" {
			q.Channels = append(q.Channels, channel)
		}
	}
	if q.From, q.To, err = s.window(now); err != nil {
		return q, err
	}
	return q, q.Validate()
}

func (s Selection) window(now time.Time) (from, to time.Time, err error) {
	if from, err = Time(s.From, now); err != nil {
		return from, to, fmt.Errorf("from: %w", err)
	}
	if to, err = Time(s.To, now); err != nil {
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
		if from = now.Add(-length); s.To != "" {
			from = to.Add(-length)
		}
	}
	if s.To != "" && to.Before(from) {
		return from, to, fmt.Errorf("from (%s) is after to (%s)", from.UTC().Format(time.RFC3339), to.UTC().Format(time.RFC3339))
	}
	return from, to, nil
}
