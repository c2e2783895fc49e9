package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"meterline/internal/caller/attributes"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/changes"
	"meterline/internal/points/attribute"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// attributeSelection, plus the ids, stands for attributes in a cursor. Periods depend on the ids.
const attributeSelection = 0xa77 << 8

// AttributePull is what has changed of meters' attributes since a cursor.
type AttributePull struct {
	// Names are those of all attributes.
	Names []string
	// Cursor is for the next pull, once all periods are safely stored.
	Cursor string

	pull   *Pull
	reader *attributeReader
	// marks are those of Cursor.
	marks []changes.Mark
	// first says that the copy is empty, and anew that it is to be emptied.
	first, anew bool
	// deleted ascend. They, and the meters of written, are given again.
	deleted []string
	written keys.Spans
}

// AttributeChanges starts a pull. With an empty cursor it gives all periods.
func AttributeChanges(ctx context.Context, host Host, cursor string) (*AttributePull, error) {
	pull := &Pull{run: run{host: host, ctx: ctx}}
	old := &changes.Cursor{Marks: []changes.Mark{{Span: attributes.Space}}}
	if cursor != "" {
		var err error
		if old, err = changes.ParseCursor(cursor); err == nil && (old.Selection&^0xff != attributeSelection || !old.Tiles([]keys.Span{attributes.Space})) {
			err = errors.New("the cursor is not for attributes; keep one for each selection")
		}
		if err != nil {
			return nil, route.Invalid(err)
		}
	}
	p := &AttributePull{pull: pull, first: cursor == ""}
	pull.cursor.Cluster = old.Cluster
	after, written, removed, err := pull.askForRecords(old.Marks)
	if err != nil {
		return nil, err
	}
	// A name that is loaded after this comes in the next pull, with its meters.
	if p.reader, err = pull.run.readAttributes(nil, false); err != nil {
		return nil, err
	}
	next := changes.Cursor{Cluster: pull.cursor.Cluster, Selection: attributeSelection, Marks: after}
	if p.reader.facts.IDs == declared.IDsUnique {
		next.Selection++
	}
	p.Names, p.Cursor, p.anew = p.reader.catalog.Names, next.Text(), !p.first && next.Selection != old.Selection
	deleted, named := metersOf(removed)
	p.marks, p.deleted, p.anew = after, deleted, p.anew || !named
	for _, each := range written {
		p.written = append(p.written, each.Span)
	}
	if p.written = p.written.Disjoint(); p.anew {
		p.deleted = nil
	}
	return p, nil
}

// metersOf returns, in order, those of some removals. It reports false if a range has forgotten which they were.
func metersOf(removed []keys.Selection) (meters []string, named bool) {
	for _, each := range removed {
		start := keys.FirstID(each.Span.Start.Series)
		if len(start) <= 1 || !keys.Under(start).Covers(each.Span) {
			return nil, false
		}
		meters = append(meters, string(keys.AppendIDText(nil, start[1:])))
	}
	slices.Sort(meters)
	return slices.Compact(meters), true
}

// Periods gives all those of each meter that may have changed. Before them comes one with no Values, which tells a copy
// to drop that meter's, or if it has no Meter those of all. An error comes last.
func (p *AttributePull) Periods() iter.Seq2[attribute.Period, error] {
	return periodsOf(func(take func(attribute.Period) bool) error {
		drop := func(meter string) bool {
			return take(attribute.Period{Meter: meter, From: keys.MinTime, To: keys.MaxTime})
		}
		give := p.reader.periodsTo(&attribute.Selection{Names: p.Names, From: keys.MinTime, To: keys.MaxTime}, take)
		if p.anew && !drop("") || slices.ContainsFunc(p.deleted, func(meter string) bool { return !drop(meter) }) {
			return nil
		}
		err := p.reader.Each(p.deleted, give)
		if err == nil && (p.first || p.anew) {
			err = p.reader.EachWithin(attributes.Space, give)
		} else if err == nil {
			err = p.giveWritten(drop, give)
		}
		return p.reader.end(err, p.reader.Lost)
	})
}

// metersPerQuestion bounds those that a pull remembers having given.
const metersPerQuestion = 1 << 16

// giveWritten is for a copy that has older periods. A meter that was corrected before the pull, and is deleted before the scan
// comes to it, would keep those. So the pull asks again what has been removed, and drops the meters that the scan found no trace of.
func (p *AttributePull) giveWritten(drop func(meter string) bool, give func(attribute.Meter) bool) (err error) {
	unasked, found, last, wanted := attributes.Space, map[string]bool{}, "", true
	for _, span := range p.written {
		if failure := p.reader.EachWithin(span, func(m attribute.Meter) bool {
			meter := m[0].Meter
			if meter == last {
				return true // two spans have some of its keys
			}
			last, found[meter] = meter, true
			if wanted = p.isDeleted(meter) || drop(meter) && give(m); wanted && len(found) == metersPerQuestion {
				scanned := keys.Span{Start: unasked.Start, End: keys.Records(keys.SpaceAttributes, meter).End}
				err = p.dropVanished(scanned, found, drop)
				unasked.Start, found = scanned.End, map[string]bool{}
			}
			return wanted && err == nil
		}); failure != nil || err != nil || !wanted {
			return cmp.Or(err, failure)
		}
	}
	return p.dropVanished(unasked, found, drop)
}

func (p *AttributePull) isDeleted(meter string) bool {
	_, deleted := slices.BinarySearch(p.deleted, meter)
	return deleted
}

// dropVanished takes the meters that were found among the written of some keys.
func (p *AttributePull) dropVanished(scanned keys.Span, found map[string]bool, drop func(meter string) bool) error {
	if len(p.written.Near(scanned)) == 0 {
		return nil
	}
	_, _, removed, err := p.pull.askForRecords(p.marks)
	if err != nil {
		return err
	}
	meters, named := metersOf(slices.DeleteFunc(removed, func(each keys.Selection) bool {
		return !each.Span.Overlaps(scanned) || len(p.written.Near(each.Span.Intersect(scanned))) == 0
	}))
	if !named {
		return fmt.Errorf("%w: too many meters were deleted while their attributes were being read; pull again", route.ErrUnavailable)
	}
	for _, meter := range meters {
		if !found[meter] && !p.isDeleted(meter) && !drop(meter) {
			break
		}
	}
	return nil
}
