package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
)

func (r *rig) lastWriteBefore(time int64) uint64 {
	sc, err := r.store.Scan(keys.Selection{Span: keys.EmptyFeeder, From: time - 1, To: time})
	must(r, err)
	defer sc.Close()
	return sc.LastWrite()
}

func TestAScanKnowsOfEachWriteOfOldPoints(t *testing.T) {
	r, random := newRig(t, Options{}), rand.New(rand.NewPCG(1, 2))
	series, written := keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}.Key(), map[uint64]int64{}
	for step := range int64(4 * maxBackdates) {
		at := epoch + step*hour - random.Int64N(2)*random.Int64N(2*hour)
		r.write(point{keys.Key{Series: series, Time: at}, 1})
		if written[r.index] = at; step%50 == 49 {
			r.flush()
			r.crash()
		}
		for range 8 {
			time := at + hour - random.Int64N((step+2)*hour)
			for index, last := r.index, r.lastWriteBefore(time); index > last; index-- {
				if at, wrote := written[index]; wrote && at < time {
					t.Fatalf("step %d: write %d is not accounted for by %d", step, index, last)
				}
			}
		}
		r.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: epoch + (step-100)*hour}, Lazy: true})
	}
}

// More checkpoints pass than a store keeps apart, and the retention is far shorter than it has run.
func TestCurrentWritesAreNotTakenForOldOnes(t *testing.T) {
	r := newRig(t, Options{})
	series := keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}.Key()
	var began []uint64
	for step := range int64(10 * maxBackdates) {
		began = append(began, r.index)
		r.write(point{keys.Key{Series: series, Time: epoch + step*hour}, 1})
		horizon := epoch + (step-100)*hour
		r.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: horizon}, Lazy: true})
		if last := r.lastWriteBefore(horizon); last > began[max(step-80, 0)] {
			t.Fatalf("step %d: a query that began 80 steps ago is told of write %d", step, last)
		}
	}
	sc, err := r.store.Scan(keys.All(keys.EmptyFeeder))
	must(t, err)
	defer sc.Close()
	for index := range sc.Deletions {
		t.Errorf("step %d is taken for a delete", index)
	}
	var last uint64
	for index := range sc.Expiries {
		last = index
	}
	if last != r.index {
		t.Errorf("the last step is %d, and not %d", r.index, last)
	}
}

// A query that is told of an old point after its first index fails at a step of retention.
func TestARestartMakesNoCurrentWritePassForAnOldOne(t *testing.T) {
	r := newRig(t, Options{})
	series := keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}.Key()
	began := r.index
	r.write(point{keys.Key{Series: series, Time: epoch + hour}, 1})
	r.flush()
	if last := r.lastWriteBefore(epoch); last > began {
		t.Fatalf("before the restart, a query is told of write %d", last)
	}
	r.crash()
	var symptom error
	if last := r.lastWriteBefore(epoch); last > began {
		symptom = fmt.Errorf("a query that began at %d is told of an old point as late as %d", began, last)
	}
	knownbug.Shows(t, symptom)
}
