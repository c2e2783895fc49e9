package server

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/knownbug"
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
			found.Ranges = append(found.Ranges, client.RangeReport{PlacedRange: client.PlacedRange{Start: starts[at]}, Load: new(client.RangeLoad), UnderReplicated: short(calls, at)})
		}
		return found, nil
	}
}

func TestFilesAsideGoThoughSomeRangeIsAlwaysShortOfCopies(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if !awaitEachSound(ctx, surveyOf(t, func(call, at int) bool { return at%7 == call%7 }), time.Millisecond) {
		t.Error("the ranges were never all passed")
	}
}

// A damaged file cannot tell whose last copy it is, so any range keeps it, and the deleted points in it.
func TestFilesAsideGoThoughARangeOnOtherMachinesStaysShort(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	survey := surveyOf(t, func(_, at int) bool { return at == 50 })
	elsewhere := func(ctx context.Context, q client.SurveyQuery) (client.Survey, error) {
		found, err := survey(ctx, q)
		for i := range found.Ranges {
			found.Ranges[i].Seats = []client.Seat{{Node: client.Node{Name: "another"}}}
		}
		return found, err
	}
	var symptom error
	if !awaitEachSound(ctx, elsewhere, time.Millisecond) {
		symptom = errors.New("the files wait for a range that has no seat on this node")
	}
	knownbug.Shows(t, symptom)
}

func TestFilesAsideStayWhileOneRangeStaysShortOfCopies(t *testing.T) {
	for _, stuck := range []int{0, 15, 16, 99} {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if awaitEachSound(ctx, surveyOf(t, func(_, at int) bool { return at == stuck }), time.Millisecond) {
			t.Errorf("range %d was passed over", stuck)
		}
		cancel()
	}
}
