package digest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/cadence"
	"meterline/internal/points/declared"
	"meterline/internal/points/figures"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

var loadKey = []byte(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}.Key())

const beat = 10 * time.Second

// drawGappy has a reading at each beat, but for a few that are missed, and a few with gaps on both sides.
func drawGappy(r *rand.Rand) (times []int64) {
	for at := int64(0); len(times) < 15000; at += int64(beat) {
		if r.IntN(2500) == 0 {
			at += int64(beat) * [...]int64{1, 1, 50}[r.IntN(3)]
			times = append(times, at)
			at += int64(beat) * [...]int64{1, 2, 2, 50}[r.IntN(4)]
		}
		times = append(times, at)
	}
	return times
}

// digestOfBlocks cuts some times into blocks, as a store would have them. It also counts those that have figures.
func digestOfBlocks(t *testing.T, r *rand.Rand, spec *Spec, times []int64) (body []byte, withFigures int) {
	all := keys.All(keys.Everything)
	b := NewBuilder(spec, all)
	defer b.Close()
	b.Begin(all.Span.Start)
	for len(times) > 0 {
		some := times[:min(len(times), [...]int{1, 3, 100, 1500, 1500}[r.IntN(5)])]
		values := make([]float64, len(some))
		for i := range values {
			values[i] = float64(r.IntN(1 << 20))
		}
		each := run.OfBlock(loadKey, block.Append(nil, some, values))
		if each.Figures, times = new(figures.Maker).Append(nil, each.Block), times[len(some):]; each.Figures != nil {
			withFigures++
		}
		if _, err := b.Add(&each); err != nil {
			t.Fatal(err)
		}
	}
	body, err := b.End(all.Span.End)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Clone(body), withFigures
}

func TestStoredFiguresHideNoReadingThatStandsAlone(t *testing.T) {
	found, withFigures := 0, 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		times, interval := drawGappy(r), cadence.Interval(beat)*cadence.Interval(seed%2)
		first := r.IntN(len(times) - 1)
		for seed%3 == 0 && first > 0 && !interval.StandsAlone(times, first) {
			first--
		}
		end := first + 1 + r.IntN(len(times)-first-1)
		spec := Spec{Kind: Lone, IDs: declared.IDsUnique, Window: Window{From: times[first] + 1, To: times[end]}, Rules: []Rule{{Channel: "kw", Kind: declared.Load, Interval: uint64(interval)}}}
		var want []int64
		for i := first; i < end; i++ {
			if interval.StandsAlone(times, i) {
				want = append(want, times[i])
			}
		}
		for _, spec.Listed = range []bool{false, true} {
			if spec.Listed {
				spec.Meters = []string{keys.Series{Feeder: "1", Meter: "1"}.Key()}
			}
			body, n := digestOfBlocks(t, r, &spec, times)
			var got []int64
			for records := NewReader(body); records.Next(); {
				for _, row := range records.AppendRows(nil) {
					got = append(got, row.Start)
				}
			}
			// With no interval, a reading just beside a block that is passed over may be given for want of neighbours.
			lacks := slices.ContainsFunc(want, func(at int64) bool { return !slices.Contains(got, at) })
			if spec.Listed && (lacks || len(got) > len(want)+cadence.Reach || interval != 0 && len(got) > len(want)) || !spec.Listed && (len(got) > 1 || len(got) == 0 && len(want) > 0) {
				t.Errorf("seed %d, listed %v, gives %v, and not %v", seed, spec.Listed, got, want)
			}
			found, withFigures = found+len(want), withFigures+n
		}
	}
	if found == 0 || withFigures == 0 {
		t.Errorf("%d stand alone, and %d blocks have figures", found, withFigures)
	}
}
