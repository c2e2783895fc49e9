package plan

import (
	"math"
	"slices"

	"meterline/internal/points/block"
	"meterline/internal/points/run"
)

// cell is a measure of so many figures: their least, their greatest or their sum.
type cell struct {
	count int64
	value float64
	// beside is what an Op from First on has picked its value by, or for Squares the sum.
	beside float64
}

// include adds the figures of another cell.
func (c *cell) include(op Op, other cell, by *arithmetic) {
	switch {
	case other.count == 0:
		return
	case op >= First:
		c.combine(op, other, by)
	case c.count == 0, (op == Min || op == Earliest) && Compare(other.value, c.value) < 0, (op == Max || op == Newest) && Compare(other.value, c.value) > 0:
		c.value = other.value
	case op == Sum || op == Mean:
		c.value = by.apply(TermPlus, c.value, other.value)
	}
	c.count += other.count
}

func (m *Measure) isPercentile() bool { return m.Op == PercentileDisc || m.Op == PercentileCont }

// isPlain reports whether it is of a row's first figure, as that is.
func (m *Measure) isPlain() bool { return m.Of.isPlain() && !m.isOfTimes() && m.Op < First }

func (m *Measure) isOfTimes() bool { return m.Op == Earliest || m.Op == Newest }

func (e Expr) isPlain() bool { return len(e) == 0 || len(e) == 1 && e[0] == Term{} }

func (s *stage) shareTallies() {
	tallies := 0
	for i, m := range s.Measures {
		first := slices.IndexFunc(s.Measures[:i], func(other Measure) bool {
			return other.isPercentile() && slices.Equal(other.Of, m.Of) && other.Where.equal(&m.Where)
		})
		switch {
		case !m.isPercentile():
			s.tallies, s.counted = append(s.tallies, -1), append(s.counted, true)
		case first >= 0:
			s.tallies, s.counted = append(s.tallies, s.tallies[first]), append(s.counted, false)
		default:
			s.tallies, s.counted, tallies = append(s.tallies, tallies), append(s.counted, true), tallies+1
		}
	}
	s.near = table{cells: len(s.Measures), tallies: tallies}
	s.far = s.near
}

// addRows takes some of one group, whose figures lie one row after another.
func (s *stage) addRows(g group, times []int64, figures []float64, width int) {
	for i := range s.Measures {
		m := &s.Measures[i]
		if !s.counted[i] || m.addsFigure() && g.cells[i].addUp(figures[m.Of[0].Figure:], width, len(times)) {
			continue
		}
		for row, t := range times {
			s.addFigure(g, i, t, m.Of.eval(figures[row*width:][:width], s.arithmetic))
		}
	}
}

// addsFigure reports whether it adds up one figure of every row, as that is.
func (m *Measure) addsFigure() bool {
	return (m.Op == Sum || m.Op == Mean) && !m.Where.Only && len(m.Of) == 1 && m.Of[0].Kind == TermFigure
}

// addUp is include for so many figures that lie a stride apart. It reports false, and adds none, at a Null or a sum that is not finite.
func (c *cell) addUp(figures []float64, stride, count int) bool {
	sum := figures[0]
	if c.count > 0 {
		sum += c.value
	}
	for i := 1; i < count; i++ {
		sum += figures[i*stride]
	}
	if !run.Finite(sum) {
		return false
	}
	c.value, c.count = sum, c.count+int64(count)
	return true
}

func (s *stage) addFigure(g group, i int, at int64, x float64) {
	switch m := &s.Measures[i]; {
	case IsNull(x) || !m.Where.Has(x):
	case m.isPercentile():
		g.tallies[s.tallies[i]].add(x, 1)
	case m.isOfTimes():
		g.cells[i].include(m.Op, cell{count: 1, value: micros(at)}, s.arithmetic)
	case m.Op >= First:
		g.cells[i].include(m.Op, cellOf(m.Op, []int64{at}, []float64{x}, s.arithmetic), s.arithmetic)
	default:
		g.cells[i].include(m.Op, cell{count: 1, value: x}, s.arithmetic)
	}
}

// addValues is addRows for some readings.
func (s *stage) addValues(g group, times []int64, values []float64) {
	var summary block.Summary
	for i := range s.Measures {
		m := &s.Measures[i]
		if summary.Count == 0 && m.isPlain() && !m.isPercentile() {
			summary = block.SummaryOf(values)
		}
		switch {
		case !s.counted[i]:
		case m.isPlain() && m.isPercentile() && !m.Where.Only:
			g.tallies[s.tallies[i]].addAll(values)
		case m.isPlain() && !m.isPercentile() && !math.IsNaN(summary.Min) && m.Where.shareOf(&summary) != someValues:
			m.addSummary(&g.cells[i], &summary, s.arithmetic)
		case m.Op >= First && m.Of.isPlain() && !m.Where.Only:
			g.cells[i].include(m.Op, cellOf(m.Op, times, values, s.arithmetic), s.arithmetic)
		default:
			for at, value := range values {
				s.addFigure(g, i, times[at], m.Of.eval([]float64{NotNull(value)}, s.arithmetic))
			}
		}
	}
}

// takesSummaries reports whether the measures need no more of most readings than their summaries.
func (s *stage) takesSummaries() bool {
	return !slices.ContainsFunc(s.Measures, func(m Measure) bool { return m.isPercentile() || !m.isPlain() })
}

// addSummary takes that of some readings, which must be all in Where or all outside.
func (m *Measure) addSummary(c *cell, s *block.Summary, by *arithmetic) {
	if m.Where.Only && m.Where.shareOf(s) == noValues {
		return
	}
	value := s.Sum
	switch m.Op {
	case Min:
		value = s.Min
	case Max:
		value = s.Max
	case Sum, Mean:
		if extremes := s.Min/2 + s.Max/2; !(math.Abs(value) <= math.MaxFloat64) && Compare(value, extremes) != 0 { // no reading explains it
			by.outOfRange = true
		}
	}
	c.include(m.Op, cell{count: int64(s.Count), value: value}, by)
}

func (s *stage) appendFigures(figures []float64, g group) []float64 {
	for i, c := range g.cells {
		figure := NotNull(c.value)
		switch m := &s.Measures[i]; {
		case m.Op == Count:
			figure = float64(c.count)
		case m.isPercentile():
			figure = g.tallies[s.tallies[i]].percentile(m.Fraction, m.Op == PercentileCont)
		case c.count == 0:
			figure = Null()
		case m.Op == Mean:
			figure = NotNull(c.value / float64(c.count))
		}
		figures = append(figures, figure)
	}
	return figures
}
