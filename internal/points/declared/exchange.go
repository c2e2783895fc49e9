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
