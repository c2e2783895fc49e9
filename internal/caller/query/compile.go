package query

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// MaxBuckets bounds the buckets of a source, in a window that has a start and an end.
const MaxBuckets = 1_000_000

const (
	// shortWindow of a meter's readings is likely to fit one small reply. A wrong guess costs a round trip.
	shortWindow = 26 * time.Hour
	// followReach is how far back a window that is followed may begin.
	followReach = 2*time.Hour + time.Minute
)

// Check returns the route.ErrInvalid that running a plan would, if any.
func Check(p *plan.Plan) error {
	if _, err := compile(p); err != nil {
		return err
	}
	_, err := p.Steps()
	return route.Invalid(err)
}

// Request returns the read of a checked selection's points.
func Request(s *plan.Select) read.Request {
	request := read.Request{Meters: s.Meters, Apart: s.Apart, Channels: s.Channels, From: s.From, To: s.To, Partial: s.Partial}
	if s.All {
		request.Spans = []keys.Span{keys.Space(keys.SpacePoints)}
	}
	for _, span := range s.Feeders {
		request.Spans = append(request.Spans, keys.Feeders(span.First, span.Last))
	}
	return request
}

var kinds = [...]digest.Kind{
	plan.Latest: digest.Latest, plan.Summaries: digest.Summaries, plan.Loads: digest.Totals, plan.Increases: digest.Totals,
	plan.FeederNames: digest.Feeders, plan.MeterNames: digest.Meters, plan.ChannelNames: digest.Channels,
}

// compile returns the read of a plan's source, as far as that is known without asking the cluster.
func compile(p *plan.Plan) (request read.Request, err error) {
	if err := cmp.Or(p.Select.Check(), checkAttributes(p)); err != nil {
		return request, route.Invalid(err)
	}
	if p.Source > plan.ChannelNames {
		return request, fmt.Errorf("%w: source %d is unknown", route.ErrInvalid, p.Source)
	}
	request = Request(&p.Select)
	if p.Source != plan.Readings {
		request.Digest = &digest.Spec{Kind: kinds[p.Source]}
	}
	switch p.Source {
	case plan.Latest:
		if !p.Windowed {
			request.From = keys.MinTime
		}
	case plan.Summaries:
		err = addBuckets(&request, p.Bucket)
	case plan.Loads, plan.Increases:
		err = cmp.Or(addBuckets(&request, p.Bucket), addTotal(&request, p))
	case plan.FeederNames, plan.MeterNames, plan.ChannelNames:
		request.SettlesNames = !p.Unsettled && seesMoves(request.Spans)
	}
	return request, route.Invalid(err)
}

// seesMoves reports whether some feeders, or none for all, have both ends of a reading's move from the empty feeder.
func seesMoves(feeders keys.Spans) bool {
	return len(feeders) == 0 || feeders.Overlaps(keys.EmptyFeeder) && feeders.Overlaps(keys.NamedFeeders)
}

func addHints(request *read.Request, now time.Time) {
	from, to := time.Unix(0, request.From), time.Unix(0, request.To)
	open := request.To == keys.MaxTime
	if open {
		to = now
	}
	request.Short = to.Sub(from) <= shortWindow
	// All points from the window's start on are then not many more than the window's.
	request.Recent = now.Sub(from) <= followReach && (open || now.Sub(to) <= to.Sub(from))
}

func addBuckets(request *read.Request, b plan.Bucket) (err error) {
	if request.Digest.Buckets, err = digest.NewBuckets(b.Every, b.Months, cmp.Or(b.Zone, time.UTC), request.From, request.To); err != nil {
		return err
	}
	if request.From == keys.MinTime || request.To == keys.MaxTime {
		return nil
	}
	if n := request.Digest.Buckets.Count(request.From, request.To); n > MaxBuckets {
		return fmt.Errorf("the window holds %d buckets and the limit is %d; use longer buckets or a shorter window", n, MaxBuckets)
	}
	return nil
}

func addTotal(request *read.Request, p *plan.Plan) error {
	s, spec := &p.Select, request.Digest
	switch {
	case p.Per == plan.PerFeeder && len(s.Meters) > 0:
		return errors.New("totals by feeder are of whole feeders, so name no meter")
	case p.Per == plan.PerFeeder:
		spec.Group = digest.EachFeeder
	case p.Per == plan.PerMeter:
		spec.Group = digest.EachMeter
	}
	spec.Increase, spec.Window = p.Source == plan.Increases, digest.Window{From: request.From, To: request.To, Now: keys.MaxTime}
	// A total of all feeders, and a meter's own increase, follow a meter wherever it goes.
	spec.Absences = spec.Increase && (len(s.Feeders) > 0 || s.All && spec.Group != digest.AllTogether)
	request.ManyFeeders = len(s.Meters) == 0 && s.HasManyFeeders()
	request.Apart = false
	return nil
}
