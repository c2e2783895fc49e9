package exchange

import (
	"errors"
	"slices"

	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Delete is the exchanges' part of a delete. It follows that of the readings, so no increase has those without their exchange.
type Delete struct {
	*Store
	Selection
	IDs declared.IDs
	// Feeders are the ascending keys of those that are deleted, or none for all.
	Feeders keys.Spans
	// Only, if set, spares the records that it does not pass.
	Only func(Record) bool
	// Erased is the result of Recall, if that was had.
	Erased Erased
}

func (d Delete) takes(feeder string) bool {
	return len(d.Feeders) == 0 || len(d.Feeders.Near(keys.Feeders(feeder, feeder))) > 0
}

// Reach gives the records that it may remove, some at a time.
func (d Delete) Reach(take func([]Record)) error {
	return d.Each(d.Selection, func(some []Record) error {
		meters, err := d.concerned(some)
		for _, m := range meters {
			take(m.Records)
		}
		return err
	})
}

// Run removes the records that no feeder which it leaves still needs. It is safe to repeat.
func (d Delete) Run() error {
	if err := settle.Fence(d.Cluster, "late declarations of exchanges", keys.Spans(d.request().Spans).Hull()); err != nil {
		return err
	}
	return d.Each(d.Selection, func(some []Record) (err error) {
		d := d
		for range mostTries {
			if err = d.remove(some); !errors.Is(err, write.ErrOvertaken) {
				return err
			}
			d.Meters = selectionOf(some).Meters
			if some, err = d.All(d.Selection); err != nil || len(some) == 0 {
				return err
			}
		}
		return errChanged
	})
}

// spansOf covers the doomed among some records, and takes neighbours together. It names no more of a key than it must, since a range remembers its deletes.
// But a delete with two ends can leave a step without its exchange. It names each, so that pulls can give that step's readings.
func (d Delete) spansOf(records []Record, doomed map[Place]bool) (spans keys.Spans) {
	exact := HasTwoEnds(keys.Selection{From: d.From, To: d.To})
	for i, r := range records {
		span, meter := r.span(), keys.Exchanges(r.Meter)
		first := i == 0 || records[i-1].Meter != r.Meter
		if first {
			span.Start = meter.Start
		}
		if i+1 == len(records) || records[i+1].Meter != r.Meter {
			span.End = meter.End
		}
		switch {
		case !doomed[r.place()]:
		case exact:
			spans = append(spans, r.span())
		case i > 0 && doomed[records[i-1].place()] && (!first || len(d.Meters) == 0):
			spans[len(spans)-1].End = span.End
		default:
			spans = append(spans, span)
		}
	}
	return spans
}

// HasTwoEnds reports whether a delete can leave readings both before and after it.
func HasTwoEnds(deleted keys.Selection) bool {
	return deleted.From != keys.MinTime && deleted.To != keys.MaxTime
}

// RemovedBy returns the record, without its readings, that a deletion of these keys has taken. It reports false unless that names just one.
func RemovedBy(deletion keys.Selection) (_ Record, named bool) {
	name, err := keys.ParseSeries(deletion.Span.Start.Series)
	r := Record{Event: Event{name.Meter, keys.Exchanged(name.Channel), deletion.From}, Feeder: name.Feeder}.Withdrawn()
	return r, err == nil && deletion.To-deletion.From == pointsPerRecord && deletion.Span.End.Series == r.key().Series+"\x00"
}

// MeterOf returns the meter whose exchanges are exactly the span, if there is one. A purge leaves no more of such a deletion.
func MeterOf(span keys.Span) (meter string, ok bool) {
	id := keys.FirstID(span.Start.Series)[1:]
	if id == "" {
		return "", false
	}
	meter = string(keys.AppendIDText(nil, id))
	return meter, span == keys.Exchanges(meter)
}

// remove fails with ErrOvertaken if its spans hold any other records than it meant.
func (d Delete) remove(records []Record) error {
	doomed, err := d.doomed(records)
	if err == nil {
		err = d.eraseAmong(records, doomed)
	}
	kept := slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return doomed[r.place()] || r.Spared || !d.takes(r.Feeder) || !d.selects(r) })
	if err != nil || len(kept) == 0 {
		return err
	}
	if err := d.noteSpared(kept); err != nil {
		return err
	}
	// A delete of their heirs may have passed them over just before.
	records = slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return doomed[r.place()] })
	if doomed, err = d.doomed(records); err != nil {
		return err
	}
	return d.eraseAmong(records, doomed)
}

