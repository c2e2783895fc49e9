package route

// lastOfSeries passes on only the last of the readings that frames, ranges and feeders each gave as a series' last.
type lastOfSeries struct {
	// held waits for the next reading, which may be of the same series. Its point is in one of the two rooms.
	held   Columns
	times  [2][1]int64
	values [2][1]float64
	room   int
}

// next reads through q.columns, and leaves a series' last reading there.
func (l *lastOfSeries) next(q *Query) progress {
	for c := &q.columns; ; {
		switch state := q.readPoints(); {
		case state == waiting || state == finished && l.held.Times == nil:
			return state
		case state == finished:
			*c, l.held = l.held, Columns{}
			return ready
		}
		before := l.held
		l.room ^= 1
		l.times[l.room][0], l.values[l.room][0] = c.Times[len(c.Times)-1], c.Values[len(c.Times)-1]
		l.held = Columns{c.Feeder, c.Meter, c.Channel, l.times[l.room][:], l.values[l.room][:]}
		if before.Times != nil && (before.Meter != c.Meter || before.Channel != c.Channel || !q.FollowsMeters() && before.Feeder != c.Feeder) {
			*c = before
			return ready
		}
	}
}
