package digest

// The readings that show whether lanes take turns may lie days away, and only the id's merged readings can tell.
// So Lanes notes when it needs some that could lie beyond the margins, and its caller then reads that id to the horizon.

// sight says that the margins are too short: cut for the hold that is being judged, lastCut for the one before, and short for any that bears on the window.
type sight struct{ cut, lastCut, short bool }

// TakeShortSight reports whether a load since the last call needed more than the margins.
func (l *Lanes) TakeShortSight() (short bool) {
	short, l.sight = l.sight.short, sight{}
	return short
}

// lookAround is around for readings that decide a hold.
func (l *Lanes) lookAround(i, earlier, later int) []laneReading {
	l.need(i, earlier, later, len(l.readings), func(k int) int64 { return l.readings[k].time })
	return l.around(i, earlier, later)
}

// needOwnGaps is for a reading whose id next reports at some time. If its lane goes on only later, its near gaps decide whether that is a turn.
func (l *Lanes) needOwnGaps(r *laneReading, next int64) {
	times, i := r.lane.times, r.place-r.lane.spent
	if r.lane.feeder != "" && r.lane.declared.Interval == 0 && i+1 < len(times) && times[i+1] > next {
		l.need(i, reach, lead, len(times), func(k int) int64 { return times[k] })
	}
}

// need notes that so many on each side of the i-th of some readings count.
func (l *Lanes) need(i, earlier, later, count int, timeOf func(int) int64) {
	from, to := l.spec.Margins()
	now := l.spec.Window.Now
	mayGoOn := to <= now || l.readings[len(l.readings)-1].time > now
	early := from > before(timeOf(i), horizon) && (i < earlier || timeOf(i-earlier) < from)
	late := to < after(timeOf(i), horizon+1) && mayGoOn && (i+later >= count || timeOf(i+later) >= to)
	l.sight.cut = l.sight.cut || early || late
}

// settle follows the judging of a hold that lies within some times, whatever the outcome. A turn marks the next hold too.
func (s *sight) settle(w *Window, from, until int64) {
	s.cut, s.lastCut, s.short = false, s.cut, s.short || (s.cut || s.lastCut) && from < w.To && until > w.From
}
