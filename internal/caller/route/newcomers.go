package route

import (
	"slices"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// This is how a large cluster's wave times its registrations. See roll for the directory's side.

// gathersEntries reports whether the cluster is so large that a wave's entries would cost a call each.
func (w *Wave) gathersEntries() bool { return w.carried || w.pace == protocol.MaxWavePace }

// awaitsRefusals has one registration serve a whole wave. Its ranges refuse at once, but not together.
func (w *Wave) awaitsRefusals(refused int) bool {
	wait := w.pace / 8
	if refused >= manyPieces/4 {
		wait = w.pace * 5 / 8 // more are sure to come, and would have to wait for this one's end
	}
	return w.gathersEntries() && refused < len(w.rounds.pieces) && !w.due(w.leftAt+wait)
}

// cutsShort ends a slow registration without the meters that hold it up, so that one stuck range of the directory holds up no other meter.
// Their pieces wait for another, or as a last resort their senders are left to register them.
func (w *Wave) cutsShort(g *registration) bool {
	if !w.gathersEntries() || !w.due(max(g.beganAt+wavePatience, w.gathering.warmAt)) {
		return false
	}
	all, offered := g.offering.rounds.points, len(g.offering.shares) > 0
	slow := all.Subset(func(i int) bool { return !offered || g.offering.fates[i] != protocol.Saved })
	if slow.Len() >= manyPieces && len(w.members) >= manyPieces {
		return false // it is load, to which they would add
	}
	var pairs []string
	free := slices.Clone(g.pieces)
	for i := range slow.Len() {
		entry, _, _ := slow.Point(i)
		meter, feeder, _, _ := keys.Cut(entry)
		pairs = append(pairs, pointSpace.Start.Series+string(feeder)+string(meter))
		from, to := w.rounds.indexesOf(pairs[i])
		free = slices.DeleteFunc(free, func(p *piece) bool { return p.settled || p.from < to && from < p.to })
	}
	if len(free) > 0 {
		g.pieces = free
		return true
	}
	if offered && slow.Len() == all.Len() && w.pace == protocol.MaxWavePace && !w.due(g.beganAt+2*wavePatience) {
		return false // an election ends sooner than the senders could find those ranges
	}
	for _, pair := range pairs {
		w.bar(w.rounds.indexesOf(pair))
	}
	return true
}
