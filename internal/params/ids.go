package params

import (
	"fmt"
	"strings"

	"meterline/client"
	"meterline/internal/keys"
)

// emptyID is how a list names the empty feeder.
const emptyID = `""`

func meterList(lists []string) (meters []string, err error) {
	for _, item := range items(lists) {
		id, err := parseID(item)
		if err != nil {
			return nil, err
		}
		meters = append(meters, id)
	}
	return meters, nil
}

func feederList(lists []string) (spans []client.FeederSpan, err error) {
	for _, item := range items(lists) {
		ends := split(item, "..")
		if len(ends) > 2 || len(ends) == 2 && (ends[0] == "" || ends[1] == "") {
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
		spans = append(spans, span)
	}
	return spans, nil
}

func items(lists []string) (all []string) {
	for _, list := range lists {
		if list != "" {
			all = append(all, split(list, ",")...)
		}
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
		return "", fmt.Errorf("the list has an empty item; the empty feeder is written %s", emptyID)
	}
	if item == emptyID {
		return "", nil
	}
	var id []byte
	kept := 0
	for i := 0; i < len(item); i++ {
		escaped := item[i] == '\\' && i+1 < len(item) && strings.IndexByte(`\,." `, item[i+1]) >= 0
		if escaped {
			i++
		}
		if id = append(id, item[i]); escaped || item[i] != ' ' {
			kept = len(id)
		}
	}
	return string(id[:kept]), keys.CheckName("id", id[:kept], keys.MaxIDLength)
}
