package params

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // zones must work where the system has no zone files
)

// Time reads RFC 3339, a date in UTC, or now with an optional offset such as
// now-90d. Empty text gives the zero time, which is an open bound.
func Time(text string, now time.Time) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if offset, relative := strings.CutPrefix(text, "now"); relative {
		if offset == "" {
			return now, nil
		}
		// In a URL, an unescaped plus sign arrives as a space.
		if sign := strings.IndexByte("-+ ", offset[0]); sign >= 0 {
			length, err := Duration(offset[1:])
			if sign == 0 {
				length = -length
			}
			return now.Add(length), err
		}
	}
	plain := []byte(strings.ToUpper(strings.ReplaceAll(text, " ", "+")))
	if len(plain) > len(time.DateOnly) && plain[len(time.DateOnly)] == '+' {
		plain[len(time.DateOnly)] = 'T'
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly} {
		if t, err := time.Parse(layout, string(plain)); err == nil {
			if t.IsZero() {
				t = t.Add(1) // a real bound, not an open one
			}
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf("%.64q is not a time such as 2026-01-01T02:00:00Z, 2026-01-01 or now-90d", text)
}

var calendarPart = regexp.MustCompile(`^(\d{1,6})([wd])`)

// Duration reads a positive length of time. It adds weeks and 24-hour days to Go's units.
func Duration(text string) (time.Duration, error) {
	var hours int
	rest := text
	for match := calendarPart.FindStringSubmatch(rest); match != nil; match = calendarPart.FindStringSubmatch(rest) {
		days, _ := strconv.Atoi(match[1]) // the pattern allows only digits
		if match[2] == "w" {
			days *= 7
		}
		hours, rest = hours+24*days, rest[len(match[0]):]
	}
	length, err := time.ParseDuration(strconv.Itoa(hours) + "h" + rest)
	if err != nil || length <= 0 {
		return 0, fmt.Errorf("%.64q is not a length of time such as 90d, 12h or 15m", text)
	}
	return length, nil
}

// Zone reads a name such as Europe/Berlin, or a fixed offset such as +01:00.
func Zone(text string) (*time.Location, error) {
	if t, err := time.Parse("-07:00", text); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(text, offset), nil
	}
	zone, err := time.LoadLocation(text)
	if err != nil {
		return nil, fmt.Errorf("%.64q is not a time zone such as Europe/Berlin, UTC or +01:00", text)
	}
	return zone, nil
}
