package digest

import (
	"math"
	"slices"
)

// A fit is some changes close together, each far beyond what its register does on most days. If the register also falls in it,
// they may all be false readings, however many they are, and must not pass for each other's pace.
const (
	// The changes in sight are cut into habitParts, which are about a day each in the narrowest margins. habitSamples of each are looked at.
	habitParts, habitSamples = 9, 61
	// A part is busy at the pace that a busyShare-th of its changes reach.
	busyShare = 10
)

// habit returns the pace at which most parts are busy.
func (l *levels) habit() pace {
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
	return pace{rate: rates[(len(rates)-1)/2], step: sizes[(len(sizes)-1)/2]}
}

// isExport reports whether a fit is several credible falls and nothing else, which no rise in sight could undo. False readings come back, and a swap falls once.
func (a *account) isExport(fit []int, habit pace) bool {
	first, last, fall := fit[0], fit[len(fit)-1], 0.0
	if len(fit) < vouchers || first == 0 || last+1 == len(a.verdicts) {
		return false
	}
	for _, i := range fit {
		most := jumpPace * habit.expected(readingAt(a.Points, i), readingAt(a.Points, i+1))
		if v := &a.verdicts[i]; v.doubtful || v.kind != used || v.growth > 0 || -v.growth > most {
			return false
		}
		fall -= a.verdicts[i].growth
	}
	from, _ := slices.BinarySearch(a.Times, before(a.Times[first], registerMargin))
	for i := from; i < len(a.verdicts) && a.Times[i+1] < after(a.Times[last], registerMargin); i++ {
		if a.move(i) > fall/2 {
			return false
		}
	}
	return true
}

// discountFits has those with a fall show no pace. It returns the times of those that are only exports.
func (a *account) discountFits(l *levels, habit pace) (exports periods) {
	wild := func(i int) bool {
		return math.Abs(a.move(i)) > heavyPace*habit.expected(readingAt(a.Points, i), readingAt(a.Points, i+1))
	}
	// A reading at the very time of a reset puts the steps on both its sides in legs.
	resetsInUse := func(i int) bool {
		return i < len(a.verdicts) && a.verdicts[i].kind == inLegs && a.Values[i+1] < a.Values[i] && wild(i)
	}
	var fit []int
	fell := false
	for i := range a.verdicts {
		switch kind, afterWild := a.verdicts[i].kind, len(fit) > 0 && fit[len(fit)-1] == i-1; {
		case kind == inLegs && afterWild && !resetsInUse(i) && !resetsInUse(i+1):
			fell = true // a reset or exchange hides any fall, unless the heavy use goes on after it
		case kind != inLegs && (a.verdicts[i].doubtful || a.verdicts[i].growth < 0) && wild(i):
			fell = true
		}
		if wild(i) {
			fit = append(fit, i)
		}
		if len(fit) == 0 || i+1 < len(a.verdicts) && l.of(i)-l.of(fit[len(fit)-1]) < usualReach {
			continue
		}
		if a.isExport(fit, habit) {
			exports, fell = exports.with(period{a.Times[fit[0]], a.Times[fit[len(fit)-1]+1]}), false
		}
		for _, step := range fit {
			if k := l.of(step); fell && l.last(k) == step {
				l.rises[k], l.suspect[k] = rise{}, true
			}
		}
		fit, fell = fit[:0], false
	}
	return exports
}
