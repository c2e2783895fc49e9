// Package digest is what a keeper sends in place of blocks when a scan asks for
// less than the points: summaries by bucket, totals over meters, or names alone.
// Keepers and clients share it, so both cut time and add up in the same way.
package digest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Spec Window Buckets Shift Outages SeriesSet Rule Exchanges Steps Bound Flanks Labels Uses Use Stray
//msgp:replace declared.Kind with:string
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:65536

// Kind says what a scan's points are reduced to.
type Kind uint8

// The kinds.
const (
	// Summaries gives a row for each series and bucket.
	Summaries Kind = iota + 1
	// Totals gives a Load for each channel and bucket. A series that a frame covers only in part comes as a Part.
	Totals
	// Feeders, Meters and Channels give the key of one series for each name.
	Feeders
	Meters
	Channels
	// Latest gives the last reading of each series.
	Latest
	// Entries gives the keys of the directory entries of Meters.
	Entries
	// Courses gives the Course of each series of Meters.
	Courses
	// Fringes gives the Edges of each series that a frame cuts, or that may not fit the margins of the Window. With the Group EachFeeder it gives those of all, and EachMeter is for Sequels.
	Fringes
	// ExchangePoints gives a row for each point that stores an exchange, and for the last of each run of attributes. No other kind sees those.
	ExchangePoints
	// SharedEntries gives the keys of the directory entries of all meters that have several, and of a few others.
	SharedEntries
	// Stepped gives nothing but what Steps make of the readings.
	Stepped
	// Probed gives a row for each point within Probes.
	Probed
	// Ends is what an increase needs to know first. It gives the first and last time of each series that may be among the Outages of the Window,
	// and all that ExchangePoints does. It also gives the key of a series of each of Meters, or with the Group EachMeter of every meter.
	Ends
	// Stays gives each series' blocks, as far as the flanks of the Window, which for an Increase are a register's. Since version 6.
	Stays
	// Lone gives a row for each reading that may stand alone, in the Window or last before it. Unless Listed, one row names a series that may have any.
	// It passes over a series with no declared interval, unless IDs are unique. Since version 7.
	Lone
)

var kindNames = [...]string{
	"stored blocks", "summaries", "totals", "feeders' names", "meters' names", "channels' names", "latest readings", "directory entries",
	"registers' courses", "series' edges", "exchanges", "meters on several feeders", "the plan's steps", "probed points", "registers' ends and exchanges",
	"moved meters' stays", "readings that stand alone",
}

func (k Kind) String() string { return kindNames[k] }

// KindOf is zero for no spec, which asks for stored blocks.
func KindOf(spec *Spec) Kind {
	if spec == nil {
		return 0
	}
	return spec.Kind
}

// Lists reports whether the kind gives names alone.
func (k Kind) Lists() bool { return Feeders <= k && k <= Channels }

// Buckets reports whether the kind cuts time into buckets.
func (k Kind) Buckets() bool { return k <= Totals }

// Spec is the digest that a scan asks for.
type Spec struct {
	Kind    Kind
	Buckets Buckets
	// Steps goes with Stepped, and may with Latest or the Totals of EachMeter.
	Steps *Steps
	// The rest is for Totals, whose scan selects the Margins.
	Window Window
	Group  Group
	// Increase adds up the growth of registers, in place of loads.
	Increase bool
	// Absences says that the meters may have been on other feeders, so that a step over a silence is in doubt. A query clears it for those that it has looked into.
	Absences bool
	// Meters ascend. For Entries each is the start of a meter's keys in the directory, or one entry, and otherwise the start under a feeder.
	Meters []string
	// Listed has a total leave out all but Meters.
	Listed bool
	// Aside ascend as Meters do, and are left out of a total. The caller may add them itself, so no group that they lie in is whole.
	Aside   []string
	Outages Outages
	// Forgotten are those of Meters whose steps another feeder may have been given too. All their figures are estimates.
	Forgotten []string
	// IDs is as declared. Unsure says that declarations may be missing, so that every figure is an estimate.
	IDs    declared.IDs
	Unsure bool
	// Rules ascend as the declarations of channels do. Resets has the periods of their counters.
	Rules     []Rule
	Resets    []Buckets
	Exchanges Exchanges
	// Probes ascend, and each lies within one series.
	Probes []keys.Span
	// Extras is ignored. It keeps the positions of the later fields.
	Extras format.Field[format.V5, Understood]
	// Coverage asks for Load.Covered. It is set once for a whole query, or some loads would have it and others not.
	Coverage format.Field[format.V6, Understood]
	// Valid makes NaN of any value that is declared to be no reading. It goes with each kind that judges readings.
	Valid format.Field[format.V6, Bounds]
	// Present is for an increase and its Ends, which then also gives the series that are thin.
	Present format.Field[format.V6, Time]
	// Labels has a total leave out all other meters, and add up those of each label by themselves.
	Labels format.Field[format.V6, Labels]
	// Lapses has a total cut the holds that run out. Keepers of version 6 cannot, and a figure must not depend on which one is asked.
	Lapses format.Field[format.V7, Understood]
	// Falls has an increase mark the zeros of a register that has been in use, and its Ends give each series' Trend.
	Falls format.Field[format.V7, Understood]
	// AboveZero has Fringes take no other values for readings.
	AboveZero format.Field[format.V7, Understood]
	// Uses has an increase mark the zeros of registers that were in use on feeders which it does not add up with theirs.
	Uses format.Field[format.V7, Uses]
	// FirstTwo lets Entries leave out the others of a meter. They show whether it has several, and whether one is the empty feeder's.
	FirstTwo format.Field[format.V7, Understood]
	// Strays is for a total of loads.
	Strays format.Field[format.V7, Strays]
}

