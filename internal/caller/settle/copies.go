package settle

import (
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// A change of ids changes what a reading on two feeders means. These are the looks that come before one.

// FirstClash returns a reading that has one value on the empty feeder and another on a named one, or nil if there is none.
func FirstClash(c Cluster) (*Reading, error) {
	l := LookUp{Cluster: c}
	return l.firstShared(func(points []stored, feeders map[string][]string) (clashes []Reading, err error) {
		err = l.eachClash(points, feeders, func(own, _ stored) { clashes = append(clashes, own.Reading) })
		return clashes, err
	})
}

// FirstCopy returns a reading that the empty feeder holds beside a named one, and that no write is about to drop, or nil if there is none.
func FirstCopy(c Cluster) (*Reading, error) {
	l := LookUp{Cluster: c}
	return l.firstShared(func(points []stored, feeders map[string][]string) (copies []Reading, err error) {
		var replacements []stored
		err = l.Find(readingsOf(points), feeders, func(feeder string, r Reading, value float64) {
			replacements = append(replacements, stored{r, feeder, value})
		})
		if err == nil {
			replacements, err = l.withLastingCopies(replacements)
		}
		return readingsOf(replacements), err
	})
}

// withLastingCopies returns those points of named feeders whose readings the empty one still holds once their debts are paid.
func (l *LookUp) withLastingCopies(named []stored) ([]stored, error) {
	if len(named) == 0 {
		return nil, nil
	}
	var meters []string
	var pairs keys.Spans
	for _, p := range named {
		meters, pairs = append(meters, p.Meter), append(pairs, keys.Meter(p.feeder, p.Meter))
	}
	settled := allTimes(pairs.Disjoint()...)
	settled.Digest, settled.Partial = &digest.Spec{Kind: digest.Latest}, true
	if err := unread(l.Cluster.Read(settled, func(*read.Query) bool { return true })); err != nil {
		return nil, err
	}
	holders, err := l.HoldersAmong(readingsOf(named), onlyEmptyFeeder(meters))
	return slices.DeleteFunc(named, func(p stored) bool { return holders[p.Reading] == nil }), err
}

// firstShared gives pick the empty feeder's points whose meters have named feeders too, until it returns some.
func (l *LookUp) firstShared(pick func(points []stored, feeders map[string][]string) ([]Reading, error)) (*Reading, error) {
	for rest := keys.EmptyFeeder; !rest.Empty(); {
		var picked []Reading
		part, err := l.firstPart(rest)
		if err == nil {
			err = l.eachLook(part.shared, turns.AllTimes, func(points []stored) (err error) {
				if len(picked) == 0 {
					picked, err = pick(points, part.feeders)
				}
				return err
			})
		}
		if rest.Start = part.until; err != nil {
			return nil, err
		} else if len(picked) > 0 {
			return &picked[0], nil
		}
	}
	return nil, nil
}

// Restoring reports whether a restore has marked keys that it has yet to finish.
func Restoring(c Cluster) (bool, error) {
	request := allTimes(pointSpace)
	request.Digest = &digest.Spec{Kind: digest.Feeders}
	gaps, err := (&LookUp{Cluster: c}).read(request, func(*read.Query) bool { return true })
	return slices.ContainsFunc(gaps, func(gap scan.Gap) bool { return gap.Unfilled != nil }), err
}
