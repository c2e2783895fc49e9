package read

import (
	"errors"
	"time"

	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// ErrNoCopies ends a read of a district that copies cannot answer. It has given nothing.
var ErrNoCopies = errors.New("not all of the feeders have a current copy")

// Follows reports whether the client keeps copies.
func (r *Reader) Follows() bool { return r.shelf != nil }

// district is a query of several feeders that only their copies answer. A reading that is refiled among them must come neither twice nor not at all.
// Refiling takes a delete, which no copy outlasts. So it has all the copies checked, freezes them, and has them checked again:
// if they are still the same, no range has had a delete from before the query began until after the last was frozen.
type district struct {
	first, second []follow.Waiter
	// since is when it began to wait, and zero before that.
	since   time.Duration
	readers []*follow.Reader
	// at is the reader that is being read, once they are confirmed.
	at        int
	confirmed bool
}

func newDistrict(network route.Network, request *Request) *district {
	d := &district{first: make([]follow.Waiter, len(request.District)), second: make([]follow.Waiter, len(request.District))}
	for _, waiters := range [][]follow.Waiter{d.first, d.second} {
		for i, feeder := range request.District {
			waiters[i].Feeder, waiters[i].From, waiters[i].Wake = feeder, request.From, network.Wake
		}
	}
	return d
}

func (d *district) step(q *Query) {
	if d.since == 0 {
		d.since = max(q.Now, 1)
		d.join(q, d.first, nil)
	}
	if !q.done && d.readers == nil && checked(q, d.first) {
		if d.freeze(q); !q.done {
			d.join(q, d.second, d.first)
		}
	}
	if !q.done && d.readers != nil && !d.confirmed {
		d.confirmed = checked(q, d.second)
		q.Tally.Followed = d.confirmed
	}
	if !q.done && !d.confirmed && q.Due(d.since+longestCopyWait(q.Router)) {
		awaited := make([]keys.Span, len(d.first))
		for i := range d.first {
			awaited[i] = keys.Feeders(d.first[i].Feeder, d.first[i].Feeder)
		}
		q.giveUpCopies(awaited)
	}
}

func (d *district) join(q *Query, waiters, earlier []follow.Waiter) {
	if q.reader.shelf.JoinAll(q.Now, waiters, earlier) {
		return
	}
	cause := ErrNoCopies
	for i := range waiters {
		if waiters[i].Refused() {
			cause = errBehind
		}
	}
	q.Close(cause)
}

// checked ends the query if any copy has failed its check.
func checked(q *Query, waiters []follow.Waiter) (all bool) {
	all = true
	for i := range waiters {
		table, decided := waiters[i].Outcome()
		if all = all && decided; decided && table == nil {
			q.Close(ErrNoCopies)
			return false
		}
	}
	return all
}

func (d *district) freeze(q *Query) {
	for i := range d.first {
		table, _ := d.first[i].Outcome()
		selection := q.selection
		selection.Span = d.first[i].Span()
		reader := q.reader.shelf.Read(table, selection)
		if reader == nil {
			q.Close(ErrNoCopies)
			return
		}
		reader.Freeze()
		d.readers = append(d.readers, reader)
	}
}

func (d *district) next(q *Query) bool {
	if !d.confirmed {
		return false
	}
	for ; d.at < len(d.readers); d.at++ {
		if reader := d.readers[d.at]; reader.Next((*follow.Run)(&q.columns)) {
			q.Tally.Points += int64(len(q.columns.Times))
			return true
		} else if err := reader.Err(); err != nil {
			q.Close(err)
			return false
		}
	}
	q.Close(nil)
	return false
}

func (d *district) close(q *Query) {
	for i := range d.first {
		d.first[i].Leave()
		d.second[i].Leave()
	}
	for _, reader := range d.readers {
		reader.Close()
	}
	if d.confirmed {
		q.reader.shelf.Served(q.Tally.Points)
	}
}
