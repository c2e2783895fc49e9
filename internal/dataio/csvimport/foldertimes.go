package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

var (
	calendarName = regexp.MustCompile(`^(year|yr|yyyy|quarter|month|mm|yearmonth|ym|week|day|dd|dt|ds|jahr|monat)$`)
	// A number under these names can only be part of a time. Under period, slot or interval it may also be a tariff, or the readings' length.
	hourName   = regexp.MustCompile(`^((settlement|trading)(period|interval|slot)(no|nr|num|number|id|index)?|(start|end)?hour|he|hh|halfhour|quarterhour|hourending|hourofday|hr|stunde|hhmm|clock|uhrzeit|dayof(week|month|year))$`)
	minuteName = regexp.MustCompile(`^(minute|second)$`)
	// datedText begins with a year, as 2026-01 and 2026Q1 do, or is a Unix time.
	datedText = regexp.MustCompile(`^((19|20)\d\d(\D|$|\d\d)|\d{9})`)
)

// repeatsTime reports whether a folder says only when its readings are, which their rows say too.
func (l *layout) repeatsTime(f Folder) bool {
	switch name := plainName(f.Name); {
	case calendarName.MatchString(name), isWrittenTime(f.Value):
		return true
	case hourName.MatchString(name):
		return hasDigit(f.Value)
	case minuteName.MatchString(name):
		wholeHours := l.clockColumn == none && !l.slotted && l.nearlyAll(l.timeColumn, func(cell string) bool { return l.clockOf(cell)%int64(time.Hour) == 0 })
		return isDigits(f.Value) && (strings.Trim(f.Value, "0") == "" || !wholeHours)
	}
	return f.isNamedLikeTime() && (isClock(f.Value) || datedText.MatchString(f.Value))
}

// handlingName says when a row was handled, which is not when it was measured.
var handlingName = regexp.MustCompile(`(?i)(^|[^a-z])((up|down)?load(ed)?|sync(ed)?|fetched|ingest(ed|ion)?|insert(ed)?|import(ed)?|export(ed)?|extract(ed)?|created?|updated?|modified|received|arriv(al|ed)|processed|etl|batch|run|snapshot) (at|on|date|dt|day|time|timestamp|ts|datetime)\b`)

func namesHandling(name string) bool {
	return handlingName.MatchString(strings.Join(wordsOf(name), " "))
}

// spanOf returns the day, week, month or year that a folder names. A year goes on in the folders for its month and day.
func spanOf(f Folder, all []Folder) (from, to time.Time, ok bool) {
	text, name := f.Value, plainName(f.Name)
	for _, part := range [][]string{{"month", "mm", "monat"}, {"day", "dd"}} {
		i := slices.IndexFunc(all, func(f Folder) bool { return slices.Contains(part, plainName(f.Name)) && len(f.Value) <= 2 })
		if i < 0 || len(f.Value) != len("2006") {
			break
		}
		text += fmt.Sprintf("-%02s", all[i].Value)
	}
	for _, s := range []struct {
		layout       string
		months, days int
	}{{time.DateOnly, 0, 1}, {"20060102", 0, 1}, {"02.01.2006", 0, 1}, {"2006-01", 1, 0}, {"200601", 1, 0}, {"2006", 12, 0}} {
		from, err := time.Parse(s.layout, text[:min(len(s.layout), len(text))])
		if err != nil || s.days == 0 && len(text) != len(s.layout) || from.Year() < 1900 {
			continue
		}
		// date_trunc names a longer period by its first day.
		for period, longer := range map[string]struct{ months, days int }{"week": {0, 7}, "month": {1, 0}, "quarter": {3, 0}, "year": {12, 0}} {
			if s.days > 0 && text == f.Value && strings.Contains(name, period) {
				s.months, s.days = max(s.months, longer.months), max(s.days, longer.days)
			}
		}
		return from, from.AddDate(0, s.months, s.days), true
	}
	return from, to, false
}

// liesOutside reports whether most of the sample is not of a folder's time, in any zone.
func (l *layout) liesOutside(f Folder, all []Folder) bool {
	const slack = 14 * time.Hour
	from, to, ok := spanOf(f, all)
	outside := 0
	for _, r := range l.sample {
		var at moment
		if ok && len(r.cells) >= l.minWidth && l.readTime(&at, r.cells, "") == nil {
			if t := time.Unix(0, at.early); t.Before(from.Add(-slack)) || t.After(to.Add(slack)) {
				outside++
			}
		}
	}
	return 2*outside > len(l.sample)
}

// leaveOutTime refuses a dated folder that may have the readings' only time, while the rows say when they were loaded.
func (l *layout) leaveOutTime(f Folder, o *Options) error {
	column, name := l.names[l.timeColumn], plainName(f.Name)
	if len(o.TimeColumns) > 0 || namesHandling(f.Name) {
		return nil
	}
	switch outside := l.liesOutside(f, o.Folders); {
	// Lakes give these names to the day of loading too.
	case outside && (name == "dt" || name == "ds") && isTimeName(column):
		o.notef("%s is not of the rows' times, and was left out", f)
	case outside, namesHandling(column):
		return fmt.Errorf("both %s and %s could be the time, and none is read from a folder; write it into the files, or pass --time-column %s", f, l.describe(l.timeColumn), l.flagFor(l.timeColumn))
	}
	return nil
}

// givesZone reports whether a folder may say what zone the rows' times are in, other than the one that they are read in.
func (l *layout) givesZone(f Folder, o *Options) bool {
	switch {
	case !slices.ContainsFunc(l.sampleTimes(), l.times.isLocal), o.Zone != nil && f.Value == o.Zone.String():
		return false
	case isUTC(f.Value):
		return o.Zone != nil && !staysAtUTC(o.Zone)
	}
	return zoneName.MatchString(plainName(f.Name)) || zoneCell.MatchString(f.Value) || timeSuffix.MatchString(f.Value)
}

func (f Folder) isNamedLikeTime() bool {
	return partName.MatchString(plainName(f.Name)) || mentionsTime(f.Name)
}

// lacksClockOf reports whether a folder seems to have a time of day, and the rows only dates.
func (l *layout) lacksClockOf(f Folder) bool {
	name := plainName(f.Name)
	isPart := partName.MatchString(name) && !calendarName.MatchString(name)
	if l.clockColumn != none || l.slotted || !isPart && (!mentionsTime(f.Name) || !isClock(f.Value)) {
		return false
	}
	// A table that has whole times has some at midnight too, in a folder such as hour=0.
	pastMidnight := (isClock(f.Value) || isDigits(f.Value) && len(f.Value) <= len("hhmm")) && strings.Trim(f.Value, "0:") != ""
	return l.nearlyAll(l.timeColumn, isBareDate) || pastMidnight && l.hasOnlyMidnights()
}
