package estimator

import (
	"math"
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/timeline"
)

// In an excursion a register leaves its course abruptly, and within a day returns as abruptly to where that course leads.
// False readings do so, and use only by chance, however many days have one.
type excursion struct {
	// out and back are its first and last steps.
	out, back int
	// calm is the size of the lesser change beside it.
	calm float64
}

// move is how far step i goes: its growth, or if that is in doubt, the difference of its readings.
func (a *Account) move(i int) float64 {
	if a.Verdicts[i].Doubtful {
		return a.Values[i+1] - a.Values[i]
	}
	return a.Verdicts[i].Growth
}

// movement is a step that moves. Its rate is over the time since the one before.
type movement struct {
	step           int
	by, size, rate float64
}

func (a *Account) movements() []movement {
	all, since := make([]movement, 0, len(a.Verdicts)), 0
	for i := range a.Verdicts {
		if by := a.move(i); by != 0 {
			all, since = append(all, movement{i, by, math.Abs(by), by / timeline.Between(a.Times[since], a.Times[i+1])}), i+1
		}
	}
	return all
}

// excursions returns the shortest that ends at each step.
func (a *Account) excursions() (found []excursion) {
	all := a.movements()
	var leaps []int
	for k := 1; k+1 < len(all); k++ {
		for at := len(leaps) - 1; at >= max(len(leaps)-usualReach, 0) && all[k].size > HeavyPace*all[k+1].size; at-- {
			if out := leaps[at]; a.returnsToCourse(all[out-1], all[out:k+1], all[k+1]) {
				found = append(found, excursion{all[out].step, all[k].step, min(all[out-1].size, all[k+1].size)})
				break
			}
		}
		if all[k].size > HeavyPace*all[k-1].size {
			leaps = append(leaps, k)
		}
	}
	return found
}

func (a *Account) returnsToCourse(earlier movement, away []movement, later movement) bool {
	out, back := away[0], away[len(away)-1]
	from, to, leap := a.At(out.step), a.At(back.step+1), min(out.size, back.size)
	off := to.Value - from.Value - (earlier.rate+later.rate)/2*timeline.Between(from.Time, to.Time)
	if (out.step > earlier.step+1 || later.step > back.step+1) && math.Abs(out.by+back.by)*HeavyPace < leap {
		off = min(math.Abs(off), math.Abs(to.Value-from.Value)) // it stands still beside them, so its course may be level
	}
	// A battery gives back what it took, but does each for a while, and at no incredible pace.
	battery := away[1].by/out.by*PlainPace > 1 && away[len(away)-2].by/back.by*PlainPace > 1 && leap <= jumpPace*max(earlier.size, later.size)
	// The course may bend meanwhile, as at sunrise. An incredible leap that another undoes needs none.
	undone := math.Abs(out.by+back.by)*HeavyPace < leap && leap > jumpPace*min(earlier.size, later.size) && leap > HeavyPace*max(away[1].size, away[len(away)-2].size)
	return uint64(to.Time-from.Time) <= cadence.LongestInterval && (math.Abs(off)*HeavyPace < leap && !battery || undone)
}

// discountExcursions has their wild changes show no pace, and no habit.
func (a *Account) discountExcursions(l *Levels) {
	whole := a.excursions()
	for _, e := range append(whole, a.openEnds(whole)...) {
		for k, end := l.Of(e.out), l.Of(e.back+1); k < end; k++ {
			if l.rises[k].size > HeavyPace*e.calm {
				l.rises[k] = rise{}
			}
		}
	}
}

// estimateExcursions takes an account that leaves out no reading, and marks all of each excursion in which that has a doubt.
// Its leaps may have passed for use by those of other days. A counter's use and reset only look like one.
func (a *Account) estimateExcursions(whole *Account) {
	var marked timeline.Period
	var doubted []excursion
	for _, e := range whole.excursions() {
		from, to := whole.Times[e.out], whole.Times[e.back+1]
		last, _ := slices.BinarySearch(a.Times, to)
		reset := 0 < last && last <= len(a.Verdicts) && a.Verdicts[last-1].Kind == Restart && a.Values[last] <= HeavyPace*e.calm
		if !reset && slices.ContainsFunc(whole.Verdicts[e.out:e.back+1], func(v Verdict) bool { return v.Doubtful }) {
			if a.estimate(from, to); marked.From < from && marked.To == whole.Times[e.out+1] {
				a.estimateEnds(whole.Times, marked, timeline.Period{From: from, To: to})
			}
			marked = timeline.Period{From: from, To: to}
			doubted = append(doubted, e)
		}
	}
	for _, e := range whole.openEnds(doubted) {
		a.estimate(whole.Times[e.out], whole.Times[e.back+1])
	}
}

// openEnds returns the excursions that may have begun before the first reading, or have yet to end, given those between.
// Each reaches from a leap like theirs, within cadence.LongestHold of the nearest, to that end of the readings, which is within a day of it, or has only a standstill between.
func (a *Account) openEnds(whole []excursion) []excursion {
	if len(whole) == 0 {
		return nil
	}
	leap, first, last := math.Inf(1), whole[0], whole[len(whole)-1]
	for _, e := range whole {
		leap = min(leap, max(min(math.Abs(a.move(e.out)), math.Abs(a.move(e.back)))/HeavyPace, HeavyPace*e.calm))
	}
	end := len(a.Verdicts)
	near := func(earlier, later int) bool {
		return uint64(a.Times[later]-a.Times[earlier]) <= cadence.LongestInterval
	}
	opening, closing := excursion{0, -1, first.calm}, excursion{end, end - 1, last.calm}
	for i := 0; i < first.out && (near(0, i+1) || a.Values[i] == a.Values[0]); i++ {
		if math.Abs(a.move(i)) > leap && uint64(a.Times[first.back+1]-a.Times[i]) <= cadence.LongestHold {
			opening.back = i
		}
	}
	for i := end - 1; i > last.back && (near(i, end) || a.Values[i+1] == a.Values[end]); i-- {
		if math.Abs(a.move(i)) > leap && uint64(a.Times[i+1]-a.Times[last.out]) <= cadence.LongestHold {
			closing.out = i
		}
	}
	return slices.DeleteFunc([]excursion{opening, closing}, func(e excursion) bool { return e.back < e.out })
}

// estimateEnds takes two excursions that share a leap, so either may be the true course.
// The readings may then begin or end in one more, if what is left is no longer than the last of its kind.
func (a *Account) estimateEnds(times []int64, first, second timeline.Period) {
	if timeline.Between(times[0], first.From) < timeline.Between(second.From, second.To) {
		a.estimate(times[0], first.From)
	}
	if end := times[len(times)-1]; timeline.Between(second.To, end) < timeline.Between(first.From, first.To) {
		a.estimate(second.To, end)
	}
}
