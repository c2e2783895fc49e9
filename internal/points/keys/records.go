package keys

import "strings"

// MeterRecords is the spaces of what admins declare of single meters. Each lies between the directory and the settings,
// and is never cut inside its keys' first id, which but for an index is a meter's. Unlike the directory, none can be made again from the points.
var MeterRecords = Span{Start: Space(SpaceDirectory + 1).Start, End: Space(SpaceSettings).Start}

// HoldsRecords reports whether a space is one of MeterRecords that is in use.
func HoldsRecords(space byte) bool { return SpaceExchanges <= space && space <= SpaceAttributeIndex }

// Records returns the keys under an id in such a space.
func Records(space byte, id string) Span { return prefixSpan(AppendID([]byte{space}, id)) }

// RecordsOn is Records for two ids.
func RecordsOn(space byte, first, second string) Span {
	return prefixSpan(AppendID(AppendID([]byte{space}, first), second))
}

// AppendRecord appends the key of a series in such a space. Its channel is that of ExchangeChannel, so only an admin can write it.
func AppendRecord(dst []byte, space byte, first, second, text string) []byte {
	return append(append(AppendID(AppendID(append(dst, space), first), second), exchangeMark...), text...)
}

// Exchanges returns the span of a meter's exchanges.
func Exchanges(meter string) Span { return Records(SpaceExchanges, meter) }

// ExchangeSeries returns the key of the exchanges that were declared for a series.
func ExchangeSeries(of Series) string {
	return string(AppendRecord(nil, SpaceExchanges, of.Meter, of.Feeder, of.Channel))
}

// The channel of a series of exchanges is its register's after a zero byte, which no name can have. Ordinary answers leave it out.
// Versions before 6 keep such a series among the points, beside its readings.
const exchangeMark = "\x00"

// ExchangeChannel returns the channel that holds another's exchanges.
func ExchangeChannel(channel string) string { return exchangeMark + channel }

// ExchangeChannels is ExchangeChannel for each of a list.
func ExchangeChannels(channels []string) (beside []string) {
	for _, channel := range channels {
		beside = append(beside, ExchangeChannel(channel))
	}
	return beside
}

// Exchanged undoes ExchangeChannel.
func Exchanged(channel string) string { return strings.TrimPrefix(channel, exchangeMark) }

// IsExchangeChannel reports whether ExchangeChannel made a name.
func IsExchangeChannel[T Text](channel T) bool {
	return len(channel) > 0 && channel[0] == exchangeMark[0]
}

// HoldsExchanges is IsExchangeChannel for a series key.
func HoldsExchanges[T Text](series T) bool {
	_, _, channel, _ := Cut(series)
	return IsExchangeChannel(channel)
}
