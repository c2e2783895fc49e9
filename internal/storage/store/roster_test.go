package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/keys"
)

func TestARosterKnowsJustThePairsThatAreHeld(t *testing.T) {
	const meters = 6000
	for _, room := range []int64{meters / 4, 2 * meters} {
		r, rng := newRig(t, Options{PageBytes: 128, InheritedBytes: room * rosterPairBytes}), rand.New(rand.NewPCG(1, 1))
		series := func(meter int) keys.Series {
			return keys.Series{Feeder: "1", Meter: fmt.Sprintf([]string{"%04d", "a long name for meter %04d"}[2*meter/meters], meter), Channel: "kw"}
		}
		var held [meters]bool
		for file := range int64(2) {
			var points []point
			for range meters / 2 {
				meter := rng.IntN(meters)
				points, held[meter] = append(points, at(series(meter).Key(), epoch+file*hour, 1)), true
			}
			r.write(points...)
			r.flush()
		}
		r.crash()
		for round := range 60 {
			var asked []point
			var want []uint32
			for meter := rng.IntN(meters / 3); meter < meters; meter += meters / 3 {
				if round%20 == 10 {
					r.store.Delete(r.next(), Deletion{Selection: keys.All(series(meter).Span())})
					held[meter] = false
				}
				if !held[meter] {
					want = append(want, uint32(len(asked)))
				}
				asked = append(asked, at(series(meter).Key(), epoch, 1))
			}
			if got := r.store.Unregistered(encode(asked)); !slices.Equal(got, want) {
				t.Fatalf("with room for %d, in round %d: got %v, want %v", room, round, got, want)
			}
		}
		if size := r.store.roster.Load().size.Load(); size > room || size < min(room, meters/2) {
			t.Errorf("with room for %d pairs, %d are listed", room, size)
		}
		for range 20 {
			r.engine.Age()
		}
		if r.store.roster.Load() != nil {
			t.Error("a roster that is not used is kept")
		}
	}
}
