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

// outranked says that a range goes by a later rule than it was told.
type outranked turns.Rule

func (o outranked) Error() string {
	return "a range goes by a later declaration, that ids are " + o.IDs.String()
}

// Spread has every range go by a rule, and pay what it owed under the one before. It is safe to repeat.
func Spread(c Cluster, rule turns.Rule) error { return spread(c, rule, true) }

// spread has no turn taken anew if the rule is everywhere already, unless it is asked to.
// The directory's first range hears of its start and of its end, so that its leader can finish one that was given up.
func spread(c Cluster, rule turns.Rule, anew bool) error {
	first := []keys.Span{turns.LastToHear}
	held, err := tellRule(c, rule, first)
	if err == nil {
		// The empty feeder's ranges may then survey, which needs the others to know. A range before them has no point, but may pass its rule on after a loss.
		_, err = tellRule(c, rule, []keys.Span{directory, keys.NamedFeeders}, []keys.Span{{Start: pointSpace.Start, End: keys.EmptyFeeder.End}})
	}
	if err == nil && rule.IDs == declared.IDsUnique && (anew || !held.Everywhere) {
		err = joinMovedMeters(c)
	}
	if rule.Everywhere = true; err == nil {
		_, err = tellRule(c, rule, []keys.Span{directory, pointSpace}, first)
	}
	return err
}

// tellRule tells one group of keys after another, and returns what a range of the last then holds, if it says.
func tellRule(c Cluster, rule turns.Rule, groups ...[]keys.Span) (held turns.Rule, err error) {
	request := protocol.EraseRequest{Note: "ids are " + rule.IDs.String(), Rule: &rule}
	if rule.Everywhere {
		request.Note = "every range has been told"
	}
	for _, request.Spans = range groups {
		told := send(c, request)
		if held, err = told.LatestRule(), told.Err(); err != nil {
			return held, err
		}
		if held.Version > rule.Version {
			return held, outranked(held)
		}
	}
	return held, nil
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
