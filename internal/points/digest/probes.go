package digest

import (
	"errors"
	"sort"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// ProbesWithin returns those of Probes that meet a span.
func (s *Spec) ProbesWithin(span keys.Span) []keys.Span {
	probes := s.Probes[sort.Search(len(s.Probes), func(i int) bool { return span.Start.Less(s.Probes[i].End) }):]
	return probes[:sort.Search(len(probes), func(i int) bool { return !probes[i].Start.Less(span.End) })]
}

func (s *Spec) checkProbes() error {
	for i, probe := range s.Probes {
		if probe.Start.Series != probe.End.Series || probe.Empty() || i > 0 && probe.Start.Less(s.Probes[i-1].End) {
			return errors.New("the probes must ascend, and each lie within one series")
		}
	}
	return nil
}

// Probes returns those that meet a span, if the kind is Probed.
func (b *Builder) Probes(span keys.Span) []keys.Span { return b.spec.ProbesWithin(span) }

// addProbed is Builder.Add for that kind.
func (b *Builder) addProbed(r *run.Run) error {
	var points run.Points
	if err := points.Append(r); err != nil || keys.HoldsExchanges(r.Series) {
		return err
	}
	points, series := points.Between(b.selection.Window(r.Series)), string(r.Series)
	for _, probe := range b.Probes(keys.Span{Start: keys.Key{Series: series, Time: r.First}, End: keys.Key{Series: series, Time: r.Last}.Next()}) {
		b.addRowOfEach(r.Series, points.Between(probe.Start.Time, probe.End.Time))
	}
	return nil
}

func (b *Builder) addRowOfEach(series []byte, points run.Points) {
	for i, at := range points.Times {
		b.rows = append(b.rows, Row{Start: at, Summary: block.Summary{Count: 1, First: points.Values[i]}})
	}
	if len(b.rows) > 0 {
		b.body, b.rows = appendRecord(b.body, series, b.rows), b.rows[:0]
	}
}
