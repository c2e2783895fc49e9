package settle

import (
	"errors"
	"math"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Earlier releases kept a reading's copy on the empty feeder when it was sent again with a feeder, and a backup may hold both.
// A survey drops such copies, and has the meter's feeders take turns from then on.

// One job surveys metersPerSurvey, and holds about pointsPerLook at a time.
const metersPerSurvey, pointsPerLook = 4096, 1 << 16

var errRuleDiffers = errors.New("some ranges have yet to be told what is declared of the ids; declare that again")

func survey(c Cluster, job *turns.Job) (*turns.Survey, error) {
	done := &turns.Survey{Began: job.Began, Until: job.Unsurveyed.End}
	if job.Unsurveyed.Empty() {
		done.Everywhere = true
		return done, AwaitSurvey(c)
	}
	l := LookUp{Cluster: c}
	part, err := l.firstPart(job.Unsurveyed)
	if err != nil {
		return nil, err
	}
	done.Until = part.until
	meters, feeders, pairs := part.meters, part.feeders, slices.Clone(part.shared)
	for _, meter := range meters {
		for _, feeder := range feeders[meter] {
			pairs = append(pairs, keys.Meter(feeder, meter))
		}
	}
	if err = yield(c, pairs); err == nil {
		err = l.eachLook(part.shared.Within(job.Unsurveyed), func(readings []Reading, _ []float64) error { return l.dropReplaced(readings, feeders) })
	}
	for _, meter := range meters {
		isLost := func(feeder string) bool { return l.Lost.Overlaps(keys.Meter(feeder, meter)) }
		// Where the directory is marked too, a meter may have been on any feeder.
		if l.Lost.Overlaps(keys.NamedFeeders) && l.Lost.Overlaps(keys.Directory(meter)) || slices.ContainsFunc(feeders[meter], isLost) {
			done.Doubted = done.Doubted.Hull(keys.Meter("", meter))
		}
	}
	return done, err
}

func yield(c Cluster, pairs []keys.Span) error {
	return tell(c, protocol.EraseRequest{Spans: pairs, Yield: new(protocol.Claimant)})
}

// emptyPart is some meters of the empty feeder, which end before until.
type emptyPart struct {
	meters []string
	until  keys.Key
	// feeders are their named ones, and shared has the keys of those that have any.
	feeders map[string][]string
	shared  keys.Spans
}

func (l *LookUp) firstPart(span keys.Span) (part emptyPart, err error) {
	if err := l.list(span, func(name keys.Series) bool {
		part.meters = append(part.meters, name.Meter)
		return len(part.meters) < metersPerSurvey
	}); err != nil {
		return part, err
	}
	if part.until = span.End; len(part.meters) == metersPerSurvey {
		part.until = keys.Meter("", part.meters[len(part.meters)-1]).End
	}
	l.Lost = nil // those keys are marked already
	feeders, err := l.FeedersOfMeters(part.meters)
	part.feeders = Named(feeders)
	for _, meter := range part.meters {
		if len(part.feeders[meter]) > 0 {
			part.shared = append(part.shared, keys.Meter("", meter))
		}
	}
	return part, err
}

// eachLook visits the points in ascending spans of the empty feeder, some at a time.
func (l *LookUp) eachLook(spans keys.Spans, visit func([]Reading, []float64) error) error {
	for len(spans) > 0 {
		var readings []Reading
		var values []float64
		if _, err := l.read(allTimes(spans...), func(q *route.Query) bool {
			run := q.Columns()
			for _, at := range run.Times {
				readings = append(readings, Reading{run.Meter, run.Channel, at})
			}
			values = append(values, run.Values...)
			return len(readings) < pointsPerLook
		}); err != nil || len(readings) == 0 {
			return err
		}
		spans = spans.Within(keys.Span{Start: readings[len(readings)-1].on("").Next(), End: keys.EmptyFeeder.End})
		if err := visit(readings, values); err != nil {
			return err
		}
	}
	return nil
}

func (l *LookUp) dropReplaced(readings []Reading, feeders map[string][]string) error {
	replaced, err := l.replacedAmong(readings, feeders)
	if err != nil {
		return err
	}
	return l.drop(replaced, func(some []Reading) error {
		still, err := l.replacedAmong(some, feeders)
		if err == nil && len(still) < len(some) {
			return route.ErrOvertaken
		}
		return err
	})
}

// FirstClash returns a reading that has one value on the empty feeder and another on a named one, or nil if there is none.
func FirstClash(c Cluster) (clash *Reading, err error) {
	l := LookUp{Cluster: c}
	for rest := keys.EmptyFeeder; !rest.Empty() && clash == nil; {
		part, err := l.firstPart(rest)
		if err == nil {
			err = l.eachLook(part.shared, func(readings []Reading, values []float64) error {
				unnamed := make(map[Reading]uint64, len(readings))
				for i, r := range readings {
					unnamed[r] = math.Float64bits(values[i])
				}
				return l.Find(readings, part.feeders, func(_ string, r Reading, value float64) {
					if clash == nil && math.Float64bits(value) != unnamed[r] {
						clash = &r
					}
				})
			})
		}
		if rest.Start = part.until; err != nil {
			return clash, err
		}
	}
	return clash, nil
}

func (l *LookUp) replacedAmong(readings []Reading, feeders map[string][]string) ([]Reading, error) {
	holders, err := l.HoldersAmong(readings, feeders)
	if err == nil && l.Standing.IDs == declared.IDsPerFeeder {
		err = errRuleDiffers
	}
	return slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return holders[r] == nil }), err
}

// AwaitSurvey returns nil once the whole empty feeder can be read. It waits as long as any query.
func AwaitSurvey(c Cluster) error {
	request := allTimes(keys.EmptyFeeder)
	request.Digest, request.Partial = &digest.Spec{Kind: digest.Feeders}, true
	return unread(c.Read(request, func(*route.Query) bool { return true }))
}
