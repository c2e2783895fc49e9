package verify

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"meterline/internal/lab/check/history"
)

// linearizePlainly is linearize without its reductions.
func linearizePlainly(versions []version, sightings []sighting) bool {
	var operations []porcupine.Operation
	for _, s := range sightings {
		operations = append(operations, porcupine.Operation{Output: s.state, Call: int64(s.start), Return: int64(s.end)})
	}
	for _, v := range versions {
		op := porcupine.Operation{Input: register{true, v.bits}, Call: int64(v.write.Start), Return: int64(v.write.End)}
		if v.write.Outcome == history.Unknown {
			op.Return = int64(never)
		}
		if v.write.Outcome != history.Refused {
			operations = append(operations, op)
		}
	}
	return porcupine.CheckOperations(porcupine.Model{
		Init: func() any { return register{} },
		Step: func(current, written, read any) (bool, any) {
			if written != nil {
				return true, written
			}
			return read == current, current
		},
	}, operations)
}

func TestReductionsKeepTheVerdict(t *testing.T) {
	const histories = 20000
	rng := rand.New(rand.NewPCG(1, 1))
	span := func() (start, end time.Duration) {
		start = time.Duration(rng.IntN(20))
		return start, start + time.Duration(rng.IntN(20))
	}
	outcomes := []history.Outcome{history.Acknowledged, history.Acknowledged, history.Acknowledged, history.Unknown, history.Refused}
	legal := 0
	for range histories {
		var versions []version
		for range 1 + rng.IntN(5) {
			write := &history.Call{Outcome: outcomes[rng.IntN(len(outcomes))]}
			write.Start, write.End = span()
			versions = append(versions, version{bits: rng.Uint64N(8), write: write})
		}
		sightings := make([]sighting, rng.IntN(8))
		for i := range sightings {
			sightings[i].start, sightings[i].end = span()
			if rng.IntN(8) > 0 {
				sightings[i].state = register{true, versions[rng.IntN(len(versions))].bits}
			}
		}
		want := linearizePlainly(versions, sightings)
		if got := linearize(versions, sightings) == porcupine.Ok; got != want {
			t.Fatalf("linearizable is %v, want %v, for %+v and %+v", got, want, versions, sightings)
		}
		if want {
			legal++
		}
	}
	if legal < histories/5 || legal > histories*4/5 {
		t.Errorf("%d of %d histories were legal, which tests one verdict too little", legal, histories)
	}
}
