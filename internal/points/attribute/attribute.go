// Package attribute has meters' dated attributes, such as transformer and tariff: the rows that admins load,
// the entries that store them, and the periods that those amount to.
package attribute

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"meterline/internal/points/keys"
)

// The limits of a cluster's attributes.
const (
	MaxNames       = 100
	MaxValueLength = 256
)

var namePattern = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}$`)

// reserved are the other columns of the answers that have attributes.
var reserved = []string{
	"meter", "feeder", "valid_from", "valid_to", "channel", "time", "value", "count", "min", "max", "sum", "mean", "first", "last", "held", "estimated", "covered", "missing", "deleted",
}

// CheckNames reports why some names cannot be the columns of one table.
func CheckNames(names []string) error {
	if len(names) > MaxNames {
		return fmt.Errorf("%d attributes are named; the limit is %d", len(names), MaxNames)
	}
	for i, name := range names {
		switch {
		case !namePattern.MatchString(name):
			return fmt.Errorf("the attribute %.64q needs a name of up to 63 small letters, digits and underscores, with no digit first", name)
		case slices.Contains(reserved, name):
			return fmt.Errorf("an attribute cannot be named %q, as answers have such a column", name)
		case slices.Contains(names[:i], name):
			return fmt.Errorf("the attribute %q is named twice", name)
		}
	}
	return nil
}

func checkValue(value string) error {
	if strings.ContainsFunc(value, unicode.IsControl) {
		return fmt.Errorf("the value %.64q has a control character", value)
	}
	return keys.CheckName("a value", value, MaxValueLength)
}

// Row gives a meter some attributes from a time on. Each holds until a row with a later From has that attribute.
type Row struct {
	Meter string
	// Feeder keeps the row from the id's namesakes on other feeders. Empty means any feeder.
	Feeder string
	// From is a whole second. The zero time means since always.
	From time.Time
	// Values go with the names of the load. An empty one ends its attribute.
	Values []string
}

// Check takes the checked names of its values.
func (r *Row) Check(names []string) error {
	if len(r.Values) != len(names) {
		return fmt.Errorf("it has %d values for %d attributes", len(r.Values), len(names))
	}
	for i, value := range r.Values {
		if err := checkValue(value); err != nil {
			return fmt.Errorf("%s: %w", names[i], err)
		}
	}
	if year := r.From.Year(); !r.From.IsZero() && (year < 1700 || year > 2200 || r.From.Nanosecond() != 0) {
		return errors.New("valid_from must be a whole second, in the years 1700 to 2200")
	}
	return cmp.Or(keys.CheckMeter(r.Meter), keys.CheckName("feeder", r.Feeder, keys.MaxIDLength))
}

// Condition asks that an attribute has any of some values.
type Condition struct {
	Name   string
	Values []string
}

// Where is conditions that must all hold.
type Where []Condition

// MaxValues bounds those of one Where.
const MaxValues = 4096

// Check reports what is wrong with its text.
func (w Where) Check() (err error) {
	values := 0
	for _, c := range w {
		if values += len(c.Values); len(c.Values) == 0 || values > MaxValues {
			return fmt.Errorf("conditions on attributes take 1 to %d values", MaxValues)
		}
		for _, value := range c.Values {
			err = cmp.Or(err, checkValue(value))
		}
	}
	return cmp.Or(CheckNames(w.Names(nil)), err)
}

// Names returns some names, followed by its own others.
func (w Where) Names(first []string) []string {
	names := slices.Clip(first)
	for _, c := range w {
		if !slices.Contains(names, c.Name) {
			names = append(names, c.Name)
		}
	}
	return names
}

// Holds takes values that go with some names, among which are all of its own.
func (w Where) Holds(names, values []string) bool {
	return !slices.ContainsFunc(w, func(c Condition) bool { return !slices.Contains(c.Values, values[slices.Index(names, c.Name)]) })
}

// Selection picks the periods that meet the times From <= t < To.
type Selection struct {
	// Names are the attributes whose values are given.
	Names []string
	// Meters is empty for all.
	Meters   []string
	Where    Where
	From, To int64
	// WholeMeters has Where pick meters, of which all periods are given.
	WholeMeters bool
	// RefusesPatterns makes it an error if Where has a value that no meter has had, and that looks like a list or a pattern. SQL only compares text.
	RefusesPatterns bool
}

// Check reports what is wrong with its text.
func (s *Selection) Check() (err error) {
	for _, meter := range s.Meters {
		err = cmp.Or(err, keys.CheckMeter(meter))
	}
	return cmp.Or(err, CheckNames(s.Names), s.Where.Check())
}
