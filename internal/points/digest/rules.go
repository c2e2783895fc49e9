package digest

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"meterline/internal/points/cadence"
	"meterline/internal/points/declared"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
)

// longestResetOffset is in seconds, and is that of a yearly reset.
const longestResetOffset = 366 * day

// Declare gives a total with a Window the facts that bear on some channels, or on all if none is listed.
func (s *Spec) Declare(facts declared.Facts, channels []string) {
	s.IDs, s.Unsure, s.Rules, s.Resets = facts.IDs, facts.Unsure, nil, nil
	s.Absences = s.Absences && s.JoinsFeeders()
	s.declareBounds(facts.Channels, channels)
	resets := map[declared.Reset]int{}
	for _, c := range facts.Channels {
		if len(channels) > 0 && !slices.Contains(channels, c.Name) {
			continue
		}
		rule := Rule{Channel: c.Name, Kind: declared.Load, Interval: uint64(c.Interval)}
		if rule.First, rule.Last = metersOf(c); s.Increase {
			rule.Kind, rule.Top, rule.MaxRate = c.Kind, c.Top, c.MaxRate
		}
		if rule.Kind == declared.Counter {
			if _, known := resets[c.Reset]; !known {
				resets[c.Reset], s.Resets = len(s.Resets), append(s.Resets, s.periodsOf(c.Reset))
			}
			rule.Reset = resets[c.Reset]
		}
		s.Rules = append(s.Rules, rule)
	}
}

func metersOf(c declared.Channel) (first, last string) {
	if c.FirstMeter == "" {
		return "", ""
	}
	return string(keys.AppendID(nil, c.FirstMeter)), string(keys.AppendID(nil, c.LastMeter))
}

// periodsOf returns the buckets that begin at a counter's resets. If this machine does not know their zone, they are a guess.
func (s *Spec) periodsOf(r declared.Reset) Buckets {
	zone, err := declared.LoadZone(r.Zone)
	if err != nil {
		zone, s.Unsure = time.UTC, true
	}
	const margin = 2*longestResetOffset + 2*maxOffset
	from, to := s.Margins()
	periods := Buckets{Seconds: int64(r.Every / time.Second), Months: int64(r.Months), Zone: shifts(zone, from/1e9-margin, to/1e9+margin)}
	for i := range periods.Zone {
		periods.Zone[i].Offset -= int64(r.Offset / time.Second)
	}
	return periods
}

func (s *Spec) checkRules() error {
	for _, rule := range s.Rules {
		if rule.Kind == declared.Counter && (rule.Reset < 0 || rule.Reset >= len(s.Resets)) {
			return errors.New("a counter has no resets")
		}
	}
	for _, periods := range s.Resets {
		if err := periods.checkBehind(longestResetOffset); err != nil {
			return err
		}
	}
	if !slices.IsSortedFunc(s.Exchanges.List, compareExchanges) {
		return errors.New("the exchanges are out of order")
	}
	if uses, _ := s.Uses.Get(); !slices.IsSortedFunc(uses.List, CompareUses) {
		return errors.New("the uses are out of order")
	}
	if strays, _ := s.Strays.Get(); !slices.IsSortedFunc(strays, CompareStrays) {
		return errors.New("the strays are out of order")
	}
	return nil
}

// DeclarationOf returns all that is declared of a series.
func (s *Spec) DeclarationOf(series string) (d estimator.Declaration) {
	uses, _ := s.Uses.Get()
	strays, _ := s.Strays.Get()
	d.Strays = strays.of(series)
	if d.Exchanges, d.UsedElsewhere = exchangesOf(s.Exchanges.List, series), uses.of(series); len(s.Rules) == 0 {
		return d
	}
	rule, _ := inForce(s.Rules, series)
	d.Kind, d.Top, d.MaxRate, d.Interval = rule.Kind, rule.Top, rule.MaxRate, cadence.Interval(rule.Interval)
	if d.Kind == declared.Counter {
		d.Resets = &s.Resets[rule.Reset]
	}
	return d
}

// scoped is something that is declared of a channel, for all its meters or for a span of them.
type scoped interface {
	scope() (channel, first, last string)
}

func (r Rule) scope() (channel, first, last string)  { return r.Channel, r.First, r.Last }
func (b Bound) scope() (channel, first, last string) { return b.Channel, b.First, b.Last }

// inForce returns the one that a series goes by.
func inForce[T scoped](all []T, series string) (own T, found bool) {
	_, meter, channel, _ := keys.Cut(series)
	for _, id := range [...]string{meter, ""} {
		n := sort.Search(len(all), func(i int) bool {
			name, first, _ := all[i].scope()
			return cmp.Or(cmp.Compare(name, channel), cmp.Compare(first, id)) > 0
		})
		if n == 0 {
			break
		}
		if name, _, last := all[n-1].scope(); name == channel && id <= last {
			return all[n-1], true
		}
	}
	return own, false
}

// MayFall reports whether a series is declared to, so that no values can tell its meter from another.
func (s *Spec) MayFall(series keys.Series) bool {
	d := s.DeclarationOf(series.Key())
	return d.IsNet() || d.Resets != nil || len(d.Exchanges) > 0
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

// HasUniqueIDs reports whether an id is declared to be one meter on all feeders.
func (s *Spec) HasUniqueIDs() bool { return s.IDs == declared.IDsUnique }

// JoinsFeeders is false if an id is declared to be another meter on each.
func (s *Spec) JoinsFeeders() bool { return s.IDs != declared.IDsPerFeeder }
