package params

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"meterline/client"
	"meterline/internal/points/keys"
)

// emptyID is how a list names the empty feeder.
const emptyID = `""`

func meterList(lists []string) (meters []string, err error) {
	for _, item := range items(lists) {
		if len(split(item, "..")) > 1 {
			return nil, fmt.Errorf(`%.64q is a span, which only feeders take; list the meters, or write \. if the dots are part of the id`, item)
		}
		id, err := parseID(item)
		if err != nil {
			return nil, err
		}
		meters = append(meters, id)
	}
	return meters, nil
}

const byteOrderMark, digits = "\ufeff", "0123456789"

// MeterLines reads a file of one id a line, and returns them for Selection.Meters.
// A line with a comma is refused, since it may be a row of feeder and meter.
func MeterLines(file io.Reader) (meters []string, err error) {
	lines := bufio.NewScanner(transform.NewReader(file, unicode.BOMOverride(transform.Nop)))
	for n := 1; lines.Scan(); n++ {
		// Files that were joined have a mark, and perhaps a heading, where each began.
		line, marked := strings.CutPrefix(lines.Text(), byteOrderMark)
		if strings.TrimSpace(line) == "" || (n == 1 || marked) && strings.EqualFold(line, "meter") {
			continue
		}
		ids, err := meterList([]string{line})
		if strings.Contains(line, byteOrderMark) {
			err = fmt.Errorf("%.64q has a byte-order mark in it, as when a file with no last line end is joined to another", line)
		}
		if err == nil && len(ids) > 1 {
			err = fmt.Errorf(`%.64q has a comma; give one id a line, and write \, if the comma is part of it`, line)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", n, err)
		}
		meters = append(meters, line)
	}
	if err := lines.Err(); err != nil {
		return nil, fmt.Errorf("cannot read one id a line: %w", err)
	}
	if len(meters) == 0 {
		return nil, errors.New("it lists no meter")
	}
	return meters, nil
}

// Feeders reads a list of feeders and spans, which names at least one.
func Feeders(list string) ([]client.FeederSpan, error) {
	spans, err := feederList([]string{list})
	if err == nil && len(spans) == 0 {
		err = errors.New("it lists no feeder")
	}
	return spans, err
}

func feederList(lists []string) (spans []client.FeederSpan, err error) {
	for _, item := range items(lists) {
		ends := split(item, "..")
		if len(ends) > 2 || len(ends) == 2 && (ends[0] == "" || ends[1] == "" || ends[1][0] == '.') {
			return nil, fmt.Errorf("%.64q is not a span such as 14..20", item)
		}
		var span client.FeederSpan
		if span.First, err = parseID(ends[0]); err != nil {
			return nil, err
		}
		if span.Last, err = parseID(ends[len(ends)-1]); err != nil {
			return nil, err
		}
		if keys.CompareIDs(span.First, span.Last) > 0 {
			return nil, fmt.Errorf("the span %q runs backward", item)
		}
		first, last := numbered.FindStringSubmatch(span.First), numbered.FindStringSubmatch(span.Last)
		switch {
		case !turnsOnANumber(span):
			spans = append(spans, span)
		case first == nil || last == nil || first[1] != last[1]:
			return nil, fmt.Errorf("%q could miss some feeders and take in others, since these ids sort as text and so F20 comes before F3; "+
				"list them, or use spans whose ends differ only in a last number", item)
		case len(first[2]) != len(last[2]):
			return nil, fmt.Errorf("%q would miss some feeders, since these ids sort as text and so %s10 comes before %[2]s9; list them", item, first[1])
		default:
			if spans, err = appendNumbered(spans, first[1], first[2], last[2]); err != nil {
				return nil, fmt.Errorf("%q: %w", item, err)
			}
		}
	}
	return spans, nil
}

// turnsOnANumber reports whether a span of text would hold other ids if the numbers in them went by their size.
func turnsOnANumber(span client.FeederSpan) bool {
	isNumber := func(id string) bool { return strings.Trim(id, digits) == "" }
	hasNumber := func(text string) bool { return strings.ContainsAny(text, digits) }
	first, last := span.First, span.Last
	if first == last || isNumber(first) {
		// From a number to a name can only mean the stored order.
		return first != last && !isNumber(last) && (first == "" && hasNumber(last) || hasNumber(last[:1]))
	}
	n := 0
	for n < min(len(first), len(last)) && first[n] == last[n] {
		n++
	}
	// Between F1 and F1a lies F10.
	goesOn := strings.TrimRight(first[:n], digits) != first[:n] && first[n:] < "0" && last[n:] > "9"
	return goesOn || hasNumber(first[n:]) || hasNumber(last[n:])
}

