package lineproto

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"strconv"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
)

// MaxLineBytes bounds one line, with its line end.
const MaxLineBytes = 64 << 10

// TellingBytes of a line settle how it is read and refused. A caller may leave out the rest, up to its end.
const TellingBytes = 2 * MaxLineBytes

var (
	byteOrderMark = []byte("\ufeff")
	// ErrLoneCR refuses text from a program that ends its lines with CR.
	ErrLoneCR = errors.New("a line ends in CR alone; end lines with LF or CR LF")
)

// lineSize returns the size of the first line of text, or zero if more text is
// needed to tell.
//
// A string value may hold newlines, and what follows them must not be read as
// points. A quote that is never properly closed spoils only its own line.
func lineSize(text []byte, final bool) int {
	size := physicalSize(text, 0, final)
	if size == 0 || bytes.IndexByte(text[:size], '"') < 0 {
		return size
	}
	start := len(text) - len(bytes.TrimLeft(text, " "))
	if text[start] == '#' {
		return size
	}
	inFields, inString := false, false
	for i := start; i < min(len(text), MaxLineBytes); i++ {
		next := byte('\n')
		if i+1 < len(text) {
			next = text[i+1]
		}
		switch c := text[i]; {
		case c == '\\' && (inString || next == ' ' || next == '='):
			i++
		case inString && c == '"':
			if next != ',' && next != ' ' && next != '\r' && next != '\n' {
				return size
			}
			inString = false
			if size = physicalSize(text, i, final); size == 0 {
				return 0
			}
		case inString:
		case c == '\n':
			return size
		case c == ' ':
			inFields = true
		case inFields && c == '=' && next == '"':
			inString = true
			i++
		}
	}
	if !final && len(text) < MaxLineBytes {
		return 0
	}
	return size
}

func physicalSize(text []byte, from int, final bool) int {
	if i := bytes.IndexByte(text[from:], '\n'); i >= 0 {
		return from + i + 1
	}
	if final {
		return len(text)
	}
	return 0
}

// readAny reads one line of any kind. A blank line or comment has no fields.
func (l *line) readAny(text []byte) error {
	l.tags, l.fields, l.hasTime, l.unstorable = l.tags[:0], l.fields[:0], false, nil
	err := l.readChecked(text)
	// What follows a lone CR is more lines, which a comment would swallow. Only a string may hold one.
	if (err != nil || l.unstorable == nil) && HasLoneCR(bytes.TrimSpace(text)) {
		return ErrLoneCR
	}
	return err
}

// HasLoneCR reports whether text has a CR with no LF after it.
func HasLoneCR(text []byte) bool {
	return bytes.IndexByte(text, '\r') >= 0 && bytes.Count(text, []byte("\r")) > bytes.Count(text, []byte("\r\n"))
}

func (l *line) readChecked(text []byte) error {
	if len(text) >= TellingBytes {
		return fmt.Errorf("the line is at least %d bytes long; the limit is %d", TellingBytes, MaxLineBytes)
	}
	if len(text) > MaxLineBytes {
		return fmt.Errorf("the line is %d bytes long; the limit is %d", len(text), MaxLineBytes)
	}
	// Left in, a byte-order mark would become an invisible part of the channel.
	text = bytes.TrimPrefix(text, byteOrderMark)
	if rest := bytes.TrimSpace(text); len(rest) == 0 || rest[0] == '#' {
		return nil
	}
	err := l.decode(lineprotocol.NewDecoderWithBytes(text))
	if syntax, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
		return fmt.Errorf("column %d: %w", syntax.Column, syntax.Err)
	}
	return err
}

// decode clones the names, as the decoder's slices last only until its next call.
func (l *line) decode(d *lineprotocol.Decoder) error {
	d.Next()
	measurement, err := d.Measurement()
	if err != nil {
		return err
	}
	l.measurement = bytes.Clone(measurement)
	for {
		key, value, err := d.NextTag()
		if err != nil {
			return err
		}
		if key == nil {
			break
		}
		l.tags = append(l.tags, tag{bytes.Clone(key), bytes.Clone(value)})
	}
	for {
		key, kind, text, err := d.NextFieldBytes()
		if err != nil {
			return err
		}
		if key == nil {
			break
		}
		value, err := lineprotocol.NewValueFromBytes(kind, text)
		if err != nil && !errors.Is(err, lineprotocol.ErrValueOutOfRange) {
			return fmt.Errorf("field %.64q: %w", key, err)
		}
		if err != nil {
			l.leaveOut(key, errors.New("the number is out of range"))
		} else if number, err := exactFloat(value); err != nil {
			l.leaveOut(key, err)
		} else {
			l.fields = append(l.fields, field{bytes.Clone(key), number})
		}
	}
	if l.unstorable != nil && len(l.fields) > 0 {
		l.unstorable = fmt.Errorf("%w%s", l.unstorable, othersAreSaved)
	}
	stamp, err := d.TimeBytes()
	if err != nil || stamp == nil {
		return err
	}
	if l.timestamp, err = strconv.ParseInt(string(stamp), 10, 64); err != nil {
		return fmt.Errorf("timestamp %.64q is not a 64-bit integer", stamp)
	}
	l.hasTime = true
	return nil
}

func (l *line) leaveOut(key []byte, reason error) {
	switch {
	case l.unstorable == nil:
		l.unstorable = fmt.Errorf("field %.64q: %w", key, reason)
	case len(l.unstorable.Error()) < maxReasonLength:
		l.unstorable = fmt.Errorf("%w; field %.64q: %w", l.unstorable, key, reason)
	}
}

func exactFloat(v lineprotocol.Value) (float64, error) {
	var number float64
	var magnitude uint64
	switch v.Kind() {
	case lineprotocol.Float:
		return v.FloatV(), nil
	case lineprotocol.Bool:
		if v.BoolV() {
			return 1, nil
		}
		return 0, nil
	case lineprotocol.Uint:
		number, magnitude = float64(v.UintV()), v.UintV()
	case lineprotocol.Int:
		number, magnitude = float64(v.IntV()), uint64(max(v.IntV(), -v.IntV()))
	default:
		return 0, errors.New("strings cannot be stored; send a number or a boolean")
	}
	if bits.Len64(magnitude)-bits.TrailingZeros64(magnitude) > 53 {
		return 0, fmt.Errorf("a float64 cannot hold %s exactly", v)
	}
	return number, nil
}
