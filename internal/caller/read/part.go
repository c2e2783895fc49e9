package read

import (
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Digested is a run of finished rows of one series, or of one channel's loads.
// In a listing it is one name, with neither.
type Digested struct {
	keys.Series
	// Attributes are the values of a total by those.
	Attributes []string
	Rows       []digest.Row
	Loads      []digest.Load
	// Edges are those of a part of the series, which may go on in the next run.
	Edges digest.Edges
	// Adjoins says that few points lie between it and the run before.
	Adjoins bool
	// Trend and Course are those of a part of the series too.
	Trend  digest.Trend
	Course digest.Course
}

// Part is a piece of a digest as it arrives. Unless it is loads, its series may go on in the parts next to it.
type Part struct {
	Digested
	Form    Form
	Stretch digest.Part
	Points  Columns
	// In an increase, Elsewhere says that the points are on a feeder that was not asked for, and Crowded that such feeders are too many to read.
	// Billed says that such a feeder's steps are in the answer already, and Forgotten that the part's own may be.
	Elsewhere, Crowded, Billed, Forgotten bool
}

// Form says what a Part holds.
type Form uint8

// The forms.
const (
	// KeptForm is a keeper's Rows, or in a total its Stretch.
	KeptForm Form = iota
	LoadsForm
	// PointsForm is the merged points of a meter that is on several feeders.
	PointsForm
)

// ErrTotalTooLarge ends a total that is past its limit.
var ErrTotalTooLarge = fmt.Errorf("%w: the total has more than %d rows; use longer buckets, a shorter window or fewer channels", route.ErrInvalid, digest.MaxRows)

// prepareDigest decides what is read for the query's digest.
func (q *Query) prepareDigest(request *Request) {
	q.byMeter = len(request.Meters) > 0
	switch kind := q.digest.Kind; {
	case kind.Lists() || kind == digest.Fringes || kind == digest.Ends || kind == digest.ExchangePoints || kind == digest.Lone:
		q.copies = everyName
	case request.EveryValue:
	case kind == digest.Totals || kind == digest.Summaries && q.byMeter:
		q.copies = everyFeeder
	default:
		q.copies = firstFeeder
	}
	if q.digest.Kind == digest.Latest {
		q.last = new(lastOfSeries)
	} else if !q.digest.Kind.Buckets() {
		q.record = new(Part)
	}
	if q.digest.Kind == digest.Totals {
		q.IDRule = scan.IDRule{IDs: q.digest.IDs, Brought: true}
		q.selection.From, q.selection.To = q.digest.Margins()
		if q.far = request.Far; q.far.All {
			q.selection.From, q.selection.To = q.digest.Horizon()
		}
		q.selection.From = max(q.selection.From, min(request.Deletions.ExchangesFrom(), q.selection.To-1))
		q.prepareFar()
	}
}

// cutForNames divides spans so that no call has too many of the meters that a total sets aside or labels, or that a listing is narrowed to.
func (q *Query) cutForNames(spans []keys.Span) []keys.Span {
	switch spec := q.digest; {
	case spec != nil && len(spec.Aside) > 0:
		return cutAmong(spans, spec.Aside)
	case digest.KindOf(spec) == digest.Totals && !spec.Labels.IsZero():
		labels, _ := spec.Labels.Get()
		return cutAmong(spans, labels.Meters)
	case digest.KindOf(spec) == digest.Meters && spec.Listed:
		return partsWith(spans, spec.Meters)
	}
	return spans
}

// NextPart takes the place of Next for summaries and totals, whose parts are still to be put together. Their points are valid until the next call.
func (q *Query) NextPart(out *Part) (given, ended bool) {
	if q.readable() && !q.partsEnded {
		state := q.nextPart(out)
		if given, q.partsEnded = q.settle(state), state == scan.Finished && q.Failure == nil; given {
			q.Tally.Points++
		}
	}
	return given, q.partsEnded
}

// Digested returns the current record of any other digest, whose rows are valid until Next.
func (q *Query) Digested() *Digested {
	if q.record == nil {
		return new(Digested)
	}
	return &q.record.Digested
}

// Spec returns the digest by which the parts are to be put together, with the ids that their frames declared.
func (q *Query) Spec() *digest.Spec {
	spec := *q.digest
	spec.IDs = q.IDRule.IDs
	return &spec
}

// HasUniqueIDs goes by the frames so far.
func (q *Query) HasUniqueIDs() bool { return q.IDRule.IDs == declared.IDsUnique }

// MayMove reports whether readings can have changed feeder, by the frames so far.
func (q *Query) MayMove() bool { return q.IDRule.MayMove() }

// Forgot reports whether an increase has had too many meters to keep all of their reads in step with each other.
func (q *Query) Forgot() bool { return q.forgot }

// FollowsMeters reports whether a digest's series goes on from one feeder to the next.
func (q *Query) FollowsMeters() bool { return q.byMeter && q.IDRule.Joins() }

// OnGiven takes digest.Lanes.NoteGiven of whoever adds up an increase.
func (q *Query) OnGiven(note func(first, last int64) bool) { q.noteGiven = note }

// nextRecord drops the repeats of a name that lies in several frames.
func (q *Query) nextRecord() scan.Progress {
	for kind, name := q.digest.Kind, &q.record.Series; ; {
		if state := q.nextPart(q.record); state != scan.Ready || !kind.Lists() {
			return state
		}
		if kind != digest.Channels {
			name.Channel = ""
		}
		if kind == digest.Feeders {
			name.Meter = ""
		}
		if !q.listed || *name != q.lastName {
			q.lastName, q.listed = *name, true
			return scan.Ready
		}
	}
}
