package turns

import (
	"errors"
	"testing"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/batch"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// firstPoll fails if a live reading under a settled, merged row must register after the upgrade.
func firstPoll(t *testing.T, feeder string, ids declared.IDs, restored bool) error {
	settled := &Record{Rule: Rule{IDs: ids}, Rows: []Row{{Start: keys.Meter(feeder, "1").Start.Series, End: keys.Meter(feeder, "60000").End.Series}}}
	var poll batch.Builder
	poll.Add(keys.AppendSeries(nil, feeder, "7", "kw"), 1, 0)
	points, _ := poll.Encode(nil, 0, 1, 1<<20)
	if needs := settled.Needs(points); needs.Registered != 0 {
		t.Fatalf("a live reading needs %+v before the upgrade", needs)
	}
	if settled.MayHaveFalseTurns() || settled.AtVersion5(9, keys.Everything, restored).Needs(points).Registered != 0 {
		return errors.New("the first poll must take its turns anew")
	}
	return nil
}

func TestVersion5LeavesANamedFeedersPollsTheirTurns(t *testing.T) {
	if err := errors.Join(firstPoll(t, "7", declared.IDsUndeclared, true), firstPoll(t, "7", declared.IDsUnique, false)); err != nil {
		t.Error(err)
	}
}

func TestKnownBugVersion5TakesMergedTurnsAtOnce(t *testing.T) {
	knownbug.Shows(t, firstPoll(t, "7", declared.IDsUnique, true))
	knownbug.Shows(t, firstPoll(t, "", declared.IDsUndeclared, false))
}
