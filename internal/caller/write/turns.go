package write

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"meterline/internal/base/format"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

// AsAmendment makes the write a payer's. Each piece waits for a Check, which lapses if its keys are written or deleted. It is for before the first Step.
func (w *Write) AsAmendment() { w.rounds.Kind, w.rounds.needsChecks = whereabouts.Amend, true }

// join is a pair that is being registered, and the pairs of its meter that must yield to it.
type join struct {
	pair   string
	others []string
}

// onsets has, for some pairs, the time from which their turn changes hands. That of any other does for all times.
type onsets map[string]int64

// onsetBytes is what one takes in a call.
const onsetBytes = 9

// of returns those of some pairs.
func (o onsets) of(pairs []string) (field format.Field[format.V6, turns.Onsets]) {
	if len(o) > 0 && len(pairs) > 0 {
		all := make(turns.Onsets, len(pairs))
		for i, pair := range pairs {
			if onset, has := o[pair]; has {
				all[i] = onset
			} else {
				all[i] = keys.MinTime
			}
		}
		format.Put(&field, all)
	}
	return field
}

func (o onsets) ofSpans(spans []keys.Span) format.Field[format.V6, turns.Onsets] {
	var pairs []string
	for i := 0; len(o) > 0 && i < len(spans); i++ {
		pairs = append(pairs, turns.PairOf(spans[i].Start.Series))
	}
	return o.of(pairs)
}

// lower sets those of some pairs, unless they are earlier.
func (o onsets) lower(pairs []string, to int64) {
	for _, pair := range pairs {
		if onset, has := o[pair]; !has || to < onset {
			o[pair] = to
		}
	}
}

// onsetOf returns the time from which a piece asks for a pair's turn. Points that are looked up after the yields need all times.
func (g *Registration) onsetOf(p *Piece, pair string) int64 {
	r := g.rounds
	if p.reachesBack || r.restore != 0 || turns.Unnamed(pair) {
		return keys.MinTime
	}
	earliest := int64(keys.MaxTime)
	for i, to := r.IndexesOf(pair); i < to; i++ {
		_, at, _ := r.Points.Point(i)
		earliest = min(earliest, at)
	}
	return earliest
}

// IndexesOf returns where the write has the points of a pair.
func (r *Rounds) IndexesOf(pair string) (from, to int) {
	span := keys.Under(pair)
	return r.Points.Search(span.Start), r.Points.Search(span.End)
}

// endOfDebt returns where a piece must end at the latest, for the debt that it could leave.
func (r *Rounds) endOfDebt(from, to int) int {
	var last []byte
	for i, debt := from, 0; i < to; i++ {
		if series, _, _ := r.Points.Point(i); !bytes.Equal(series, last) {
			last, debt = series, debt+turns.DebtBytes(series, 0)
		}
		if debt += turns.DebtBytes("", 1); debt > turns.MaxPieceDebt {
			return i
		}
	}
	return to
}

// planTurns returns the pairs that must yield to the registration's pieces, and from when.
//
// A write may have a meter under two joined feeders, which cannot both have the turn. The later one then waits.
// So do those whose yields a range might have no room to keep apart.
func (g *Registration) planTurns(found map[string][]string) (yielding []keys.Span, from onsets) {
	if len(found) == 0 {
		return nil, nil
	}
	r := g.rounds
	if r.Registrar != nil {
		for pair := range found {
			r.Registrar.Bar(r.IndexesOf(pair))
		}
		return nil, nil
	}
	if g.IDs == declared.IDsUnique {
		from = onsets{}
	}
	var joins []join
	for _, pair := range slices.Sorted(maps.Keys(found)) {
		joins = append(joins, join{pair, found[pair]})
	}
	slices.SortFunc(g.Pieces, func(a, b *Piece) int { return a.From - b.From })
	yieldsTo := map[string]*Piece{}
	// Unless ids are unique, a survey mends what a restore leaves. It then needs no turn, but those who write after it do.
	outOfTurn := r.restore != 0 && g.IDs != declared.IDsUnique
	room := turns.RoomOfRegistration
	var latest *Piece
	g.Pieces = slices.DeleteFunc(g.Pieces, func(p *Piece) bool {
		if p.IsSettled() {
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
		p.joined, p.onsets = slices.Clone(p.joined), maps.Collect(maps.All(p.onsets)) // the other half of a cut shares them
		for _, j := range own {
			if yieldsTo[j.pair] != nil || room < 0 && len(p.open) == 0 && !p.MaybeSaved() {
				first, _ := r.IndexesOf(j.pair)
				r.leaveForLater(p, first)
				break
			}
			if delete(p.onsets, j.pair); from != nil {
				p.onsets[j.pair] = g.onsetOf(p, j.pair)
				from.lower(j.others, p.onsets[j.pair])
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
	return yielding, from
}

// within returns those of some ascending pairs that a piece has points of.
func within[T any](all []T, r *Rounds, p *Piece, pairOf func(T) string) []T {
	if len(all) == 0 {
		return nil
	}
	first, last := turns.PairOf(p.First.Series), r.Points.Key(p.To-1).Series
	all = all[sort.Search(len(all), func(i int) bool { return first <= pairOf(all[i]) }):]
	return slices.Clone(all[:sort.Search(len(all), func(i int) bool { return last < pairOf(all[i]) })])
}

func (r *Rounds) joinedIn(p *Piece) []string {
	return within(p.joined, r, p, func(pair string) string { return pair })
}

// leaveForLater ends a piece sooner. No attempt of the whole can be saved: none is out, or two of its pairs are joined.
func (r *Rounds) leaveForLater(p *Piece, from int) {
	rest := r.newPiece(from, p.To, p.floor)
	// One round has only one piece for a range.
	if at := slices.IndexFunc(r.Later, func(next *Piece) bool { return next.From == p.To }); at >= 0 {
		rest.To, r.Later = r.Later[at].To, slices.Delete(slices.Clone(r.Later), at, at+1)
	}
	r.Later, p.To, p.Batch = append(r.Later, rest), from, nil
}

// AsBlind is for points with no feeder that have not been looked up. A piece that must register then waits for a Check. It is for before the first Step.
func (w *Write) AsBlind() { w.rounds.blind = true }

// unnamed reports whether a piece has points with no feeder whose meters may have been on others. Those must be looked up after each yield.
func (r *Rounds) unnamed(p *Piece) bool {
	return (r.blind && p.Registered != 0 || len(p.joined) > 0 && turns.Unnamed(p.joined[0])) && turns.Unnamed(p.First.Series)
}

// looksUp reports whether a piece needs a Check after each yield.
func (r *Rounds) looksUp(p *Piece) bool { return r.restore != 0 && len(p.joined) > 0 || r.unnamed(p) }
