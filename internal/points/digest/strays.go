package digest

import (
	"cmp"
	"slices"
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

// mostDecoded blocks of a series cost about as much as its look-up, which spares the rest if the meter has never moved.
const mostDecoded = 4

// loner has the memory for a digest of Lone.
type loner struct {
	interval cadence.Interval
	// times are consecutive readings, of which those from judged on have yet to be.
	times   []int64
	judged  int
	lone    run.Points
	figures figures.Figures
}

// addLone is Builder.Add for that kind.
func (b *Builder) addLone(r *run.Run) (skipTo []byte) {
	b.work += bytesPerRun + len(r.Times)/pointsPerByte
	if len(b.edger.runs) == 0 {
		if b.loner.interval = b.spec.DeclarationOf(string(r.Series)).Interval; b.loner.interval == 0 && !b.spec.HasUniqueIDs() {
			b.key = append(append(b.key[:0], r.Series...), 0)
			return b.key
		}
	}
	b.edger.addRun(r)
	return nil
}

// sendLone ends a series. It decodes only the runs near the window whose figures leave room for such a reading.
func (b *Builder) sendLone() error {
	l, g := &b.loner, &b.edger
	defer g.reset()
	start, end := min(max(b.spec.Window.From, b.from), b.to), min(max(b.spec.Window.To, b.from), b.to)
	l.lone.Reset()
	if err := l.begin(g, edgeSide{b.from, start, cadence.Lead, true}); err != nil {
		return err
	}
	for i, decoded := 0, 0; i < len(g.runs) && (b.spec.Listed || len(l.lone.Times) == 0); i++ {
		switch r := &g.runs[i]; {
		case r.Last < start || r.First >= end:
		case l.missesNone(r):
			l.judge(r.First)
			l.times, l.judged = append(l.times[:0], r.Last), 1
		case decoded == mostDecoded && !b.spec.Listed:
			l.judged = len(l.times)
			l.add(r.First)
		default:
			if err := g.hold(r); err != nil {
				return err
			}
			first, last := Edges(g.decoded.Times).Inside(Window{From: start, To: end})
			l.times, decoded, b.work = append(l.times, g.decoded.Times[first:last]...), decoded+1, b.work+r.Count()/addedPerByte
		}
	}
	if g.edges = g.edges[:0]; l.judged < len(l.times) {
		if err := g.gather(edgeSide{end, b.to, cadence.Reach, false}); err != nil {
			return err
		}
	}
	if l.judge(g.edges...); !b.spec.Listed {
		l.lone = l.lone.Cut(0, min(len(l.lone.Times), 1))
	}
	b.addRowOfEach(b.series, l.lone)
	return nil
}

// begin takes the last readings before the window, of which only one can hold in it.
func (l *loner) begin(g *edger, before edgeSide) error {
	l.times, l.judged, g.edges = l.times[:0], 0, g.edges[:0]
	if n := sort.Search(len(g.runs), func(i int) bool { return g.runs[i].First >= before.to }); n > 0 && l.missesNone(&g.runs[n-1]) {
		l.times, l.judged = append(l.times, g.runs[n-1].Last), 1
		return nil
	}
	err := g.gather(before)
	l.times = append(l.times, g.edges...)
	slices.Sort(l.times)
	l.judged = max(len(l.times)-1, 0)
	return err
}

func (l *loner) missesNone(r *run.Run) bool {
	return r.Figures != nil && l.figures.Read(r.Figures) && l.figures.MissesNone(l.interval)
}

// judge takes the times that follow the readings so far.
func (l *loner) judge(next ...int64) {
	end := len(l.times)
	for l.times = append(l.times, next...); l.judged < end; l.judged++ {
		if l.interval.StandsAlone(l.times, l.judged) {
			l.add(l.times[l.judged])
		}
	}
}

func (l *loner) add(at int64) {
	l.lone.Times, l.lone.Values = append(l.lone.Times, at), append(l.lone.Values, 0)
}
