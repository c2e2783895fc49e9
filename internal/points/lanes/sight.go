package lanes

import (
	"slices"

	"meterline/internal/points/cadence"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// The readings that show whether lanes take turns, or what interval they share, may lie days away, and only the id's merged readings can tell.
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
	l.need(i, earlier, later, len(l.readings), func(k int) int64 { return l.readings[k].Time })
	return l.around(i, earlier, later)
}

// needOwnGaps is for a reading whose id next reports at some time. If its lane goes on only later, its near gaps decide whether that is a turn.
func (l *Lanes) needOwnGaps(r *laneReading, next int64) {
	times, i := r.lane.times, r.place-r.lane.spent
	if r.lane.feeder != "" && r.lane.declared.Interval == 0 && i+1 < len(times) && times[i+1] > next {
		l.need(i, cadence.Reach, cadence.Lead, len(times), func(k int) int64 { return times[k] })
	}
}

// need notes that so many on each side of the i-th of some readings count.
func (l *Lanes) need(i, earlier, later, count int, timeOf func(int) int64) {
	from, to := l.seen()
	early := from > timeline.Before(timeOf(i), cadence.Horizon) && (i < earlier || timeOf(i-earlier) < from)
	late := to < timeline.After(timeOf(i), cadence.Horizon+1) && (i+later >= count || timeOf(i+later) >= to)
	l.sight.cut = l.sight.cut || early || late
}

// NoteFitted says that the id's edges on all its feeders have already decided how far it is read.
func (l *Lanes) NoteFitted() { l.fitted = true }

// needSharedGaps is for a reading whose hold goes by some times on all feeders. Each lane may fit the margins though together they do not.
func (l *Lanes) needSharedGaps(r *laneReading, times digest.Edges) {
	if l.fitted || len(l.lanes) == 1 || r.lane.declared.Interval != 0 || r.Time >= l.spec.Window.To {
		return
	}
	from, to := l.seen()
	first, end := times.Inside(digest.Window{From: from, To: to})
	times = times[first:end]
	if i, found := slices.BinarySearch(times, r.Time); found && !times.FitsAt(i, 0, len(times), times.UnseenAt(i, from, to), l.spec.Window) {
		l.sight.short = true
	}
}

// seen returns the times in which all the id's readings are surely at hand. None is sought past the present, unless one is dated ahead.
func (l *Lanes) seen() (from, to int64) {
	from, to = l.spec.Margins()
	if now := l.spec.Window.Now; to > now && l.readings[len(l.readings)-1].Time <= now {
		to = keys.MaxTime
	}
	return from, to
}

// settle follows the judging of a hold that lies within some times, whatever the outcome. A turn marks the next hold too.
func (s *sight) settle(w *digest.Window, from, until int64) {
	s.cut, s.lastCut, s.short = false, s.cut, s.short || (s.cut || s.lastCut) && from < w.To && until > w.From
}
