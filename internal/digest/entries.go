package digest

import (
	"slices"
	"strings"

	"meterline/internal/keys"
)

// Within returns the spec with only those of its Meters that may have entries in a span.
func (s *Spec) Within(span keys.Span) *Spec {
	if s == nil || s.Kind != Entries {
		return s
	}
	from, _ := slices.BinarySearch(s.Meters, span.Start.Series)
	if from > 0 && strings.HasPrefix(span.Start.Series, s.Meters[from-1]) {
		from--
	}
	to, _ := slices.BinarySearch(s.Meters, span.End.Series)
	return &Spec{Kind: Entries, Meters: s.Meters[from:max(from, to)]}
}

// addEntry keeps a directory entry if its meter is wanted, and otherwise skips to the next that is.
func (b *Builder) addEntry(series []byte) (skipTo []byte) {
	for ; len(b.wanted) > 0; b.wanted = b.wanted[1:] {
		meter := b.wanted[0]
		switch start := series[:min(len(series), len(meter))]; {
		case string(start) == meter:
			b.body = appendRecord(b.body, series, nil)
			return nil
		case string(start) < meter:
			b.work += bytesPerRun
			b.key = append(b.key[:0], meter...)
			return b.key
		}
	}
	return []byte(keys.Everything.End.Series)
}
