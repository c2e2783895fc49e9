package lineproto

import (
	"math"

	"meterline/internal/decimal"
)

// plainBytes marks printable ASCII with no meaning in line protocol.
var plainBytes = func() (set [256]bool) {
	for c := '!'; c <= '~'; c++ {
		set[c] = true
	}
	for _, c := range `,=\"#` {
		set[c] = false
	}
	return set
}()

// word cuts a run of plain bytes from text[at:], and the byte that ends it,
// which is zero if the run is empty or reaches the end of text.
func word(text []byte, at int) (run []byte, end byte, next int) {
	for i := at; i < len(text); i++ {
		if c := text[i]; !plainBytes[c] {
			if i == at {
				break
			}
			return text[at:i], c, i + 1
		}
	}
	return nil, 0, at
}

// readPlain reads the kind of line that collectors send: ASCII, no escapes,
// short decimals, a newline. It returns its size, or zero for any other line,
// good or bad, which is then for readAny to judge.
func (l *line) readPlain(text []byte) (size int) {
	text = text[:min(len(text), MaxLineBytes)]
	l.tags, l.fields, l.hasTime = l.tags[:0], l.fields[:0], false
	var key, value []byte
	var end byte
	l.measurement, end, size = word(text, 0)
	for end == ',' {
		if key, end, size = word(text, size); end != '=' {
			return 0
		}
		value, end, size = word(text, size)
		l.tags = append(l.tags, tag{key, value})
	}
	if end != ' ' {
		return 0
	}
	for more := true; more; more = end == ',' {
		if key, end, size = word(text, size); end != '=' {
			return 0
		}
		value, end, size = word(text, size)
		number, ok := plainNumber(value)
		if !ok {
			return 0
		}
		l.fields = append(l.fields, field{key, number})
	}
	if end == ' ' {
		value, end, size = word(text, size)
		l.timestamp, l.hasTime = plainInteger(value)
		if !l.hasTime {
			return 0
		}
	}
	if end == '\r' && size < len(text) {
		end, size = text[size], size+1
	}
	if end != '\n' {
		return 0
	}
	return size
}

func plainNumber(text []byte) (float64, bool) {
	if last := len(text) - 1; last > 0 && text[last] == 'i' {
		n, ok := plainInteger(text[:last])
		return float64(n), ok && n <= 1<<53
	}
	return decimal.ParseShort(text, '.')
}

// plainInteger reads an int64 with no sign.
func plainInteger(text []byte) (int64, bool) {
	var n uint64
	for _, c := range text {
		if c-'0' > 9 {
			return 0, false
		}
		n = n*10 + uint64(c-'0')
	}
	return int64(n), len(text) > 0 && len(text) <= 19 && n <= math.MaxInt64
}
