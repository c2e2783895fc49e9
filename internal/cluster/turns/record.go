// Package turns is a range's part in giving one reading one value.
//
// A meter's feeders are joined if a reading on one is the same reading on another. Of joined feeders, at most one has
// the turn to write each of the meter's times. A writer takes it by having the others yield. A write at a time that the meter may have
// elsewhere leaves a debt, which the range's leader pays by dropping the copy on the empty feeder, and setting the value
// of any other. Until then the write is not acknowledged, and no yield, delete or scan that could tell is answered.
//
// journal/one-reading-one-value.md argues why that is safe, and experiments/turns checks it.
package turns

import (
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Record Rule Row Debt Owed Change Payment Outcome Survey Room Disputes Review Times Stay
//msgp:replace whereabouts.Stamp with:uint64
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:4194304

// Record is what a range replicates. It never changes: each method that would, returns another.
type Record struct {
	Rule Rule
	// Rows ascend, and do not overlap. A meter with no joined feeder needs none.
	Rows []Row
	// Debts are in the order of the log.
	Debts []Debt
	// Unsurveyed is the part of the empty feeder that may hold replaced copies for which no range owes. It cannot be read.
	// Resurveyed is the latest entry that added to it.
	Unsurveyed keys.Span
	Resurveyed whereabouts.Stamp
	// Upgraded means that the range is an earlier release's, and has yet to see the whole empty feeder surveyed.
	// It removes no point until then, since that might uncover a copy.
	Upgraded bool
	// Deleted is the latest delete on the empty feeder.
	Deleted whereabouts.Stamp
	// Forgetful means that an accepted loss may have taken rows, and that no survey has been ordered since.
	Forgetful bool
	// Room bounds the rows. It is set by the entry that begins version 5. Until then rows are merged and read as version 4 did it.
	Room format.Field[format.V5, Room]
	// Disputes is read through Disputed.
	Disputes format.Field[format.V5, Disputes]
	// UnsurveyedTimes is read through TimesToSurvey.
	UnsurveyedTimes format.Field[format.V5, Times]
	// Comparing means that the last survey to be ordered is that of version 5's entry. Nothing reads it now, but old entries must replay to the same bytes.
	Comparing format.Field[format.V5, Flag]
	// ChangedBy is the last rule that changed the ids, unless that was before version 5.
	ChangedBy format.Field[format.V5, Rule]
	// AmendsBefore is the entry that announced the end of unique ids. Only earlier debts are paid to named feeders.
	AmendsBefore format.Field[format.V7, Index]
}

// Index is a place in the log, as the value of a format.Field.
type Index uint64

// Flag is the value of a format.Field that need only be set.
type Flag bool

// Times are those with From <= t < To.
type Times struct{ From, To int64 }

// Room is the bytes that rows may take. They are part of every snapshot of the range.
type Room struct {
	Rows int
	// Those that await a payment, and the latest yields, may take so much more.
	Unpaid, Yields int
}

// Rule is one version of what is declared of the ids.
type Rule struct {
	Version int64
	IDs     declared.IDs
	// Everywhere says that all ranges take turns by it.
	Everywhere bool
	// Compares has a range that leaves ids per feeder dispute a copy with another value, and not drop it.
	// It may have been written after the admin looked for such copies, and be the later value.
	Compares format.Field[format.V7, Flag]
	// Announced says that the rule is yet to come. A range with unique ids then pays what it owes by those, while all others still take that.
	Announced format.Field[format.V7, Flag]
}

// LastToHear picks the range that is told of a rule's end after all others: the directory's first.
var LastToHear = keys.Span{Start: keys.Space(keys.SpaceDirectory).Start, End: keys.Space(keys.SpaceDirectory).Start.Next()}

// Row is about the pairs of a feeder and a meter whose keys lie from Start up to End.
// It begins as one pair's. Each field errs on the safe side, so rows can be merged when there are too many.
// A merged row also covers pairs that never had one. So it may add to a pair's duties, but never spares it any.
type Row struct {
	Start, End string
	// Yielded means that another feeder may have the turn for the latest times, and unless Stay is set for all. Turn is the latest entry that took or yielded it.
	Yielded bool
	Turn    whereabouts.Stamp
	// From is a time from which no joined feeder has a reading.
	From int64
	// Moved is the latest entry that may have left a reading on other feeders, or with another value there, than a query has seen.
	// All such readings are from before MovedBefore.
	Moved       whereabouts.Stamp
	MovedBefore int64
	// Stay means nothing for the empty feeder, which has the turn for all times or for none.
	Stay format.Field[format.V6, Stay]
}

// Stay is the times for which a pair has the turn. Its row's From then speaks only of those.
type Stay struct {
	Times Times
	// No joined feeder has a reading in the part of Gap that lies in Times.
	Gap Times
	// Narrowed is the latest merge that took times from a turn which did not have them all.
	Narrowed whereabouts.Stamp
}

// Onsets has, for each pair of a list, the time from which its turn changes hands.
type Onsets []int64

// Debt is the readings of one write that joined feeders may hold too.
type Debt struct {
	// Index is that of the entry, which several may share.
	Index  uint64
	Series []Owed
}

// Owed is some ascending times of a series.
type Owed struct {
	Series string
	Times  []int64
}

// Change is a log entry's change to a record. It is of one kind.
type Change struct {
	// Yield has ascending spans, each within one pair.
	Yield []keys.Span
	Rule  *Rule
	// Resurvey has the range's part of the empty feeder surveyed again.
	Resurvey bool
	Paid     *Payment
	Surveyed *Survey
	// Dispute adds to the disputed keys, and has those of the empty feeder surveyed.
	Dispute format.Field[format.V5, Disputes]
	// Onsets may go with Yield.
	Onsets format.Field[format.V6, Onsets]
}

// Payment ends the debts of some entries.
type Payment struct {
	Began whereabouts.Stamp
	Debts []uint64
	// Outcomes ascend.
	Outcomes []Outcome
}

// Outcome is what a payer has learnt of a pair's joined feeders.
type Outcome struct {
	Pair string
	From int64
	// Rivalled says that one of them is named. A query may have read the readings there, even if they have been deleted since.
	Rivalled bool
	// Gap is some times before From at which they have no reading.
	Gap format.Field[format.V6, Times]
}

// Survey says that the keys before Until hold no replaced copy, and that their joined feeders have rows.
type Survey struct {
	Began whereabouts.Stamp
	Until keys.Key
	// Doubted covers the meters whose replacements may be among what an accepted loss took. At version 4 it covers disputes too.
	Doubted keys.Span
	// Everywhere says that no range has any keys left to survey.
	Everywhere bool
	Review     format.Field[format.V5, Review]
}

// Disputes are ascending spans, in which a reading may have one value on the empty feeder and another on a named one. Either may be the newer.
type Disputes struct {
	Spans []keys.Span
	// Added is the latest entry that added to those of a Record.
	Added whereabouts.Stamp
}

// Review says which of the disputed keys in a span still have two values.
type Review struct {
	Span  keys.Span
	Still Disputes
}

// OfEarlierRelease returns the record of a range that was stored without one.
func OfEarlierRelease(span keys.Span) *Record {
	return &Record{Unsurveyed: span.Intersect(keys.EmptyFeeder), Upgraded: span.Overlaps(keys.NamedFeeders)}
}

// Joined reports whether a meter's reading on one feeder is the same reading on another.
func Joined(ids declared.IDs, a, b string) bool {
	return a != b && (ids == declared.IDsUnique || ids == declared.IDsUndeclared && (a == "" || b == ""))
}

// PairOf returns the start of a series' key, which names its feeder and meter.
func PairOf[T keys.Text](series T) T {
	_, _, channel, _ := keys.Cut(series)
	return series[:len(series)-len(channel)]
}

// Unnamed reports whether a series of points, or its pair, is on the empty feeder.
func Unnamed[T keys.Text](series T) bool { return string(series) < keys.EmptyFeeder.End.Series }

func (r *Record) edit() *Record { return new(*r) }

// After returns the record after the entry at a stamp, in a range with the given span.
func (r *Record) After(at whereabouts.Stamp, span keys.Span, c *Change) *Record {
	switch {
	case c.Rule != nil:
		return r.following(at, span, *c.Rule)
	case !c.Dispute.IsZero():
		disputes, _ := c.Dispute.Get()
		return r.Disputing(at, keys.Spans(disputes.Spans).Within(span))
	case c.Resurvey:
		next := r.Resurveying(at, keys.All(span)).edit()
		next.Forgetful = false
		return next
	case c.Paid != nil:
		return r.paying(at, c.Paid)
	case c.Surveyed != nil:
		return r.surveying(c.Surveyed)
	}
	return r.yielding(at, c.Yield, c.Onsets)
}

func (r *Record) following(at whereabouts.Stamp, span keys.Span, rule Rule) *Record {
	if rule.Version < r.Rule.Version || rule.Version == r.Rule.Version && !rule.Everywhere {
		return r
	}
	next := r.edit()
	if rule.Version > r.Rule.Version {
		next.AmendsBefore = format.Field[format.V7, Index]{}
	}
	if next.Rule = rule; rule.IDs == declared.IDsPerFeeder {
		next.Rows, next.Unsurveyed = nil, keys.Span{}
		next.setDisputed(nil)
	} else if r.Rule.IDs == declared.IDsPerFeeder {
		if rule.Compares.IsZero() {
			return next.Resurveying(at, keys.All(span))
		}
		return next.Disputing(at, keys.Spans{span}.Within(keys.EmptyFeeder))
	}
	return next
}

// Resurveying is for points that may have been written out of turn.
func (r *Record) Resurveying(at whereabouts.Stamp, points keys.Selection) *Record {
	span := points.Span.Intersect(keys.EmptyFeeder)
	if span.Empty() || r.Rule.IDs == declared.IDsPerFeeder {
		return r
	}
	next := r.edit()
	next.Comparing = format.Field[format.V5, Flag]{}
	next.addUnsurveyed(span, Times{points.From, points.To})
	next.Resurveyed, next.Rows = at, slices.Clone(r.Rows)
	rows := next.rowsIn(span)
	for i := range rows {
		rows[i].yieldAll(at)
	}
	return next
}

func (r *Record) surveying(s *Survey) *Record {
	next := r.edit()
	if next.Upgraded = r.Upgraded && !s.Everywhere; s.Began >= r.Resurveyed {
		next.Unsurveyed = r.Unsurveyed.Intersect(keys.Span{Start: s.Until, End: keys.Everything.End})
		if review, isSet := s.Review.Get(); isSet {
			next.review(review, s.Began)
		}
	}
	return next
}

// Half returns the record of one half of a split. Both keep every debt, and each pays its own part.
func (r *Record) Half(span keys.Span) *Record {
	half := r.edit()
	half.Rows, half.Unsurveyed = slices.Clone(r.rowsIn(span)), r.Unsurveyed.Intersect(span)
	half.setDisputed(r.Disputed().Within(span))
	return half
}
