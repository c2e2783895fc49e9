package store

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

func TestProbesGiveJustTheirPoints(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 11))
		r := newRig(t, Options{BlockPoints: 2 << rng.IntN(6), PageBytes: 1 << rng.IntN(12), PieceBytes: 1 << rng.IntN(14), ReachBytes: 1 << (2 * seed)})
		stretch := func() keys.Span {
			start := keys.Key{Series: seriesKey(rng.IntN(2), rng.IntN(4), "v"), Time: epoch + rng.Int64N(720)*10*second}
			return keys.Span{Start: start, End: keys.Key{Series: start.Series, Time: start.Time + 1 + rng.Int64N(1<<rng.IntN(7))*10*second}}
		}
		for range 40 {
			var points []point
			for span := stretch(); !span.Empty(); span.Start.Time += 10 * second {
				points = append(points, at(span.Start.Series, span.Start.Time, rng.Float64()))
			}
			if r.write(points...); rng.IntN(4) == 0 {
				r.flush()
			}
			var probes keys.Spans
			for range rng.IntN(200) {
				probes = append(probes, stretch())
			}
			spec, sel := &digest.Spec{Kind: digest.Probed, Probes: probes.Disjoint()}, keys.All(stretch().Hull(stretch()))
			must(t, spec.Check())
			want := slices.DeleteFunc(r.model.selected(sel), func(p point) bool {
				return !slices.ContainsFunc(probes, func(probe keys.Span) bool { return probe.Contains(p.key) })
			})
			if got := probed(t, r.store, sel, spec); !slices.Equal(got, want) {
				t.Fatalf("seed %d: got %v, want %v", seed, got, want)
			}
		}
		must(t, r.engine.Close())
	}
}

func probed(t *testing.T, s *Store, sel keys.Selection, spec *digest.Spec) (points []point) {
	sc, err := s.Scan(sel)
	must(t, err)
	defer sc.Close()
	b := digest.NewBuilder(spec, sel)
	defer b.Close()
	for piece, position := (Piece{}), sel.Span.Start; !piece.Last; position = piece.Covered.End {
		piece, err = sc.NextProbed(b)
		must(t, err)
		if piece.Covered.Start != position || piece.Covered.Empty() {
			t.Fatalf("piece %s does not continue from %s", piece.Covered, position)
		}
		must(t, digest.Check(piece.Parts[0], spec.Kind, piece.Covered))
		for r := digest.NewReader(piece.Parts[0]); r.Next(); {
			for _, row := range r.AppendRows(nil) {
				points = append(points, point{key: keys.Key{Series: string(r.Series()), Time: row.Start}, bits: math.Float64bits(row.First)})
			}
		}
	}
	return points
}
