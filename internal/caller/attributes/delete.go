package attributes

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// The index must have every entry, wherever a delete stops. So the entries go first. Only they lead to their places
// in the index, so the delete notes those beforehand, and its repeat goes by the notes.
//
// A load that was given up may still arrive, so a delete begins with a fence, even if it has nothing to erase.

// Delete is the attributes' part of a delete of some meters.
type Delete struct {
	*Store
	Meters []string
	// Feeders, unless it is empty, keeps it to the rows that name one of those. They ascend.
	Feeders keys.Spans
	Loads   Reach
	// Draw gives a number that no other call does.
	Draw func() float64
}

// indexed is a meter's place in the index, under a cell's IndexID.
type indexed struct{ meter, cell string }

func (i indexed) span() keys.Span {
	series, time := appendIndexKey(nil, i.cell, i.meter)
	return spanOfPoint(series, time)
}

// notesID is that of a cell with no name, which no row has.
func notesID(meter string) string { return attribute.CellOf("", meter).IndexID() }

func (i indexed) note() []byte {
	return keys.AppendRecord(nil, keys.SpaceAttributeIndex, notesID(i.meter), i.meter, i.cell)
}

func spanOfPoint(series []byte, time int64) keys.Span {
	key := keys.Key{Series: string(series), Time: time}
	return keys.Span{Start: key, End: key.Next()}
}

// Reach says which loads a delete takes.
type Reach struct {
	// Before spares the loads from that number on. It is zero if the delete found no entry when it was prepared.
	Before int64
	// begun is the last load that had begun by then.
	begun int64
}

// AllLoads is for a delete that was not prepared.
var AllLoads = Reach{Before: keys.MaxTime}

// Reach returns the one that takes all the entries which it has now.
func (d Delete) Reach() (r Reach, err error) {
	if len(d.Meters) == 0 {
		return r, nil
	}
	catalog, err := d.Catalog()
	if r.begun = catalog.lastLoad; err != nil {
		return r, err
	}
	err = d.Each(d.Meters, func(m attribute.Meter) bool {
		for _, e := range m {
			r.Before = max(r.Before, e.Load+1, 1) // a restore's loads may be negative
		}
		return true
	})
	return r, err
}

// Run is safe to repeat.
func (d Delete) Run() error {
	if len(d.Meters) == 0 {
		return nil
	}
	catalog, err := d.Catalog()
	if err == nil && catalog.InUse() { // a load enters its names before it sends an entry
		err = d.fence(d.Meters)
	}
	if err != nil {
		return err
	}
	places, err := d.eraseEntries()
	if err != nil || len(places) == 0 && !catalog.InUse() {
		return err
	}
	if places, err = d.withNoted(places); err != nil {
		return err
	}
	for some := range slices.Chunk(places, protocol.MaxEraseSpans) {
		if err := d.unindex(some); err != nil {
			return err
		}
	}
	return nil
}

func (d Delete) fence(meters []string) error {
	var hull keys.Span
	for _, meter := range meters {
		hull = hull.Hull(keys.Records(keys.SpaceAttributes, meter))
	}
	return settle.Fence(d.Cluster, "no attributes, but shuts out late ones", hull)
}

var errLateEntry = fmt.Errorf("%w: an earlier load has stored attributes of its meters meanwhile", route.ErrUnavailable)

// eraseEntries returns their places in the index.
func (d Delete) eraseEntries() (places []indexed, err error) {
	var rows keys.Spans
	late := false
	if err := d.Each(d.Meters, func(m attribute.Meter) bool {
		for _, e := range m {
			switch {
			case len(d.Feeders) > 0 && (e.Feeder == "" || len(d.Feeders.Near(keys.Feeders(e.Feeder, e.Feeder))) == 0):
				continue
			case d.Loads.Before == 0 || e.Load >= d.Loads.Before:
				// An earlier load may have been given up, and must not outlast the delete. Or it may have been acknowledged, and must.
				late = late || e.Load <= d.Loads.begun
				continue
			case len(d.Feeders) == 0:
				rows = append(rows, keys.Records(keys.SpaceAttributes, e.Meter))
			default:
				rows = append(rows, keys.RecordsOn(keys.SpaceAttributes, e.Meter, e.Feeder))
			}
			for cell := range e.Cells {
				places = append(places, indexed{e.Meter, cell.IndexID()})
			}
		}
		return true
	}); err != nil {
		return nil, err
	} else if late {
		return nil, errLateEntry
	}
	for some := range slices.Chunk(places, EntriesPerPart) {
		var notes batch.Builder
		for _, place := range some {
			notes.Add(place.note(), 0, 0)
		}
		if err := d.write(&notes); err != nil {
			return nil, err
		}
	}
	for some := range slices.Chunk(rows.Disjoint(), protocol.MaxEraseSpans) {
		if err := settle.Tell(d.Cluster, eraseOf(some, d.Loads.Before)); err != nil {
			return nil, err
		}
	}
	return places, nil
}

