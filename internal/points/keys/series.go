package keys

import "strings"

// The first byte of a series key names its part of the key space. Other values
// are free for later use.
const (
	// SpaceDirectory holds (meter, feeder) entries. Each is an ordinary series
	// of one point, at time 0 with value 0.
	SpaceDirectory = 0x10
	// SpaceExchanges holds (meter, feeder, channel) series, whose channels are those of ExchangeChannel. Since version 6.
	SpaceExchanges = 0x14
	// SpaceAttributes holds (meter, feeder, row) series. Since version 6.
	SpaceAttributes = 0x15
	// SpaceAttributeIndex holds (value, stem of meters' ids) series. Since version 6.
	SpaceAttributeIndex = 0x16
	// SpaceSettings holds the cluster's settings. A series is a name, the empty id
	// and a value, and its times are the versions that have that value.
	SpaceSettings = 0x18
	// SpacePoints holds (feeder, meter, channel) series.
	SpacePoints = 0x20

	// MaxSeriesLength bounds an encoded series key, in bytes.
	MaxSeriesLength = 1 + 2*(MaxIDLength+2) + MaxChannelLength
)

// Series names one channel of one meter on one feeder.
type Series struct {
	Feeder, Meter, Channel string
}

// AppendSeries appends the key of a series whose names have passed CheckName.
func AppendSeries[T Text](dst []byte, feeder, meter, channel T) []byte {
	return append(AppendID(AppendID(append(dst, SpacePoints), feeder), meter), channel...)
}

// Span returns the keys of its points.
func (s Series) Span() Span {
	key := s.Key()
	return Span{Start: First(key), End: First(key + "\x00")}
}

// Key returns the encoded key of s.
func (s Series) Key() string {
	return string(AppendSeries(nil, s.Feeder, s.Meter, s.Channel))
}

// Cut takes a series key apart without decoding it. For points the ids are
// feeder and meter; for a directory entry, an exchange or attributes they are meter and feeder.
func Cut[T Text](series T) (first, second, channel T, ok bool) {
	if len(series) == 0 || series[0] != SpacePoints && series[0] != SpaceDirectory && series[0] != SpaceSettings && !HoldsRecords(series[0]) {
		return first, second, channel, false
	}
	a := 1 + idSize(series[1:])
	b := a + idSize(series[a:])
	if a == 1 || b == a {
		return first, second, channel, false
	}
	return series[1:a], series[a:b], series[b:], true
}

// FirstID returns a well-formed key through its first id: the start of a feeder's points, or of a meter's entries.
func FirstID[T Text](series T) T { return series[:1+idSize(series[1:])] }

// ParseSeries decodes the key of a series, of its exchanges, or of a directory entry, whose channel is empty.
func ParseSeries[T Text](series T) (Series, error) {
	feeder, meter, channel, ok := Cut(series)
	if !ok {
		return Series{}, ErrMalformed
	}
	if series[0] == SpaceDirectory || HoldsRecords(series[0]) {
		feeder, meter = meter, feeder
	}
	// Each id has its own buffer: Go may make both calls before either conversion.
	var feederText, meterText [MaxIDLength]byte
	return Series{
		Feeder:  string(AppendIDText(feederText[:0], feeder)),
		Meter:   string(AppendIDText(meterText[:0], meter)),
		Channel: string(channel),
	}, nil
}

// AppendDirectoryEntry appends the key of the directory entry that must exist
// before a point of the given well-formed series is saved.
func AppendDirectoryEntry[T Text](dst []byte, series T) []byte {
	feeder, meter, _, _ := Cut(series)
	return append(append(append(dst, SpaceDirectory), meter...), feeder...)
}

// Feeders returns the span of all points on the feeders first to last, inclusive.
func Feeders(first, last string) Span {
	return Span{
		Start: prefixSpan(AppendID([]byte{SpacePoints}, first)).Start,
		End:   prefixSpan(AppendID([]byte{SpacePoints}, last)).End,
	}
}

// EmptyFeeder is the points that were saved with no feeder. They come before all others.
var EmptyFeeder = Feeders("", "")

// NamedFeeders is all the other points.
var NamedFeeders = Span{Start: EmptyFeeder.End, End: Space(SpacePoints).End}

// OneFeeder returns the feeder whose points are exactly the span, if there is one.
func OneFeeder(span Span) (feeder string, ok bool) {
	start := span.Start.Series
	if len(start) < 2 || start[0] != SpacePoints || idSize(start[1:]) != len(start)-1 || span != prefixSpan([]byte(start)) {
		return "", false
	}
	var text [MaxIDLength]byte
	return string(AppendIDText(text[:0], start[1:])), true
}

// Meter returns the span of all that a meter reported under one feeder.
func Meter(feeder, meter string) Span {
	return prefixSpan(AppendSeries(nil, feeder, meter, ""))
}

// OneMeter reports whether a span lies within one meter's points under a feeder, or its directory entries.
func OneMeter(span Span) bool {
	start := span.Start.Series
	if _, _, channel, ok := Cut(start); ok && start[0] == SpacePoints {
		return strings.HasPrefix(span.End.Series, start[:len(start)-len(channel)])
	}
	return start != "" && start[0] == SpaceDirectory
}

// Directory returns the span of a meter's directory entries.
func Directory(meter string) Span {
	return prefixSpan(AppendID([]byte{SpaceDirectory}, meter))
}

// IsDirectoryPrefix reports whether a key is where some meter's entries start.
func IsDirectoryPrefix(key string) bool {
	return len(key) > 1 && key[0] == SpaceDirectory && idSize(key[1:]) == len(key)-1
}

// Setting returns the span of a setting's values. Its start is the series less the value.
func Setting(name string) Span {
	return prefixSpan(AppendID(AppendID([]byte{SpaceSettings}, name), ""))
}

// SettingOf returns the span of the setting that a series in SpaceSettings belongs to.
func SettingOf(series string) Span { return prefixSpan(AppendID([]byte(FirstID(series)), "")) }

// Space returns the span of one of the spaces.
func Space(space byte) Span { return prefixSpan([]byte{space}) }

// Under returns the span of the series that begin with a prefix of whole ids.
func Under(prefix string) Span { return Span{Start: First(prefix), End: First(prefix + "\xff")} }

// prefixSpan relies on 0xff being neither an id's tag nor a byte of UTF-8.
func prefixSpan(prefix []byte) Span {
	end := string(append(prefix, 0xff))
	return Span{Start: First(end[:len(prefix)]), End: First(end)}
}
