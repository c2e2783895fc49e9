package keys

import "strings"

// A meter's exchanges on a channel are the points of a series beside it, so whatever covers the meter's keys covers
// them too. Its channel is the same after a zero byte, which no name can have. Ordinary answers leave it out.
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
