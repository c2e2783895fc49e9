package settle

import (
	"meterline/internal/caller/read"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// pairsPerYield bounds the memory that it takes to go through the directory.
const pairsPerYield = 1 << 14

var directory, pointSpace = keys.Space(keys.SpaceDirectory), keys.Space(keys.SpacePoints)

// Outranked says that a range goes by a later rule than it was told.
type Outranked turns.Rule

func (o Outranked) Error() string {
	return "a range goes by a later declaration, that ids are " + o.IDs.String()
}

// Spread has every range go by a rule, and pay what it owed under the one before. It is safe to repeat.
func Spread(c Cluster, rule turns.Rule) error { return spread(c, rule, true) }

// Finish is Spread, but has no turn taken anew if the rule is everywhere already.
func Finish(c Cluster, rule turns.Rule) error { return spread(c, rule, false) }

// Announce comes before those, for a rule that is Announced. If it ends unique ids, every range first pays what it owes by them.
func Announce(c Cluster, rule turns.Rule) error {
	if rule.IDs == declared.IDsUnique {
		return nil
	}
	held, err := tellRule(c, rule, []keys.Span{turns.LastToHear})
	if err == nil && held.IDs == declared.IDsUnique {
		_, err = tellRule(c, rule, []keys.Span{keys.NamedFeeders})
	}
	return err
}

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
	} else if !rule.Announced.IsZero() {
		request.Note = "ids are to be " + rule.IDs.String()
	}
	for _, request.Spans = range groups {
		told := send(c, request)
		if held, err = told.LatestRule(), told.Err(); err != nil {
			return held, err
		}
		if held.Version > rule.Version {
			return held, Outranked(held)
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

// Resurvey has some keys of the empty feeder surveyed again.
func Resurvey(c Cluster, spans ...keys.Span) error {
	return Tell(c, protocol.EraseRequest{Note: "survey the empty feeder", Spans: spans, Resurvey: true})
}

// HeldIDs returns the rule that the ranges of points go by. It is sure if some have lost nothing, and then only those count.
func HeldIDs(c Cluster) (ids declared.IDs, sure bool, err error) {
	ask := func(spans keys.Spans) (*LookUp, error) {
		l := &LookUp{Cluster: c}
		_, err := l.read(read.Request{Spans: spans, From: 1, To: 2}, func(*read.Query) bool { return true })
		return l, err
	}
	spans := keys.Spans{pointSpace}
	all, err := ask(spans)
	if err != nil || len(all.Lost) == 0 {
		return all.Standing.IDs, true, err
	}
	for _, lost := range all.Lost {
		spans = spans.Without(lost)
	}
	whole, err := ask(spans)
	if !whole.Standing.Heard() {
		return all.Standing.IDs, false, err
	}
	return whole.Standing.IDs, true, err
}
