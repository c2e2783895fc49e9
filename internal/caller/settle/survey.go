package settle

import (
	"errors"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/write"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Earlier releases kept a reading's copy on the empty feeder when it was sent again with a feeder, and a backup may hold both.
// A survey drops such copies, and has the meter's feeders take turns from then on. It spares those that are disputed, unless their values are equal.

// One job surveys metersPerSurvey, and holds about pointsPerLook at a time.
const metersPerSurvey, pointsPerLook = 4096, 1 << 16

var errRuleDiffers = errors.New("some ranges have yet to be told what is declared of the ids; declare that again")

func survey(c Cluster, job *turns.Job) (*turns.Survey, error) {
	done := &turns.Survey{Began: job.Began, Until: job.Unsurveyed.End}
	if job.Unsurveyed.Empty() && !job.Upgraded {
		return review(c, job)
	} else if job.Unsurveyed.Empty() {
		done.Everywhere = true
		return done, AwaitSurvey(c)
	}
	l := LookUp{Cluster: c}
	part, err := l.firstPart(job.Unsurveyed)
	if err != nil {
		return nil, err
	}
	done.Until = part.until
	meters, feeders := part.meters, part.feeders
	if err = yield(c, part.pairs()); err != nil {
		return nil, err
	}
	var spared turns.Disputes
	err = l.eachLook(part.shared.Within(job.Unsurveyed), job.Times, func(points []stored) error {
		disputed, err := l.dropUndisputed(job, points, feeders)
		spared = spared.With(disputed)
		return err
	})
	if len(job.Disputed) > 0 && job.Times == turns.AllTimes {
		setReview(done, keys.Span{Start: job.Unsurveyed.Start, End: part.until}, spared)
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
	return Tell(c, protocol.EraseRequest{Spans: pairs, Yield: new(protocol.Claimant)})
}

// emptyPart is some meters of the empty feeder, which end before until.
type emptyPart struct {
	meters []string
	until  keys.Key
	// feeders are their named ones, and shared has the keys of those that have any.
	feeders map[string][]string
	shared  keys.Spans
}

// pairs returns the keys of the shared meters on all their feeders.
func (p *emptyPart) pairs() keys.Spans {
	pairs := slices.Clone(p.shared)
	for _, meter := range p.meters {
		for _, feeder := range p.feeders[meter] {
			pairs = append(pairs, keys.Meter(feeder, meter))
		}
	}
	return pairs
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
	// The next write of a meter that has only an exchange need not register either.
	if err := l.EachExchanged(keys.Span{Start: span.Start, End: part.until}, func(_, meter string) {
		part.meters = append(part.meters, meter)
	}); err != nil {
		return part, err
	}
	slices.SortFunc(part.meters, keys.CompareIDs)
	part.meters = slices.Compact(part.meters)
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

// stored is a reading as one feeder has it.
type stored struct {
	Reading
	feeder string
	value  float64
}

func (s stored) span() keys.Span { return spanOf(s.on(s.feeder)) }

// eachLook visits the points in ascending spans, some at a time.
func (l *LookUp) eachLook(spans keys.Spans, times turns.Times, visit func([]stored) error) error {
	for len(spans) > 0 {
		var points []stored
		if _, err := l.read(read.Request{Spans: spans, From: times.From, To: times.To}, func(q *read.Query) bool {
			run := q.Columns()
			for i, at := range run.Times {
				points = append(points, stored{Reading{run.Meter, run.Channel, at}, run.Feeder, run.Values[i]})
			}
			return len(points) < pointsPerLook
		}); err != nil || len(points) == 0 {
			return err
		}
		spans = spans.Within(keys.Span{Start: points[len(points)-1].span().End, End: keys.Everything.End})
		if err := visit(points); err != nil {
			return err
		}
	}
	return nil
}

// dropUndisputed takes points of the empty feeder, and returns the keys of the copies that it spares.
func (l *LookUp) dropUndisputed(job *turns.Job, points []stored, feeders map[string][]string) (spared keys.Spans, err error) {
	doubtful := slices.DeleteFunc(slices.Clone(points), func(p stored) bool { return len(job.Disputed.Near(p.span())) == 0 })
	var clashing []stored
	if err = l.eachClash(doubtful, feeders, func(_, rival stored) { clashing = append(clashing, rival) }); err != nil {
		return nil, err
	}
	differs := setOf(readingsOf(clashing))
	clashing, err = l.withLastingCopies(clashing)
	var rivals keys.Spans
	for _, rival := range clashing {
		spared, rivals = append(spared, spanOf(rival.on(""))), append(rivals, rival.span())
	}
	if err == nil && len(rivals) > 0 {
		err = Dispute(l.Cluster, turns.Disputes{}.With(rivals).Spans...)
	}
	if err != nil {
		return nil, err
	}
	return spared, l.dropReplaced(slices.DeleteFunc(readingsOf(points), func(r Reading) bool { return differs[r] }), feeders)
}

func readingsOf(points []stored) []Reading {
	readings := make([]Reading, len(points))
	for i, p := range points {
		readings[i] = p.Reading
	}
	return readings
}

func (l *LookUp) dropReplaced(readings []Reading, feeders map[string][]string) error {
	replaced, err := l.replacedAmong(readings, feeders)
	if err != nil {
		return err
	}
	return l.drop(replaced, func(some []Reading) error {
		still, err := l.replacedAmong(some, feeders)
		if err == nil && len(still) < len(some) {
			return write.ErrOvertaken
		}
		return err
	})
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
	_, err := awaitSurveyOf(c, turns.AllTimes, keys.EmptyFeeder)
	return err
}

// awaitSurveyOf returns the keys there that are lost or disputed.
func awaitSurveyOf(c Cluster, times turns.Times, spans ...keys.Span) (marked keys.Spans, err error) {
	request := read.Request{Spans: spans, From: times.From, To: times.To, Digest: &digest.Spec{Kind: digest.Feeders}, Partial: true, AwaitsSurvey: true}
	query := c.Read(request, func(*read.Query) bool { return true })
	for _, gap := range query.Gaps() {
		if gap.WrittenOff() {
			marked = append(marked, gap.Span)
		}
	}
	return append(marked, query.Disputed()).Disjoint(), unread(query)
}
