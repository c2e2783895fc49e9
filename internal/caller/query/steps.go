package query

import (
	"cmp"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// steps takes a source through the rest of its plan. It has the keepers take as many as they can.
type steps struct {
	plan   *plan.Plan
	steps  *plan.Steps
	source *source
	// merger is that of the latest read.
	merger *plan.Merger
	// listed is what findMeters has given for that read.
	listed []string
}

// begin readies the steps for a read, and has its request carry them.
func (s *steps) begin(request *read.Request) {
	s.listed = nil
	shared, pushed := s.share(request)
	s.merger = plan.NewMerger(s.plan, *s.steps, shared, pushed && s.plan.Source == plan.Readings)
	if !pushed {
		return
	}
	spec := digest.Spec{Kind: digest.Stepped}
	if request.Digest != nil {
		spec = *request.Digest
	}
	if picks(s.listed) {
		spec.Meters, spec.Listed = s.listed, true
	}
	if spec.Kind == digest.Totals {
		s.merger.ExpectLoadsOf(&spec)
	}
	spec.Steps, request.Digest, request.Stepped = s.merger.ForKeepers(), &spec, s.merger.AddEntries
}

// share reports whether keepers can take steps, and returns the meters that may then be on several of the feeders that are read.
func (s *steps) share(request *read.Request) (shared digest.SeriesSet, pushed bool) {
	p, all := s.plan, digest.SeriesSet{All: true}
	switch {
	case p.Source == plan.Readings && len(request.Meters) > 0:
		// Unless they are apart, a meter's feeders are merged first. One meter's day is not worth the look-up, and no move upsets a read by meter.
		if !request.Apart || s.source.reads > 1 || request.Short && len(request.Meters) == 1 {
			return all, false
		}
		s.listed, shared, pushed = s.source.run.findMeters(request)
		return shared, pushed
	case len(request.Meters) > 0, p.Source > plan.Latest && (p.Source != plan.Increases || p.Per != plan.PerMeter):
		return all, false
	case p.Source == plan.Increases && !s.steps.FitLoadsOf(request.Digest):
		return all, false
	case !p.Select.HasManyFeeders():
		return shared, true
	case !s.steps.JudgesMeters():
		return all, true
	case s.source.fleet != nil:
		return shared, true // its sweep has each meter on one feeder
	}
	return s.source.rely(request).SeriesSet, true
}

// next moves to the next rows of the answer.
func (s *steps) next() bool {
	for src := s.source; src.err == nil && s.merger != nil; s.fetch() {
		// A fleet's sweep has been held whole already, and to stream it would be to make it again from pins.
		if ready := s.merger.Ready(); !src.streaming && ready > src.run.host.HeldBytes() && (src.fleet == nil || ready > FleetBytes) {
			src.streaming = src.mayStream()
		}
		if err := cmp.Or(src.stopped(), src.charge(s.merger.Bytes())); err != nil {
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

// fetch gives the merger more of the source, or ends the read.
func (s *steps) fetch() {
	src := s.source
	err := s.takeSums()
	if err != nil {
		src.stop(err)
		return
	}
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
		if err = src.outcome(); err == nil {
			s.merger.Finish()
		}
		if src.endRead(err) {
			src.read()
		}
	}
}

// takeSums gives the merger all the rows of a fleet that has to add them up first. That ends the read.
func (s *steps) takeSums() error {
	src := s.source
	if src.fleet == nil || src.fleet.steps != nil {
		return nil
	}
	src.fleet.finish()
	for ; len(src.ready) > 0; src.ready = src.ready[1:] {
		d := &src.ready[0].digested
		if err := s.merger.AddBuckets(d.Series, nil, d.Loads); err != nil {
			return err
		}
	}
	return nil
}
