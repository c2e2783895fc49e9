package read_test

import (
	"fmt"
	"testing"

	"meterline/internal/caller/callertest"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// Two meters have one id, and one of them has no feeder. Some ranges have yet to hear that ids are per feeder.
func TestNoPointIsDroppedWhileTheRangesRulesDiffer(t *testing.T) {
	points := keys.Space(keys.SpacePoints)
	all := read.Request{Spans: []keys.Span{points}, From: keys.MinTime, To: keys.MaxTime}
	for name, told := range map[string]keys.Span{
		"all but the keyless range": {Start: keys.EmptyFeeder.Start, End: points.End},
		"the named feeders":         keys.NamedFeeders,
		"the empty feeder":          keys.EmptyFeeder,
	} {
		for i, request := range []read.Request{all, callertest.Meters("1"), all, callertest.Meters("1")} {
			t.Run(fmt.Sprint(name, "/", i), func(t *testing.T) {
				w, want := newWorld(t, 1, 5), 20
				w.loadHours("", "1", 0, 10, steadily)
				w.loadHours("7", "1", 0, 10, steadily)
				w.Cluster.Split(keys.EmptyFeeder.Start)
				w.Cluster.Split(keys.EmptyFeeder.End)
				w.Cluster.IDsAt = func(key keys.Key) declared.IDs {
					if told.Contains(key) {
						return declared.IDsPerFeeder
					}
					return declared.IDsUndeclared
				}
				if i >= 2 {
					request.Digest, want = &digest.Spec{Kind: digest.Latest}, 2
				}
				k := w.StartQuery(request)
				if w.Run(); k.Op.Err() != nil || len(k.Rows) != want {
					t.Errorf("got %d points and %v, want %d", len(k.Rows), k.Op.Err(), want)
				}
			})
		}
	}
}

// The empty feeder's second range has yet to hear of the declaration, and tells of an old move.
func TestAMetersRowsComeOnceWhileIDsPerFeederAreSpread(t *testing.T) {
	w := newWorld(t, 1, 5)
	for _, channel := range []string{"a", "b", "c"} {
		w.Cluster.Load(keys.Series{Meter: "1", Channel: channel}, []int64{1, 2}, []float64{1, 2})
		w.Cluster.Load(keys.Series{Feeder: "7", Meter: "1", Channel: channel}, []int64{3}, []float64{3})
	}
	untold := keys.Span{Start: keys.Series{Meter: "1", Channel: "c"}.Span().Start, End: keys.EmptyFeeder.End}
	w.Cluster.Split(untold.Start)
	w.Cluster.Split(untold.End)
	w.Cluster.Remove(func(row routetest.Row) bool { return row.Channel == "c" && row.Time == 1 })
	w.Cluster.IDsAt = func(key keys.Key) declared.IDs {
		if untold.Contains(key) {
			return declared.IDsUndeclared
		}
		return declared.IDsPerFeeder
	}
	request := callertest.Meters("1")
	request.Digest = &digest.Spec{Kind: digest.Latest}
	k := w.StartQuery(request)
	if w.Run(); k.Op.Err() != nil || len(k.Rows) != 6 {
		t.Errorf("got %v and %v", k.Rows, k.Op.Err())
	}
}
