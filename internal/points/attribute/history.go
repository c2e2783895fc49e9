package attribute

import (
	"fmt"
	"slices"
)

// OneHistory turns all the periods of one meter into periods that do not overlap, for a reader who does not tell feeders apart.
// A feeder's own period takes the place of the shared one, if it only adds values. Any other difference in a wanted attribute is an error.
func OneHistory(periods []Period, names []string, wanted func(attribute int) bool) ([]Period, error) {
	if !slices.ContainsFunc(periods, func(p Period) bool { return p.Feeder != periods[0].Feeder }) {
		return periods, nil
	}
	var bounds []int64
	for _, p := range periods {
		bounds = append(bounds, p.From, p.To)
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	holding := make([]*Period, len(bounds)-1)
	for i := range periods {
		p := &periods[i]
		for at, _ := slices.BinarySearch(bounds, p.From); bounds[at] < p.To; at++ {
			earlier := holding[at]
			if earlier == nil {
				holding[at] = p
				continue
			}
			shared, own := earlier, p
			if p.Feeder == "" {
				shared, own = p, earlier
			}
			for n, name := range names {
				if wanted(n) && shared.Values[n] != own.Values[n] && (shared.Feeder != "" || shared.Values[n] != "") {
					return nil, fmt.Errorf("meter %q has one %s on %s, and at the same time another on %s", p.Meter, name, own.place(), shared.place())
				}
			}
			holding[at] = own
		}
	}
	var history []Period
	for at, p := range holding {
		if p != nil {
			history = append(history, Period{Meter: p.Meter, From: bounds[at], To: bounds[at+1], Values: p.Values})
		}
	}
	return history, nil
}

func (p *Period) place() string {
	if p.Feeder == "" {
		return "other feeders"
	}
	return fmt.Sprintf("feeder %q", p.Feeder)
}
