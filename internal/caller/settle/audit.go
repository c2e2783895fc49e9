package settle

import (
	"maps"
	"slices"

	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

func audit(c Cluster, a *turns.Audit) (err error) {
	l := LookUp{Cluster: c}
	var feeders map[string][]string
	if len(a.Pairs) > 0 {
		var meters []string
		for _, pair := range a.Pairs {
			name, _ := keys.ParseSeries(pair) // checked when it was written
			meters = append(meters, name.Meter)
		}
		feeders, err = l.FeedersOfMeters(meters)
	} else if !a.Span.Empty() {
		var part emptyPart
		part, err = l.firstPart(a.Span)
		feeders, a.Span.Start = part.feeders, part.until
	}
	if err == nil {
		a.Ends, err = l.endsOnNamedFeeders(feeders)
	}
	return err
}

// endsOnNamedFeeders returns ascending outcomes for the empty feeder's pairs of those meters that have any.
func (l *LookUp) endsOnNamedFeeders(feeders map[string][]string) (outcomes []turns.Outcome, err error) {
	ends, err := l.endsOn(Named(feeders))
	for _, meter := range slices.SortedFunc(maps.Keys(ends), keys.CompareIDs) {
		if len(feeders[meter]) > 0 {
			outcomes = append(outcomes, turns.Outcome{Pair: keys.Meter("", meter).Start.Series, From: ends[meter]})
		}
	}
	return outcomes, err
}

// endDoubtfulTurns is for a survey. Each must then be taken anew, which a large poll has no time for, so an upgrade ends as few as it can.
func (l *LookUp) endDoubtfulTurns(job *turns.Job, part *emptyPart) error {
	var named keys.Spans
	for _, meter := range part.meters {
		for _, feeder := range part.feeders[meter] {
			named = append(named, keys.Meter(feeder, meter))
		}
	}
	if job.Audited == nil {
		return yield(l.Cluster, slices.Concat(part.shared, named))
	}
	// Only a change of ids could leave a pair with no row, and one to unique ids gave each a row.
	if rule := job.Audited.Rule; rule.Version == 0 || rule.IDs == declared.IDsUnique {
		return nil
	}
	if err := yield(l.Cluster, named); err != nil {
		return err
	}
	ends, err := l.endsOnNamedFeeders(part.feeders)
	if err != nil {
		return err
	}
	var unnamed keys.Spans
	for _, end := range job.Audited.Understated(ends) {
		unnamed = append(unnamed, keys.Under(end.Pair))
	}
	return yield(l.Cluster, unnamed)
}
