package server

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/client"
)

// surveyOf serves a hundred ranges, of which short tells which lack copies at the nth call.
func surveyOf(t *testing.T, short func(call, at int) bool) func(context.Context, client.SurveyQuery) (client.Survey, error) {
	starts := []client.Place{{}}
	for feeder := range 99 {
		start, err := client.FeederPlace(strconv.Itoa(feeder))
		if err != nil {
			t.Fatal(err)
		}
		starts = append(starts, start)
	}
	calls := 0
	return func(_ context.Context, q client.SurveyQuery) (client.Survey, error) {
		calls++
		centre := slices.Index(starts, q.Around)
		first, end := max(0, centre-q.Count/2), min(len(starts), centre+q.Count/2)
		found := client.Survey{Centre: centre - first, After: end < len(starts)}
		for at := first; at < end; at++ {
			report := client.RangeReport{PlacedRange: client.PlacedRange{Start: starts[at]}, Load: new(client.RangeLoad), UnderReplicated: short(calls, at)}
			report.Seats = []client.Seat{{Node: client.Node{Name: "self"}}}
			found.Ranges = append(found.Ranges, report)
		}
		return found, nil
	}
}

func TestFilesAsideGoThoughSomeRangeIsAlwaysShortOfCopies(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !awaitEachSound(ctx, "self", surveyOf(t, func(call, at int) bool { return at%7 == call%7 }), time.Millisecond) {
		t.Error("the ranges were never all passed")
	}
}

func TestFilesAsideGoThoughARangeOnOtherMachinesStaysShort(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	survey := surveyOf(t, func(_, at int) bool { return at == 50 })
	elsewhere := func(ctx context.Context, q client.SurveyQuery) (client.Survey, error) {
		found, err := survey(ctx, q)
		for i := range found.Ranges {
			found.Ranges[i].Seats = []client.Seat{{Node: client.Node{Name: "another"}}}
		}
		return found, err
	}
	if !awaitEachSound(ctx, "self", elsewhere, time.Millisecond) {
		t.Error("the files wait for a range that has no seat on this node")
	}
}

func TestFilesAsideStayWhileOneRangeStaysShortOfCopies(t *testing.T) {
	for _, stuck := range []int{0, 15, 16, 99} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if awaitEachSound(ctx, "self", surveyOf(t, func(_, at int) bool { return at == stuck }), time.Millisecond) {
			t.Errorf("range %d was passed over", stuck)
		}
		cancel()
	}
}

func TestFilesAsideStayForARangeThatMayStillNeedThem(t *testing.T) {
	for what, report := range map[string]client.RangeReport{
		"a former keeper's": {Load: new(client.RangeLoad), UnderReplicated: true, FormerKeepers: []string{"self"}},
		"a leaderless":      {UnderReplicated: true},
		"an unavailable":    {Load: new(client.RangeLoad), Unavailable: true},
	} {
		if doesWithout(&report, "self") {
			t.Errorf("%s range is passed over", what)
		}
	}
}
