package query

import (
	"cmp"
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// What a fall means may show only days after it, or before. So a register that falls near an end of the window is read further.
// One that reads zero from before the margins is read back to its last use, or else on to its first. Only that tells it from one that is never used.

// maxFallen bounds the series that are read further for a fall. Any others are judged by the margins.
const maxFallen = 100_000

// trend joins what the parts of one series say.
type trend struct {
	digest.Trend
	begun bool
}

func (t *trend) add(part *digest.Trend, edges digest.Edges) {
	if len(edges) == 0 {
		return
	}
	t.Thin, t.Falls = t.Thin || part.Thin, t.Falls || part.Falls || t.Cut && part.Cut && part.First < t.Last
	if t.MayMove = t.MayMove || part.MayMove; !t.begun {
		t.AtZero = part.AtZero
	}
	t.begun, t.Cut, t.Last = true, part.Cut, part.Last
}

func (s *outageSearch) noteTrend(series keys.Series, t *trend) error {
	if t.Falls && s.fallen+len(s.falling) < maxFallen {
		s.falling = append(s.falling, openSeries{Series: series})
	} else if t.MayMove {
		s.moving = append(s.moving, openSeries{Series: series})
	}
	if t.AtZero {
		s.atZero = append(s.atZero, openSeries{Series: series})
	}
	if len(s.falling)+len(s.moving)+len(s.atZero) < seriesPerLook {
		return nil
	}
	return s.followTrends()
}

// noteArrival takes a step that may lead from the window to another feeder beyond the margins. No trend says whether that begins at zero.
func (s *outageSearch) noteArrival(each *step) {
	if spec := s.increase.Digest; !spec.Falls.IsZero() && spec.HasUniqueIDs() && each.from.lane != each.to.lane && each.to.time >= s.later[0].to {
		s.atZero = append(s.atZero, openSeries{Series: each.to.lane})
	}
}

// followTrends makes those so far Far.
func (s *outageSearch) followTrends() error {
	if err := s.findFallsAtMoves(); err != nil {
		return err
	}
	falling, atZero := s.falling, s.atZero
	s.falling, s.atZero = nil, nil
	lanes, err := s.lanesOf(slices.Concat(falling, atZero))
	if err != nil {
		return err
	}
	for i, each := range falling {
		lanes[i] = inKeyOrder(append(lanes[i], each.Series))
		s.fallen += len(lanes[i])
	}
	if err := s.followChains(lanes[:len(falling)]); err != nil {
		return err
	}
	unused, err := s.findUse(lanes[len(falling):], s.earlier)
	if err == nil && !s.later[1].empty() {
		_, err = s.findUse(unused, s.later)
	}
	if err != nil {
		return err
	}
	return s.findUseElsewhere(atZero)
}

// findUse takes the series of each register that is at zero, or none if its feeders are not known. It returns those that read above zero in none of some stretches.
func (s *outageSearch) findUse(registers [][]keys.Series, stretches []stretch) (unused [][]keys.Series, err error) {
	var wants []want
	for _, lane := range slices.Concat(registers...) {
		wants = append(wants, want{lane, 1})
	}
	used, spec := newSide(stretches...), s.increase.Digest
	used.aboveZero = true
	found, err := s.nearest(used, len(stretches), wants)
	for _, lanes := range registers {
		var times []int64
		for _, lane := range lanes {
			times, spec.Unsure = append(times, found[lane].times...), spec.Unsure || found[lane].isHidden()
		}
		if spec.Unsure = spec.Unsure || len(lanes) == 0 || s.isTooFar(); len(times) == 0 {
			unused = append(unused, lanes)
		} else if !s.isTooFar() {
			nearest := slices.Min(times)
			if nearest < s.increase.From {
				nearest = slices.Max(times)
			}
			margins := timeline.Period{From: s.earlier[0].from, To: s.later[0].to}
			s.reachTo(lanes, margins.With(timeline.Period{From: timeline.Before(nearest, estimator.Margin), To: timeline.After(nearest, estimator.Margin)}))
		}
	}
	return unused, err
}

// reachTo has the series of one register read for some times.
func (s *outageSearch) reachTo(lanes []keys.Series, reach timeline.Period) {
	far, meter := &s.increase.Far, lanes[0].Meter
	if far.Reach == nil {
		far.Reach = map[string]timeline.Period{}
	}
	far.Series, far.Reach[meter] = append(far.Series, lanes...), cmp.Or(far.Reach[meter], reach).With(reach)
}

// isTooFar reports whether more series than maxFarRegisters must be read beyond the margins.
func (s *outageSearch) isTooFar() bool { return len(s.increase.Far.Series) > maxFarRegisters+s.fallen }
