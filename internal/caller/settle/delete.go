package settle

import (
	"errors"
	"slices"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// mostLooks bounds the times in a row that a delete looks at the same keys, only to be overtaken.
	mostLooks = 16
	// mostWatched bounds the spans of one try, since a leader remembers only so many watches.
	mostWatched = 16 * protocol.MaxEraseSpans
	// watchPatience is how long the ranges that have answered wait for the others.
	watchPatience = 2 * time.Second
)

// Delete removes points once what depends on them has been seen to.
type Delete struct {
	Cluster Cluster
	// HandOn is set for a delete by feeder, and does HandOnFromDelete. Check does MayDelete.
	HandOn func(some keys.Spans) (unread keys.Spans, err error)
	Check  func(part *protocol.EraseRequest) error
}

// Run returns nil or a *write.EraseError. Keys that cannot be reached for now hold up no others.
func (d Delete) Run(request protocol.EraseRequest) error {
	// One that takes several tries is refused before it has removed anything.
	if whole := request; d.HandOn != nil && len(whole.Spans) > mostWatched {
		if err := d.Check(&whole); err != nil {
			return &write.EraseError{Left: whole.Spans, Cause: err}
		}
	}
	touched, looks := false, 0
	for request.Spans = keys.Spans(request.Spans).Disjoint(); len(request.Spans) > 0; {
		outcome := d.try(request, looks > 0)
		if looks++; !slices.Equal(outcome.Left, request.Spans) {
			looks = 1
		}
		touched, request.Spans = touched || outcome.Touched, outcome.Left
		if outcome.Cause != nil && (!errors.Is(outcome.Cause, write.ErrOvertaken) || looks == mostLooks) {
			return &write.EraseError{Left: outcome.Left, Touched: touched, Cause: outcome.Cause}
		}
	}
	return nil
}

// try erases only where no exchange has been written since it looked. It has no Cause if all that is Left is yet to be tried.
func (d Delete) try(request protocol.EraseRequest, again bool) write.EraseError {
	all, watches := keys.Spans(request.Spans), []write.Ticket{{Spans: request.Spans}}
	var later, unread keys.Spans
	var err error
	if d.HandOn != nil {
		if watches, later, err = d.watch(request, again); err == nil {
			_, watched := later.Divide(all)
			unread, err = d.HandOn(watched)
		}
	}
	if later, request.Spans = append(later, unread...).Disjoint().Divide(all); err == nil {
		err = d.Check(&request)
	}
	if err != nil {
		return write.EraseError{Left: all, Cause: err}
	}
	if failure, failed := errors.AsType[*write.EraseError](d.Cluster.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
		return r.EraseWatched(net, request, watches, patience)
	}).Err()); failed {
		return write.EraseError{Left: append(later, failure.Left...).Disjoint(), Touched: failure.Touched, Cause: failure.Cause}
	}
	return write.EraseError{Left: later, Touched: true}
}

// watch waits long only if no range answers.
func (d Delete) watch(request protocol.EraseRequest, hold bool) (watches []write.Ticket, unwatched keys.Spans, err error) {
	count := min(len(request.Spans), mostWatched)
	request.Spans, unwatched = slices.Clone(request.Spans[:count]), slices.Clone(request.Spans[count:])
	for first := true; ; first = false {
		asked := d.Cluster.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
			brief := min(patience/2, watchPatience)
			if first {
				return r.WatchExchanges(net, request, hold, brief)
			}
			return r.WatchExchanges(net, request, hold, patience-brief)
		})
		switch failure, failed := errors.AsType[*write.EraseError](asked.Err()); {
		case !failed:
			return asked.Tickets(), unwatched, nil
		case !errors.Is(failure, route.ErrUnavailable) || !first && len(asked.Tickets()) == 0:
			return nil, nil, failure.Cause
		case len(asked.Tickets()) > 0:
			return asked.Tickets(), append(unwatched, failure.Left...).Disjoint(), nil
		}
	}
}
