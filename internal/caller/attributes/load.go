package attributes

import (
	"errors"
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

// EntriesPerPart is a good size for a Part.
const EntriesPerPart = 1 << 17

// mostTries bounds how often a step begins again for a load or delete that came between.
const mostTries = 16

// NextLoad returns a number above those of all loads that have begun. It is at least the seconds since 1970, which leaves room below for restores.
func (c *Catalog) NextLoad(now int64) int64 { return max(c.lastLoad+1, now/1e9) }

// Admit says why the cluster has no room for some names.
func (c *Catalog) Admit(names []string) error {
	all := slices.Concat(c.Names, names)
	if slices.Sort(all); len(slices.Compact(all)) > attribute.MaxNames {
		return route.Invalid(fmt.Errorf("the cluster has %d attributes, and the limit is %d", len(c.Names), attribute.MaxNames))
	}
	return nil
}

// Begin comes before a load's parts.
func (s *Store) Begin(names []string, load int64) error {
	var points batch.Builder
	for _, name := range names {
		points.Add(keys.AppendRecord(nil, keys.SpaceAttributes, "", "", name), load, 0)
	}
	return s.write(&points)
}

// Part is some entries that are saved together. The zero value is empty.
type Part struct {
	entries batch.Builder
	meters  map[attribute.Cell][]string
	key     []byte
}

// Len counts the entries.
func (p *Part) Len() int { return p.entries.Len() }

// Add takes one.
func (p *Part) Add(e attribute.Entry) {
	p.key = e.AppendKey(p.key[:0])
	if p.entries.Add(p.key, e.Load, float64(e.Line)); p.meters == nil {
		p.meters = map[attribute.Cell][]string{}
	}
	for cell := range e.Cells {
		if meters := p.meters[cell]; len(meters) <= MaxNarrowed {
			p.meters[cell] = append(meters, e.Meter)
		}
	}
}

func (p *Part) index() *batch.Builder {
	points := new(batch.Builder)
	for cell, meters := range p.meters {
		if _, value := cell.Split(); value == "" {
			continue
		}
		if len(meters) > MaxNarrowed {
			meters = []string{common}
		}
		id := cell.IndexID()
		for _, meter := range meters {
			var time int64
			p.key, time = appendIndexKey(p.key[:0], id, meter)
			points.Add(p.key, time, 0)
		}
	}
	return points
}

// Save stores a part, and is safe to repeat. Of two parts that have the very same entry, save the earlier first.
// If stands is set, nothing lands that a delete has removed since it last passed.
func (s *Store) Save(p *Part, stands func() error) error {
	index := p.index()
	return s.betweenDeletes(func(undisturbed func() error) error {
		if err := s.writeIf(index, stands); err != nil {
			return err
		}
		return s.writeIf(&p.entries, func() error {
			if err := undisturbed(); err != nil || stands == nil {
				return err
			}
			return stands()
		})
	})
}

var errDeleted = fmt.Errorf("%w: meters keep being deleted meanwhile", route.ErrUnavailable)

// betweenDeletes repeats an attempt while it fails with the error of undisturbed: that a delete has gone to the index since the attempt began.
func (s *Store) betweenDeletes(attempt func(undisturbed func() error) error) error {
	for range mostTries {
		before, err := s.Catalog()
		if err != nil {
			return err
		}
		if err := attempt(func() error {
			now, err := s.Catalog()
			if err == nil && now.lastDelete != before.lastDelete {
				return errDeleted
			}
			return err
		}); !errors.Is(err, errDeleted) {
			return err
		}
	}
	return errDeleted
}

func (s *Store) write(points *batch.Builder) error { return s.writeIf(points, nil) }

func (s *Store) writeIf(points *batch.Builder, stands func() error) error {
	switch {
	case points.Len() == 0:
		return nil
	case stands == nil:
		return s.Cluster.Write(points, func(*write.Write) {}, nil)
	}
	return settle.Amend(s.Cluster, points, stands)
}
