// Package exchange keeps meters' exchanges. Each is stored once, under its meter, and nothing copies it.
// The feeders on which it holds are worked out when it is read, so refiling a meter's readings cannot part them from it.
package exchange

import (
	"cmp"
	"math"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// Event is what several feeders' records of one exchange share.
type Event struct {
	Meter, Channel string
	Time           int64
}

// Record is an exchange as it was declared for one feeder. It is stored as three points, a nanosecond apart: Final, Initial, and the rest.
type Record struct {
	Event
	Feeder string
	// Both are NaN once it is withdrawn. Final alone is NaN if the step is to be marked.
	Final, Initial float64
	Scope          Scope
	Prints         Prints
	// Spared says that a delete of its own feeder has left it for another's readings, so it goes with the last of those.
	Spared bool
}

// Scope says whether a record can hold on other feeders than its own. The numbers are stored.
type Scope uint8

// The scopes.
const (
	// Open follows its meter's readings.
	Open Scope = iota
	// Confined was declared while ids were per feeder, and keeps to its own for as long as they are.
	Confined
	// Replaced holds nowhere, since it was declared again for another feeder. It stays so that no restore brings it back.
	Replaced
)

// ScopeUnder returns that of a record which is declared under some ids.
func ScopeUnder(ids declared.IDs) Scope {
	if ids == declared.IDsPerFeeder {
		return Confined
	}
	return Open
}

// RecordOf takes a checked exchange.
func RecordOf(e declared.Exchange, ids declared.IDs) Record {
	return Record{Event: Event{e.Meter, e.Channel, e.Time.UnixNano()}, Feeder: e.Feeder, Final: e.Final, Initial: e.Initial, Scope: ScopeUnder(ids)}
}

// Listed reports whether users are shown it, which takes both readings.
func (r Record) Listed() bool { return run.Finite(r.Final) && run.Finite(r.Initial) }

// Declared returns it as users see it.
func (r Record) Declared() declared.Exchange {
	return declared.Exchange{Feeder: r.Feeder, Meter: r.Meter, Channel: r.Channel, Time: time.Unix(0, r.Time).UTC(), Final: r.Final, Initial: r.Initial}
}

// Live reports whether it is neither withdrawn nor replaced.
func (r Record) Live() bool { return run.Finite(r.Final) || run.Finite(r.Initial) }

// Withdrawn returns it without its readings.
func (r Record) Withdrawn() Record {
	r.Final, r.Initial = math.NaN(), math.NaN()
	return r
}

func (r Record) replaced() Record {
	r.Scope = Replaced
	return r.Withdrawn()
}

// Marked returns it with a final reading that makes its step an estimate.
func (r Record) Marked() Record {
	if run.Finite(r.Initial) {
		r.Final = math.NaN()
	}
	return r
}

// On returns it as an increase takes it for a feeder.
func (r Record) On(feeder string) digest.Exchange {
	return digest.Exchange{Series: r.register(feeder).Key(), Time: r.Time, Final: r.Final, Initial: r.Initial}
}

func (e Event) register(feeder string) keys.Series {
	return keys.Series{Feeder: feeder, Meter: e.Meter, Channel: e.Channel}
}

func (r Record) key() keys.Key {
	return keys.Key{Series: keys.ExchangeSeries(r.register(r.Feeder)), Time: r.Time}
}

// span returns the keys of its points.
func (r Record) span() keys.Span {
	key := r.key()
	return keys.Span{Start: key, End: keys.Key{Series: key.Series, Time: key.Time + pointsPerRecord}}
}

// Compare orders records as they are stored: by meter, feeder, channel and time.
func (r Record) Compare(other Record) int {
	return cmp.Or(keys.CompareIDs(r.Meter, other.Meter), keys.CompareIDs(r.Feeder, other.Feeder), cmp.Compare(r.Channel, other.Channel), cmp.Compare(r.Time, other.Time))
}

func (r Record) sameReadings(other Record) bool {
	return math.Float64bits(r.Final) == math.Float64bits(other.Final) && math.Float64bits(r.Initial) == math.Float64bits(other.Initial)
}

// Equal compares readings bit for bit.
func (r Record) Equal(other Record) bool {
	return r.Compare(other) == 0 && r.Scope == other.Scope && r.sameReadings(other)
}

const (
	pointsPerRecord = 3
	scopeBits       = 2
	// sparedPart is a fraction, which programs of version 6 drop.
	sparedPart = 0.5
	// Exchanges are at whole multiples of grain.
	grain = int64(time.Millisecond)
)

// AddTo adds the points that store it.
func (r Record) AddTo(points *batch.Builder) {
	series := []byte(r.key().Series)
	rest := float64(uint64(r.Prints)<<scopeBits | uint64(r.Scope))
	if r.Spared {
		rest += sparedPart
	}
	for i, value := range [pointsPerRecord]float64{r.Final, r.Initial, rest} {
		points.Add(series, r.Time+int64(i), value)
	}
}

// AppendPoint takes the next point of a series of exchanges, under its meter or beside its readings.
func AppendPoint(records []Record, name keys.Series, at int64, value float64) []Record {
	event := Event{name.Meter, keys.Exchanged(name.Channel), at - at%grain}
	if n := len(records); n == 0 || records[n-1].Event != event || records[n-1].Feeder != name.Feeder {
		records = append(records, Record{Event: event, Feeder: name.Feeder}.Withdrawn())
	}
	switch last := &records[len(records)-1]; at % grain {
	case 0:
		last.Final = value
	case 1:
		last.Initial = value
	default:
		last.Scope, last.Prints = Scope(uint64(value)%(1<<scopeBits)), Prints(uint64(value)>>scopeBits)
		last.Spared = value != math.Trunc(value)
	}
	return records
}

// wholeRecords moves a bound of times out from among a record's points.
func wholeRecords(bound int64) int64 {
	if bound <= 0 || bound > keys.MaxTime-grain {
		return bound
	}
	return (bound + grain - 1) / grain * grain
}
