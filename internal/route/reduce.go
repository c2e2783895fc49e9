package route

import (
	"fmt"

	"meterline/internal/digest"
	"meterline/internal/keys"
)

// MaxTotalRows bounds a total, which is held in memory until its last meter has been read.
const MaxTotalRows = 250_000

// Digested is a run of finished rows of one series, or of one channel's totals.
// In a listing it is one name, with no rows.
type Digested struct {
	keys.Series
	Rows []digest.Row
}

// part is a piece of a digest as it arrives. Unless it is a total, its first and
// last bucket may go on in the parts next to it.
type part struct {
	Digested
	total bool
}

func (p *part) fold(folder *digest.Folder, points *Columns) {
	p.Series = keys.Series{Feeder: points.Feeder, Meter: points.Meter, Channel: points.Channel}
	p.Rows, p.total = folder.Points(p.Rows[:0], points.Times, points.Values), false
}

// reduction puts the parts of a digest together, wherever frames, ranges and
// feeders happened to cut them.
type reduction struct {
	query *Query
	// byMeter says that a series goes on from one feeder to the next.
	byMeter bool
	folder  digest.Folder
	// held waits for the next part, which may continue its last bucket.
	held, fresh part
	out         Digested
	listed      bool

	total  digest.Total
	totals []digest.ChannelRows
	summed bool
}

func newReduction(query *Query, byMeter bool) *reduction {
	return &reduction{query: query, byMeter: byMeter, folder: digest.Folder{Buckets: &query.digest.Buckets}}
}

// next moves the next run of the answer into out.
func (r *reduction) next() progress {
	switch kind := r.query.digest.Kind; {
	case kind.Lists():
		return r.nextName(kind)
	case kind == digest.Totals:
		return r.nextTotal()
	}
	return r.nextRows()
}

// nextName drops the repeats of a name that lies in several frames.
func (r *reduction) nextName(kind digest.Kind) progress {
	for {
		if state := r.query.nextPart(&r.fresh); state != ready {
			return state
		}
		name := r.fresh.Series
		if kind != digest.Channels {
			name.Channel = ""
		}
		if kind == digest.Feeders {
			name.Meter = ""
		}
		if !r.listed || name != r.out.Series {
			r.out.Series, r.listed = name, true
			return ready
		}
	}
}

func (r *reduction) nextRows() progress {
	for {
		switch state := r.query.nextPart(&r.fresh); {
		case state == waiting || state == finished && len(r.held.Rows) == 0:
			return state
		case state == finished:
			r.out, r.held.Rows = r.held.Digested, nil
			return ready
		case r.fresh.total:
			r.total.AddTotals([]byte(r.fresh.Channel), r.fresh.Rows)
			if !r.totalFits() {
				return waiting
			}
			continue
		}
		if n := len(r.held.Rows) - 1; n >= 0 && r.continues() && r.held.Rows[n].Start == r.fresh.Rows[0].Start {
			r.held.Rows[n].Merge(r.fresh.Rows[0].Summary)
			r.fresh.Rows[0], r.held.Rows = r.held.Rows[n], r.held.Rows[:n]
		}
		r.held, r.fresh = r.fresh, r.held
		if r.out = r.fresh.Digested; len(r.out.Rows) > 0 {
			return ready
		}
	}
}

func (r *reduction) continues() bool {
	a, b := &r.held, &r.fresh
	return a.Channel == b.Channel && a.Meter == b.Meter && (r.byMeter || a.Feeder == b.Feeder)
}

func (r *reduction) nextTotal() progress {
	for !r.summed {
		switch r.nextRows() {
		case waiting:
			return waiting
		case finished:
			r.totals, r.summed = r.total.Take(), true
		case ready:
			if r.total.AddMeans([]byte(r.out.Channel), r.out.Rows); !r.totalFits() {
				return waiting
			}
		}
	}
	if len(r.totals) == 0 {
		return finished
	}
	r.out = Digested{Series: keys.Series{Channel: r.totals[0].Channel}, Rows: r.totals[0].Rows}
	r.totals = r.totals[1:]
	return ready
}

func (r *reduction) totalFits() bool {
	if r.total.Len() > MaxTotalRows {
		r.query.fail(fmt.Errorf("%w: the total has more than %d rows; use longer buckets, a shorter window or fewer channels", ErrInvalid, MaxTotalRows))
	}
	return r.query.err == nil
}
