package query

import (
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// With undeclared ids, an increase does not join a register to its id's feeders that were not asked for. But if it reads zero,
// only those can show that it has been in use. They are compared by whole days of UTC over all time, so every window finds the same.

// A feeder whose use comes between a register's zeros on so many days has another meter. A changeover gives two at most.
const namesakeDays = 3

const oneDay = int64(24 * time.Hour)

// useElsewhere is a day of use on another feeder, whose series it has too.
type useElsewhere struct {
	digest.Use
	on keys.Series
}

// pair is a register at zero, and its id's series on another feeder.
type pair struct{ own, other keys.Series }

// days has those on which a series read zero, and above zero.
type days struct{ zero, used timeline.Periods }

// seeksUseElsewhere reports whether a register's earlier use may be on a feeder that the increase does not merge with its own.
func (s *outageSearch) seeksUseElsewhere() bool {
	spec := s.increase.Digest
	return !spec.Falls.IsZero() && spec.Absences && !spec.HasUniqueIDs()
}

// findUseElsewhere takes some registers that are at zero.
func (s *outageSearch) findUseElsewhere(atZero []openSeries) error {
	if !s.seeksUseElsewhere() {
		return nil
	}
	pairs, err := s.pairsOf(atZero)
	// The margins show most namesakes, and spare them a read of their history.
	for _, times := range []stretch{{s.earlier[0].from, s.later[0].to}, {keys.MinTime, keys.MaxTime}} {
		if err != nil || len(pairs) == 0 {
			break
		}
		pairs, err = s.compareDays(pairs, times)
	}
	return err
}

func (s *outageSearch) pairsOf(atZero []openSeries) (pairs []pair, err error) {
	series := make([]keys.Series, len(atZero))
	for i := range atZero {
		series[i] = atZero[i].Series
	}
	feeders, err := s.directoryOf(series)
	for _, own := range series {
		if s.lost.Overlaps(keys.Directory(own.Meter)) {
			s.addUse(pair{own: own}, keys.MinTime)
		} else if len(feeders[own.Meter]) <= read.MaxOtherFeeders+1 {
			for _, feeder := range feeders[own.Meter] {
				if !s.merged(own, feeder) {
					pairs = append(pairs, pair{own, keys.Series{Feeder: feeder, Meter: own.Meter, Channel: own.Channel}})
				}
			}
		}
	}
	return pairs, err
}

// compareDays returns the pairs that some times do not show to be two meters. If those are all times, it notes their uses.
func (s *outageSearch) compareDays(pairs []pair, times stretch) (left []pair, err error) {
	found := map[keys.Series]*days{}
	var series []keys.Series
	for _, p := range pairs {
		series, found[p.own], found[p.other] = append(series, p.own, p.other), new(days), new(days)
	}
	gaps, err := s.readDays(inKeyOrder(series), times, func(series keys.Series, rows []digest.Row) { found[series].add(rows) })
	if err != nil {
		return nil, err
	}
	for _, p := range pairs {
		uses := found[p.other].usesBefore(found[p.own].zero)
		if len(uses) >= namesakeDays {
			continue
		}
		if left = append(left, p); times != (stretch{keys.MinTime, keys.MaxTime}) {
			continue
		}
		if gapOver(gaps, p.other) != nil {
			s.addUse(pair{own: p.own}, keys.MinTime)
		}
		for _, day := range uses {
			s.addUse(p, day)
		}
	}
	return left, nil
}

// readDays gives the summaries of some series' days in UTC. The series are in key order.
func (s *outageSearch) readDays(series []keys.Series, times stretch, take func(keys.Series, []digest.Row)) (gaps []scan.Gap, err error) {
	spec := &digest.Spec{Kind: digest.Summaries, Valid: s.increase.Digest.Valid}
	if spec.Buckets, err = digest.NewBuckets(time.Duration(oneDay), 0, time.UTC, times.from, times.to); err != nil {
		return nil, err
	}
	rows := s.run.readWhatIsLeft(s.digestOf(series, times, spec))
	for rows.Next() {
		if at, wanted := slices.BinarySearchFunc(series, rows.Digested().Series, compareSeries); wanted {
			take(series[at], rows.Digested().Rows)
		}
	}
	return rows.Gaps(), s.endRead(rows)
}

// add takes the next days. A missed reading makes a day's extremes NaN, but not always its ends.
func (d *days) add(rows []digest.Row) {
	for _, row := range rows {
		day := timeline.Period{From: row.Start, To: timeline.After(row.Start, uint64(oneDay))}
		if row.Min == 0 || row.First == 0 || row.Last == 0 {
			d.zero = d.zero.With(day)
		}
		if row.Max > 0 || row.First > 0 || row.Last > 0 {
			d.used = d.used.With(day)
		}
	}
}

// usesBefore returns the last day of use up to each of some days, if there is one since the day before that. It stops at namesakeDays.
func (d *days) usesBefore(zero timeline.Periods) (uses []int64) {
	for _, run := range zero {
		for day := run.From; day < run.To && len(uses) < namesakeDays; day = timeline.After(day, uint64(oneDay)) {
			end := timeline.After(day, uint64(oneDay))
			n := len(d.used) - len(d.used.Since(end))
			if d.used.Meet(day, end) {
				uses = append(uses, day)
			} else if n > 0 {
				uses = slices.Compact(append(uses, d.used[n-1].To-oneDay))
			}
		}
	}
	return uses
}

// addUse has the register read back to a use on a known feeder, since an exchange may have come in between.
func (s *outageSearch) addUse(p pair, day int64) {
	if day >= s.increase.To || s.usedBytes > OutageBytes {
		return
	}
	key := p.own.Key()
	s.uses, s.usedBytes = append(s.uses, useElsewhere{digest.Use{Series: key, Time: day}, p.other}), s.usedBytes+outageNameBytes+len(key)
	if margins := (timeline.Period{From: s.earlier[0].from, To: s.later[0].to}); p.other != (keys.Series{}) && day < margins.From {
		s.reachTo([]keys.Series{p.own}, timeline.Period{From: day, To: margins.To})
	}
}

// setUses follows the search for exchanges. A use does not count if its own feeder's register was then exchanged for one at zero.
func (s *outageSearch) setUses() error {
	if len(s.uses) == 0 {
		return nil
	}
	spec := s.increase.Digest
	uses := digest.Uses{All: s.usedBytes > OutageBytes}
	for _, use := range s.uses {
		if other := spec.DeclarationOf(use.on.Key()); !uses.All && !other.IsAtZeroSince(use.Time, timeline.After(use.Time, uint64(2*oneDay))) {
			uses.List = append(uses.List, use.Use)
		}
	}
	slices.SortFunc(uses.List, digest.CompareUses)
	return spec.Uses.Set(s.run.host.Router(), uses)
}
