package settle

import (
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// pairsPerYield bounds the memory that it takes to go through the directory.
const pairsPerYield = 1 << 14

var directory, pointSpace = keys.Space(keys.SpaceDirectory), keys.Space(keys.SpacePoints)

// Spread has every range go by a rule. It is safe to repeat.
// The directory's first range hears of its start and of its end, so that its leader can finish one that was given up.
func Spread(c Cluster, rule turns.Rule) error {
	first := []keys.Span{spanOf(directory.Start)}
	// The empty feeder's ranges may then survey, which needs the others to know. A range before them has no point, but may pass its rule on after a loss.
	for _, spans := range [][]keys.Span{first, {directory, keys.NamedFeeders}, {{Start: pointSpace.Start, End: keys.EmptyFeeder.End}}} {
		if err := tell(c, protocol.EraseRequest{Note: "ids are " + rule.IDs.String(), Spans: spans, Rule: &rule}); err != nil {
			return err
		}
	}
	if rule.IDs == declared.IDsUnique {
		if err := joinMovedMeters(c); err != nil {
			return err
		}
	}
	rule.Everywhere = true
	return tell(c, protocol.EraseRequest{Note: "every range has been told", Spans: first, Rule: &rule})
}

// joinMovedMeters has all feeders of each meter that has been on several yield, so that its next writer must take the turn.
func joinMovedMeters(c Cluster) error {
	for rest := directory; !rest.Empty(); {
		var pairs []keys.Span
		var last keys.Series
		span := rest
		rest = keys.Span{}
		if err := (&LookUp{Cluster: c}).list(span, func(entry keys.Series) bool {
			name := keys.Series{Feeder: entry.Meter, Meter: entry.Feeder} // an entry has its two ids the other way round
			if name.Meter == last.Meter {
				pairs = append(pairs, keys.Meter(last.Feeder, last.Meter), keys.Meter(name.Feeder, name.Meter))
			} else if len(pairs) >= pairsPerYield {
				rest = keys.Span{Start: keys.Directory(name.Meter).Start, End: directory.End}
			}
			last = name
			return rest.Empty()
		}); err != nil {
			return err
		}
		if err := yield(c, pairs); err != nil {
			return err
		}
	}
	return nil
}

// Resurvey has the whole empty feeder surveyed again.
func Resurvey(c Cluster) error {
	return tell(c, protocol.EraseRequest{Note: "survey the empty feeder", Spans: []keys.Span{keys.EmptyFeeder}, Resurvey: true})
}
