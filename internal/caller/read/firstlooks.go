package read

import (
	"bytes"
	"slices"
	"sort"

	"meterline/internal/points/keys"
)

// firstLookBytes bounds the memory of firstLooks. That is over a million meters with ids of digits.
var firstLookBytes = 16 << 20

// firstLooks remembers what a survey saw of each meter's later feeders when it came to the first one, and gave that its steps.
// Whatever they lacked then was written during the query, and is not owed.
//
// It is a set of facts. They come in ascending order, and so are packed end to end.
type firstLooks struct {
	facts []byte
	ends  []uint32
}

// A fact is the start of a meter's keys under its first feeder. It may go on with a later feeder, and one of these.
const hadReadings, hadSteps = "r", "s"

func factOf(first keys.Series, later, had string) string {
	return string(keys.AppendID([]byte(first.Key()), later)) + had
}

func (l *firstLooks) add(fact string) {
	l.facts = append(l.facts, fact...)
	l.ends = append(l.ends, uint32(len(l.facts)))
}

func (l *firstLooks) fact(i int) []byte {
	if i == 0 {
		return l.facts[:l.ends[0]]
	}
	return l.facts[l.ends[i-1]:l.ends[i]]
}

func (l *firstLooks) has(fact string) bool {
	at := sort.Search(len(l.ends), func(i int) bool { return string(l.fact(i)) >= fact })
	return at < len(l.ends) && string(l.fact(at)) == fact
}

// recall takes meters in key order, each with its key and its other named feeders in order. It returns those that may claim a step, and whether the meter's own is owed any.
// unsure says that there may have been a first look of which it knows nothing.
func (l *firstLooks) recall(own keys.Series, key string, others []string, q *Query, sifted *sifting) (claimants []string, owed, unsure bool) {
	isRead := func(feeder string) bool { return q.admits(keys.Meter(feeder, own.Meter)) }
	// A feeder before the first was passed over, so it must not take the steps of a unique id.
	passedOver := func(first, other string) bool {
		return q.digest.HasUniqueIDs() && keys.CompareIDs(other, first) < 0 && isRead(other)
	}
	for _, feeder := range append([]string{""}, others...) {
		// Facts ascend, so those of the empty feeder come first.
		if feeder == "" && !bytes.HasPrefix(l.facts, []byte(keys.EmptyFeeder.Start.Series)) {
			continue
		}
		if first := (keys.Series{Feeder: feeder, Meter: own.Meter}); l.has(first.Key()) {
			isNew := func(other string) bool {
				return passedOver(feeder, other) || keys.CompareIDs(other, feeder) > 0 && isRead(other) && !l.has(factOf(first, other, hadReadings))
			}
			return slices.DeleteFunc(others, isNew), l.has(factOf(first, own.Feeder, hadSteps)), false
		}
	}
	// With a gap, the look may have missed some.
	if len(q.gaps) > 0 || len(l.facts)+4*len(l.ends) >= firstLookBytes {
		return others, true, true
	}
	l.add(key)
	for _, feeder := range others {
		later := keys.Series{Feeder: feeder, Meter: own.Meter}
		if keys.CompareIDs(feeder, own.Feeder) < 0 || !isRead(feeder) || !sifted.mayHaveReadings(later) {
			continue
		}
		if l.add(factOf(own, feeder, hadReadings)); sifted.mayGrow(later, []string{own.Feeder}) {
			l.add(factOf(own, feeder, hadSteps))
		}
	}
	return slices.DeleteFunc(others, func(other string) bool { return passedOver(own.Feeder, other) }), true, false
}
