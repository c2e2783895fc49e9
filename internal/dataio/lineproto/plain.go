package lineproto

import (
	"bytes"
	"slices"
	"strconv"
	"unicode/utf8"

	"meterline/internal/base/decimal"
)

// plainBytes marks the printable bytes with no meaning in line protocol.
var plainBytes = func() (set [256]bool) {
	for c := range set {
		set[c] = c > ' ' && c != 0x7f
	}
	for _, c := range `,=\"#` {
		set[c] = false
	}
	return set
}()

// word cuts a run of plain bytes from text[at:], and the byte that ends it,
// which is zero if the run is empty or reaches the end of text.
func (l *line) word(text []byte, at int) (run []byte, end byte, next int) {
	for i := at; i < len(text); i++ {
		if c := text[i]; !plainBytes[c] {
			if c == '\\' {
				return l.escapedWord(text, at)
			}
			if i == at {
				break
			}
			return text[at:i], c, i + 1
		}
	}
	return nil, 0, at
}

// escapedWord is word for a run with escaped spaces or commas, the two escapes
// that mean the same in every part of a line.
func (l *line) escapedWord(text []byte, at int) (run []byte, end byte, next int) {
	start := len(l.unescaped)
	for i := at; i < len(text); i++ {
		if c := text[i]; c == '\\' && i+1 < len(text) && (text[i+1] == ' ' || text[i+1] == ',') {
			i++
		} else if !plainBytes[c] {
			return l.unescaped[start:], c, i + 1
		}
		l.unescaped = append(l.unescaped, text[i])
	}
	return nil, 0, at
}

// readPlain reads the kind of line that collectors send: no quotes,
// single spaces, a newline. It returns its size, or zero for any other line,
// good or bad, which is then for readAny to judge.
func (l *line) readPlain(text []byte) (size int) {
	text = text[:min(len(text), MaxLineBytes)]
	l.tags, l.fields, l.hasTime = l.tags[:0], l.fields[:0], false
	l.unescaped = l.unescaped[:0]
	var key, value []byte
	var end byte
	l.measurement, end, size = l.word(text, 0)
	for end == ',' {
		if key, end, size = l.word(text, size); end != '=' {
			return 0
		}
		value, end, size = l.word(text, size)
		l.tags = append(l.tags, tag{key, value})
	}
	if end != ' ' {
		return 0
	}
	for more := true; more; more = end == ',' {
		if key, end, size = l.word(text, size); end != '=' {
			return 0
		}
		value, end, size = l.word(text, size)
		number, ok := plainNumber(value)
		if !ok {
			return 0
		}
		l.fields = append(l.fields, field{key, number})
	}
	if end == ' ' {
		value, end, size = l.word(text, size)
		l.timestamp, l.hasTime = plainInteger(value)
		if !l.hasTime {
			return 0
		}
	}
	if end == '\r' && size < len(text) {
		end, size = text[size], size+1
	}
	if end != '\n' || !utf8.Valid(text[:size]) || bytes.HasPrefix(text, byteOrderMark) {
		return 0
	}
	return size
}

// plainNumber reads the values that InfluxDB's clients write, but for strings and integers over 2^53.
func plainNumber(text []byte) (float64, bool) {
	if number, ok := decimal.ParseShort(text, '.'); ok {
		return number, true
	}
	switch last := len(text) - 1; {
	case last < 0:
		return 0, false
	case text[last] == 'i' && text[0] == '-':
		n, ok := plainInteger(text[1:last])
		return float64(-n), ok && n <= 1<<53
	case text[last] == 'i' || text[last] == 'u':
		n, ok := plainInteger(text[:last])
		return float64(n), ok && n <= 1<<53
	case string(text) == "true":
		return 1, true
	case string(text) == "false":
		return 0, true
	case text[0] == '+' || slices.ContainsFunc(text, func(c byte) bool { return c-'0' > 9 && c != '.' && c != '-' && c != '+' && c != 'e' }):
		return 0, false
	}
	number, err := strconv.ParseFloat(string(text), 64)
	return number, err == nil
}

// plainInteger reads an int64 with no sign.
func plainInteger(text []byte) (int64, bool) {
	n, end := integerAt(text, 0)
	return n, end > 0 && end == len(text)
}
