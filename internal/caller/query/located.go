package query

import (
	"cmp"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/attribute"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// stay is some times at which a meter is wanted, with the values of By that it has then.
type stay struct {
	stretch
	values []string
}

func sameStay(a, b stay) bool { return a.stretch == b.stretch && slices.Equal(a.values, b.values) }

// located is a meter, with the selected feeders that it has been on.
type located struct {
	meter   string
	feeders []string
	rows    attribute.Meter
	// stays has those on each feeder, or one list if they are the same on all.
	stays [][]stay
}

func idsOf(meters []located) []string {
	ids := make([]string, len(meters))
	for i := range meters {
		ids[i] = meters[i].meter
	}
	return ids
}

// isDivided reports whether its stays differ between its feeders.
func (m *located) isDivided() bool { return len(m.stays) > 1 }

// hull is empty if it is never wanted.
func (m *located) hull() (all stretch) {
	for _, stays := range m.stays {
		if n := len(stays); n > 0 {
			all = all.hull(stretch{stays[0].from, stays[n-1].to})
		}
	}
	return all
}

// align cuts its stays wherever one on any of its feeders begins or ends.
func (m *located) align() {
	var cuts []int64
	for _, s := range slices.Concat(m.stays...) {
		cuts = append(cuts, s.from, s.to)
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i, stays := range m.stays {
		m.stays[i] = nil
		for _, s := range stays {
			for at, _ := slices.BinarySearch(cuts, s.from); cuts[at] < s.to; at++ {
				m.stays[i] = append(m.stays[i], stay{stretch{cuts[at], cuts[at+1]}, s.values})
			}
		}
	}
}

// staysOn returns those of a meter's readings on a feeder, within some times.
func (x *attributed) staysOn(m attribute.Meter, feeder string, within stretch) (stays []stay) {
	for _, p := range m.On(feeder, x.facts.IDs, x.names) {
		s := stay{stretch{max(p.From, within.from), min(p.To, within.to)}, p.Values[:len(x.plan.By)]}
		switch n := len(stays) - 1; {
		case s.empty() || !x.plan.Where.Holds(x.names, p.Values):
		case n >= 0 && stays[n].to == s.from && slices.Equal(stays[n].values, s.values):
			stays[n].to = s.to
		default:
			stays = append(stays, s)
		}
	}
	return stays
}

// findStays looks up the attributes of some meters, and returns those that are wanted at some time.
func (x *attributed) findStays(meters []located, within stretch) ([]located, error) {
	found := make(map[string]attribute.Meter, len(meters))
	if err := x.Each(idsOf(meters), func(m attribute.Meter) bool {
		found[m[0].Meter] = m
		return true
	}); err != nil {
		return nil, err
	}
	for i := range meters {
		m := &meters[i]
		m.rows = found[m.meter]
		for _, feeder := range m.feeders {
			m.stays = append(m.stays, x.staysOn(m.rows, feeder, within))
		}
		if !slices.ContainsFunc(m.stays[1:], func(stays []stay) bool { return !slices.EqualFunc(stays, m.stays[0], sameStay) }) {
			m.stays = m.stays[:1]
		}
	}
	return slices.DeleteFunc(meters, func(m located) bool { return m.hull().empty() }), x.noteLost()
}

// locate is findStays for meters whose feeders are not known.
func (x *attributed) locate(meters []string, within stretch) ([]located, error) {
	all, err := x.findFeeders(meters)
	if err != nil {
		return nil, err
	}
	return x.findStays(all, within)
}

// findFeeders leaves out the meters that the directory has on none of the selected.
func (x *attributed) findFeeders(meters []string) (all []located, err error) {
	directory := lookUp{run: &x.answer.run}
	feeders, err := directory.feedersOfMeters(meters)
	if err != nil {
		return nil, err
	}
	for _, span := range directory.lost {
		x.Lost = scan.AddGap(x.Lost, scan.Gap{Span: span, Lost: true, Reason: "an accepted loss may have taken entries of the directory"}, true)
	}
	for _, meter := range meters {
		if on := slices.DeleteFunc(feeders[meter], func(feeder string) bool {
			return len(x.feeders) > 0 && len(x.feeders.Near(keys.Feeders(feeder, feeder))) == 0
		}); len(on) > 0 {
			slices.SortFunc(on, compareFeedersOfMeter)
			all = append(all, located{meter: meter, feeders: on})
		}
	}
	return all, nil
}

// compareFeedersOfMeter puts the empty feeder last, as a read by meter does.
func compareFeedersOfMeter(a, b string) int {
	if a == "" || b == "" {
		return keys.CompareIDs(b, a)
	}
	return keys.CompareIDs(a, b)
}

// listMeters returns the starts of the keys of the meters that may bear on a total, by meter and then by feeder. The total then lacks whatever keys this could not read.
func (x *attributed) listMeters(r *run, total *read.Request, wanted func(meter string) bool) (names []string, err error) {
	reach := total.Reach()
	rows := r.read(read.Request{Spans: total.Spans, Channels: total.Channels, From: reach.From, To: reach.To, Partial: total.Partial, Digest: &digest.Spec{Kind: digest.Meters}})
	defer rows.Close()
	for err == nil && rows.Next() {
		if d := rows.Digested(); wanted(d.Meter) {
			if names, err = append(names, d.Key()), x.hold(attributedBytes); len(names) > MaxAttributed {
				err = errManyAttributed
			}
		}
	}
	gaps, failure := rows.Outcome()
	for _, gap := range gaps {
		total.Doubted = scan.AddGap(total.Doubted, gap, true)
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(meterOf(a), meterOf(b)), cmp.Compare(a, b)) })
	return names, cmp.Or(err, failure)
}
