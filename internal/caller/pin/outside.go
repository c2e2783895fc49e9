package pin

import (
	"fmt"
	"slices"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// ErrOutside fails a read of keys or times that were not pinned. To take those for empty would hide their points.
var ErrOutside = fmt.Errorf("%w: the query has come to points that it had not pinned; ask again", route.ErrUnavailable)

// HasTimes reports whether the set has all those of a selection.
func (p *Set) HasTimes(of keys.Selection) bool {
	return p.times.From <= of.From && of.To <= p.times.To
}

// HoldWhole is for meters whose feeders were looked up after the pins had been taken, and are all among them.
// The directory may give them further feeders, which had none of their points when the pins were taken.
func (p *Set) HoldWhole(meters []string) {
	for _, meter := range meters {
		p.whole = append(p.whole, string(keys.AppendID(nil, meter)))
	}
	slices.Sort(p.whole)
}

// IsOfWholeMeter reports whether a span lies within the keys that such a meter has under one feeder.
func (p *Set) IsOfWholeMeter(span keys.Span) bool {
	start := span.Start.Series
	_, meter, channel, ok := keys.Cut(start)
	if !ok || !keys.Under(start[:len(start)-len(channel)]).Covers(span) {
		return false
	}
	_, whole := slices.BinarySearch(p.whole, meter)
	return whole
}
