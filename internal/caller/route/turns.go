package route

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// Standing is what the ranges that a query has read as stored have said of themselves.
type Standing struct {
	// IDs is their rule. While they differ, it is the one that joins least.
	IDs declared.IDs
	// Oldest is the earliest time that all of them keep.
	Oldest int64
	// debts are those that all of them have.
	debts []uint64
	heard bool
}

// Add takes in what other ranges have said.
func (s *Standing) Add(other Standing) {
	switch {
	case !s.heard:
		*s = other
	case other.heard:
		s.Oldest = max(s.Oldest, other.Oldest)
		if other.IDs.JoinsLess(s.IDs) {
			s.IDs = other.IDs
		}
		s.debts = slices.DeleteFunc(slices.Clone(s.debts), func(index uint64) bool { return !slices.Contains(other.debts, index) })
	}
}

// Heard reports whether any range has been read.
func (s *Standing) Heard() bool { return s.heard }

// Owes reports whether each of the ranges has all those debts.
func (s *Standing) Owes(debts []uint64) bool {
	return !slices.ContainsFunc(debts, func(index uint64) bool { return !slices.Contains(s.debts, index) })
}

// Standing is for a query of points as stored.
func (q *Query) Standing() Standing { return q.standing }

// AsAmendment makes the write a payer's. Each piece waits for a Check, which lapses if its keys are written or deleted. It is for before the first Step.
func (w *Write) AsAmendment() { w.rounds.kind, w.rounds.needsChecks = whereabouts.Amend, true }

// join is a pair that is being registered, and the pairs of its meter that must yield to it.
type join struct {
	pair   string
	others []string
}

// indexesOf returns where the write has the points of a pair.
func (r *rounds) indexesOf(pair string) (from, to int) {
	span := keys.Under(pair)
	return r.points.Search(span.Start), r.points.Search(span.End)
}

// endOfDebt returns where a piece must end at the latest, for the debt that it could leave.
func (r *rounds) endOfDebt(from, to int) int {
	var last []byte
	for i, debt := from, 0; i < to; i++ {
		if series, _, _ := r.points.Point(i); !bytes.Equal(series, last) {
			last, debt = series, debt+turns.DebtBytes(series, 0)
		}
		if debt += turns.DebtBytes("", 1); debt > turns.MaxPieceDebt {
			return i
		}
	}
	return to
}

// planTurns returns the pairs that must yield to the registration's pieces.
//
// A write may have a meter under two joined feeders, which cannot both have the turn. The later one then waits.
// So do those whose yields a range might have no room to keep apart.
func (g *registration) planTurns(found map[string][]string) (yielding []keys.Span) {
	if len(found) == 0 {
		return nil
	}
	r := g.rounds
	if r.wave != nil {
		for pair := range found {
			r.wave.bar(r.indexesOf(pair))
		}
		return nil
	}
	var joins []join
	for _, pair := range slices.Sorted(maps.Keys(found)) {
		joins = append(joins, join{pair, found[pair]})
	}
	slices.SortFunc(g.pieces, func(a, b *piece) int { return a.from - b.from })
	yieldsTo := map[string]*piece{}
	// Unless ids are unique, a survey mends what a restore leaves. It then needs no turn, but those who write after it do.
	outOfTurn := r.restore != 0 && g.ids != declared.IDsUnique
	room := turns.RoomOfRegistration
	var latest *piece
	g.pieces = slices.DeleteFunc(g.pieces, func(p *piece) bool {
		if p.settled {
			return true
		}
		own := within(joins, r, p, func(j join) string { return j.pair })
		if at := slices.IndexFunc(own, func(j join) bool { return yieldsTo[j.pair] != nil }); at >= 0 {
			p.after = yieldsTo[own[at].pair]
			return true
		}
		if len(own) > 0 && room < 0 {
			p.after = latest
			return true
		}
		p.joined = slices.Clone(p.joined) // the other half of a cut shares them
		for _, j := range own {
			if yieldsTo[j.pair] != nil || room < 0 && len(p.open) == 0 && !p.maybeSaved() {
				from, _ := r.indexesOf(j.pair)
				r.leaveForLater(p, from)
				break
			}
			for _, other := range j.others {
				if yielding = append(yielding, keys.Under(other)); !outOfTurn {
					yieldsTo[other], latest, room = p, p, room-turns.YieldBytes(other)
				}
			}
			if outOfTurn {
				yielding = append(yielding, keys.Under(j.pair))
			} else {
				p.joined = append(p.joined, j.pair)
			}
		}
		slices.Sort(p.joined)
		p.joined = slices.Compact(p.joined)
		return false
	})
	return yielding
}

// within returns those of some ascending pairs that a piece has points of.
func within[T any](all []T, r *rounds, p *piece, pairOf func(T) string) []T {
	if len(all) == 0 {
		return nil
	}
	first, last := turns.PairOf(p.first.Series), r.points.Key(p.to-1).Series
	all = all[sort.Search(len(all), func(i int) bool { return first <= pairOf(all[i]) }):]
	return slices.Clone(all[:sort.Search(len(all), func(i int) bool { return last < pairOf(all[i]) })])
}

func (r *rounds) joinedIn(p *piece) []string {
	return within(p.joined, r, p, func(pair string) string { return pair })
}

// leaveForLater ends a piece sooner. No attempt of the whole can be saved: none is out, or two of its pairs are joined.
func (r *rounds) leaveForLater(p *piece, from int) {
	rest := &piece{from: from, to: p.to, first: r.points.Key(from), floor: p.floor}
	// One round has only one piece for a range.
	if at := slices.IndexFunc(r.later, func(next *piece) bool { return next.from == p.to }); at >= 0 {
		rest.to, r.later = r.later[at].to, slices.Delete(slices.Clone(r.later), at, at+1)
	}
	r.later, p.to, p.batch = append(r.later, rest), from, nil
}

// AsBlind is for points with no feeder that have not been looked up. A piece that must register then waits for a Check. It is for before the first Step.
func (w *Write) AsBlind() { w.rounds.blind = true }

// unnamed reports whether a piece has points with no feeder whose meters may have been on others. Those must be looked up after each yield.
func (r *rounds) unnamed(p *piece) bool {
	return (r.blind && p.registered != 0 || len(p.joined) > 0 && turns.Unnamed(p.joined[0])) && turns.Unnamed(p.first.Series)
}

// looksUp reports whether a piece needs a Check after each yield.
func (r *rounds) looksUp(p *piece) bool { return r.restore != 0 && len(p.joined) > 0 || r.unnamed(p) }
