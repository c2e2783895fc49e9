package store

import (
	"fmt"
	"maps"
	"testing"

	"meterline/internal/points/keys"
)

func (r *rig) expectDeletions(sel keys.Selection, want map[uint64]keys.Span) {
	sc, err := r.store.Scan(sel)
	must(r, err)
	defer sc.Close()
	if got := maps.Collect(sc.Deletions); !maps.Equal(got, want) {
		r.Fatalf("got %v, want %v", got, want)
	}
}

func TestAScanAccountsForEachDeletionThatMeetsIt(t *testing.T) {
	r := newRig(t, Options{})
	day := keys.Selection{Span: keys.Meter("", "6").Hull(keys.Meter("", "7")), From: epoch, To: epoch + 24*hour}
	r.delete(Deletion{Selection: keys.All(keys.Meter("", "7"))})
	want := map[uint64]keys.Span{r.index: keys.Meter("", "7")}
	r.delete(Deletion{Selection: keys.Selection{Span: keys.EmptyFeeder, From: epoch + hour, To: epoch + 2*hour}})
	want[r.index] = keys.EmptyFeeder
	r.delete(Deletion{Selection: keys.All(keys.Meter("", "8"))})
	for step := range int64(2 * maxRecentDeletions) {
		r.delete(Deletion{Selection: keys.Selection{Span: keys.Everything, From: keys.MinTime, To: epoch - 1000 + step}, Lazy: true})
	}
	lastStep := r.index
	r.flush()
	r.expectDeletions(day, want)

	deleteMany := func(feeder string) {
		for meter := range maxRecentDeletions {
			r.delete(Deletion{Selection: keys.All(keys.Meter(feeder, fmt.Sprint(100+meter)))})
		}
	}
	deleteMany("3")
	r.expectDeletions(day, want)
	deleteMany("")
	r.expectDeletions(day, map[uint64]keys.Span{lastStep: keys.Everything})

	last := r.index
	r.flush()
	r.crash()
	r.expectDeletions(day, map[uint64]keys.Span{last: keys.Everything})

	r.index += 5
	r.store.Skip(r.index, keys.Everything, Deletion{Index: r.index - 1})
	if forgotten := r.store.view.Load().recent.forgotten; forgotten != r.index-1 {
		t.Errorf("a deletion that was skipped is not accounted for: %d", forgotten)
	}
}