// withNoted adds the places that earlier deletes of its meters have left, and sorts all by meter.
func (d Delete) withNoted(places []indexed) ([]indexed, error) {
	ids := make([]string, len(d.Meters))
	for i, meter := range d.Meters {
		ids[i] = notesID(meter)
	}
	err := d.scan(nil, startsOf(keys.SpaceAttributeIndex, ids), func(id, meter, channel string, _ []digest.Row) bool {
		if id == notesID(meter) {
			places = append(places, indexed{meter, keys.Exchanged(channel)})
		}
		return true
	})
	slices.SortFunc(places, func(a, b indexed) int { return cmp.Or(cmp.Compare(a.meter, b.meter), cmp.Compare(a.cell, b.cell)) })
	return slices.Compact(places), err
}

// unindex erases those of some places that no entry needs, and then the notes of all.
func (d Delete) unindex(places []indexed) error {
	err := write.ErrOvertaken
	for tries := 0; errors.Is(err, write.ErrOvertaken); tries++ {
		if tries == mostTries {
			return fmt.Errorf("%w: its meters' attributes keep being loaded meanwhile", route.ErrUnavailable)
		}
		err = d.eraseUnneeded(places)
	}
	if err != nil {
		return err
	}
	var notes keys.Spans
	for _, place := range places {
		notes = append(notes, spanOfPoint(place.note(), 0))
	}
	return settle.Tell(d.Cluster, eraseOf(notes.Disjoint(), keys.MaxTime))
}

// eraseUnneeded fails with ErrOvertaken if a load may have come to need one.
func (d Delete) eraseUnneeded(places []indexed) error {
	doomed, err := d.unneeded(places)
	if err != nil || len(doomed) == 0 {
		return err
	}
	var spans keys.Spans
	for _, place := range doomed {
		spans = append(spans, place.span())
	}
	// A load's entries land before the fence, and the second look finds them. Or else it must check again, sees the new number,
	// and first writes its index again. That voids the erase, or follows it.
	return settle.EraseIf(d.Cluster, eraseOf(spans.Disjoint(), keys.MaxTime), func() error {
		if err := d.Stir(d.Draw()); err != nil {
			return err
		}
		if err := d.fence(metersOf(doomed)); err != nil {
			return err
		}
		still, err := d.unneeded(doomed)
		if err == nil && len(still) < len(doomed) {
			return write.ErrOvertaken
		}
		return err
	})
}

func metersOf(places []indexed) []string {
	meters := make([]string, len(places))
	for i, place := range places {
		meters[i] = place.meter
	}
	return meters
}

func (d Delete) unneeded(places []indexed) ([]indexed, error) {
	needed := map[indexed]bool{}
	err := d.Each(metersOf(places), func(m attribute.Meter) bool {
		for _, e := range m {
			for cell := range e.Cells {
				needed[indexed{e.Meter, cell.IndexID()}] = true
			}
		}
		return true
	})
	return slices.DeleteFunc(slices.Clone(places), func(place indexed) bool { return needed[place] }), err
}

// Stir puts a new number in the catalog, which is then InUse.
func (s *Store) Stir(draw float64) error {
	var mark batch.Builder
	mark.Add(keys.AppendRecord(nil, keys.SpaceAttributes, "", "", ""), 0, draw)
	return s.write(&mark)
}

func eraseOf(spans keys.Spans, to int64) protocol.EraseRequest {
	return protocol.EraseRequest{Note: "attributes of deleted meters", Spans: spans, From: keys.MinTime, To: to}
}
