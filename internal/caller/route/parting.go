package route

import (
	"bytes"
	"slices"

	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// A range refuses a whole piece for one new meter or one contended key, and a wave's piece has points of most of its members. Only that key's sender need come again.
// So its points are set aside, and the rest go again at once, as a piece that does not name its ticket. The range judges that one afresh.

// parting is a piece's part in that.
type parting struct {
	// aside means that it stands only for the points that are set aside, while their meters are registered. It is never sent again.
	aside bool
	// tickets are set if it stands only for the others.
	tickets *receipts.Tickets
	// blamed are the positions of the series for which it has been turned back, if its range could tell.
	blamed []uint32
}

// part is for the pieces that have just been refused, or found to have a clash. It reports whether any has left a rest to send.
func (w *Wave) part() (parted bool) {
	r := &w.rounds
	for _, p := range r.pieces {
		// Once most members are to come again anyway, a second piece would only cost its range an entry.
		if 2*w.delayed > len(w.members) || p.settled || p.aside || p.sifted || p.maybeSaved() ||
			p.unregistered == nil && (!p.returning || len(p.blamed) == 0 && !w.hasClash(p)) {
			continue
		}
		if w.aside == nil {
			w.aside = make([]bool, w.merged.Len())
		}
		aside := w.culpritsIn(p)
		tickets := w.ticketsBeside(p.from, aside)
		for i := p.from; i < p.to; i++ {
			if p.returning && aside[i-p.from] && !w.aside[i] {
				w.markAgain(i)
			}
		}
		copy(w.aside[p.from:], aside)
		if p.aside, p.settled = true, p.returning; p.settled {
			p.search.close()
		}
		if len(tickets.Words) > 0 {
			parted, r.pieces = true, append(r.pieces, &piece{
				from: p.from, to: p.to, first: p.first, floor: p.floor, ceiling: p.ceiling, sized: true, heardAt: p.heardAt, parting: parting{tickets: tickets},
			})
		}
	}
	return parted
}

// culpritsIn marks, from a piece's first point on, those that hold it up or are set aside already.
func (c *cargo) culpritsIn(p *piece) []bool {
	marks := c.ofSeries(p, slices.Concat(p.unregistered, p.blamed))
	for i := p.from; i < p.to; i++ {
		_, clashes := slices.BinarySearch(c.clashes, int32(i))
		marks[i-p.from] = marks[i-p.from] || clashes || c.aside[i]
	}
	return marks
}

// ofSeries marks, from a piece's first point on, those of the series at some positions in its batch.
func (c *cargo) ofSeries(p *piece, positions []uint32) []bool {
	slices.Sort(positions)
	named := make([]bool, p.to-p.from)
	var last []byte
	for i, position := p.from, -1; i < p.to; i++ {
		if p.tickets != nil && c.aside[i] {
			continue
		}
		if series, _, _ := c.merged.Point(i); !bytes.Equal(series, last) {
			last, position = series, position+1
		}
		_, named[i-p.from] = slices.BinarySearch(positions, uint32(position))
	}
	return named
}

// placesAmong takes marks for the points from an index on. It returns the indexes of a member's points there, and whether one is marked.
func (c *cargo) placesAmong(m *member, from int, marks []bool) (places []int32, marked bool) {
	places = c.placesOf(m)
	first, _ := slices.BinarySearch(places, int32(from))
	end, _ := slices.BinarySearch(places, int32(from+len(marks)))
	places = places[first:end]
	return places, slices.ContainsFunc(places, func(place int32) bool { return marks[int(place)-from] })
}

// barSendersOf bars a piece's points of each member that has one of the series at some positions.
func (w *Wave) barSendersOf(p *piece, positions []uint32) {
	named := w.ofSeries(p, positions)
	for _, m := range w.members {
		if places, marked := w.placesAmong(m, p.from, named); marked {
			for _, place := range places {
				w.bar(int(place), int(place)+1)
			}
		}
	}
}

// ticketsBeside takes marks for the points from an index on. It marks all the points there of each member that has one marked,
// since a receipt stands for them all, and returns the tickets of the members that have the rest.
func (w *Wave) ticketsBeside(from int, aside []bool) *receipts.Tickets {
	for {
		tickets, spread := new(receipts.Tickets), false
		for _, m := range w.members {
			places, marked := w.placesAmong(m, from, aside)
			if len(places) == 0 {
				continue
			}
			if !marked {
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
