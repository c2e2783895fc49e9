package digest

import (
	"cmp"
	"sort"

	"meterline/internal/points/cadence"
	"meterline/internal/points/estimator"
	"meterline/internal/points/figures"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// A load that is on another feeder for one reading would count on both, since its own takes that for a missed reading.
// So a total first asks for the readings that stand alone, looks into their meters' other feeders, and names those that are Strays.

// CompareStrays gives the order of a list.
func CompareStrays(a, b Stray) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.Time, b.Time))
}

func (all Strays) between(first, last string) Strays {
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Series >= first }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Series > last })]
}

func (all Strays) of(series string) (own []estimator.Stray) {
	for _, stray := range all.between(series, series) {
		own = append(own, estimator.Stray{Time: stray.Time, Sure: stray.Sure})
	}
	return own
}

func (all *Strays) cutTo(span keys.Span) { *all = all.between(span.Start.Series, span.End.Series) }

// loner has the memory for a digest of Lone.
type loner struct {
	points, lone run.Points
	figures      figures.Figures
}

// addLone is Builder.Add for that kind. It judges each run by itself, so a reading at the end of one may have a neighbour after all.
func (b *Builder) addLone(r *run.Run) (skipTo []byte, err error) {
	l, w := &b.loner, &b.spec.Window
	interval := uint64(b.spec.DeclarationOf(string(r.Series)).Interval)
	limit, next := cadence.HoldFor(interval), append(append(b.key[:0], r.Series...), 0)
	if b.key, b.work = next, b.work+bytesPerRun; interval == 0 {
		return next, nil
	}
	if r.Last < w.From || r.First >= w.To || r.Figures != nil && l.figures.Read(r.Figures) && l.figures.HasNoLoneReading(limit) {
		return nil, nil
	}
	b.work += r.Count() / addedPerByte
	if err := l.find(r, limit); err != nil {
		return nil, err
	}
	lone := l.lone.Between(max(w.From, b.from), min(w.To, b.to))
	if len(lone.Times) > 0 && !b.spec.Listed {
		b.addRowOfEach(r.Series, lone.Cut(0, 1))
		return next, nil
	}
	b.addRowOfEach(r.Series, lone)
	return nil, nil
}

// find sets lone to the run's finite readings that have no other within a limit.
func (l *loner) find(r *run.Run, limit uint64) error {
	l.lone.Reset()
	l.points.Reset()
	if err := r.Load(); err != nil {
		return err
	}
	times, onlyTimes := l.points.Times, false
	if r.Block != nil {
		times, onlyTimes = r.Block.AppendTimes(times)
	}
	if !onlyTimes {
		if err := l.points.Append(r); err != nil {
			return err
		}
		times = l.points.Times[:0]
		for p := range run.FiniteRuns(l.points.Times, l.points.Values) {
			times = append(times, p.Times...)
		}
	}
	l.points.Times = times
	for i, at := range times {
		if cadence.StandsAlone(times, i, limit) {
			l.lone.Times, l.lone.Values = append(l.lone.Times, at), append(l.lone.Values, 0)
		}
	}
	return nil
}
