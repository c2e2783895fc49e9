package keys

import "strings"

// Bound gives names to the series of a bound, such that the same series of points sort before either.
// If all do, it reports false. The names need not be fit to store.
//
// The bound must be outside the points, or a series key or its first ids, alone or as Under or Next would end it.
func Bound(series string) (names Series, ok bool) {
	if series >= Space(SpacePoints).End.Series {
		return names, false
	} else if series == "" || series[0] < SpacePoints {
		return names, true
	}
	rest := series[1:]
	for _, id := range []*string{&names.Feeder, &names.Meter} {
		size := idSize(rest)
		if size == 0 {
			return names, true
		}
		if *id, rest = string(AppendIDText(nil, rest[:size])), rest[size:]; strings.HasPrefix(rest, "\xff") {
			*id = nextID(*id)
			return names, true
		}
	}
	// No name has a zero byte.
	if before, _, found := strings.Cut(rest, "\x00"); found {
		rest = before + "\x01"
	}
	names.Channel = rest
	return names, true
}

// nextID returns the least id after the given one.
func nextID(id string) string {
	if _, digits := numberOf(id); !digits {
		return id + "\x01"
	}
	switch kept := strings.TrimRight(id, "9"); {
	case kept != "":
		return kept[:len(kept)-1] + string(kept[len(kept)-1]+1) + strings.Repeat("0", len(id)-len(kept))
	case len(id) < MaxIDLength:
		return strings.Repeat("0", len(id)+1)
	}
	return "\x01"
}
