package settle

import (
	"slices"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A keeper pays for each span of a drop until its files are rewritten. So many readings are looked for in one scan, whose
// stretches can go on from one series to the next, unless that has over strangersPerCopy other points for each.
const strangersPerCopy = 16

// dropping is the delete of the empty feeder's copies of some readings.
type dropping struct {
	*LookUp
	wanted  map[Reading]bool
	request protocol.EraseRequest
	// inOneScan says that the stretches were found so.
	inOneScan bool
}

// drop asks confirm whether the readings are still replaced, once a write to them would void the delete.
func (l *LookUp) drop(readings []Reading, confirm func([]Reading) error) error {
	d := dropping{LookUp: l, wanted: setOf(readings), request: protocol.EraseRequest{Note: "copies with no feeder", Drop: true, From: keys.MaxTime, To: keys.MinTime}}
	for _, r := range readings {
		d.request.From, d.request.To = min(d.request.From, r.Time), max(d.request.To, r.Time+1)
	}
	spans, err := d.stretchesOfSeries(readings)
	if err == nil && len(spans) > protocol.MaxEraseSpans {
		spans, err = d.joined(spans)
	}
	// A query may have read a copy before it expired. If it goes by the frames' stamps of moves, only a drop tells it.
	for _, r := range readings {
		if r.Time < l.Standing.Oldest {
			spans = append(spans, spanOf(r.on("")))
		}
	}
	for spans = spans.Disjoint(); err == nil && len(spans) > 0; {
		count := d.request.Room(spans)
		d.request.Spans, spans = spans[:count], spans[count:]
		err = d.send(slices.DeleteFunc(slices.Clone(readings), func(r Reading) bool { return !d.takes(r) }), confirm)
	}
	return err
}

func spanOf(key keys.Key) keys.Span { return keys.Span{Start: key, End: key.Next()} }

func (d *dropping) takes(r Reading) bool {
	return len(keys.Spans(d.request.Spans).Near(spanOf(r.on("")))) > 0
}

func (d *dropping) readNear(readings []Reading, visit func(*read.Columns)) error {
	meters := make([]string, len(readings))
	for i, r := range readings {
		meters[i] = r.Meter
	}
	return d.readAround(readings, onlyEmptyFeeder(slices.Compact(meters)), visit)
}

func (d *dropping) readAcross(spans keys.Spans, each func(*read.Columns) (goOn bool)) error {
	request := read.Request{Spans: []keys.Span{spans.Hull()}, From: d.request.From, To: d.request.To, Exchanges: true}
	_, err := d.read(request, func(q *read.Query) bool { return each(q.Columns()) })
	return err
}

// stretchesOfSeries returns ascending spans that hold the copies, and no other point.
func (d *dropping) stretchesOfSeries(readings []Reading) (spans keys.Spans, err error) {
	err = d.readNear(readings, func(run *read.Columns) {
		goesOn := false
		for i, at := range run.Times {
			r := Reading{run.Meter, run.Channel, at}
			if d.wanted[r] && goesOn && withinAnHour(run.Times[i-1], at) {
				spans[len(spans)-1].End.Time = at + 1
			} else if goesOn = d.wanted[r]; goesOn {
				spans = append(spans, spanOf(r.on("")))
			}
		}
	})
	return spans.Disjoint(), err
}

// joined returns spans that hold the same points between the request's times, and are fewer if it can.
func (d *dropping) joined(spans keys.Spans) (fewer keys.Spans, err error) {
	budget, goesOn := strangersPerCopy*len(d.wanted), false
	err = d.readAcross(spans, func(run *read.Columns) bool {
		for _, at := range run.Times {
			if r := (Reading{run.Meter, run.Channel, at}); d.wanted[r] && goesOn {
				fewer[len(fewer)-1].End = r.on("").Next()
			} else if goesOn = d.wanted[r]; goesOn {
				fewer = append(fewer, spanOf(r.on("")))
			} else {
				budget--
			}
		}
		return budget >= 0
	})
	if d.inOneScan = budget >= 0; !d.inOneScan {
		return spans, err
	}
	return fewer, err
}

// send looks again once it has its tickets, since a new reading may have been saved between two replaced ones.
func (d *dropping) send(readings []Reading, confirm func([]Reading) error) error {
	return EraseIf(d.Cluster, d.request, func() error {
		if err := d.requireOnlyCopies(readings); err != nil {
			return err
		}
		return confirm(readings)
	})
}

// EraseIf asks confirm once a write to the request's points would void the delete, which then fails with ErrOvertaken.
func EraseIf(c Cluster, request protocol.EraseRequest, confirm func() error) error {
	asked := c.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
		return r.GetTickets(net, request, patience)
	})
	if err := asked.Err(); err != nil {
		return err
	}
	if err := confirm(); err != nil {
		return err
	}
	return c.Erase(func(r *caller.Caller, net route.Network, patience time.Duration) *write.Erase {
		return r.UseTickets(net, request, asked.Tickets(), patience)
	}).Err()
}

func (d *dropping) requireOnlyCopies(readings []Reading) (err error) {
	only := true
	visit := func(run *read.Columns) {
		for _, at := range run.Times {
			r := Reading{run.Meter, run.Channel, at}
			only = only && (d.wanted[r] || !d.takes(r))
		}
	}
	if d.inOneScan {
		err = d.readAcross(d.request.Spans, func(run *read.Columns) bool {
			visit(run)
			return only
		})
	} else {
		err = d.readNear(readings, visit)
	}
	if err == nil && !only {
		return write.ErrOvertaken
	}
	return err
}
