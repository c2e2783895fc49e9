package read

import (
	"slices"

	"meterline/internal/caller/scan"
)

// lastOfSeries passes on only the last of the readings that frames, ranges and feeders each gave as a series' last.
type lastOfSeries struct {
	// held waits for the next reading, which may be of the same series. Its point is in one of the two rooms.
	held   Columns
	times  [2][1]int64
	values [2][1]float64
	room   int
}

// next reads through q.columns, and leaves a series' last reading there.
func (l *lastOfSeries) next(q *Query) scan.Progress {
	for c := &q.columns; ; {
		switch state := q.readPoints(); {
		case state == scan.Waiting || state == scan.Finished && l.held.Times == nil:
			return state
		case state == scan.Finished:
			*c, l.held = l.held, Columns{}
			return scan.Ready
		}
		before := l.held
		l.room ^= 1
		l.times[l.room][0], l.values[l.room][0] = c.Times[len(c.Times)-1], c.Values[len(c.Times)-1]
		l.held = Columns{c.Feeder, c.Meter, c.Channel, l.times[l.room][:], l.values[l.room][:]}
		if before.Times != nil && (before.Meter != c.Meter || before.Channel != c.Channel || !q.FollowsMeters() && before.Feeder != c.Feeder) {
			*c = before
			return scan.Ready
		}
	}
}

// lastsApart is a meter's last readings on each of its feeders. They come by feeder, so none is given until all are known.
type lastsApart struct {
	list  []Columns
	whole bool
	// twice are the readings that the read before found both on the empty feeder and on another.
	twice []channelTime
}

type channelTime struct {
	channel string
	time    int64
}

func (m *meterRead) nextOfLasts(out *Columns) scan.Progress {
	l := &m.lasts
	for len(m.cursors) > 0 {
		m.cursors[0].take(1, out)
		l.list = append(l.list, Columns{out.Feeder, out.Meter, out.Channel, slices.Clone(out.Times), slices.Clone(out.Values)})
		if m.fill() == scan.Waiting {
			return scan.Waiting
		}
	}
	if !l.whole && len(m.feeders) > 1 && l.mayRepeat(m.changed) {
		return m.spoil()
	}
	if l.whole = true; len(l.list) == 0 {
		return scan.Finished
	}
	*out, l.list = l.list[0], l.list[1:]
	return scan.Ready
}

// mayRepeat reports whether a reading is in the list twice, and may not be stored so. The empty feeder's frame may be from before it left.
func (l *lastsApart) mayRepeat(changed bool) (repeats bool) {
	seen, before := map[channelTime]bool{}, map[channelTime]bool{}
	for _, reading := range l.twice {
		before[reading] = true
	}
	l.twice = nil
	for _, last := range l.list {
		reading := channelTime{last.Channel, last.Times[0]}
		if seen[reading] && last.Feeder == "" {
			l.twice, repeats = append(l.twice, reading), repeats || !before[reading]
		}
		repeats, seen[reading] = repeats || seen[reading] && changed, true
	}
	return repeats
}
