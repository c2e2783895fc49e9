package builtin

import (
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/sql/value"
)

// addTimeBuckets adds time_bucket(width, time [, zone] [, origin]). With no zone it goes by UTC, whatever the session's is.
func (l library) addTimeBuckets() {
	for _, args := range []types{
		{value.Interval, value.Timestamp}, {value.Interval, value.Timestamp, value.Timestamp},
		{value.Interval, value.TimestampTZ}, {value.Interval, value.TimestampTZ, value.TimestampTZ},
		{value.Interval, value.TimestampTZ, value.Text}, {value.Interval, value.TimestampTZ, value.Text, value.TimestampTZ},
	} {
		l.add("time_bucket", args, args[1], func(_ *value.Env, v []value.Value) value.Value {
			return value.OfInt(TimeBuckets(args, v).Start(v[1].Int))
		})
	}
}

// Buckets are those of time_bucket. They have a Width or so many Months on the clock of Zone, and one begins when that reads Origin.
type Buckets struct {
	Width, Months, Origin int64
	Zone                  *time.Location
}

// TimeBuckets reads a call's arguments, but for the time.
func TimeBuckets(args []value.Type, v []value.Value) Buckets {
	span := v[0].Span()
	b := Buckets{Months: span.Months, Origin: value.Year2000, Zone: time.UTC}
	if span.Months == 0 {
		b.Width, b.Origin = Stride(span), value.Year2000+2*value.Day // a Monday
	} else if span.Months < 0 || span.Days != 0 || span.Micros != 0 {
		panic(sqlerr.New(sqlerr.BadParameter, "the width of time_bucket is either a positive number of months, or days and less"))
	}
	for i := 2; i < len(args); i++ {
		if args[i] == value.Text {
			b.Zone = value.ZoneOrAbbreviation(v[i].Text)
		} else if b.Origin = value.Local(v[i].Int, b.Zone); value.Endless(b.Origin) {
			panic(sqlerr.New(sqlerr.TimeOutOfRange, "origin out of range"))
		}
	}
	return b
}

// Start returns that of an instant's bucket. A month that lacks the origin's day begins on its last.
func (b Buckets) Start(instant int64) int64 {
	if value.Endless(instant) {
		return instant
	}
	local := value.Local(instant, b.Zone)
	if b.Months == 0 {
		return value.Instant(local-value.FloorMod(local-b.Origin, b.Width), b.Zone)
	}
	at, origin := value.Civil(local), value.Civil(b.Origin)
	months := int64(12*(at.Year()-origin.Year()) + int(at.Month()-origin.Month()))
	months -= value.FloorMod(months, b.Months)
	start := value.Span{Months: months}.After(b.Origin, time.UTC)
	if start > local {
		start = value.Span{Months: months - b.Months}.After(b.Origin, time.UTC)
	}
	return value.Instant(start, b.Zone)
}
