package digest

import "meterline/internal/run"

// longestFalse bounds a stretch of false readings, unless they are zeros. A register that runs for longer is believed.
const longestFalse = float64(registerMargin)

// dropFalse removes the readings by which a register leaves its course and comes back to it. Those up to first stay.
func dropFalse(p *run.Points, first int) {
	times, values, last := p.Times, p.Values, first
	for next := first + 1; next < len(times); next++ {
		if !plainRise(times, values, last, next) {
			s := step{cut(*p, 0, last+1), cut(*p, next, len(times))}
			behind, ahead := s.falseAround(last - first)
			last, next = last-behind, next+ahead
		}
		last++
		times[last], values[last] = times[next], values[next]
	}
	*p = cut(*p, 0, min(last+1, len(times)))
}

// falseAround returns how many readings on one side of the step are false. Where either side would explain it, the shorter is.
func (s step) falseAround(mostBehind int) (behind, ahead int) {
	pace := s.pace()
	departure := pace.judge(s.from(), s.to())
	if departure.surely(used) {
		return 0, 0
	}
	if frozen := s.frozenBehind(pace); 0 < frozen && frozen <= mostBehind {
		return frozen, 0
	}
	behind, ahead = s.falseBehind(pace, mostBehind), s.falseAhead(pace, departure)
	if behind > 0 && (ahead == 0 || behind < ahead) {
		return behind, 0
	}
	return 0, ahead
}

// falseAhead returns how many readings pass until the register is back on its course, or 0 if it never is.
func (s step) falseAhead(pace pace, departure verdict) int {
	from, first := s.from(), s.to()
	zeros, rises, risen := true, 0, first
	for n, falls := 1, 0; n < len(s.after.Times) && falls < maxFalls; n++ {
		away, back := readingAt(s.after, n-1), readingAt(s.after, n)
		if zeros = zeros && away.value == 0; !zeros && between(first.time, away.time) > longestFalse {
			break
		}
		leap := back.value - away.value
		if leap == 0 {
			continue
		}
		course, sudden := pace.judge(from, back), !pace.judge(away, back).surely(used)
		// Readings that run on as a register does are believed more readily than those that stick or scatter.
		running, returned := rises >= reach, false
		switch {
		case course.kind != used && !course.surely(rolledOver), back.value == 0 && from.value != 0:
		case running && n > lead && !pace.keptUp(from, back):
		case first.value > from.value:
			returned = leap < 0 && back.value-from.value <= (away.value-from.value)/2
		case course.kind == rolledOver:
			returned = zeros || sudden && departure.kind != rolledOver && n <= lead
		default:
			returned = n <= lead || zeros || sudden || leap >= (from.value-first.value)/2 && leap > surePace*pace.expected(away, back)
		}
		later := cut(s.after, n, len(s.after.Times))
		restarted := departure.kind == newMeter || departure.kind == rolledOver
		if returned && (!restarted || !s.passesAtItsPace(n, running)) && (!sudden || !resumes(pace, risen, later, rises)) {
			return n
		}
		if restarted && running && back.value < away.value/2 && back.value <= surePace*pace.expected(away, back) {
			break // it is reset time and again
		}
		if leap < 0 {
			falls++
		} else if !sudden {
			rises, risen = rises+1, back
		}
	}
	return 0
}

// passesAtItsPace reports whether reading n after the step is reached by use, and not by a leap.
// The steps before it set no pace unless they have run as a register does.
func (s step) passesAtItsPace(n int, running bool) bool {
	passing := stepAfter(s.after, n-1)
	away := passing.from()
	if !running {
		passing.before = cut(passing.after, 0, 1)
	}
	return passing.pace().keptUp(away, passing.to())
}

// resumes reports whether a course that has made some rises goes on after later readings have made fewer. Then those are the false ones.
func resumes(pace pace, course reading, later run.Points, rises int) bool {
	for i, falls := 1, 0; i < len(later.Times) && rises > 0 && falls < maxFalls; i++ {
		before, r := readingAt(later, i-1), readingAt(later, i)
		switch {
		case r.value == before.value:
		case pace.judge(before, r).surely(used):
			rises--
		case pace.keptUp(course, r):
			return true
		default:
			falls++
		}
	}
	return false
}

// frozenBehind returns for how many readings the register stuck, if the step takes it to where it would be by now.
func (s step) frozenBehind(pace pace) int {
	last := len(s.before.Values) - 1
	since := stoodSince(s.before.Values, last)
	// One that reaches back to the first reading in sight may be of any length.
	if since == 0 || s.from().value == 0 || between(s.before.Times[since], s.from().time) > longestFalse || !pace.keptUp(readingAt(s.before, since), s.to()) {
		return 0
	}
	return last - since
}

// falseBehind returns how many readings before a fall were too high, though their rise was not steep enough to show it.
func (s step) falseBehind(pace pace, most int) int {
	high, back, values := s.from(), s.to(), s.before.Values
	for n := 1; n <= most && back.value < high.value; n++ {
		i := len(values) - 1 - n
		sound, leap := readingAt(s.before, i), values[i+1]-values[i]
		if n > lead && (leap < 0 || back.value < high.value/2 && values[i+1] != high.value || between(s.before.Times[i+1], high.time) > longestFalse) {
			break
		}
		if sound.value <= back.value {
			if sound.value != 0 && pace.judge(sound, back).kind == used && (n <= lead || leap >= (high.value-back.value)/2 && pace.keptUp(sound, back)) {
				return n
			}
			break
		}
	}
	return 0
}
