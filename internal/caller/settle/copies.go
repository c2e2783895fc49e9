package settle

import (
	"slices"

	"meterline/internal/caller/route"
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
		var replaced []Reading
		var meters []string
		var replacements keys.Spans
		if err := l.Find(readingsOf(points), feeders, func(feeder string, r Reading, _ float64) {
			replaced, meters, replacements = append(replaced, r), append(meters, r.Meter), append(replacements, keys.Meter(feeder, r.Meter))
		}); err != nil || len(replaced) == 0 {
			return nil, err
		}
		// This waits for their debts.
		request := allTimes(replacements.Disjoint()...)
		request.Digest, request.Partial, request.Unwatched = &digest.Spec{Kind: digest.Latest}, true, true
		if err := unread(c.Read(request, func(*route.Query) bool { return true })); err != nil {
			return nil, err
		}
		err = l.Find(replaced, onlyEmptyFeeder(meters), func(_ string, r Reading, _ float64) { copies = append(copies, r) })
		return copies, err
	})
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
	gaps, err := (&LookUp{Cluster: c}).read(request, func(*route.Query) bool { return true })
	return slices.ContainsFunc(gaps, func(gap route.Gap) bool { return gap.Unfilled != nil }), err
}
