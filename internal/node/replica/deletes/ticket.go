package deletes

import (
	"slices"
	"sort"
	"time"

	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

type ticketState uint8

const (
	given ticketState = iota
	returned
	proposed
	used
)

type ticket struct {
	id                 protocol.Ticket
	selects            *protocol.EraseRequest
	state              ticketState
	askedAt, holdUntil time.Duration
	hold               time.Duration
	// heldWrites says that some have waited for it, and restUntil is the end of the pause after its delete.
	heldWrites bool
	restUntil  time.Duration
	// askers wait to be handed the ticket, and waiting for its delete.
	askers, waiting []func(protocol.WriteResult)
}

func (t *ticket) holdsWrites(now time.Duration) bool {
	return t.state == returned || t.state == given && (len(t.askers) > 0 || now < t.holdUntil)
}

func (t *ticket) isFor(r *protocol.EraseRequest) bool {
	own := t.selects
	return own.Drop == r.Drop && own.From == r.From && own.To == r.To && slices.Equal(own.Channels, r.Channels) && slices.Equal(own.Spans, r.Spans)
}

func (t *ticket) hull() keys.Span {
	spans := t.selects.Spans
	return spans[0].Hull(spans[len(spans)-1])
}

func (t *ticket) answer(result protocol.WriteResult) {
	answerAll(&t.waiting, result)
	answerAll(&t.askers, result)
}

func answerAll(calls *[]func(protocol.WriteResult), result protocol.WriteResult) {
	for _, done := range *calls {
		done(result)
	}
	*calls = nil
}

// isVoidedBy reports whether the delete is yet to be proposed, and would remove some of the write's points.
func (t *ticket) isVoidedBy(w Write) bool {
	if !w.Stores {
		return false
	}
	spans, points := t.selects.Spans, w.Points
	if first, last := points.Bounds(); t.state > returned || last.Less(spans[0].Start) || !first.Less(spans[len(spans)-1].End) {
		return false
	}
	for reader := points.Reader(); len(spans) > 0 && reader.Next(); {
		series := reader.Series()
		spans = spans[sort.Search(len(spans), func(i int) bool { return spans[i].End.Series >= string(series) }):]
		if len(spans) == 0 || spans[0].Start.Series > string(series) {
			continue
		}
		times, _ := reader.Points()
		for i := 0; i < len(spans) && spans[i].Start.Series <= string(series); i++ {
			selection := t.selects.Selection(spans[i])
			from, to := selection.Window(series)
			if at, _ := slices.BinarySearch(times, from); at < len(times) && times[at] < to {
				return true
			}
		}
	}
	return false
}