// Strays ascend by series and time.
type Strays []Stray

// Stray is an estimator.Stray of some series.
type Stray struct {
	Series string
	Time   int64
	Sure   bool
}

// Uses says when some series' meters read above zero on other feeders.
type Uses struct {
	// List ascends by series and time.
	List []Use
	// All says that they were too many to list, so that any series may have.
	All bool
}

// Use is one such time.
type Use struct {
	Series string
	Time   int64
}

// Labels gives some meters a number each.
type Labels struct {
	// Meters ascend, and each is the start of a meter's keys under a feeder.
	Meters  []string
	Numbers []uint32
	// LeftOutFrom, if set, is the first that did not fit the call. From there on, keepers leave the adding up to the client.
	LeftOutFrom string
}

// Time is nanoseconds since 1970, as the value of a format.Field.
type Time int64

// Understood is the value of a format.Field that need only be set.
type Understood bool

// Steps is the rest of a plan, which keepers take as far as one frame allows. Package plan makes and reads it.
type Steps struct {
	Plan []byte
	// Shared has the starts of the keys of those meters that may be on several of the feeders that are read. It is always right to name more.
	Shared SeriesSet
}

// Rule is a declared.Channel as it travels.
type Rule struct {
	// First and Last are encoded ids, or both empty.
	Channel, First, Last string
	Kind                 declared.Kind
	Top, MaxRate         float64
	Interval             uint64
	// Reset is a counter's place in Resets.
	Reset int
}

// Bounds ascend as Rules do. They have every declaration of each channel that has any bound.
type Bounds []Bound

// Bound is the declared.Channel.Valid of the series that a Rule would name.
type Bound struct {
	Channel, First, Last string
	Low, High            float64
}

// Exchanges are those within the margins of an increase.
type Exchanges struct {
	// List ascends by series and time.
	List []estimator.Exchange
	// LeftOutFrom, if set, is the first series whose exchanges did not all fit the call. From there on, keepers leave the adding up to the client.
	LeftOutFrom string
}

// Outages names the series of an increase whose meters may have a step in the window that reaches beyond what is read.
type Outages struct {
	// The step leads to the first reading within the margins, or on from the last.
	Before, After SeriesSet
	// Around has series with no feeder, where the step is a named feeder's and so takes in theirs.
	Around SeriesSet
	// Begun and Ended have the series that were found to have no such step, on the sides that were sought.
	// Any other that begins or ends in the window has changed since, or did not fit.
	Begun, Ended              SeriesSet
	SoughtBefore, SoughtAfter bool
	// Ahead has series with a reading that is dated after the present. It ends an outage only if the clocks are slow.
	Ahead SeriesSet
}

// SeriesSet is all series, or those of some ascending keys.
type SeriesSet struct {
	All  bool
	Keys []string
}

// Picks reports whether the digest leaves out all but Meters.
func (s *Spec) Picks() bool { return s.Kind == Entries || s.Kind == Courses || s.Listed }

// Group says which series of a channel are added up.
type Group uint8

// The groups.
const (
	AllTogether Group = iota
	EachFeeder
	EachMeter
)

// Of returns the names that tell a series' total from the others.
func (g Group) Of(series keys.Series) keys.Series {
	if g < EachMeter {
		series.Meter = ""
	}
	if g < EachFeeder {
		series.Feeder = ""
	}
	return series
}

// ClockSlack is how far apart sound clocks may seem, with all that a caller allows for its timers.
const ClockSlack = int64(3 * time.Second)

// Window is the times From <= t < To that a total describes.
type Window struct {
	From, To int64
	// Now ends the bucket that it lies in, and the hold of every reading before it.
	Now int64
}

