package settle

import (
	"math"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Dispute adds ascending spans to their ranges' turns.Disputes.
func Dispute(c Cluster, spans ...keys.Span) error {
	request := protocol.EraseRequest{Note: "readings may have two values", Spans: spans, Resurvey: true}
	format.Put(&request.Dispute, true)
	return Tell(c, request)
}

// review ends the disputes that a write, a delete or retention has settled. It returns nil if there are none.
func review(c Cluster, job *turns.Job) (*turns.Survey, error) {
	l := LookUp{Cluster: c}
	var still turns.Disputes
	err := l.eachLook(job.Disputed, turns.AllTimes, func(points []stored) error {
		var unnamed, named []string
		for _, p := range points {
			if p.feeder == "" {
				unnamed = append(unnamed, p.Meter)
			} else {
				named = append(named, p.Meter)
			}
		}
		feeders := onlyEmptyFeeder(named)
		if len(unnamed) > 0 {
			listed, err := l.FeedersOfMeters(unnamed)
			if err != nil {
				return err
			}
			for meter, others := range Named(listed) {
				feeders[meter] = append(feeders[meter], others...)
			}
		}
		var found keys.Spans
		err := l.eachClash(points, feeders, func(own, _ stored) { found = append(found, own.span()) })
		still = still.With(found)
		return err
	})
	// A value that is lost may yet be restored.
	if err != nil || len(l.Lost) > 0 || slices.Equal(still.Spans, job.Disputed) {
		return nil, err
	}
	done := &turns.Survey{Began: job.Began}
	setReview(done, job.Span, still)
	return done, nil
}

func setReview(done *turns.Survey, span keys.Span, still turns.Disputes) {
	format.Put(&done.Review, turns.Review{Span: span, Still: still})
}

// eachClash visits the points whose readings have another value on one of their meters' given feeders, where just one of the two is named.
// It may visit a pair twice.
func (l *LookUp) eachClash(points []stored, feeders map[string][]string, visit func(own, rival stored)) error {
	copies := make(map[Reading][]stored, len(points))
	for _, p := range points {
		copies[p.Reading] = append(copies[p.Reading], p)
	}
	return l.Find(readingsOf(points), feeders, func(feeder string, r Reading, value float64) {
		for _, own := range copies[r] {
			if (own.feeder == "") != (feeder == "") && math.Float64bits(value) != math.Float64bits(own.value) {
				visit(own, stored{r, feeder, value})
			}
		}
	})
}
