// Package keys defines the ordered key space: how feeders, meters and channels
// become series keys, and the keys and spans that ranges and scans are cut by.
package keys

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Key Span Selection
//msgp:limit arrays:65536

// Times run from MinTime to just below MaxTime, so that MaxTime can close any window.
const (
	MinTime = math.MinInt64
	MaxTime = math.MaxInt64
)

// Key is a position in the key space. Series is an encoded series key or, in a
// bound, any bytes.
type Key struct {
	Series string
	Time   int64
}

// Span is the keys from Start up to but not including End.
type Span struct {
	Start, End Key
}

// Everything is the whole key space.
var Everything = Span{Start: First(""), End: First("\xff")}

// First returns the least key of a series.
func First(series string) Key { return Key{Series: series, Time: MinTime} }

// Next returns the least key after k.
func (k Key) Next() Key {
	if k.Time == MaxTime {
		return First(k.Series + "\x00")
	}
	return Key{Series: k.Series, Time: k.Time + 1}
}

// Compare orders keys by series, then time.
func (k Key) Compare(other Key) int {
	if order := strings.Compare(k.Series, other.Series); order != 0 {
		return order
	}
	return cmp.Compare(k.Time, other.Time)
}

// Less reports whether k sorts before other.
func (k Key) Less(other Key) bool { return k.Compare(other) < 0 }

// Empty reports whether s holds no key.
func (s Span) Empty() bool { return !s.Start.Less(s.End) }

// Contains reports whether k lies in s.
func (s Span) Contains(k Key) bool { return !k.Less(s.Start) && k.Less(s.End) }

// Covers reports whether other lies inside s.
func (s Span) Covers(other Span) bool { return !other.Start.Less(s.Start) && !s.End.Less(other.End) }

// Overlaps reports whether s and other share a key.
func (s Span) Overlaps(other Span) bool { return !s.Intersect(other).Empty() }

// Hull returns the least span that covers both. An empty span adds nothing.
func (s Span) Hull(other Span) Span {
	switch {
	case other.Empty():
		return s
	case s.Empty():
		return other
	}
	if other.Start.Less(s.Start) {
		s.Start = other.Start
	}
	if s.End.Less(other.End) {
		s.End = other.End
	}
	return s
}

// Intersect returns the keys in both spans. The result may be Empty.
func (s Span) Intersect(other Span) Span {
	if s.Start.Less(other.Start) {
		s.Start = other.Start
	}
	if other.End.Less(s.End) {
		s.End = other.End
	}
	return s
}

// Selection is the points in Span with From <= time < To, on the listed
// channels or, if none is listed, on all.
type Selection struct {
	Span     Span
	From, To int64
	Channels []string
	// listed is Channels as a set, or nil.
	listed map[string]bool
	// sieve is nil unless Only has set it.
	sieve *sieve
}

// Indexed returns s with a Window that takes no longer for many channels than for a few. Its Channels must not change.
func (s Selection) Indexed() Selection {
	const few = 8
	if len(s.Channels) > few {
		s.listed = make(map[string]bool, len(s.Channels))
		for _, channel := range s.Channels {
			s.listed[channel] = true
		}
	}
	return s
}

// All selects every point in span.
func All(span Span) Selection { return Selection{Span: span, From: MinTime, To: MaxTime} }

// Window returns the times from <= t < to that s selects in one series. It is
// narrower than From and To where a bound of the span falls inside the series,
// and empty if the series is not selected.
func (s *Selection) Window(series []byte) (from, to int64) {
	start, end := s.Span.Start, s.Span.End
	if string(series) < start.Series || string(series) > end.Series || !s.Admits(series) {
		return 0, 0
	}
	from, to = s.From, s.To
	if string(series) == start.Series {
		from = max(from, start.Time)
	}
	if string(series) == end.Series {
		to = min(to, end.Time)
	}
	return from, max(from, to)
}

// Empty reports whether s cannot select a point, whatever is stored. That is known
// if its span lies within one series, or within one meter whose channels it lists.
func (s *Selection) Empty() bool {
	start, end := s.Span.Start.Series, s.Span.End.Series
	var room [MaxSeriesLength]byte
	selects := func(prefix, channel string) bool {
		from, to := s.Window(append(append(room[:0], prefix...), channel...))
		return from < to
	}
	if start == end {
		return !selects(start, "")
	}
	_, _, channel, ok := Cut(start)
	meter := start[:len(start)-len(channel)]
	return ok && len(s.Channels) > 0 && strings.HasPrefix(end, meter) &&
		!slices.ContainsFunc(s.Channels, func(channel string) bool { return selects(meter, channel) })
}

// Sifts reports whether it may leave out series that lie inside its span.
func (s *Selection) Sifts() bool { return len(s.Channels) > 0 || s.sieve != nil }

// Admits reports whether it selects a series that lies inside its span.
func (s *Selection) Admits(series []byte) bool {
	return s.HasChannel(series) && (s.sieve == nil || s.sieve.meets(series, series))
}

// HasChannel reports whether a series is of a selected channel.
func (s *Selection) HasChannel(series []byte) bool { return len(s.Channels) == 0 || s.lists(series) }

func (s *Selection) lists(series []byte) bool {
	_, _, channel, _ := Cut(series)
	if len(s.Channels) == 1 {
		return string(channel) == s.Channels[0]
	}
	if s.listed != nil {
		return s.listed[string(channel)]
	}
	return slices.ContainsFunc(s.Channels, func(wanted string) bool { return wanted == string(channel) })
}

// String describes k for people.
func (k Key) String() string {
	name := describeSeries(k.Series)
	if k.Time == MinTime {
		return name
	}
	return fmt.Sprintf("%s at %d", name, k.Time)
}

// String describes s for people.
func (s Span) String() string { return fmt.Sprintf("[%s, %s)", s.Start, s.End) }

func describeSeries(series string) string {
	var labels []string
	var words []string
	switch {
	case series == "":
		return "start"
	case series == Everything.End.Series:
		return "end"
	case series[0] == SpaceDirectory:
		words, labels = []string{"directory"}, []string{"meter", "feeder"}
	case series[0] == SpaceExchanges:
		words, labels = []string{"exchanges"}, []string{"meter", "feeder"}
	case series[0] == SpaceAttributes:
		words, labels = []string{"attributes"}, []string{"meter", "feeder"}
	case series[0] == SpaceAttributeIndex:
		words, labels = []string{"index of attributes"}, []string{"value", "stem"}
	case series[0] == SpaceSettings:
		return fmt.Sprintf("settings %q", series[1:])
	case series[0] == SpacePoints:
		labels = []string{"feeder", "meter"}
	default:
		return fmt.Sprintf("%q", series)
	}
	rest := series[1:]
	for _, label := range labels {
		if size := idSize(rest); size > 0 {
			words = append(words, fmt.Sprintf("%s %q", label, AppendIDText(nil, rest[:size])))
			rest = rest[size:]
		}
	}
	if len(words) == 0 {
		words = []string{"points"}
	}
	if rest == "\xff" {
		return "end of " + strings.Join(words, " ")
	}
	if rest != "" {
		words = append(words, fmt.Sprintf("channel %q", rest))
	}
	return strings.Join(words, " ")
}
