package route_test

import (
	"fmt"
	"testing"

	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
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

// The empty feeder's second range has yet to hear of the declaration, and tells of an old move.
func TestAMetersRowsComeOnceWhileIDsPerFeederAreSpread(t *testing.T) {
	w := newWorld(t, 1, 5)
	for _, channel := range []string{"a", "b", "c"} {
		w.cluster.Load(keys.Series{Meter: "1", Channel: channel}, []int64{1, 2}, []float64{1, 2})
		w.cluster.Load(keys.Series{Feeder: "7", Meter: "1", Channel: channel}, []int64{3}, []float64{3})
	}
	untold := keys.Span{Start: keys.Series{Meter: "1", Channel: "c"}.Span().Start, End: keys.EmptyFeeder.End}
	w.cluster.Split(untold.Start)
	w.cluster.Split(untold.End)
	w.cluster.Remove(func(row routetest.Row) bool { return row.Channel == "c" && row.Time == 1 })
	w.cluster.IDsAt = func(key keys.Key) declared.IDs {
		if untold.Contains(key) {
			return declared.IDsUndeclared
		}
		return declared.IDsPerFeeder
	}
	request := meters("1")
	request.Digest = &digest.Spec{Kind: digest.Latest}
	k := w.startQuery(request)
	if w.run(); k.op.Err() != nil || len(k.rows) != 6 {
		t.Errorf("got %v and %v", k.rows, k.op.Err())
	}
}
