package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/points/keys"
)

// Select picks points. It needs Meters, Feeders or All.
type Select struct {
	// With Meters, the source is sorted by meter, channel and time, and Feeders only narrows it. Otherwise it is in key order.
	Meters  []string
	Feeders []FeederSpan
	All     bool
	// Near, if set, says that only the rows of these meters are wanted. Feeders that never had them may then be left out.
	Near []string
	// Apart keeps the series of Meters on each feeder by themselves, as a selection of feeders does.
	// Otherwise a reading that is stored under two comes once.
	Apart bool
	// Channels is empty for all.
	Channels []string
	// From <= time < To, in nanoseconds since 1970. keys.MinTime and keys.MaxTime are open bounds.
	From, To int64
	// UntilNow has Latest leave out readings that are dated after the nodes' present, in place of To.
	UntilNow bool
	// Partial goes on past keys that cannot be read, and names them at the end.
	Partial bool
}

// FeederSpan is the feeders from First to Last, inclusive. Ids of digits alone
// sort first, shorter before longer, so 9 comes before 10.
type FeederSpan struct {
	First, Last string
}

// HasManyFeeders reports whether the selection may take in more than one.
func (s *Select) HasManyFeeders() bool {
	return len(s.Feeders) != 1 || s.Feeders[0].First != s.Feeders[0].Last
}

// MaxChannels bounds those that a selection lists.
const MaxChannels = 1024

// Check reports what is wrong with the names of a selection.
func (s *Select) Check() (err error) {
	switch named := len(s.Meters)+len(s.Feeders) > 0; {
	case !named && !s.All:
		return errors.New("a query needs a meter or a feeder, or all")
	case named && s.All:
		return errors.New("all means every meter of every feeder, so name none beside it")
	case len(s.Channels) > MaxChannels:
		return fmt.Errorf("%d channels are listed; the limit is %d", len(s.Channels), MaxChannels)
	}
	for _, meter := range slices.Concat(s.Meters, s.Near) {
		err = cmp.Or(err, keys.CheckMeter(meter))
	}
	for _, channel := range s.Channels {
		err = cmp.Or(err, keys.CheckName("channel", channel, keys.MaxChannelLength))
	}
	for _, span := range s.Feeders {
		err = cmp.Or(err, keys.CheckName("feeder", span.First, keys.MaxIDLength), keys.CheckName("feeder", span.Last, keys.MaxIDLength))
		if err == nil && span.First != span.Last && keys.CompareIDs(span.First, span.Last) > 0 {
			return fmt.Errorf("feeder %q sorts after %q, so the span is empty", span.First, span.Last)
		}
	}
	return err
}

var earliest, latest = time.Unix(0, keys.MinTime), time.Unix(0, keys.MaxTime)

// Nanoseconds clamps t, since UnixNano wraps round outside the years 1678 to 2262. The zero time is open.
func Nanoseconds(t time.Time, open int64) int64 {
	switch {
	case t.IsZero():
		return open
	case t.Before(earliest):
		return keys.MinTime
	case t.After(latest):
		return keys.MaxTime
	}
	return t.UnixNano()
}
