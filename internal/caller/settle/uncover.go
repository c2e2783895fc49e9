package settle

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/turns"
	"meterline/internal/points/declared"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// MayDelete fails if a delete could uncover a copy on the empty feeder. Only its replacement shows a survey that it is one.
// A survey that is ordered later finds no older copy, unless the marks of a restore refuse the delete.
//
// The first look is made through brief, which may soon give up. A dead empty feeder would otherwise outlast every consent.
func MayDelete(c, brief Cluster, request *protocol.EraseRequest) error {
	deleted, times := keys.Spans(slices.Clone(request.Spans)).Disjoint(), turns.Times{From: request.From, To: request.To}
	named := deleted.Within(keys.NamedFeeders)
	if len(named) == 0 {
		return nil
	}
	marked, unreadable := awaitSurveyOf(brief, times, keys.EmptyFeeder)
	if unreadable == nil && len(marked) == 0 {
		return nil
	}
	l := LookUp{Cluster: c}
	feeders, unnamed, err := l.alsoUnnamed(named)
	// Two dead ranges must not stop the deletes of all others, so the request may leave it to those to judge.
	if errors.Is(err, route.ErrUnavailable) && unreadable != nil {
		if l.emptyFeederIsDown() {
			format.Put(&request.Blind, true)
			err = nil
		} else if marked, unreadable = awaitSurveyOf(c, times, keys.EmptyFeeder); unreadable == nil && len(marked) == 0 {
			return nil
		}
	}
	if err != nil || len(unnamed) == 0 {
		return err
	}
	if marked, err = awaitSurveyOf(c, times, unnamed...); err != nil {
		return err
	}
	unnamed, _ = unnamed.Divide(marked)
	_, unnamed = deleted.Divide(unnamed)
	return l.eachLook(unnamed, times, func(points []stored) error {
		points = slices.DeleteFunc(points, func(p stored) bool { return len(request.Channels) > 0 && !slices.Contains(request.Channels, p.Channel) })
		holders, err := l.HoldersAmong(readingsOf(points), feeders)
		if err != nil || len(holders) == 0 {
			return err
		}
		r := slices.MinFunc(slices.Collect(maps.Keys(holders)), Reading.Compare)
		return route.Invalid(fmt.Errorf("meter %q has its reading of %q at %s with no feeder too, and that copy would come back; "+
			"delete it as well, or first end the marks that `meterline status` names", r.Meter, r.Channel, keys.TimeText(r.Time)))
	})
}

// alsoUnnamed returns the feeders that each meter has in some spans, and the keys of those meters that are joined to the empty feeder.
// With an error, it returns those that it has found.
func (l *LookUp) alsoUnnamed(named keys.Spans) (feeders map[string][]string, unnamed keys.Spans, err error) {
	feeders = map[string][]string{}
	unlisted := l.listEach(named, func(name keys.Series) bool {
		feeders[name.Meter] = append(feeders[name.Meter], name.Feeder)
		return true
	})
	if len(feeders) == 0 || l.Standing.IDs == declared.IDsPerFeeder {
		return nil, nil, unlisted
	}
	all, err := l.FeedersOfMeters(slices.Sorted(maps.Keys(feeders)))
	for meter, listed := range all {
		if slices.Contains(listed, "") {
			unnamed = append(unnamed, keys.Meter("", meter))
		}
	}
	return feeders, unnamed.Disjoint(), cmp.Or(unlisted, err)
}

// emptyFeederIsDown tells that from a survey, which bars no look-up.
func (l *LookUp) emptyFeederIsDown() bool {
	request := allTimes(keys.EmptyFeeder)
	request.Digest = &digest.Spec{Kind: digest.Feeders}
	_, err := l.read(request, func(*read.Query) bool { return true })
	return errors.Is(err, route.ErrUnavailable)
}