// maxNumbered bounds the names such as F14 that the spans of one list may stand for.
const maxNumbered = 10_000

// appendNumbered adds the span of text from F1 to F3 without F10 to F29, which sort inside it. F1a and the like stay.
func appendNumbered(spans []client.FeederSpan, stem, first, last string) ([]client.FeederSpan, error) {
	from, fromErr := strconv.Atoi(first)
	to, toErr := strconv.Atoi(last)
	if fromErr != nil || toErr != nil || to-from > maxNumbered-len(spans)/2 {
		return nil, fmt.Errorf("spans of names that end in a number may cover %d feeders in all; ask in parts", maxNumbered)
	}
	const beforeDigits, afterDigits, highest = "/", ":", string(utf8.MaxRune)
	for n := from; n < to; n++ {
		id := fmt.Sprintf("%s%0*d", stem, len(first), n)
		spans = append(spans, client.FeederSpan{First: id, Last: id + beforeDigits + highest}, client.FeederSpan{First: id + afterDigits, Last: id + highest})
	}
	return append(spans, client.Feeder(stem+last)), nil
}

var (
	numbered = regexp.MustCompile(`^(.*\D)(\d+)$`)
	// escaped matches a backslash and the space or punctuation mark that it makes part of an id.
	escaped = regexp.MustCompile(`\\[[:punct:][:space:]]`)
	// The lists, patterns and unfilled variables of other programs would otherwise name something that has no points.
	foreignID      = regexp.MustCompile(`[{}[\]*?|;%\t\r\n]|^[("'$]|\d +\d`)
	foreignChannel = regexp.MustCompile(`,[^=,]*(,|$)|[{}*|;\r\n]|^[$'"]`)
)

// channelList takes channels as answers spell them, since they hold commas and backslashes of their own.
func channelList(given []string) (channels []string, err error) {
	for _, channel := range given {
		switch n := len(channel); {
		case n >= 2 && channel[0] == '"' && channel[n-1] == '"':
			channel = channel[1 : n-1]
		case n == 0:
			return nil, errors.New("it is empty; leave it out to read every channel")
		case foreignChannel.MatchString(escaped.ReplaceAllString(channel, "x")):
			return nil, fmt.Errorf(`%.64q looks like a list or a pattern; repeat the parameter for each channel, or put a name that really is so in double quotes`, channel)
		}
		channels = append(channels, channel)
	}
	return channels, nil
}

func items(lists []string) (all []string) {
	for _, list := range lists {
		all = append(all, split(list, ",")...)
	}
	return all
}

// split passes over a separator that follows a backslash, and leaves escapes in place.
func split(text, separator string) (parts []string) {
	start := 0
	for i := 0; i < len(text); i++ {
		if text[i] == '\\' {
			i++
		} else if strings.HasPrefix(text[i:], separator) {
			parts = append(parts, text[start:i])
			i += len(separator) - 1
			start = i + 1
		}
	}
	return append(parts, text[start:])
}

// parseID drops spaces around an id, as in "8812, 8813", and undoes escapes.
func parseID(item string) (string, error) {
	item = strings.TrimLeft(item, " ")
	if item == "" {
		return "", fmt.Errorf("an id is empty; the empty feeder is written %s", emptyID)
	}
	if item == emptyID {
		return "", nil
	}
	if strings.Trim(item, digits) == "" {
		return item, keys.CheckName("id", item, keys.MaxIDLength) // spares a long list the patterns
	}
	if foreignID.MatchString(escaped.ReplaceAllString(item, "x")) {
		return "", fmt.Errorf(`%.64q looks like a list or a pattern; write ids as in 8812,8813, or a backslash before each space or punctuation mark that is part of one`, item)
	}
	var id []byte
	kept := 0
	for i := 0; i < len(item); i++ {
		literal := item[i] == '\\' && escaped.MatchString(item[i:min(i+2, len(item))])
		if literal {
			i++
		}
		if id = append(id, item[i]); literal || item[i] != ' ' {
			kept = len(id)
		}
	}
	return string(id[:kept]), keys.CheckName("id", id[:kept], keys.MaxIDLength)
}
