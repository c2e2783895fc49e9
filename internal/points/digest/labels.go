package digest

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"meterline/internal/points/keys"
)

// A total by attribute keeps each label's loads apart as it does each channel's. So a label goes in front of the channel's name, and all that adds up loads is unchanged.

const (
	// MaxLabelledRows takes the place of MaxRows in the client, for all labels together.
	MaxLabelledRows = 2_000_000
	// bytesPerLabelledLoad ends a frame long before it has MaxRows.
	bytesPerLabelledLoad = 2
	labelsPerCall        = 1 << 15
)

// MostRows bounds a total's loads in the client.
func (s *Spec) MostRows() int {
	if s.Labels.IsZero() {
		return MaxRows
	}
	return MaxLabelledRows
}

// Of takes the start of a meter's keys under a feeder. It reports false for one that is left out.
func (l *Labels) Of(meter string) (label uint32, has bool) {
	at, has := slices.BinarySearch(l.Meters, meter)
	if !has {
		return 0, false
	}
	return l.Numbers[at], true
}

// AppendLabelled appends the name under which a total has a channel's loads for a label.
func AppendLabelled[T keys.Text](dst []byte, label uint32, channel T) []byte {
	return append(append(strconv.AppendUint(dst, uint64(label), 10), ' '), channel...)
}

// CutLabel undoes AppendLabelled.
func CutLabel(name string) (label uint32, channel string) {
	text, channel, _ := strings.Cut(name, " ")
	number, _ := strconv.ParseUint(text, 10, 32) // AppendLabelled wrote it
	return uint32(number), channel
}

func (l *Labels) check() error {
	if len(l.Meters) != len(l.Numbers) || slices.ContainsFunc(l.Meters, func(meter string) bool { return !Totals.isStartOfMeter(meter) }) {
		return errors.New("the labels are malformed")
	}
	return nil
}

// cutTo keeps those of the meters that have keys in a span, as far as they fit a call.
func (l *Labels) cutTo(span keys.Span) {
	within := metersWithin(l.Meters, span)
	from := 0
	if len(within) > 0 {
		from, _ = slices.BinarySearch(l.Meters, within[0])
	}
	if len(within) > labelsPerCall {
		within, l.LeftOutFrom = within[:labelsPerCall], within[labelsPerCall]
	}
	l.Meters, l.Numbers = within, l.Numbers[from:from+len(within)]
}

// skipUnlabelled returns nil unless a series is left out, and then the start of the next that may not be.
func (b *Builder) skipUnlabelled(series []byte) (skipTo []byte) {
	labels, set := b.spec.Labels.Get()
	if !set || b.kind != Totals || labels.LeftOutFrom != "" && string(series) >= labels.LeftOutFrom {
		return nil
	}
	at, has := slices.BinarySearch(labels.Meters, string(Name(Meters, series)))
	switch b.work += bytesPerRun; {
	case has:
		return nil
	case at < len(labels.Meters):
		return []byte(labels.Meters[at])
	case labels.LeftOutFrom != "":
		return []byte(labels.LeftOutFrom)
	}
	return []byte(keys.Everything.End.Series)
}

// nameOf returns the name of a series' loads. It reports false if the client must label those.
func (t *totaler) nameOf(series, channel []byte) (name []byte, known bool) {
	labels, set := t.series.Spec.Labels.Get()
	if !set {
		return channel, true
	}
	label, has := labels.Of(string(series[:len(series)-len(channel)]))
	t.labelled = AppendLabelled(t.labelled[:0], label, channel)
	return t.labelled, has && len(t.labelled) <= keys.MaxChannelLength
}

// Widen takes the loads of a total, and makes them summands of the same total of a wider window.
// A sum of loads is a mean over its bucket's part of the window.
func (s *Spec) Widen(loads []Load, from, to int64) {
	if s.Increase || s.Window.From == from && s.Window.To == to {
		return
	}
	wide := Spec{Buckets: s.Buckets, Window: Window{from, to, s.Window.Now}}
	parts, wholes := Spreader{Spec: s}, Spreader{Spec: &wide}
	for i := range loads {
		l := &loads[i]
		part, whole := parts.BucketOf(l.Start), wholes.BucketOf(l.Start)
		if share := float64(max(min(part.to, whole.to)-part.from, 0)) / float64(whole.to-whole.from); share < 1 {
			l.Sum, l.Held = l.Sum*share, l.Held*share
		}
	}
}
