package digest

import "meterline/internal/points/keys"

// Unseen is the time between two readings of a meter, for which keepers give it no share.
type Unseen struct {
	keys.Series
	From, To int64
}

// MarkUnseen counts meters as estimated in the buckets of those times, and adds nothing to any sum.
// It comes after all shares and loads. A series' times are together, and ascend.
func (t *Total) MarkUnseen(spec *Spec, all []Unseen) {
	type place struct {
		channel *channelTotal
		at      int
	}
	// In the bucket of a reading its meter may be counted already, so those are only a least number.
	whole, least := map[place]int{}, map[place]int{}
	buckets, w := Spreader{Spec: spec}, &spec.Window
	var last place
	for i, u := range all {
		c := t.channel([]byte(u.Channel))
		for from := max(u.From, w.From); from < min(u.To, w.To) && t.rows <= MaxRows; {
			b := buckets.BucketOf(from)
			p := place{c, t.find(c, b.Start)}
			if l := &c.loads[p.at]; l.Held == 0 {
				l.add(0, 0, 0, 1) // as for any other step whose growth is not known
			}
			c.loads[p.at].coverage.measured = !spec.Coverage.IsZero()
			switch {
			case i > 0 && p == last && all[i-1].Series == u.Series:
			case u.From <= b.from && b.to <= u.To:
				whole[p]++
				c.loads[p.at].coverage.meters++ // its figure has none of the bucket
			default:
				least[p]++
			}
			from, last = b.End, p
		}
	}
	for p, n := range least {
		p.channel.loads[p.at].Estimated = max(p.channel.loads[p.at].Estimated, n)
	}
	for p, n := range whole {
		p.channel.loads[p.at].Estimated += n
	}
}

// MayPass reports whether a series' register could read a value on its way from one reading to a later one.
func (s *Spec) MayPass(series string, from, value, to float64) bool {
	switch d := s.DeclarationOf(series); {
	case d.IsNet() || d.Resets != nil:
		return true
	case to < from:
		return from <= value || value <= to
	}
	return from <= value && value <= to
}
