package route

import (
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Digested is a run of finished rows of one series, or of one channel's loads.
// In a listing it is one name, with neither.
type Digested struct {
	keys.Series
	Rows  []digest.Row
	Loads []digest.Load
	// Edges are those of a part of the series, which may go on in the next run.
	Edges digest.Edges
	// Adjoins says that few points lie between it and the run before.
	Adjoins bool
}

// part is a piece of a digest as it arrives. Unless it is loads, its series may go on in the parts next to it.
type part struct {
	Digested
	form    partForm
	stretch digest.Part
	points  Columns
	// In an increase, elsewhere says that the points are on a feeder that was not asked for, and crowded that such feeders are too many to read.
	// billed says that such a feeder's steps are in the answer already, and forgotten that the part's own may be.
	elsewhere, crowded, billed, forgotten bool
}

type partForm uint8

const (
	// keptForm is a keeper's Rows, or in a total its stretch.
	keptForm partForm = iota
	loadsForm
	// pointsForm is the merged points of a meter that is on several feeders.
	pointsForm
)

// reduction puts the parts of a digest together, wherever frames, ranges and
// feeders happened to cut them.
type reduction struct {
	query  *Query
	folder digest.Folder
	// held waits for the next part, which may continue its last bucket.
	held, fresh part
	out         Digested
	listed      bool
	// merging is set for a plain summary by meter in which a reading has one value.
	merging *merging
	// totals is set for a total.
	totals *totals
}

// reduce prepares a query for its digest.
func (q *Query) reduce(request *Request) {
	q.byMeter = len(request.Meters) > 0
	if q.digest.Kind.Lists() || q.digest.Kind == digest.Entries || q.digest.Kind == digest.Fringes || q.digest.Kind == digest.ExchangePoints {
		q.copies = everyName
	} else if !request.EveryValue {
		q.copies = firstFeeder
	}
	if q.digest.Kind == digest.Latest {
		q.last = new(lastOfSeries)
		return
	}
	q.reduction = &reduction{query: q, folder: digest.Folder{Buckets: &q.digest.Buckets}}
	if q.digest.Kind == digest.Summaries && q.byMeter && !request.EveryValue {
		q.copies, q.reduction.merging = everyFeeder, &merging{query: q}
	}
	if q.digest.Kind == digest.Totals {
		q.copies = everyFeeder
		q.idRule.hear(q.digest.IDs)
		q.selection.From, q.selection.To = q.digest.Margins()
		if q.far = request.Far; q.far.All {
			q.selection.From, q.selection.To = q.digest.Horizon()
		}
		q.farInSpans, q.farInMeters = newHorizon(q.digest, q.far.Spans(true)), newFarChannels(q.far.Series)
		q.reduction.totals = newTotals(q)
		q.reduction.totals.lanes.Interrupted = request.Interrupted
	}
}

// followsMeters reports whether a digest's series goes on from one feeder to the next.
func (q *Query) followsMeters() bool { return q.byMeter && q.idRule.joins() }

// next moves the next run of the answer into out.
func (r *reduction) next() progress {
	switch kind := r.query.digest.Kind; {
	case kind.Lists(), kind == digest.Entries:
		return r.nextName(kind)
	case kind == digest.Totals:
		return r.totals.next(&r.out)
	case kind != digest.Summaries:
		state := r.query.nextPart(&r.fresh)
		r.out = r.fresh.Digested
		return state
	}
	return r.nextRows()
}

// nextName drops the repeats of a name that lies in several frames.
func (r *reduction) nextName(kind digest.Kind) progress {
	for {
		if state := r.query.nextPart(&r.fresh); state != ready {
			return state
		}
		name := r.fresh.Series
		if kind != digest.Channels {
			name.Channel = ""
		}
		if kind == digest.Feeders {
			name.Meter = ""
		}
		if !r.listed || name != r.out.Series {
			r.out.Series, r.listed = name, true
			return ready
		}
	}
}

func (r *reduction) nextRows() progress {
	for {
		switch state := r.nextPart(&r.fresh); {
		case state == waiting || state == finished && len(r.held.Rows) == 0:
			return state
		case state == finished:
			r.out, r.held.Rows = r.held.Digested, nil
			return ready
		case r.fresh.form == pointsForm:
			r.fresh.Rows = r.folder.Points(r.fresh.Rows[:0], r.fresh.points.Times, r.fresh.points.Values)
		}
		if n := len(r.held.Rows) - 1; n >= 0 && r.continues() && r.held.Rows[n].Start == r.fresh.Rows[0].Start {
			r.held.Rows[n].Merge(r.fresh.Rows[0].Summary)
			r.fresh.Rows[0], r.held.Rows = r.held.Rows[n], r.held.Rows[:n]
		}
		r.held, r.fresh = r.fresh, r.held
		if r.out = r.fresh.Digested; len(r.out.Rows) > 0 {
			return ready
		}
	}
}

func (r *reduction) nextPart(out *part) progress {
	if r.merging != nil {
		return r.merging.nextPart(out)
	}
	return r.query.nextPart(out)
}

func (r *reduction) continues() bool {
	a, b := &r.held, &r.fresh
	return a.Channel == b.Channel && a.Meter == b.Meter && (r.query.followsMeters() || a.Feeder == b.Feeder)
}
