package admin

import (
	"slices"

	"meterline/internal/caller/backup"
	"meterline/internal/cluster/restoring"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// scope returns the feeders that were asked for.
func (b *chosen) scope() (spans keys.Spans) {
	for _, span := range b.task.Only {
		spans = append(spans, keys.Span(span))
	}
	if len(spans) == 0 {
		return keys.Spans{keys.Space(keys.SpacePoints)}
	}
	return spans
}

func (b *chosen) inScope(spans ...keys.Span) (within keys.Spans) {
	scope := b.scope()
	for _, span := range spans {
		within = append(within, scope.Within(span)...)
	}
	return within
}

// holds returns what the restore must have to itself, given bounds of the backup's points.
func (r *restore) holds(extents []backup.Extent) (holds []restoring.Hold) {
	var wanted []backup.Extent
	for _, e := range extents {
		if e.Points = backup.Span(r.inScope(keys.Span(e.Points)).Hull()); !keys.Span(e.Points).Empty() {
			wanted = append(wanted, e)
		}
	}
	for _, e := range backup.Join(wanted) {
		for _, span := range append(r.inScope(keys.Span(e.Points)), keys.Span(e.Meters)) {
			holds = append(holds, restoring.Hold{Span: span, From: e.From, To: e.To})
		}
		// A correction with no feeder that looked for its reading just before the claim would end up beside it.
		if r.ids != declared.IDsPerFeeder {
			holds = append(holds, restoring.Hold{Span: withNoFeeder(keys.Span(e.Meters)), From: e.From, To: e.To, Guard: true})
		}
	}
	if r.owes.any() {
		holds = append(holds, allWrites)
	}
	return slices.Concat(holds, r.hidingPlaces(wanted), r.corrections(wanted), r.signs(wanted), r.exchangeGuards(), r.expiring)
}

// written returns the holds of the points that a restore may write.
func written(holds []restoring.Hold) (own []backup.Hold) {
	for _, h := range holds {
		if !h.Guard && h.OfPoints() {
			own = append(own, backup.Hold{Span: backup.Span(h.Span), From: h.From, To: h.To})
		}
	}
	return own
}

// corrections returns where the backup's readings may be corrected meanwhile, if ids are unique.
// A delete there could hide a correction from the restore, after it has reached some of the reading's copies.
func (r *restore) corrections(extents []backup.Extent) []restoring.Hold {
	if r.ids != declared.IDsUnique || len(extents) == 0 {
		return nil
	}
	hold := restoring.Hold{Span: keys.NamedFeeders, From: keys.MaxTime, To: keys.MinTime, Guard: true, OnlyDeletes: true}
	for _, e := range extents {
		hold.From, hold.To = min(hold.From, e.From), max(hold.To, e.To)
	}
	r.marksAll = true
	return []restoring.Hold{hold}
}

// hidingPlaces returns where the backup's readings with no feeder may have been replaced. It would undo a delete there, and an overwrite may have to correct them.
// That is every feeder, since only a hold tells a write that came before the restore from one that came after.
func (r *restore) hidingPlaces(extents []backup.Extent) (holds []restoring.Hold) {
	from, to := int64(keys.MaxTime), int64(keys.MinTime)
	for _, e := range extents {
		if keys.Span(e.Points).Overlaps(keys.EmptyFeeder) {
			from, to = min(from, e.From), max(to, e.To)
		}
	}
	if from >= to {
		return nil
	}
	holds, r.marksAll = []restoring.Hold{{Span: keys.NamedFeeders, From: from, To: to, Guard: true, OnlyDeletes: true}}, true
	if !r.options.Overwrite {
		return holds
	}
	for _, span := range r.inScope(keys.NamedFeeders) {
		holds = append(holds, restoring.Hold{Span: span, From: from, To: to})
	}
	return holds
}

// withNoFeeder returns the keys that some of the directory's meters have under the empty feeder.
func withNoFeeder(meters keys.Span) keys.Span {
	prefix := keys.EmptyFeeder.Start.Series
	return keys.Span{Start: keys.First(prefix + meters.Start.Series[1:]), End: keys.First(prefix + meters.End.Series[1:])}
}

// lacking returns the keys asked for that the backup may lack. The directory is rebuilt from the points, so it is no more whole than they are.
func (b *chosen) lacking() (lacking keys.Spans) {
	for _, part := range b.parts {
		for _, lost := range part.Lost {
			lacking = append(lacking, b.inScope(keys.Span(lost))...)
		}
	}
	if len(lacking) > 0 {
		lacking = append(lacking, directory)
	}
	return lacking
}