func (d Delete) eraseAmong(records []Record, doomed map[Place]bool) error {
	for some := range slices.Chunk(d.spansOf(records, doomed), protocol.MaxEraseSpans) {
		of := Selection{Channels: d.Channels, From: d.From, To: d.To, within: some}
		if err := d.erase(of, "exchanges of deleted readings", func() error {
			now, err := d.All(of)
			if err == nil && slices.ContainsFunc(now, func(r Record) bool {
				at, known := slices.BinarySearchFunc(records, r, Record.Compare)
				return !known || !records[at].Equal(r)
			}) {
				return write.ErrOvertaken
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// noteSpared marks the records that are unchanged.
func (d Delete) noteSpared(kept []Record) error {
	for _, some := range Chunks(kept, recordsPerWrite) {
		if err := d.amend(selectionOf(some), func() error { return nil }, func(stored []Record) (again []Record, _ error) {
			for _, r := range stored {
				if at, wanted := slices.BinarySearchFunc(some, r, Record.Compare); wanted && some[at].Equal(r) {
					r.Spared = true
					again = append(again, r)
				}
			}
			return again, nil
		}); err != nil {
			return err
		}
	}
	return nil
}

// erase asks confirm once a write to the keys would void the delete.
func (s *Store) erase(of Selection, note string, confirm func() error) error {
	request := protocol.EraseRequest{Note: note, Spans: of.within, From: wholeRecords(of.From), To: wholeRecords(of.To), Channels: of.Channels}
	return settle.EraseIf(s.Cluster, request, confirm)
}

// Expire removes the records from before the earliest horizon of all ranges, which no reading can need. confirm must fail if the retention has changed since.
func (s *Store) Expire(horizon int64, confirm func() error) error {
	return s.erase(Selection{From: keys.MinTime, To: horizon, within: keys.Spans{Space}}, "expired exchanges", confirm)
}

// isBeyond reports whether a record keeps to a feeder that is left.
func (d Delete) isBeyond(r Record) bool {
	return !d.takes(r.Feeder) && r.Scope == Confined && !r.MayTravel(d.IDs)
}

// concerned returns the meters that have been on a deleted feeder, or have a record there.
func (d Delete) concerned(records []Record) ([]*Meter, error) {
	if len(d.Feeders) == 0 {
		return ByMeter(records), nil
	}
	// One that keeps to another feeder matters only in that it shuts out the others of its exchange.
	reached := map[Event]bool{}
	for _, r := range records {
		reached[r.Event] = reached[r.Event] || !d.isBeyond(r)
	}
	records = slices.DeleteFunc(slices.Clone(records), func(r Record) bool { return !reached[r.Event] })
	meters, _, err := d.meters(records)
	return slices.DeleteFunc(meters, func(m *Meter) bool { return !slices.ContainsFunc(m.Feeders, d.takes) }), err
}

// selects reports whether a record goes unless some readings need it. Another feeder's must be known to have passed to other readings,
// since its own may only be on their way. One with no prints may have been declared ahead of them.
func (d Delete) selects(r Record) bool {
	isJoined := d.IDs == declared.IDsUnique || d.IDs == declared.IDsUndeclared && (r.Feeder == "" || d.takes(""))
	passed := r.Spared || r.Prints != 0 && isJoined || d.Erased.printed[r.place()]
	return r.Scope != Replaced && (d.takes(r.Feeder) || passed) && !d.isBeyond(r) && (d.Only == nil || d.Only(r))
}

// doomed fails with ErrOvertaken if readings may have been refiled while it looked for them.
func (d Delete) doomed(records []Record) (map[Place]bool, error) {
	meters, err := d.concerned(records)
	if err != nil {
		return nil, err
	}
	needed, err := d.needed(meters)
	if err != nil {
		return nil, err
	}
	doomed := map[Place]bool{}
	for _, m := range meters {
		for _, event := range m.byEvent(func(Record) bool { return true }) {
			stays := false
			for _, r := range event {
				if r.Scope != Replaced {
					doomed[r.place()] = d.selects(r) && !needed[r.place()]
					stays = stays || !doomed[r.place()]
				}
			}
			for _, r := range event {
				if r.Scope == Replaced {
					doomed[r.place()] = !stays
				}
			}
		}
	}
	return doomed, d.requireReached()
}
