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

// Two labels stand for no attributes' values.
const (
	// NoLabel is for what has yet to be given one.
	NoLabel uint32 = iota
	// Unwanted is for readings that add nothing, but bear on those that their meter has on other feeders.
	Unwanted
	FirstLabel
)

// Turn gives a label to a register's steps from a time on.
type Turn struct {
	From  int64
	Label uint32
}

// takeTurn gives s the label of the next step to be booked. It takes the times at which steps begin, and returns how many lie before the next turn.
func (r *Register) takeTurn(s *Spreader, times []int64) int {
	for len(r.Turns) > 1 && r.Turns[1].From <= times[r.booked] {
		r.Turns = r.Turns[1:]
	}
	if len(r.Turns) > 0 {
		s.Label = r.Turns[0].Label
	}
	if len(r.Turns) < 2 {
		return len(times)
	}
	n, _ := slices.BinarySearch(times, r.Turns[1].From)
	return n
}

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

// Rejoin takes two widened loads of one id in one bucket, and makes l the load of both parts.
// It changes nothing and reports false if they span more than the bucket, and so are of several meters.
func (s *Spec) Rejoin(l, other *Load) bool {
	meters := max(l.coverage.meters, other.coverage.meters)
	parts := l.coverage.parts + other.coverage.parts
	if parts > float64(meters)*(1+wholeSlack) {
		return false
	} else if parts > float64(meters)*(1-wholeSlack) {
		parts = float64(meters)
	}
	switch share := other.Held / (l.Held + other.Held); {
	case s.Increase:
		l.Min, l.Max, l.Held = l.Min+other.Min, l.Max+other.Max, max(l.Held, other.Held)
	case l.Held == 0:
		l.Min, l.Max, l.Held = other.Min, other.Max, other.Held
	case other.Held > 0:
		l.Min, l.Max, l.Held = between(l.Min, other.Min, share), between(l.Max, other.Max, share), l.Held+other.Held
	}
	l.Sum, l.Count, l.Estimated = l.Sum+other.Sum, max(l.Count, other.Count), max(l.Estimated, other.Estimated)
	l.coverage.parts, l.coverage.meters = parts, meters
	only := min(l.silences.only, other.silences.only)
	l.silences.add(other.silences)
	l.silences.only = only
	return true
}

// between returns the mean of a and b in which b has some share. However it rounds, it lies between them.
func between(a, b, share float64) float64 {
	return min(max(a*(1-share)+b*share, min(a, b)), max(a, b))
}
