package route

import (
	"bytes"
	"slices"

	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A range refuses a whole piece for one new meter, and a wave's piece has points of most of its members. Only that meter's sender need come again.
// So its points are set aside to wait for the registration, and the rest go again at once, as a piece that does not name its ticket.

// parting is a piece's part in that.
type parting struct {
	// aside means that it stands only for the points that are set aside, and is never sent again.
	aside bool
	// tickets are set if it stands only for the others.
	tickets *receipts.Tickets
}

// setAsideNewcomers parts the pieces that have just been refused.
func (w *Wave) setAsideNewcomers() {
	r := &w.rounds
	for _, p := range r.pieces {
		// Once most members are to come again anyway, a second piece would only cost its range an entry.
		if p.unregistered == nil || p.parting != (parting{}) || p.sifted || p.maybeSaved() || 2*w.delayed > len(w.members) {
			continue
		}
		aside := w.unregisteredIn(p)
		tickets := w.ticketsBeside(p.from, aside)
		if w.aside == nil {
			w.aside = make([]bool, w.merged.Len())
		}
		copy(w.aside[p.from:], aside)
		if p.aside = true; len(tickets.Words) > 0 {
			r.pieces = append(r.pieces, &piece{
				from: p.from, to: p.to, first: p.first, floor: p.floor, ceiling: p.ceiling, sized: true, heardAt: p.heardAt, parting: parting{tickets: tickets},
			})
		}
	}
}

// unregisteredIn marks, from a piece's first point on, those of the series that its range has asked for.
func (c *cargo) unregisteredIn(p *piece) []bool {
	slices.Sort(p.unregistered)
	named := make([]bool, p.to-p.from)
	var last []byte
	for i, position := p.from, -1; i < p.to; i++ {
		if series, _, _ := c.merged.Point(i); !bytes.Equal(series, last) {
			last, position = series, position+1
		}
		_, named[i-p.from] = slices.BinarySearch(p.unregistered, uint32(position))
	}
	return named
}

// ticketsBeside takes marks for the points from an index on. It marks all the points there of each member that has one marked,
// since a receipt stands for them all, and returns the tickets of the members that have the rest.
func (w *Wave) ticketsBeside(from int, aside []bool) *receipts.Tickets {
	for {
		tickets, spread := new(receipts.Tickets), false
		for _, m := range w.members {
			places := w.placesOf(m)
			first, _ := slices.BinarySearch(places, int32(from))
			end, _ := slices.BinarySearch(places, int32(from+len(aside)))
			if places = places[first:end]; len(places) == 0 {
				continue
			}
			if !slices.ContainsFunc(places, func(place int32) bool { return aside[int(place)-from] }) {
				tickets.Add(m.ticket)
				continue
			}
			if !m.delayed {
				m.delayed, w.delayed = true, w.delayed+1
			}
			for _, place := range places { // another member may have the same key
				spread, aside[int(place)-from] = spread || !aside[int(place)-from], true
			}
		}
		if !spread {
			return tickets
		}
	}
}

// encodeRest gives its batch to a piece that leaves some points out, and reports whether it is to be sent. A split may have left it none.
func (w *Wave) encodeRest(p *piece) bool {
	var rest batch.Builder
	for i := p.from; i < p.to; i++ {
		if w.owns(p, i) {
			rest.Add(w.merged.Point(i))
		}
	}
	if p.settled = rest.Len() == 0; p.settled {
		p.search.close()
		return false
	}
	rest.Sort()
	encoded, next := rest.Encode(nil, 0, rest.Len(), protocol.MaxPieceBytes)
	p.batch, p.returning = encoded, next < rest.Len()
	return !p.returning
}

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
