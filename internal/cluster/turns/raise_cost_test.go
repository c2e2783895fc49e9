package turns

import (
	"errors"
	"testing"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

func TestKnownBugVersion5TakesEveryMergedTurnAtOnce(t *testing.T) {
	settled := &Record{Rows: []Row{{Start: keys.Meter("", "1").Start.Series, End: keys.Meter("", "60000").End.Series}}}
	var poll batch.Builder
	poll.Add(keys.AppendSeries(nil, "", "7", "kw"), 1, 0)
	points, _ := poll.Encode(nil, 0, 1, 1<<20)
	if needs := settled.Needs(points); needs.Registered != 0 {
		t.Fatalf("a live reading needs %+v before the upgrade", needs)
	}
	var symptom error
	if settled.AtVersion5(9, keys.Everything).Needs(points).Registered != 0 {
		symptom = errors.New("the first poll must take its turns anew")
	}
	knownbug.Shows(t, symptom)
}
