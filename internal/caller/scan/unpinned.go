package scan

import (
	"fmt"
	"slices"

	"meterline/internal/caller/pin"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// skipUnpinned moves the leg on to its next pinned key. It fails unless the keys before that are known to have nothing for it.
func (l *leg) skipUnpinned() error {
	span, pins := &l.selection.Span, l.env.Pins
	if !pins.Governs(span.Start) {
		return nil
	}
	if !pins.HasTimes(l.selection) && !l.selection.Empty() {
		return fmt.Errorf("%w: from %s to %s", pin.ErrOutside, keys.TimeText(l.selection.From), keys.TimeText(l.selection.To))
	}
	outside := l.selection
	if next, _ := pins.Next(*span); next != nil {
		outside.Span.End = span.Intersect(next.Span).Start
	}
	if !outside.Empty() && slices.ContainsFunc(l.wantedOf(outside.Span), func(wanted keys.Span) bool { return !pins.IsOfWholeMeter(wanted) }) {
		return fmt.Errorf("%w: %s", pin.ErrOutside, outside.Span)
	}
	span.Start = outside.Span.End
	return nil
}

// wantedOf returns the parts of a span that can give the leg anything.
func (l *leg) wantedOf(span keys.Span) (wanted []keys.Span) {
	switch {
	case digest.KindOf(l.digest) == digest.Probed:
		return l.digest.ProbesWithin(span)
	case l.digest != nil && l.digest.Picks():
		for _, meter := range l.digest.Within(span).Meters {
			wanted = append(wanted, keys.Under(meter))
		}
		return wanted
	}
	return []keys.Span{span}
}
