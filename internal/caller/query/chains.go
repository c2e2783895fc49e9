package query

import (
	"cmp"
	"slices"

	"meterline/internal/points/digest"
	"meterline/internal/points/estimator"
	"meterline/internal/points/keys"
	"meterline/internal/points/timeline"
)

// One fault of a register may explain another, and that the next, for any time. So one that falls near the window is read
// until it has been sound for the estimator's FallMargin on each side. Summaries of its days show how far that is.

// A register that falls on more days in one chain is a counter, whose chain has no end.
const mostFallsInChain = 8

// chainStretch is how far a chain is followed before all times are read.
const chainStretch = 8 * estimator.FallMargin

// chainsPerLook bounds the registers whose days are held.
const chainsPerLook = 512

// trouble is a day on which a register falls, or else reads zero.
type trouble struct {
	day   int64
	falls bool
}

// findFallsAtMoves takes the series that may move. Each keeper sees only one side of such a fall.
func (s *outageSearch) findFallsAtMoves() error {
	registers, err := s.lanesOf(s.moving)
	s.moving, registers = nil, slices.DeleteFunc(registers, func(lanes []keys.Series) bool { return len(lanes) < 2 || len(lanes) > maxVisited+1 })
	var near stretch
	near.from, near.to = s.increase.Digest.LookoutFor(s.increase.Digest.Margins())
	for some := range slices.Chunk(registers, chainsPerLook) {
		days, err := s.daysOf(some, near)
		if err != nil {
			return err
		}
		for _, lanes := range some {
			if s.fallen+len(s.falling) < maxFallen && slices.ContainsFunc(troublesOf(lanes, days), func(t trouble) bool { return t.falls }) {
				s.falling = append(s.falling, openSeries{Series: lanes[0]})
			}
		}
	}
	return err
}

func (s *outageSearch) daysOf(registers [][]keys.Series, times stretch) (map[keys.Series][]digest.Row, error) {
	days := map[keys.Series][]digest.Row{}
	_, err := s.readDays(inKeyOrder(slices.Concat(registers...)), times, func(series keys.Series, rows []digest.Row) {
		days[series] = append(days[series], rows...)
	})
	return days, err
}

// followChains makes some registers Far. Each is given by its series.
func (s *outageSearch) followChains(registers [][]keys.Series) error {
	for _, margin := range []uint64{2 * estimator.FallMargin, chainStretch, ^uint64(0)} {
		var longer [][]keys.Series
		for some := range slices.Chunk(registers, chainsPerLook) {
			left, err := s.followWithin(some, stretch{timeline.Before(s.increase.From, margin), timeline.After(s.increase.To, margin)})
			if longer = append(longer, left...); err != nil {
				return err
			}
		}
		registers = longer
	}
	return nil
}

// followWithin returns those whose chains may go on beyond some times.
func (s *outageSearch) followWithin(registers [][]keys.Series, read stretch) (left [][]keys.Series, err error) {
	days, err := s.daysOf(registers, read)
	for _, lanes := range registers {
		reach := chainAround(troublesOf(lanes, days), s.increase.From, s.increase.To)
		if read.from <= reach.From && reach.To <= read.to {
			s.reachTo(lanes, reach)
		} else {
			left = append(left, lanes)
		}
	}
	return left, err
}

// fallsWithin misses a dip that stays between the day's ends. That is a step or two, and bears on nothing further off.
func fallsWithin(day *digest.Row) bool {
	return day.Min < day.First || day.Last < day.Max || day.Last < day.First
}

func troublesOf(lanes []keys.Series, days map[keys.Series][]digest.Row) (all []trouble) {
	var rows []digest.Row
	for _, lane := range lanes {
		rows = append(rows, days[lane]...)
	}
	slices.SortStableFunc(rows, func(a, b digest.Row) int { return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.First, b.First)) })
	for i := range rows {
		if falls := fallsWithin(&rows[i]) || i > 0 && rows[i].First < rows[i-1].Last; falls || rows[i].First == 0 {
			all = append(all, trouble{rows[i].Start, falls})
		}
	}
	return all
}

// chainAround returns the times that a window needs of a register with some ascending troubles.
func chainAround(troubles []trouble, from, to int64) timeline.Period {
	const margin = estimator.FallMargin
	least := timeline.Period{From: timeline.Before(from, margin), To: timeline.After(to, margin)}
	reach, earlier, later := least, 0, 0
	for _, t := range slices.Backward(troubles) {
		if t.day < from && timeline.After(t.day, uint64(oneDay)) > reach.From {
			if reach.From = timeline.Before(t.day, margin); t.falls {
				earlier++
			}
		}
	}
	for _, t := range troubles {
		if end := timeline.After(t.day, uint64(oneDay)); end > to && t.day < reach.To {
			if reach.To = timeline.After(end, margin); t.falls {
				later++
			}
		}
	}
	if earlier > mostFallsInChain || later > mostFallsInChain {
		return least
	}
	return reach
}
