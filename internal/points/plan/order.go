package plan

import (
	"math"
	"slices"

	"meterline/internal/points/keys"
)

// KeepsTogether reports whether the rows of each feeder, or of each feeder's meter, come with no others between them.
func (p *Plan) KeepsTogether(names Keys) bool {
	switch {
	case p.Top.K > 0 || p.HasAttributes() || len(p.Select.Meters) > 0 || !p.keeps(names):
		return false
	case p.Source == Readings || !p.HasSteps():
		return true // in key order
	}
	return len(p.Groups) > 0 && p.Groups[len(p.Groups)-1].By == names // one lane each
}

func (p *Plan) keeps(names Keys) bool {
	return !slices.ContainsFunc(p.Groups, func(g Group) bool { return g.By&names != names })
}

// IsByMeter reports whether each row is made of one meter's points alone, whichever others are selected.
func (p *Plan) IsByMeter() bool { return p.Source <= Latest && p.Top.K == 0 && p.keeps(Meter) }

// OfMeters returns a plan that IsByMeter, for only some meters.
func (p *Plan) OfMeters(meters []string) *Plan {
	narrowed := *p
	narrowed.Select.Meters, narrowed.Select.All, narrowed.Select.Apart = meters, false, true
	return &narrowed
}

// InAnyOrder returns a plan with the same rows. Those of many meters cost far less if they need not be sorted by meter, as they need not after a step.
func (p *Plan) InAnyOrder() *Plan {
	const manyMeters = 8
	if p.Source != Readings || p.HasSteps() || !p.Select.Apart || len(p.Select.Meters) <= manyMeters || p.Enough > 0 {
		return p
	}
	stepped := *p
	stepped.Filter = AtLeast(math.Inf(-1))
	return &stepped
}

// StorableMeters lists those of some texts that a meter can have as its id.
func StorableMeters(texts map[string]bool) (meters []string) {
	for text := range texts {
		if keys.CheckMeter(text) == nil {
			meters = append(meters, text)
		}
	}
	slices.Sort(meters)
	return meters
}
