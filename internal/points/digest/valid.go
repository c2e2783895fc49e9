package digest

import (
	"cmp"
	"math"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/points/block"
	"meterline/internal/points/declared"
	"meterline/internal/points/run"
)

// A value that is declared to be no reading becomes NaN where it enters, on a keeper or on a client.
// All that follows takes NaN for a missed reading, so nothing else knows of bounds.

func (s *Spec) declareBounds(all []declared.Channel, channels []string) {
	bounded := map[string]bool{}
	for _, c := range all {
		if c.Valid != (declared.ValueRange{}) && (len(channels) == 0 || slices.Contains(channels, c.Name)) {
			bounded[c.Name] = true
		}
	}
	var bounds Bounds
	for _, c := range all {
		if valid := cmp.Or(c.Valid, declared.Finite()); bounded[c.Name] {
			first, last := metersOf(c)
			bounds = append(bounds, Bound{c.Name, first, last, valid.Low, valid.High})
		}
	}
	if s.Valid = (format.Field[format.V6, Bounds]{}); len(bounds) > 0 {
		// That they are declared shows the cluster to have reached that version, though a client may not have heard yet.
		format.Put(&s.Valid, bounds)
	}
}

// WithBoundsOf returns a spec that looks at a total's readings beforehand, so that it misses the same ones.
func (s *Spec) WithBoundsOf(total *Spec) *Spec {
	if s == nil || total == nil || total.Valid.IsZero() || !s.Kind.judgesReadings() {
		return s
	}
	with := *s
	with.Valid = total.Valid
	return &with
}

func (k Kind) judgesReadings() bool {
	return k == Totals || k == Fringes || k == Ends || k == Courses || k == Stays || k == Lone
}

// Mask hides the values of one series after another that are no readings.
type Mask struct {
	bounded, aboveZero bool
	valid              declared.ValueRange
	points             run.Points
	masked             run.Run
	hours              []block.Summary
}

// Begin moves on to a series.
func (m *Mask) Begin(s *Spec, series []byte) {
	bounds, _ := s.Valid.Get()
	m.begin(bounds, series)
	if m.aboveZero = !s.AboveZero.IsZero() && s.Kind == Fringes; m.aboveZero {
		if !m.bounded {
			m.bounded, m.valid = true, declared.Finite()
		}
		m.valid.Low = max(m.valid.Low, math.SmallestNonzeroFloat64)
	}
}

func (m *Mask) begin(bounds Bounds, series []byte) {
	if m.bounded = false; len(bounds) > 0 {
		b, found := inForce(bounds, string(series))
		m.valid = declared.ValueRange{Low: b.Low, High: b.High}
		m.bounded = found && m.valid != declared.Finite()
	}
}

// Values leaves its argument as it is. The result is valid until the next call.
func (m *Mask) Values(values []float64) []float64 {
	if !m.bounded {
		return values
	}
	m.points.Values = append(m.points.Values[:0], values...)
	m.hide()
	return m.points.Values
}

func (m *Mask) hide() {
	for i, value := range m.points.Values {
		if !m.valid.Has(value) {
			m.points.Values[i] = math.NaN()
		}
	}
}

// run is Values for a run. A block that lies within bounds stays as it is stored. With AboveZero, one that has no such value is nil.
func (m *Mask) run(r *run.Run) (*run.Run, error) {
	if !m.bounded {
		return r, nil
	}
	if m.hours, _ = r.Hours.Append(m.hours[:0]); len(m.hours) > 0 &&
		!slices.ContainsFunc(m.hours, func(h block.Summary) bool { return h.Count > 0 && !(m.valid.Has(h.Min) && m.valid.Has(h.Max)) }) {
		return r, nil
	}
	if err := r.Load(); err != nil {
		return nil, err
	}
	if r.Block != nil {
		if s := r.Block.Summary(); m.valid.Has(s.Min) && m.valid.Has(s.Max) {
			return r, nil
		} else if m.aboveZero && s.Max <= 0 {
			return nil, nil
		}
	}
	m.points.Reset()
	if err := m.points.Append(r); err != nil {
		return nil, err
	}
	m.hide()
	m.masked = run.OfPoints(r.Series, m.points.Times, m.points.Values)
	return &m.masked, nil
}
