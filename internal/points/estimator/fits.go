package estimator

import (
	"math"
	"slices"

	"meterline/internal/points/timeline"
)

// A fit is some changes close together, each far beyond what its register does on most days. If the register also falls in it,
// they may all be false readings, however many they are, and must not pass for each other's pace.
const (
	// The changes in sight are cut into habitParts, which are about a day each in the narrowest margins. habitSamples of each are looked at.
	habitParts, habitSamples = 9, 61
	// A part is busy at the pace that a busyShare-th of its changes reach.
	busyShare = 10
	// An export has at least leastExport falls.
	leastExport = 3
)

// habit returns the pace at which most parts are busy.
func (l *Levels) habit() Pace {
	var rates, sizes []float64
	for part := range slices.Chunk(l.rises, len(l.rises)/habitParts+1) {
		var room [2][habitSamples]float64
		n := min(len(part), habitSamples)
		for i := range n {
			r := &part[i*len(part)/n]
			room[0][i], room[1][i] = r.rate, r.size
		}
		slices.Sort(room[0][:n])
		slices.Sort(room[1][:n])
		busy := n - 1 - n/busyShare
		rates, sizes = append(rates, room[0][busy]), append(sizes, room[1][busy])
	}
	slices.Sort(rates)
	slices.Sort(sizes)
	return Pace{Rate: rates[(len(rates)-1)/2], step: sizes[(len(sizes)-1)/2]}
}

// isExport reports whether a fit is several credible falls and nothing else, which no rise in sight could undo. False readings come back, and a swap falls once.
func (a *Account) isExport(fit []int, habit Pace) bool {
	first, last, fall := fit[0], fit[len(fit)-1], 0.0
	if len(fit) < leastExport || first == 0 || last+1 == len(a.Verdicts) {
		return false
	}
	for _, i := range fit {
		most := jumpPace * habit.expected(a.At(i), a.At(i+1))
		if v := &a.Verdicts[i]; v.Doubtful || v.Kind != Use || v.Growth > 0 || -v.Growth > most {
			return false
		}
		fall -= a.Verdicts[i].Growth
	}
	from, _ := slices.BinarySearch(a.Times, timeline.Before(a.Times[first], Margin))
	for i := from; i < len(a.Verdicts) && a.Times[i+1] < timeline.After(a.Times[last], Margin); i++ {
		if a.move(i) > fall/2 {
			return false
		}
	}
	return true
}

// discountFits has those with a fall show no pace. It returns the times of those that are only exports.
func (a *Account) discountFits(l *Levels, habit Pace) (exports timeline.Periods) {
	wild := func(i int) bool {
		return math.Abs(a.move(i)) > HeavyPace*habit.expected(a.At(i), a.At(i+1))
	}
	// A reading at the very time of a reset puts the steps on both its sides in legs.
	resetsInUse := func(i int) bool {
		return i < len(a.Verdicts) && a.Verdicts[i].Kind == InLegs && a.Values[i+1] < a.Values[i] && wild(i)
	}
	var fit []int
	fell := false
	for i := range a.Verdicts {
		switch kind, afterWild := a.Verdicts[i].Kind, len(fit) > 0 && fit[len(fit)-1] == i-1; {
		case kind == InLegs && afterWild && !resetsInUse(i) && !resetsInUse(i+1):
			fell = true // a reset or exchange hides any fall, unless the heavy use goes on after it
		case kind != InLegs && (a.Verdicts[i].Doubtful || a.Verdicts[i].Growth < 0) && wild(i):
			fell = true
		}
		if wild(i) {
			fit = append(fit, i)
		}
		if len(fit) == 0 || i+1 < len(a.Verdicts) && l.Of(i)-l.Of(fit[len(fit)-1]) < usualReach {
			continue
		}
		if a.isExport(fit, habit) {
			exports, fell = exports.With(timeline.Period{From: a.Times[fit[0]], To: a.Times[fit[len(fit)-1]+1]}), false
		}
		for _, step := range fit {
			if k := l.Of(step); fell && l.Last(k) == step {
				l.rises[k], l.suspect[k] = rise{}, inItself
			}
		}
		fit, fell = fit[:0], false
	}
	return exports
}
