package tree

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"meterline/internal/cluster"
)

const (
	maxNames    = 16
	maxProblems = 16
	// leaderlessLimit is how long a range may lack a leader before it counts as
	// unavailable, whatever its seat says.
	leaderlessLimit = 2 * time.Second
)

// summarize describes this machine, the ranges it speaks for, and its downlinks.
func (t *Tree) summarize() *Summary {
	sum := &Summary{Totals: t.ownTotals(), Exposure: t.exposureBelow()}
	for _, s := range t.seats {
		if s.speaking {
			t.addRange(sum, s)
		}
	}
	sum.Heavy = t.heaviest()
	if m := &t.machine; m.Leaving || m.WouldLeave {
		sum.Totals.Leavers, sum.Leavers = 1, []Leaver{{Name: t.self.Name, Begun: m.Leaving}}
	}
	for _, d := range t.relay.down {
		sum.add(d.summary)
	}
	sum.Totals.Relays++

	sum.Silent, sum.Zones = sampleNames(sum.Silent), sampleNames(sum.Zones)
	slices.SortFunc(sum.Leavers, func(a, b Leaver) int { return cmp.Or(count(b.Begun)-count(a.Begun), cmp.Compare(a.Name, b.Name)) })
	sum.Leavers = firstN(sum.Leavers, maxNames)
	sum.Problems, sum.Lost = sampleProblems(sum.Problems), sampleProblems(sum.Lost)
	slices.SortStableFunc(sum.Heavy, func(a, b Heavy) int { return cmp.Compare(b.Burden, a.Burden) })
	sum.Heavy = firstN(sum.Heavy, maxHeavy)
	sum.Nominees = slices.DeleteFunc(sum.Nominees, func(e TopEntry) bool { return !usable(e.Route) || !t.top.wants(e) })
	slices.SortStableFunc(sum.Nominees, heavierFirst)
	sum.Nominees = firstN(sum.Nominees, maxNominees)
	return sum
}

func (t *Tree) addRange(sum *Summary, s *seat) {
	stats := s.stats
	if s.leaderless {
		stats = t.completeStats(s)
	}
	unchecked := stats.Unchecked && !stats.Unavailable && len(stats.Silent) == 0
	zone, bound := s.route.DecisiveZone()
	if bound {
		sum.Zones = append(sum.Zones, zone)
	}
	sum.Totals.add(Totals{
		Partial: count(stats.Partial), ZoneBound: count(bound), Unchecked: count(unchecked),
		Ranges: 1, UnderReplicated: count(stats.UnderReplicated && !unchecked), Unavailable: count(stats.Unavailable),
		Bytes: stats.Bytes, ReadRate: stats.ReadRate, WriteRate: stats.WriteRate, Height: s.depth,
	})
	sum.Seams.add(s.route.Span)
	sum.Silent = append(sum.Silent, stats.Silent...)
	if stats.Problem != "" {
		severity := Degraded
		if stats.Unavailable {
			severity = Unavailable
		} else if unchecked {
			severity = Unchecked
		}
		sum.Problems = append(sum.Problems, Problem{Range: s.route.ID, Severity: severity, Text: stats.Problem})
	}
	for _, l := range s.links {
		if l.silent {
			sum.Lost = append(sum.Lost, lostRange(l.route, l.seatless))
		}
	}
	if entry, settled := s.subtree(); settled && t.top.wants(entry) {
		sum.Nominees = append(sum.Nominees, entry)
	}
}

// completeStats adds what a seat with no leader can see for itself.
func (t *Tree) completeStats(s *seat) cluster.RangeStats {
	stats := s.stats
	stats.Silent = slices.DeleteFunc(nodeNames(s.route), t.live)
	stats.UnderReplicated = stats.UnderReplicated || len(stats.Silent) > 0
	stats.Unavailable = stats.Unavailable || t.now-s.leaderlessSince >= leaderlessLimit ||
		!s.route.Majority(func(seat cluster.Seat) bool { return t.live(seat.Node.Name) })
	if stats.Unavailable && stats.Problem == "" {
		stats.Problem = fmt.Sprintf("range %s %s has no leader", s.route.ID, s.route.Span)
		if len(stats.Silent) > 0 {
			stats.Problem += "; bring back " + strings.Join(stats.Silent, ", ")
		}
	}
	return stats
}

// lostRange speaks of a loss only if every node has said that it has no seat. One that is silent may have all the data.
func lostRange(r *cluster.Route, seatless []string) Problem {
	names, advice := nodeNames(r), "and start any whose disk is destroyed with an empty folder"
	if !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(seatless, name) }) {
		advice = "which they now lack, or name them to `meterline node forget --accept-loss`"
	}
	return Problem{Range: r.ID, Severity: Lost, Text: fmt.Sprintf(
		"range %s %s is unavailable: none of its seats answers; bring back %s with their data, %s", r.ID, r.Span, strings.Join(names, ", "), advice)}
}

func nodeNames(r *cluster.Route) []string {
	names := make([]string, len(r.Seats))
	for i, s := range r.Seats {
		names[i] = s.Node.Name
	}
	return names
}

func count(b bool) int {
	if b {
		return 1
	}
	return 0
}

func (a *Totals) add(b Totals) {
	a.Nodes += b.Nodes
	a.Leavers += b.Leavers
	a.Upgraded += b.Upgraded
	a.Behind += b.Behind
	a.Seats += b.Seats
	a.Fill += b.Fill
	a.Load += b.Load
	a.Ranges += b.Ranges
	a.UnderReplicated += b.UnderReplicated
	a.Unavailable += b.Unavailable
	a.Partial += b.Partial
	a.Unchecked += b.Unchecked
	a.ZoneBound += b.ZoneBound
	a.Bytes += b.Bytes
	a.ReadRate += b.ReadRate
	a.WriteRate += b.WriteRate
	a.addPresplitting(b.presplitting())
	a.Height = max(a.Height, b.Height)
	a.Relays = max(a.Relays, min(b.Relays, maxPath))
}

func (a *Summary) add(b *Summary) {
	a.Totals.add(b.Totals)
	for i := range a.Seams {
		a.Seams[i] += b.Seams[i]
	}
	a.Silent = append(a.Silent, b.Silent...)
	a.Leavers = append(a.Leavers, b.Leavers...)
	a.Zones = append(a.Zones, b.Zones...)
	a.Problems = append(a.Problems, b.Problems...)
	a.Lost = append(a.Lost, b.Lost...)
	a.Heavy = append(a.Heavy, b.Heavy...)
	a.Nominees = append(a.Nominees, b.Nominees...)
}

func sampleNames(names []string) []string {
	slices.Sort(names)
	return firstN(slices.Compact(names), maxNames)
}

// sampleProblems keeps one problem a range, the worst first, in a steady order.
func sampleProblems(problems []Problem) []Problem {
	slices.SortStableFunc(problems, func(a, b Problem) int {
		return cmp.Or(cmp.Compare(b.Severity, a.Severity), cmp.Compare(a.Range, b.Range))
	})
	return firstN(slices.CompactFunc(problems, func(a, b Problem) bool { return a.Range == b.Range }), maxProblems)
}
