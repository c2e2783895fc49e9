package keys

import (
	"bytes"
	"fmt"
)

// CheckSeries reports why series is not a key that AppendSeries or
// AppendDirectoryEntry could have made from names that pass CheckName. It
// refuses other spellings of an id, which would be a second key with the same name.
func CheckSeries(series []byte) error {
	first, second, channel, ok := Cut(series)
	switch {
	case !ok || !canonical(first) || !canonical(second):
		return ErrMalformed
	case series[0] == SpaceDirectory && len(channel) > 0:
		return fmt.Errorf("%w: a directory entry has no channel", ErrMalformed)
	case HoldsRecords(series[0]) && !IsExchangeChannel(channel):
		return fmt.Errorf("%w: it is no channel of a meter's records", ErrMalformed)
	}
	if series[0] != SpaceSettings && IsExchangeChannel(channel) && len(channel) <= MaxChannelLength {
		channel = channel[len(exchangeMark):]
	}
	if err := CheckName("channel", channel, MaxChannelLength); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}

// NumberLimit returns the bound on the big-endian number that fills an encoded
// id after its first byte, or 0 if the id is not stored as a number.
func NumberLimit(encoded []byte) uint64 {
	if int(encoded[0]) >= len(numberLimits) {
		return 0
	}
	return numberLimits[encoded[0]]
}

var numberLimits = func() (limits [len(packedWidth)]uint64) {
	limits[0] = 1
	for digits := 1; digits < len(limits); digits++ {
		limits[digits] = 10 * limits[digits-1]
	}
	return limits
}()

func canonical(encoded []byte) bool {
	if limit := NumberLimit(encoded); limit > 0 {
		var number uint64
		for _, b := range encoded[1:] {
			number = number<<8 | uint64(b)
		}
		return number < limit
	}
	text := encoded[1:]
	if encoded[0] == tagText {
		text = text[:len(text)-1]
	}
	isText := bytes.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
	return isText == (encoded[0] == tagText) && CheckName("id", text, MaxIDLength) == nil
}
