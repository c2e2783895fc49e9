package tickets

import (
	"slices"

	"meterline/internal/caller/gather"
	"meterline/internal/caller/write"
	"meterline/internal/wire/protocol"
)

// This is how a large cluster's wave times its registrations. See roll for the directory's side.

// gathersEntries reports whether the cluster is so large that a wave's entries would cost a call each.
func (w *Wave) gathersEntries() bool { return w.carried || w.Pace == protocol.MaxWavePace }

// AwaitsRefusals has one registration serve a whole wave. Its ranges refuse at once, but not together.
func (w *Wave) AwaitsRefusals(refused int) bool {
	wait := w.Beat / 8
	if refused >= gather.ManyPieces/4 {
		wait = w.Beat * 5 / 8 // more are sure to come, and would have to wait for this one's end
	}
	return w.gathersEntries() && refused < len(w.rounds.Pieces) && !w.Due(w.leftAt+wait)
}

// OfferEntries implements Registrar.
func (w *Wave) OfferEntries(g *write.Registration) write.Stage {
	if !w.gathersEntries() {
		return nil
	}
	w.offering = w.gatherer.sender.OfferEntriesOf(&w.Job, g, func(entries []string, fate protocol.Fate, _ *protocol.GatherReply) {
		if fate == protocol.Saved {
			w.NoteListed(g, entries)
		}
	})
	return w.offering
}

// CutsShort ends a slow registration without the meters that hold it up, so that one stuck range of the directory holds up no other meter.
// Their pieces wait for another, or as a last resort their senders are left to register them.
func (w *Wave) CutsShort(g *write.Registration) bool {
	if !w.gathersEntries() || !w.Due(max(g.BeganAt+wavePatience, w.gathering.warmAt)) {
		return false
	}
	slow, unheard := w.offering.Unlisted()
	if slow.Len() >= gather.ManyPieces && len(w.members) >= gather.ManyPieces {
		return false // it is load, to which they would add
	}
	var pairs []string
	free := slices.Clone(g.Pieces)
	for i := range slow.Len() {
		pairs = append(pairs, write.PairOfEntry(slow.Key(i).Series))
		from, to := w.rounds.IndexesOf(pairs[i])
		free = slices.DeleteFunc(free, func(p *write.Piece) bool { return p.IsSettled() || p.From < to && from < p.To })
	}
	if len(free) > 0 {
		g.Pieces = free
		return true
	}
	if unheard && w.Pace == protocol.MaxWavePace && !w.Due(g.BeganAt+2*wavePatience) {
		return false // an election ends sooner than the senders could find those ranges
	}
	for _, pair := range pairs {
		w.Bar(w.rounds.IndexesOf(pair))
	}
	return true
}
