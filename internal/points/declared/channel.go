package declared

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"meterline/internal/points/keys"
)

// Kind says what a channel's values are.
type Kind string

const (
	// Load is a level, such as power or voltage, which holds until the next reading.
	Load Kind = "load"
	// Register only counts up, and at its top goes on from zero.
	Register Kind = "register"
	// Counter counts up from zero after each reset.
	Counter Kind = "counter"
	// Net is a register that may run backwards, as it does while a home exports.
	Net Kind = "net"
)

// Kinds lists them all.
var Kinds = []Kind{Load, Register, Counter, Net}

const (
	// MaxInterval is the longest that a total looks back for.
	MaxInterval = 24 * time.Hour
	// MaxNameBytes bounds a channel's name and the ids of its meters together, so that its declaration fits one entry.
	MaxNameBytes = 256
)

// Channel says what the series of one name hold.
type Channel struct {
	Name string `json:"name"`
	// FirstMeter and LastMeter, if set, narrow it to the ids from one to the other. For those it
	// takes the place of the declaration that has none. No two spans of a channel overlap.
	FirstMeter string `json:"first,omitzero"`
	LastMeter  string `json:"last,omitzero"`

	Kind Kind `json:"kind,omitzero"`
	// Top is the value at which a Register or a Net reads zero again: 100000 for five digits. Zero means that it is not known.
	Top float64 `json:"top,omitzero"`
	// Reset is needed for a Counter.
	Reset Reset `json:"reset,omitzero"`
	// Interval, if set, is the usual time between readings. A load holds for up to two and a half.
	Interval time.Duration `json:"interval,omitzero"`
	// MaxRate, if set, is the most that any but a Load can move in an hour.
	MaxRate float64 `json:"rate,omitzero"`
	// Valid, if set, has the values that are readings. Totals and increases take any other as a missed one.
	Valid ValueRange `json:"valid,omitzero" since:"6"`
}

// ValueRange is the values from Low through High, which are finite. The zero value is not set.
type ValueRange struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
}

// ErrRange refuses a ValueRange.
var ErrRange = errors.New("the valid values run from one finite number to a greater one")

// Has is false for NaN.
func (r ValueRange) Has(value float64) bool { return r.Low <= value && value <= r.High }

// Finite returns the ValueRange of all finite values.
func Finite() ValueRange { return ValueRange{-math.MaxFloat64, math.MaxFloat64} }

// Reset says when a counter returns to zero: Offset after the start of each period, by the clock of Zone.
// The periods are those of a summary's buckets, so one of Every and Months is set.
type Reset struct {
	Every  time.Duration `json:"every,omitzero"`
	Months int           `json:"months,omitzero"`
	Offset time.Duration `json:"offset,omitzero"`
	// Zone is a name such as Europe/Berlin, or an offset such as +01:00. Empty means UTC.
	Zone string `json:"zone,omitzero"`
}

// Subject says in words which series the declaration is of.
func (c Channel) Subject() string {
	if c.FirstMeter == "" {
		return fmt.Sprintf("channel %q", c.Name)
	}
	return fmt.Sprintf("channel %q of meters %q to %q", c.Name, c.FirstMeter, c.LastMeter)
}

// Withdrawal returns the change that ends the declaration.
func (c Channel) Withdrawal() Change {
	return Change{Channel: &Channel{Name: c.Name, FirstMeter: c.FirstMeter, LastMeter: c.LastMeter}}
}

func compareChannels(a, b Channel) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), keys.CompareIDs(a.FirstMeter, b.FirstMeter), keys.CompareIDs(a.LastMeter, b.LastMeter))
}

func (c Channel) overlaps(other Channel) bool {
	return c.Name == other.Name && keys.CompareIDs(c.FirstMeter, other.LastMeter) <= 0 && keys.CompareIDs(other.FirstMeter, c.LastMeter) <= 0
}

func (c Channel) liesWithin(other Channel) bool {
	return c.Name == other.Name && keys.CompareIDs(other.FirstMeter, c.FirstMeter) <= 0 && keys.CompareIDs(c.LastMeter, other.LastMeter) <= 0
}

// Check says what is wrong with a declaration.
func (c Channel) Check() error {
	if err := c.checkNames(); err != nil {
		return err
	}
	isSize := func(v float64) bool { return v >= 0 && !math.IsInf(v, 0) }
	switch {
	case !slices.Contains(Kinds, c.Kind):
		return fmt.Errorf("a channel is a load, register, counter or net, and not %.32q", c.Kind)
	case !isSize(c.Top) || !isSize(c.MaxRate):
		return errors.New("a top and a greatest rate are positive numbers")
	case c.Top != 0 && c.Kind != Register && c.Kind != Net:
		return fmt.Errorf("a %s has no top", c.Kind)
	case c.MaxRate != 0 && c.Kind == Load:
		return errors.New("a load has no greatest rate")
	case c.Valid != ValueRange{} && !(c.Valid.Low < c.Valid.High && Finite().Has(c.Valid.Low) && Finite().Has(c.Valid.High)):
		return ErrRange
	case c.Interval < 0 || c.Interval > MaxInterval:
		return errors.New("an interval is at most a day")
	case c.Kind == Counter:
		return c.Reset.check()
	case c.Reset != Reset{}:
		return errors.New("only a counter has a reset and a time zone")
	}
	return nil
}

func (c Channel) checkNames() error {
	if n := len(c.Name) + len(c.FirstMeter) + len(c.LastMeter); n > MaxNameBytes {
		return fmt.Errorf("the channel's name and its meters' ids take %d bytes; the limit is %d", n, MaxNameBytes)
	}
	err := cmp.Or(keys.CheckName("channel", c.Name, keys.MaxChannelLength),
		keys.CheckName("meter", c.FirstMeter, keys.MaxIDLength), keys.CheckName("meter", c.LastMeter, keys.MaxIDLength))
	switch {
	case err != nil:
		return err
	case c.Name == "":
		return errors.New("the channel has no name")
	case (c.FirstMeter == "") != (c.LastMeter == ""):
		return errors.New("a span of meters needs both a first and a last")
	case keys.CompareIDs(c.FirstMeter, c.LastMeter) > 0:
		return fmt.Errorf("meter %q sorts after %q, so the span is empty", c.FirstMeter, c.LastMeter)
	}
	return nil
}

func (r Reset) check() error {
	const day = 24 * time.Hour
	switch {
	case r.Every < 0 || r.Months < 0 || (r.Every == 0) == (r.Months == 0):
		return errors.New("a counter needs the period of its resets, such as 1d, 1w or 1mo")
	case r.Every%time.Minute != 0 || r.Every > 366*day || r.Months > 12:
		return errors.New("the period of a reset is whole minutes, and at most a year")
	case r.Offset < 0 || r.Offset%time.Second != 0 || r.Offset >= r.Every+min(time.Duration(r.Months), 1)*28*day:
		return errors.New("the offset of a reset is whole seconds, and less than its period, or than 28 days for months")
	case r.Zone == "Local":
		return errors.New(`"Local" is another zone on each machine; name the one that the counters follow`)
	}
	_, err := LoadZone(r.Zone)
	return err
}

// LoadZone reads a name such as Europe/Berlin, or a fixed offset such as +01:00.
func LoadZone(text string) (*time.Location, error) {
	if t, err := time.Parse("-07:00", text); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(text, offset), nil
	}
	zone, err := time.LoadLocation(text)
	if err != nil {
		return nil, fmt.Errorf("%.64q is not a time zone such as Europe/Berlin, UTC or +01:00", text)
	}
	return zone, nil
}
