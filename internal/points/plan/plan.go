// Package plan says what a query asks for: select, filter, bucket, group and top.
// HTTP, the command line, the Go client and SQL all make plans, and package query runs them.
package plan

import (
	"time"

	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
)

// Plan is a query. Its steps apply in the order of its fields, and only Select is needed.
//
// Every step gives rows: a series' names, a time and some figures. Figures compare as in
// PostgreSQL, so a NaN equals itself and is above all else. Only a source by itself, and a Top, promise an order.
type Plan struct {
	Select Select
	Source Source
	// Windowed has Latest read nothing from before From. It takes no further step.
	Windowed bool
	// Bucket is for Summaries, Loads and Increases, and Per for the last two.
	Bucket Bucket
	Per    Per
	// Where keeps the readings of the meters and times at which their attributes meet it. Unless meters are added up, rows then come by meter.
	// By gives a total for each set of values of some attributes. Neither goes with a further step.
	Where attribute.Where
	By    []string
	// RefusesPatterns is as in an attribute.Selection.
	RefusesPatterns bool
	// Filter keeps some of the rows of Readings or Latest, by their value.
	Filter Values
	// Each of Groups reduces the rows of the step before.
	Groups []Group
	Top    Top
	// Enough, unless zero, lets the answer end anywhere after so many rows. It may then need fewer ranges.
	Enough int
	// NamesShared has the answer tell which meters are on several of the selected feeders. It is for Readings and Latest.
	NamesShared bool
	// Unsettled has a listing wait for no unfinished write. It may then have a meter that is getting its feeder under the empty one too.
	Unsettled bool
	// Strict makes it an error if the steps overflow or underflow, as in SQL.
	Strict bool
	// MaxBytes bounds the groups and rows that the caller holds at once. Zero means DefaultMaxBytes.
	MaxBytes int
}

// HasAttributes reports whether it goes by any.
func (p *Plan) HasAttributes() bool { return len(p.Where)+len(p.By) > 0 }

// HasSteps reports whether any follows the source.
func (p *Plan) HasSteps() bool { return p.Filter.Only || len(p.Groups) > 0 || p.Top.K != 0 }

// Source says what rows are made of the selected points.
type Source uint8

// The sources.
const (
	// Readings has a row for each point, whose one figure is its value.
	Readings Source = iota
	// Latest has each series' last reading before To, whatever From is unless the plan is Windowed.
	Latest
	// Summaries has a row for each series and bucket, with the figures from FigureCount on.
	Summaries
	// Loads and Increases have the same figures, for each channel and bucket of what Per says.
	Loads
	Increases
	// FeederNames, MeterNames and ChannelNames have names alone, and take no further step.
	FeederNames
	MeterNames
	ChannelNames
)

// The figures of Summaries, Loads and Increases.
const (
	FigureCount = iota
	FigureMin
	FigureMax
	FigureSum
	FigureFirst
	FigureLast
	FigureHeld
	FigureEstimated
	// FigureCovered is Null where digest.Load.Covered is not known. Since version 6.
	FigureCovered
	bucketFigures
)

// Figures returns how many each of the source's rows has.
func (s Source) Figures() int {
	switch {
	case s <= Latest:
		return 1
	case s <= Increases:
		return bucketFigures
	}
	return 0
}

// Per says which series of a channel are added up.
type Per uint8

// A total is of the whole selection, of each feeder or of each meter.
const (
	PerSelection Per = iota
	PerFeeder
	PerMeter
)

// Bucket cuts time. One of Every and Months is set, or in a Group neither.
type Bucket struct {
	// Every is whole seconds, on the clock of Zone, where nil means UTC. Multiples of 24 hours
	// are calendar days, and multiples of a week begin on Monday.
	Every  time.Duration
	Months int
	Zone   *time.Location
	// Fixed, in a Group, has buckets of exactly Every, which may be any length. One of them begins at Origin.
	Fixed  bool
	Origin int64
}

// Keys is a set of the three names of a series.
type Keys uint8

// The names.
const (
	Feeder Keys = 1 << iota
	Meter
	Channel
	Series = Feeder | Meter | Channel
)

// Of returns a series with only those names.
func (k Keys) Of(series keys.Series) keys.Series {
	if k&Feeder == 0 {
		series.Feeder = ""
	}
	if k&Meter == 0 {
		series.Meter = ""
	}
	if k&Channel == 0 {
		series.Channel = ""
	}
	return series
}

// Group gives one row for all that have the same names By and the same Bucket. It has the bucket's
// start as its time, or zero, and a figure for each measure. No group is empty.
type Group struct {
	By     Keys
	Bucket Bucket
	// Bands, if set, lets the buckets of one band be one group. They may also stay apart, so only the last step can have any. See Band.
	Bands    Bands
	Measures []Measure
	// Having keeps some of the groups, by those figures.
	Having Condition
}

// Measure reduces the rows of a group to one figure. Nulls are left out. If no row is left, a count is 0 and any other is Null.
type Measure struct {
	Op Op
	// Of is computed from each row. Empty means its first figure, such as a reading's value.
	Of Expr
	// Where leaves out some rows, by Of.
	Where Values
	// Fraction is a percentile's, from 0 to 1.
	Fraction float64
}

// Op is how a measure reduces figures.
type Op uint8

// The operations. The percentiles are exact, and are PostgreSQL's. The last bits of a Sum or Mean depend on how points are stored.
const (
	Count Op = iota + 1
	Min
	Max
	Sum
	Mean
	// Earliest and Newest are of the rows' times, in whole microseconds since 1970.
	Earliest
	Newest
	PercentileDisc
	PercentileCont
	// First is the figure at Earliest, and the least of any that tie. Since version 6.
	First
	// Last is that at Newest. Since version 6.
	Last
	// TimeOfMin is the Earliest of the rows that have that figure. Since version 6.
	TimeOfMin
	// TimeOfMax is its like. Since version 6.
	TimeOfMax
	// Squares is the sum of the squared distances from the Mean. Its last bits too depend on how points are stored. Since version 6.
	Squares
)

// Top keeps the K rows that are greatest By something, and gives them in that order. Zero keeps all.
type Top struct {
	K int
	// By is computed from each row. Empty means its first figure.
	By Expr
	// Least ranks from below. Nulls come last either way, unless NullsFirst is set.
	Least, NullsFirst bool
	// Ties adds the rows that rank equal with the last. Otherwise the first in key order win.
	Ties bool
}
