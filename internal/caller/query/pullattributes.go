package query

import (
	"context"
	"errors"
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

	reader *attributeReader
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
	p := &AttributePull{first: cursor == ""}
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
	for _, each := range removed {
		p.noteRemoved(each.Span)
	}
	for _, each := range written {
		p.written = append(p.written, each.Span)
	}
	if slices.Sort(p.deleted); p.anew {
		p.deleted, p.written = nil, keys.Spans{attributes.Space}
	}
	p.deleted = slices.Compact(p.deleted)
	return p, nil
}

// noteRemoved takes a span of one meter, unless the range has forgotten which.
func (p *AttributePull) noteRemoved(span keys.Span) {
	start := keys.FirstID(span.Start.Series)
	if len(start) > 1 && keys.Under(start).Covers(span) {
		p.deleted = append(p.deleted, string(keys.AppendIDText(nil, start[1:])))
	} else {
		p.anew = true
	}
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
		err, last := p.reader.Each(p.deleted, give), ""
		for _, span := range p.written.Disjoint() {
			if err != nil {
				return err
			}
			err = p.reader.EachWithin(span, func(m attribute.Meter) bool {
				_, given := slices.BinarySearch(p.deleted, m[0].Meter)
				given, last = given || last == m[0].Meter, m[0].Meter
				return given || (p.first || p.anew || drop(last)) && give(m)
			})
		}
		return p.reader.end(err, p.reader.Lost)
	})
}
