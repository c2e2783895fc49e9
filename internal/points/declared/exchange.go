package declared

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"meterline/internal/points/keys"
)

// Exchange says that a meter was replaced by another with the same id.
type Exchange struct {
	Feeder  string `json:"feeder"`
	Meter   string `json:"meter"`
	Channel string `json:"channel"`
	// Time is whole milliseconds. A reading at that very time is not used.
	Time time.Time `json:"time"`
	// Final is what the old meter read then, and Initial the new one.
	Final   float64 `json:"final"`
	Initial float64 `json:"initial"`
}

// An exchange is stored as two points: the final reading at its time, and the initial one a nanosecond later.
// Both are NaN once it is withdrawn.

// TimeOfPoint returns the time of the exchange that a stored point is of, and whether it is the initial reading.
func TimeOfPoint(at int64) (exchange int64, initial bool) { return at &^ 1, at&1 != 0 }

// Points gives the two that store it.
func (e Exchange) Points(add func(series []byte, time int64, value float64)) {
	series := keys.AppendSeries(nil, e.Feeder, e.Meter, keys.ExchangeChannel(e.Channel))
	add(series, e.Time.UnixNano(), e.Final)
	add(series, e.Time.UnixNano()+1, e.Initial)
}

// SpanOn returns the keys that those have on a feeder.
func (e Exchange) SpanOn(feeder string) keys.Span {
	series := keys.Series{Feeder: feeder, Meter: e.Meter, Channel: keys.ExchangeChannel(e.Channel)}.Key()
	return keys.Span{Start: keys.Key{Series: series, Time: e.Time.UnixNano()}, End: keys.Key{Series: series, Time: e.Time.UnixNano() + 2}}
}

// Withdrawn returns what is stored in its place.
func (e Exchange) Withdrawn() Exchange {
	e.Final, e.Initial = math.NaN(), math.NaN()
	return e
}

// Check says what is wrong with it.
func (e Exchange) Check() error {
	finite := func(v float64) bool { return math.Abs(v) <= math.MaxFloat64 }
	switch {
	case e.Meter == "" || e.Channel == "":
		return errors.New("an exchange needs a meter and a channel")
	case e.Time.Year() < 1971 || e.Time.Year() > 2200:
		return fmt.Errorf("an exchange needs a time in the years 1971 to 2200, and not in %d", e.Time.Year())
	case e.Time.Nanosecond()%1e6 != 0:
		return errors.New("the time of an exchange is whole milliseconds")
	case !finite(e.Final) || !finite(e.Initial):
		return errors.New("the readings of an exchange are finite numbers")
	}
	return cmp.Or(keys.CheckName("feeder", e.Feeder, keys.MaxIDLength), keys.CheckName("meter", e.Meter, keys.MaxIDLength),
		keys.CheckName("channel", e.Channel, MaxNameBytes))
}
