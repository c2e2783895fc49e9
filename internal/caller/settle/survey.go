package settle

import (
	"errors"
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
	var meters []string
	if err := l.list(job.Unsurveyed, func(name keys.Series) bool {
		meters = append(meters, name.Meter)
		return len(meters) < metersPerSurvey
	}); err != nil {
		return nil, err
	}
	if len(meters) == metersPerSurvey {
		done.Until = keys.Meter("", meters[len(meters)-1]).End
	}
	l.Lost = nil
	feeders, err := l.FeedersOfMeters(meters)
	if err != nil {
		return nil, err
	}
	var own, pairs keys.Spans
	feeders = Named(feeders)
	for _, meter := range meters {
		for _, feeder := range feeders[meter] {
			pairs = append(pairs, keys.Meter(feeder, meter))
		}
		if len(feeders[meter]) > 0 {
			own = append(own, keys.Meter("", meter))
		}
	}
	if err = yield(c, slices.Concat(own, pairs)); err == nil {
		err = l.dropReplaced(own.Within(job.Unsurveyed), feeders)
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

// dropReplaced takes ascending spans of the empty feeder, and their meters' named feeders.
func (l *LookUp) dropReplaced(spans keys.Spans, feeders map[string][]string) error {
	for len(spans) > 0 {
		var readings []Reading
		if _, err := l.read(allTimes(spans...), func(q *route.Query) bool {
			run := q.Columns()
			for _, at := range run.Times {
				readings = append(readings, Reading{run.Meter, run.Channel, at})
			}
			return len(readings) < pointsPerLook
		}); err != nil || len(readings) == 0 {
			return err
		}
		spans = spans.Within(keys.Span{Start: readings[len(readings)-1].on("").Next(), End: keys.EmptyFeeder.End})
		replaced, err := l.replacedAmong(readings, feeders)
		if err != nil {
			return err
		}
		if err := l.drop(replaced, func(some []Reading) error {
			still, err := l.replacedAmong(some, feeders)
			if err == nil && len(still) < len(some) {
				return route.ErrOvertaken
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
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
