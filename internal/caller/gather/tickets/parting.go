package tickets

import (
	"bytes"
	"slices"

	"meterline/internal/caller/write"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/wire/protocol"
)

// A range refuses a whole piece for one new meter or one contended key, and a wave's piece has points of most of its members. Only that key's sender need come again.
// So its points are set aside, and the rest go again at once, as a piece that does not name its ticket. The range judges that one afresh.

// part is for the pieces that have just been refused, or found to have a clash. It reports whether any has left a rest to send.
func (w *Wave) part() (parted bool) {
	r := &w.rounds
	for _, p := range r.Pieces {
		// Once most members are to come again anyway, a second piece would only cost its range an entry.
		if 2*w.delayed > len(w.members) || p.IsSettled() || p.SetAside || p.KnownLeft || p.MaybeSaved() ||
			p.Unregistered == nil && (!p.IsReturning() || len(p.Blamed) == 0 && !w.hasClash(p)) {
			continue
		}
		if w.aside == nil {
			w.aside = make([]bool, w.merged.Len())
		}
		aside := w.culpritsIn(p)
		tickets := w.ticketsBeside(p.From, aside)
		for i := p.From; i < p.To; i++ {
			if p.IsReturning() && aside[i-p.From] && !w.aside[i] {
				w.markAgain(i)
			}
		}
		copy(w.aside[p.From:], aside)
		if p.SetAside = true; p.IsReturning() {
			p.Settle()
		}
		if len(tickets.Words) > 0 {
			parted, r.Pieces = true, append(r.Pieces, p.Rest(tickets))
		}
	}
	return parted
}

// culpritsIn marks, from a piece's first point on, those that hold it up or are set aside already.
func (c *cargo) culpritsIn(p *write.Piece) []bool {
	marks := c.ofSeries(p, slices.Concat(p.Unregistered, p.Blamed))
	for i := p.From; i < p.To; i++ {
		_, clashes := slices.BinarySearch(c.clashes, int32(i))
		marks[i-p.From] = marks[i-p.From] || clashes || c.aside[i]
	}
	return marks
}

// ofSeries marks, from a piece's first point on, those of the series at some positions in its batch.
func (c *cargo) ofSeries(p *write.Piece, positions []uint32) []bool {
	slices.Sort(positions)
	named := make([]bool, p.To-p.From)
	var last []byte
	for i, position := p.From, -1; i < p.To; i++ {
		if p.Offers != nil && c.aside[i] {
			continue
		}
		if series, _, _ := c.merged.Point(i); !bytes.Equal(series, last) {
			last, position = series, position+1
		}
		_, named[i-p.From] = slices.BinarySearch(positions, uint32(position))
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
func (w *Wave) barSendersOf(p *write.Piece, positions []uint32) {
	named := w.ofSeries(p, positions)
	for _, m := range w.members {
		if places, marked := w.placesAmong(m, p.From, named); marked {
			for _, place := range places {
				w.Bar(int(place), int(place)+1)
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
func (w *Wave) encodeRest(p *write.Piece) bool {
	var rest batch.Builder
	for i := p.From; i < p.To; i++ {
		if w.owns(p, i) {
			rest.Add(w.merged.Point(i))
		}
	}
	if rest.Len() == 0 {
		p.Settle()
		return false
	}
	rest.Sort()
	encoded, next := rest.Encode(nil, 0, rest.Len(), protocol.MaxPieceBytes)
	if p.Batch = encoded; next < rest.Len() {
		p.Return()
	}
	return !p.IsReturning()
}
