package store

import (
	"slices"

	"meterline/internal/batch"
	"meterline/internal/keys"
)

const (
	// A pair that no head knows is looked for in this many of the newest files.
	maxPairLookups = 8
	// Files with under 1/straysShare of the store's series hold only late points and corrections.
	straysShare = 256
)

// Unregistered returns the positions, among b's series, of those whose (feeder,
// meter) pair the store is not known to hold. It may list a pair that has long
// been silent, and never lists a directory entry. Any goroutine may call it; it
// reads files only for series that are new since the last start or split.
func (s *Store) Unregistered(b batch.Batch) []uint32 {
	v := s.view.Load()
	var positions []uint32
	var pairs []string
	v.head.Strangers(b, func(position uint32, series []byte) {
		if _, _, channel, ok := keys.Cut(series); ok && series[0] == keys.SpacePoints {
			positions, pairs = append(positions, position), append(pairs, string(series[:len(series)-len(channel)]))
		}
	})
	if len(positions) == 0 {
		return nil
	}
	m := scanPool.Get().(*scanMemory)
	defer scanPool.Put(m)
	unknown, held := positions[:0], false
	for i, pair := range pairs {
		if i == 0 || pair != pairs[i-1] {
			held = s.holdsPair(v, pair, &m.reader)
		}
		if !held {
			unknown = append(unknown, positions[i])
		}
	}
	return unknown
}

func (s *Store) holdsPair(v *view, pair string, r *reader) bool {
	sel := keys.All(keys.Span{Start: keys.First(pair), End: keys.First(pair + "\xff")})
	prefix := []byte(pair)
	if v.head.Knows(prefix) {
		return true
	}
	lookups := 0
	for _, l := range slices.Backward(v.layers) {
		switch {
		case !l.meets(&sel):
		case l.head != nil:
			if l.head.Knows(prefix) {
				return true
			}
		case straysShare*l.file.index.Series >= int64(v.series):
			if r.finds(s.engine, l, sel) {
				return true
			}
			if lookups++; lookups == maxPairLookups {
				return false
			}
		}
	}
	return false
}
