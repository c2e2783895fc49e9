package lanes

import (
	"cmp"

	"meterline/internal/points/digest"
)

// In a total by attributes, an id's feeders may have different labels. Its readings are told apart or joined as in any total,
// so the labels' figures add up to the plain one. The time between two readings then goes to the feeder of the earlier.

// labelOf gives a lane that has none, such as one that has only just been written to, that of the id's first.
func (l *Lanes) labelOf(own *lane) uint32 { return cmp.Or(own.label, l.firstLabel) }

// labelOfHold is for reading i of a load.
func (l *Lanes) labelOfHold(i int) uint32 {
	r := &l.readings[i]
	if r.shared && i+1 < len(l.readings) && l.readings[i+1].follows(r.Time) {
		r = &l.readings[i+1]
	}
	return l.labelOf(r.lane)
}

// follows reports whether the lane's reading before is at a time. A changeover's reading is often filed under both feeders, and what comes after it is the new one's.
func (r *laneReading) follows(time int64) bool {
	at := r.place - r.lane.spent
	return at > 0 && r.lane.times[at-1] == time
}

// noteTurn follows a register's taking of a reading.
func (l *Lanes) noteTurn(m *meter, r *laneReading) {
	turn := digest.Turn{From: r.Time, Label: l.labelOf(r.lane)}
	if n := len(m.Turns); turn.Label == digest.NoLabel || n > 0 && m.Turns[n-1].Label == turn.Label {
		return
	}
	if times := m.Readings.Times; len(times) > 1 && r.follows(times[len(times)-2]) {
		turn.From = times[len(times)-2]
	}
	m.Turns = append(m.Turns, turn)
}

// addShares puts their labels in front of the channel, if the total has any.
func (l *Lanes) addShares(list []digest.Share) {
	if l.spec.Labels.IsZero() {
		l.total.AddShares(l.spec, l.channel, list)
		return
	}
	for i := range list {
		l.labelled = digest.AppendLabelled(l.labelled[:0], list[i].Label, l.channel)
		l.total.AddShares(l.spec, l.labelled, list[i:i+1])
	}
}
