package settle

import (
	"strconv"
	"testing"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// lonelyFinder counts the readings that it is asked for. No meter has had a feeder.
type lonelyFinder struct {
	Finder
	asked int
}

func (f *lonelyFinder) Holders(readings []Reading, _ bool) (Holders, error) {
	f.asked += len(readings)
	return Holders{Alone: true}, nil
}

func TestManyNewLonersTakeFewLookUps(t *testing.T) {
	var loners Loners
	for _, step := range []struct {
		from, to, want int
		misled         bool
	}{
		{from: 0, to: 100, want: 100}, {from: 0, to: 5000, want: sampleSize}, {from: 0, to: 5000}, {from: 0, to: 5010, want: 10},
		{from: 6000, to: 7000, want: 1000, misled: true},
	} {
		var points batch.Builder
		for meter := step.from; meter < step.to; meter++ {
			points.Add(keys.AppendSeries(nil, "", strconv.Itoa(meter), "kw"), 1, 1)
		}
		if step.misled {
			loners.wary.Store(waryBatches)
		}
		finder := new(lonelyFinder)
		if _, err := Place(&points, finder, &loners); err != nil || finder.asked != step.want {
			t.Errorf("%+v: %d readings were looked up: %v", step, finder.asked, err)
		}
	}
}

func TestSamplesShrinkUntilOneMisleads(t *testing.T) {
	var loners Loners
	meter := 0
	lookUps := func() int {
		var points batch.Builder
		for range 400 {
			meter++
			points.Add(keys.AppendSeries(nil, "", strconv.Itoa(meter), "kw"), 1, 1)
		}
		finder := new(lonelyFinder)
		if _, err := Place(&points, finder, &loners); err != nil {
			t.Fatal(err)
		}
		return finder.asked
	}
	for range trustedSamples - 1 {
		lookUps()
	}
	last, trusting := lookUps(), lookUps()
	loners.wary.Store(1)
	if got := [...]int{last, trusting, lookUps(), lookUps()}; got != [...]int{sampleSize, 1, 400, sampleSize} {
		t.Errorf("four batches had %v readings looked up", got)
	}
}
