package query

import (
	"maps"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// sums adds up the loads that several reads give for each feeder, or for all.
type sums struct {
	of    map[string]*digest.Total
	bytes int
	// most bounds the loads of each.
	most int
}

func (s *sums) sumOf(feeder string) *digest.Total {
	if s.of[feeder] == nil {
		s.of[feeder] = new(digest.Total)
	}
	return s.of[feeder]
}

func (s *sums) add(d *read.Digested) error {
	sum := s.sumOf(d.Feeder)
	before := sum.Len()
	sum.AddLoads([]byte(d.Channel), d.Loads)
	if s.bytes += rowBytes * (sum.Len() - before); sum.Len()-before == len(d.Loads) {
		s.bytes += pieceBytes + len(d.Feeder) + len(d.Channel)
	}
	if sum.Len() > s.most {
		return read.ErrTotalTooLarge
	}
	return nil
}

// pieces takes them, in key order, as a request wants them.
func (s *sums) pieces(r *read.Request) (all []piece) {
	for _, feeder := range slices.SortedFunc(maps.Keys(s.of), keys.CompareIDs) {
		for _, c := range finish(r, s.of[feeder].Take()) {
			all = append(all, piece{digested: read.Digested{Series: keys.Series{Feeder: feeder, Channel: c.Channel}, Loads: c.Loads}})
		}
	}
	return all
}
