package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/block"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
	"meterline/internal/points/run"
)

func damaged(r *rand.Rand, sound []byte) []byte {
	b := slices.Clone(sound)
	for n := 1 + r.IntN(2); n > 0 && len(b) > 0; n-- {
		b[r.IntN(len(b))] = byte(r.IntN([]int{8, 256}[r.IntN(2)]))
	}
	return b
}

// entriesOf returns what a keeper makes of a few meters, in a frame that cuts the last.
func entriesOf(t *testing.T, steps *digest.Steps) ([]byte, error) {
	t.Helper()
	selection := keys.All(keys.Space(keys.SpacePoints))
	b, err := plan.NewBuilder(&digest.Spec{Kind: digest.Stepped, Steps: steps}, selection)
	if err != nil {
		return nil, err
	}
	defer b.Close()
	b.Begin(selection.Span.Start)
	var series []byte
	for _, meter := range []string{"1", "2", "3"} {
		series = keys.AppendSeries(nil, "7", meter, "kw")
		if _, err := b.Add(new(run.OfBlock(series, block.Append(nil, []int64{0, 60e9, 7200e9}, []float64{1, 5.25, 9})))); err != nil {
			t.Fatal(err)
		}
	}
	body, _ := b.End(keys.Key{Series: string(series), Time: 8000e9})
	_, entries, err := digest.CutEntries(body)
	return slices.Clone(entries), err
}

func TestDamagedStepsAndEntriesAreRefusedOrHarmless(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	badSteps, badEntries := 0, 0
	for range 20_000 {
		p := &plan.Plan{Select: plan.Select{All: true, To: 1e15}}
		naive.DrawSteps(r, p)
		steps, err := p.Steps()
		if err != nil {
			t.Fatal(err)
		}
		m := plan.NewMerger(p, *steps, digest.SeriesSet{}, true)
		if _, err := entriesOf(t, &digest.Steps{Plan: damaged(r, m.ForKeepers().Plan)}); err != nil {
			badSteps++
		}
		entries, err := entriesOf(t, m.ForKeepers())
		if err != nil {
			t.Fatal(err)
		}
		if m.AddEntries(damaged(r, entries)) != nil {
			badEntries++
			continue
		}
		for m.Finish(); m.Next(); {
			if rows := m.Rows(); len(rows.Figures[0]) != len(rows.Times) {
				t.Fatalf("the rows %v are ragged", rows)
			}
		}
	}
	if badSteps < 5000 || badEntries < 2000 {
		t.Errorf("only %d plans and %d frames were refused", badSteps, badEntries)
	}
}
