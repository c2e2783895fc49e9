package params

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	_ "time/tzdata" // zones must work where the system has no zone files

	"meterline/internal/points/declared"
)

// Time reads RFC 3339, a date or a local time in zone, or now with an optional
// offset such as now-90d. Empty text gives the zero time, which is an open bound.
func Time(text string, now time.Time, zone *time.Location) (t time.Time, err error) {
	if text == "" {
		return t, nil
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
	if t, err = absolute(text, zone); err == nil && t.IsZero() {
		t = t.Add(1) // a real bound, not an open one
	}
	return t, err
}

func absolute(text string, zone *time.Location) (time.Time, error) {
	plain := strings.ToUpper(text)
	if at := len(time.DateOnly); len(plain) > at && plain[at] == ' ' {
		plain = plain[:at] + "T" + plain[at+1:]
	}
	plain = strings.ReplaceAll(plain, " ", "+")
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-01-02T15:04"} {
		if t, err := time.Parse(layout+"Z07:00", plain); err == nil {
			return t, nil
		}
		if clock, err := time.Parse(layout, plain); err == nil {
			return localTime(clock, zone)
		}
	}
	if midnight, err := time.Parse(time.DateOnly, plain); err == nil {
		moments, jump := whenClockReads(midnight, zone)
		return append(moments, jump)[0], nil
	}
	return time.Time{}, fmt.Errorf("%.64q is not a time such as 2026-01-01, 2026-01-01T02:00, 2026-01-01T02:00:00Z or now-90d", text)
}

// localTime refuses to guess at a reading that the clock skipped, or showed twice.
func localTime(clock time.Time, zone *time.Location) (time.Time, error) {
	moments, jump := whenClockReads(clock, zone)
	switch len(moments) {
	case 0:
		return time.Time{}, fmt.Errorf("%s never happened in %s, where the clocks went forward to %s",
			clock.Format(time.DateTime), zone, jump.Format(time.RFC3339))
	case 1:
		return moments[0], nil
	}
	return time.Time{}, &RepeatedTimeError{moments[0], moments[1]}
}

// RepeatedTimeError refuses a local time that the clock showed at both these moments.
type RepeatedTimeError struct{ First, Second time.Time }

func (e *RepeatedTimeError) Error() string {
	return fmt.Sprintf("%s happened twice in %s; write %s for the first, or %s for the second",
		e.First.Format(time.DateTime), e.First.Location(), e.First.Format(time.RFC3339Nano), e.Second.Format(time.RFC3339Nano))
}

// whenClockReads returns the moments, in order, at which zone's clock reads what clock does in UTC.
// If there is none, jump is when it was set forward over that reading.
func whenClockReads(clock time.Time, zone *time.Location) (moments []time.Time, jump time.Time) {
	offsetAt := func(t time.Time) time.Duration {
		_, seconds := t.In(zone).Zone()
		return time.Duration(seconds) * time.Second
	}
	const day = 24 * time.Hour
	before, after := offsetAt(clock.Add(-day)), offsetAt(clock.Add(day))
	for _, offset := range slices.Compact([]time.Duration{before, after}) {
		if t := clock.Add(-offset); offsetAt(t) == offset {
			moments = append(moments, t.In(zone))
		}
	}
	jump, _ = clock.Add(-before).In(zone).ZoneBounds()
	return moments, jump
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
func Zone(text string) (*time.Location, error) { return declared.LoadZone(text) }
