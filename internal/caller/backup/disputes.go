package backup

import (
	"slices"

	"meterline/internal/points/keys"
)

// MayHideCorrections reports whether a reading's value on the empty feeder may be newer than that on a named one.
func (m *Manifest) MayHideCorrections() bool {
	unnamed := func(span Span) bool { return keys.Span(span).Overlaps(keys.EmptyFeeder) }
	return !m.beforeTurns && slices.ContainsFunc(m.Parts, func(part Part) bool {
		return part.Points > 0 && unnamed(part.Span) && (m.Compared.IsZero() || slices.ContainsFunc(part.Lost, unnamed))
	})
}
