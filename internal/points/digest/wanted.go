package digest

import (
	"bytes"
	"slices"
	"sort"
	"strings"

	"meterline/internal/points/keys"
)

// Within returns the spec with only those of its meters, Probes, Outages, Exchanges, Uses, Strays and Labels that may have keys in a span.
func (s *Spec) Within(span keys.Span) *Spec {
	if s == nil || len(s.Meters) == 0 && s.Steps == nil && s.Labels.IsZero() && s.Uses.IsZero() && s.Strays.IsZero() && !s.Outages.namesAny() && len(s.Exchanges.List)+len(s.Probes)+len(s.Aside)+len(s.Forgotten) == 0 {
		return s
	}
	within := *s
	within.Meters, within.Aside, within.Forgotten = metersWithin(s.Meters, span), metersWithin(s.Aside, span), metersWithin(s.Forgotten, span)
	within.Probes = s.ProbesWithin(span)
	if s.Kind == Ends && len(within.Meters) > maxShared {
		within.Meters, within.Group = nil, EachMeter
	}
	within.Steps = s.Steps.within(span)
	within.Outages.cutTo(span)
	within.Exchanges.cutTo(span)
	within.Labels.Change(func(l *Labels) { l.cutTo(span) })
	within.Uses.Change(func(u *Uses) { u.cutTo(span) })
	within.Strays.Change(func(all *Strays) { all.cutTo(span) })
	return &within
}

func metersWithin(meters []string, span keys.Span) []string {
	from, _ := slices.BinarySearch(meters, span.Start.Series)
	if from > 0 && strings.HasPrefix(span.Start.Series, meters[from-1]) {
		from--
	}
	to := sort.Search(len(meters), func(i int) bool { return !keys.First(meters[i]).Less(span.End) })
	return meters[from:max(from, to)]
}

// Only returns the meters that are picked and not set aside, so that the store can pass over the others' pages.
func (b *Builder) Only() (meters []string, known bool) {
	if !b.picks || !slices.Contains([]Kind{Totals, Summaries, Stays, Courses, Fringes, Channels, Meters}, b.kind) {
		return nil, false
	}
	if len(b.aside) == 0 {
		return b.wanted, true
	}
	return slices.DeleteFunc(slices.Clone(b.wanted), func(meter string) bool {
		_, aside := slices.BinarySearch(b.aside, meter)
		return aside
	}), true
}

// skipUnwanted returns nil if a series is of a meter that is wanted, and otherwise the start of the next that is.
func (b *Builder) skipUnwanted(series []byte) (skipTo []byte) {
	for ; len(b.wanted) > 0; b.wanted = b.wanted[1:] {
		meter := b.wanted[0]
		switch start := series[:min(len(series), len(meter))]; {
		case string(start) == meter:
			return nil
		case string(start) < meter:
			b.work += bytesPerRun
			b.key = append(b.key[:0], meter...)
			return b.key
		}
	}
	return []byte(keys.Everything.End.Series)
}

// addEntry returns the end of the entry's meter if no more of that are wanted, and otherwise nil.
func (b *Builder) addEntry(entry []byte) (skipTo []byte) {
	if b.body = appendRecord(b.body, entry, nil); b.spec.FirstTwo.IsZero() {
		return nil
	}
	meter := keys.FirstID(entry)
	if !bytes.HasPrefix(b.firstEntry, meter) || bytes.Equal(b.firstEntry, entry) {
		b.firstEntry = append(b.firstEntry[:0], entry...)
		return nil
	}
	b.key = append(append(b.key[:0], meter...), 0xff)
	return b.key
}

// skipAside returns the end of a series' meter if that is among Aside, and otherwise nil.
func (b *Builder) skipAside(series []byte) (skipTo []byte) {
	for ; len(b.aside) > 0; b.aside = b.aside[1:] {
		meter := b.aside[0]
		switch start := series[:min(len(series), len(meter))]; {
		case string(start) < meter:
			return nil
		case string(start) == meter:
			b.work += bytesPerRun
			b.key = append(append(b.key[:0], meter...), 0xff)
			return b.key
		}
	}
	return nil
}

// SetsAside reports whether the key of any meter in Aside begins so.
func (s *Spec) SetsAside(prefix []byte) bool {
	at := sort.Search(len(s.Aside), func(i int) bool { return s.Aside[i] >= string(prefix) })
	return at < len(s.Aside) && strings.HasPrefix(s.Aside[at], string(prefix))
}

// isStartOfMeter reports whether a key is one that Meters may have.
func (k Kind) isStartOfMeter(key string) bool {
	if k == Entries {
		_, _, channel, whole := keys.Cut(key)
		return keys.IsDirectoryPrefix(key) || whole && key[0] == keys.SpaceDirectory && channel == ""
	}
	if k == ExchangePoints {
		return len(key) > 1 && keys.HoldsRecords(key[0]) && keys.FirstID(key) == key
	}
	_, _, channel, ok := keys.Cut(key)
	return ok && channel == "" && key[0] == keys.SpacePoints
}
