package route_test

import (
	"fmt"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Two meters have one id, and one of them has no feeder. Some ranges have yet to hear that ids are per feeder.
func TestNoPointIsDroppedWhileTheRangesRulesDiffer(t *testing.T) {
	points := keys.Space(keys.SpacePoints)
	all := route.Request{Spans: []keys.Span{points}, From: keys.MinTime, To: keys.MaxTime}
	for name, told := range map[string]keys.Span{
		"all but the keyless range": {Start: keys.EmptyFeeder.Start, End: points.End},
		"the named feeders":         keys.NamedFeeders,
		"the empty feeder":          keys.EmptyFeeder,
	} {
		for i, request := range []route.Request{all, meters("1"), all, meters("1")} {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				w, want := newWorld(t, 1, 5), 20
				w.loadHours("", "1", 0, 10, steadily)
				w.loadHours("7", "1", 0, 10, steadily)
				w.cluster.Split(keys.EmptyFeeder.Start)
				w.cluster.Split(keys.EmptyFeeder.End)
				w.cluster.IDsAt = func(key keys.Key) declared.IDs {
					if told.Contains(key) {
						return declared.IDsPerFeeder
					}
					return declared.IDsUndeclared
				}
				if i >= 2 {
					request.Digest, want = &digest.Spec{Kind: digest.Latest}, 2
				}
				k := w.startQuery(request)
				if w.run(); k.op.Err() != nil || len(k.rows) != want {
					t.Errorf("got %d points and %v, want %d", len(k.rows), k.op.Err(), want)
				}
			})
		}
	}
}
