package backup

import (
	"context"
	"slices"

	"meterline/internal/caller/attributes"
	"meterline/internal/points/attribute"
	"meterline/internal/points/keys"
)

// HasAttributes reports whether any had been loaded.
func (m *Manifest) HasAttributes() bool { return m.Has(attributes.Space) }

// Has reports whether there are any records in one of the spaces of keys.MeterRecords.
func (m *Manifest) Has(records keys.Span) bool {
	return slices.ContainsFunc(m.partsOf(records), func(p Part) bool { return p.Points > 0 })
}

// MayLack reports whether any of one of those spaces is marked as possibly lost.
func (m *Manifest) MayLack(records keys.Span) bool {
	return slices.ContainsFunc(m.partsOf(records), func(p Part) bool { return len(p.Lost) > 0 })
}

// EachAttribute gives a backup's entries. It has no index, which a restore makes anew.
func (a *Archive) EachAttribute(ctx context.Context, m *Manifest, take func(attribute.Entry) error) error {
	return a.EachBlock(ctx, &Manifest{Parts: m.partsOf(attributes.Space)}, everyPiece, func(name keys.Series, times []int64, values []float64) error {
		if name.Meter == "" {
			return nil // the catalog
		}
		return take(attribute.EntryOf(name, times[len(times)-1], values[len(values)-1]))
	})
}

func everyPiece(keys.Span, int64, int64) bool { return true }