// Flanks narrows a scan of blocks. Of each series it needs the times From <= t < To, and so many finite Readings on each side of those.
// So a fast series costs no more than a slow one, however far the scan must look. It is always right to give more.
type Flanks struct {
	From, To int64
	Readings int
	// Valid is as in a Spec.
	Valid Bounds
}

// Buckets cuts time by a local clock. One of Seconds and Months is set.
type Buckets struct {
	Seconds, Months int64
	// Zone ascends, and its first offset holds from the beginning of time. It
	// travels with the request because two machines' zone files may differ.
	Zone []Shift
	// A plan's groups may have others in place of those: buckets of Width nanoseconds, one of which begins at Origin, or a single Endless one.
	Width, Origin int64
	Endless       bool
}

// Shift sets the local clock to Offset seconds ahead of UTC, from the Unix second At on.
type Shift struct {
	At, Offset int64
}

const (
	day       = 24 * 60 * 60
	maxMonths = 1200
	// maxSeconds is a century as well. It keeps sums of seconds far from overflow.
	maxSeconds = 36525 * day
	maxOffset  = 2 * day
)

// Check reports what a keeper cannot do with a spec.
func (s *Spec) Check() error {
	labels, _ := s.Labels.Get()
	if err := cmp.Or(s.checkRules(), s.checkProbes(), labels.check()); err != nil {
		return err
	}
	switch {
	case s.Kind < Summaries || s.Kind > Lone:
		return fmt.Errorf("digest kind %d is unknown: the client may be newer than this node", s.Kind)
	case slices.ContainsFunc(s.Meters, func(meter string) bool { return !s.Kind.isStartOfMeter(meter) }):
		return errors.New("a meter to look up is malformed")
	case s.Steps != nil && !s.takesSteps(), s.Steps == nil && s.Kind == Stepped:
		return errors.New("the steps do not go with the kind")
	case s.Window.From > s.Window.To:
		return errors.New("the window ends before it begins")
	case !s.Kind.Buckets():
		return nil
	case s.Group > EachMeter:
		return fmt.Errorf("group %d is unknown", s.Group)
	}
	return s.Buckets.check()
}

func (b *Buckets) check() error { return b.checkBehind(0) }

// CheckAny reports what is wrong with the buckets of a plan's group.
func (b *Buckets) CheckAny() error {
	if (b.Width > 0 || b.Endless) && b.Seconds == 0 && b.Months == 0 {
		return nil
	}
	return b.check()
}

// checkBehind lets the clock be up to so many seconds behind that of any zone.
func (b *Buckets) checkBehind(behind int64) error {
	switch {
	case b.Width != 0 || b.Endless || min(b.Seconds, b.Months) != 0 || max(b.Seconds, b.Months) == 0:
		return errors.New("a bucket needs one positive length, either a time or a number of months")
	case b.Seconds > maxSeconds || b.Months > maxMonths:
		return errors.New("a bucket can be at most 100 years long")
	case len(b.Zone) == 0:
		return errors.New("the time zone is missing")
	}
	for i, shift := range b.Zone {
		if shift.Offset < -maxOffset-behind || shift.Offset > maxOffset {
			return errors.New("the time zone is more than two days from UTC")
		}
		if shift.At < -farSeconds || shift.At > farSeconds || i > 0 && shift.At <= b.Zone[i-1].At {
			return errors.New("the time zone's changes are out of order")
		}
	}
	return nil
}

// NewBuckets returns buckets that are right for the nanoseconds from <= t < to.
func NewBuckets(every time.Duration, months int, zone *time.Location, from, to int64) (Buckets, error) {
	b := Buckets{Seconds: int64(every / time.Second), Months: int64(months), Zone: []Shift{{}}}
	if every%time.Second != 0 {
		return b, fmt.Errorf("a bucket must be a whole number of seconds, not %s", every)
	}
	if err := b.check(); err != nil {
		return b, err
	}
	margin := b.Seconds + b.Months*31*day + 2*maxOffset
	b.Zone = shifts(zone, from/1e9-margin, to/1e9+margin)
	return b, b.check()
}

func shifts(zone *time.Location, from, to int64) (list []Shift) {
	for at := from; len(list) == 0 || at < to; {
		t := time.Unix(at, 0).In(zone)
		if _, offset := t.Zone(); len(list) == 0 || int64(offset) != list[len(list)-1].Offset {
			list = append(list, Shift{At: at, Offset: int64(offset)})
		}
		_, end := t.ZoneBounds()
		switch {
		case end.IsZero():
			return list
		case end.Unix() > at:
			at = end.Unix()
		default:
			at += day // ZoneBounds takes a leap year to end a day early
		}
	}
	return list
}
