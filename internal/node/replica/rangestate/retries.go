package rangestate

import (
	"math/bits"
	"slices"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Retries
//msgp:vartuple Writer
//msgp:limit arrays:1048576

// Verdict is what became of one Write.
type Verdict uint8

// The verdicts.
const (
	// Saved: the points take effect at this entry.
	Saved Verdict = iota
	// Repeated: they took effect at an earlier entry.
	Repeated
	// Superseded: the writer has moved on to a later write.
	Superseded
	// Forgotten: the writer may have been evicted since this was first sent.
	Forgotten
	// Outside: some key is not in the range.
	Outside
	// Stale: the record of whereabouts has been doubted since the points were checked.
	Stale
	// Outdated: it was sent before the sender knew of the range's last delete, or of its meters' last change of turn, and has not been saved.
	Outdated
	// Held: a restore holds some of its points.
	Held
	// Fenced: it is a restore's, and that run may no longer write, or a setting's value, and a later change has begun.
	Fenced
	// OutOfTurn: another feeder may have the turn to write one of its meters.
	OutOfTurn
	// Indebted: it would add to debts that have reached their bound.
	Indebted
	// Recalled: it is a wave's, and one of its senders has taken its points back, or may have.
	Recalled
)

// Final reports whether the piece is not to be sent to the same range again. If it is, only the leader says how.
func (v Verdict) Final() bool {
	return v == Saved || v == Repeated || v == Superseded || v == Outside
}

// Retries makes each write take effect at most once, so that a delayed copy
// cannot undo a later correction. A writer has one write outstanding, so its
// latest sequence number is all that needs to be kept.
type Retries struct {
	// Limit bounds Writers. It is part of the state so that all seats evict alike.
	Limit int
	// Writers is sorted by ID.
	Writers []Writer
	// EvictedThrough is the latest entry that any evicted writer had used.
	EvictedThrough uint64
}

// Writer is one row of the retry table.
type Writer struct {
	ID, Sequence uint64
	// Index is the entry that saved Sequence.
	Index uint64
	// Expiring says that it left out the points from before Horizon. Both are absent before format 3.
	Expiring bool
	Horizon  int64
}

// HorizonOf returns the time before which a writer's last piece had its points left out, if it had.
func (r *Retries) HorizonOf(writer uint64) *int64 {
	if at, known := r.find(writer); known && r.Writers[at].Expiring {
		return new(r.Writers[at].Horizon)
	}
	return nil
}

// IndexOf returns the entry that saved a writer's last piece.
func (r *Retries) IndexOf(writer uint64) (index uint64, known bool) {
	if at, known := r.find(writer); known {
		return r.Writers[at].Index, true
	}
	return 0, false
}

// Judge returns the verdict that w would get now, bounds aside.
func (r *Retries) Judge(w *Write) Verdict {
	at, known := r.find(w.Writer)
	switch {
	case !known && w.Since < r.EvictedThrough:
		// Had it been saved, that was after Since, and its row may be gone.
		return Forgotten
	case !known || w.Sequence > r.Writers[at].Sequence:
		return Saved
	case w.Sequence == r.Writers[at].Sequence:
		return Repeated
	default:
		return Superseded
	}
}

// find is called for every piece on every seat, and does not branch on the random ids.
func (r *Retries) find(id uint64) (at int, known bool) {
	for size := len(r.Writers); size > 0; size /= 2 {
		_, below := bits.Sub64(r.Writers[at+size/2].ID, id, 0)
		at += (size - size/2) & -int(below)
	}
	return at, at < len(r.Writers) && r.Writers[at].ID == id
}

func (r *Retries) record(w *Write, index uint64, retention Retention) {
	row := Writer{ID: w.Writer, Sequence: w.Sequence, Index: index}
	if retention.Period != 0 {
		row.Expiring, row.Horizon = true, retention.Horizon
	}
	if at, known := r.find(w.Writer); known {
		r.Writers[at] = row
	} else {
		r.Writers = slices.Insert(r.Writers, at, row)
	}
}

// evict drops about the idlest quarter of a table that has outgrown its limit.
func (r *Retries) evict() {
	if len(r.Writers) <= r.Limit {
		return
	}
	indexes := make([]uint64, len(r.Writers))
	for i, w := range r.Writers {
		indexes[i] = w.Index
	}
	slices.Sort(indexes)
	r.EvictedThrough = indexes[len(indexes)-1-r.Limit*3/4]
	r.Writers = slices.DeleteFunc(r.Writers, func(w Writer) bool { return w.Index <= r.EvictedThrough })
}
