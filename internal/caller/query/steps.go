package query

import (
	"cmp"
	"errors"
	"fmt"

	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

var errMeterMoved = fmt.Errorf("%w: a meter came to another feeder", route.ErrMoved)

// steps takes a source through the rest of its plan. It has the keepers take as many as they can.
type steps struct {
	plan   *plan.Plan
	steps  *plan.Steps
	source *source
	// merger is that of the latest read.
	merger *plan.Merger
	// relied, if set, is what keepers were told to be all the meters that are on several feeders. Nothing is given until that is confirmed.
	relied *digest.SeriesSet
	// untrusted says that the directory could not confirm an earlier read.
	untrusted bool
	// charged is the memory that it has taken beyond heldBytes.
	charged int
}

// begin readies the steps for a read, and has its request carry them.
func (s *steps) begin(request *route.Request) {
	shared, pushed := s.share(request)
	s.merger = plan.NewMerger(s.plan, *s.steps, shared, pushed && s.plan.Source == plan.Readings)
	if !pushed {
		return
	}
	spec := digest.Spec{Kind: digest.Stepped}
	if request.Digest != nil {
		spec = *request.Digest
	}
	spec.Steps, request.Digest, request.Stepped = s.merger.ForKeepers(), &spec, s.merger.AddEntries
}

// share reports whether keepers can take steps, and returns the meters that may then be on several of the feeders that are read.
func (s *steps) share(request *route.Request) (shared digest.SeriesSet, pushed bool) {
	p, all := s.plan, digest.SeriesSet{All: true}
	switch s.relied = nil; {
	case p.Source == plan.Readings && len(request.Meters) > 0:
		// Unless they are apart, a meter's feeders are merged first. One meter's day is not worth the look-up.
		if !request.Apart || request.Short && len(request.Meters) == 1 {
			return all, false
		}
		return s.source.run.findMeters(request)
	case len(request.Meters) > 0, p.Source > plan.Latest && (p.Source != plan.Increases || p.Per != plan.PerMeter):
		return all, false
	case !p.Select.HasManyFeeders():
		return shared, true
	case !s.steps.JudgesMeters() || s.untrusted || s.source.reads >= maxReads:
		return all, true
	}
	if shared = s.source.run.sharedMeters(request.Spans); !shared.All {
		s.relied = &shared
	}
	return shared, true
}

// confirm fails if keepers may have judged a meter by one feeder, while it had rows on another too.
// A meter's entry is saved before its first point there, and is never removed.
func (s *steps) confirm() error {
	r, request := s.source.run, s.source.request
	now := r.sharedMeters(request.Spans)
	if s.untrusted = now.All; s.untrusted {
		return errMeterMoved
	}
	var moved []string
	for _, key := range now.Keys {
		if !s.relied.Has(key) {
			name, _ := keys.ParseSeries(key) // it was made by Series.Key
			moved = append(moved, name.Meter)
		}
	}
	if len(moved) == 0 {
		return nil
	}
	// Most that move have nothing yet on the new feeder, in a window that is past.
	if s.plan.Source == plan.Increases {
		request.From, request.To = request.Digest.Margins()
	}
	rows := r.read(route.Request{Meters: moved, Spans: request.Spans, Channels: request.Channels, From: request.From, To: request.To, Digest: &digest.Spec{Kind: digest.Meters}})
	defer rows.Close()
	for last := ""; rows.Next(); last = rows.Digested().Meter {
		if rows.Digested().Meter == last {
			return errMeterMoved
		}
	}
	if s.untrusted = rows.Err() != nil; s.untrusted {
		return errMeterMoved
	}
	return nil
}

// next moves to the next rows of the answer.
func (s *steps) next() bool {
	for src := s.source; src.err == nil && s.merger != nil; s.fetch() {
		if s.relied != nil {
			src.streaming = false
		} else if s.merger.Ready() > heldBytes {
			src.streaming = true
		}
		if err := cmp.Or(src.stopped(), s.charge()); err != nil {
			src.stop(err)
			return false
		}
		if (src.streaming || src.rows == nil) && s.merger.Next() {
			return true
		}
		if src.rows == nil || s.merger.Err() != nil {
			src.stop(s.merger.Err())
			return false
		}
	}
	return false
}

func (s *steps) charge() error {
	more := s.merger.Bytes() - s.charged
	if more <= heldBytes {
		return nil
	}
	s.charged += more
	return s.source.run.host.Charge(s.source.run.ctx, more)
}

// fetch gives the merger more of the source, or ends the read.
func (s *steps) fetch() {
	src := s.source
	var err error
	switch rows := src.rows; rows.await() {
	case steppedFrames:
	case nextRun:
		if c, d := rows.Columns(), rows.Digested(); s.plan.Source <= plan.Latest {
			err = s.merger.AddReadings(keys.Series{Feeder: c.Feeder, Meter: c.Meter, Channel: c.Channel}, c.Times, c.Values)
		} else {
			err = s.merger.AddBuckets(d.Series, d.Rows, d.Loads)
		}
		if err != nil {
			src.stop(err)
		}
	default:
		if err = rows.Query.Err(); err == nil && s.relied != nil {
			err = s.confirm()
		}
		if src.endRead(err) {
			src.read()
		} else if src.err == nil {
			s.merger.Finish()
		}
	}
	if errors.Is(src.err, plan.ErrTooLarge) {
		src.err = route.Invalid(src.err)
	}
}
