package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var timeNames = []string{"time", "timestamp", "date", "datetime", "ts", "unix", "unixtime", "unixtimestamp", "epoch", "utc", "datum", "zeit", "zeitstempel"}

// isTimeName also takes "Time (UTC)" and "timestamp_ms".
func isTimeName(name string) bool {
	name, _, _ = strings.Cut(strings.ReplaceAll(name, "[", "("), "(")
	name = plainName(name)
	for _, suffix := range []string{"", "utc", "local", "s", "ms", "us", "ns"} {
		if base, ok := strings.CutSuffix(name, suffix); ok && slices.Contains(timeNames, base) {
			return true
		}
	}
	return false
}

// mentionsTime also takes "Interval start" and "ReadingDate".
func mentionsTime(name string) bool {
	return isTimeName(name) || slices.ContainsFunc(wordsOf(name), func(word string) bool {
		return slices.Contains(timeNames, word) || slices.Contains([]string{"start", "end", "day", "interval", "period", "zeitpunkt", "uhrzeit"}, word)
	})
}

var wordInName = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+`)

func wordsOf(name string) []string {
	return strings.Fields(strings.ToLower(strings.Join(wordInName.FindAllString(name, -1), " ")))
}

func (l *layout) timeText(cells []string) string {
	text := cells[l.timeColumn]
	if l.clockColumn != none {
		text = withClock(text, cells[l.clockColumn])
	}
	if l.suffixColumn != none {
		text += " " + cells[l.suffixColumn]
	}
	return text
}

// withClock also takes a date that is spelt as its midnight, as data frames keep dates.
func withClock(date, clock string) string {
	return strings.TrimSuffix(strings.TrimSuffix(date, "T00:00:00"), " 00:00:00") + " " + clock
}

// readTime reads the time of a row or, if it is a whole day, of one slot.
func (l *layout) readTime(at *moment, cells []string, slot string) (err error) {
	filled := func() bool {
		return slices.ContainsFunc(l.values, func(v valueColumn) bool { return v.slot == slot && v.index < len(cells) && !isMissing(cells[v.index]) })
	}
	switch numbered := l.times.options.Period != 0; {
	case numbered && l.slotted:
		*at, err = l.times.numbered(l.sourceOf(cells), cells[l.timeColumn], slot, filled)
		return err
	case numbered && l.clockColumn != none:
		*at, err = l.times.numbered(l.sourceOf(cells), cells[l.timeColumn], cells[l.clockColumn], filled)
		return err
	case l.slotted:
		return l.times.read(at, withClock(cells[l.timeColumn], slot))
	case l.suffixColumn != none && cells[l.suffixColumn] == "":
		return fmt.Errorf("%s, which completes the time, is empty", l.describe(l.suffixColumn))
	case l.suffixColumn != none && hasOddMinutes(cells[l.suffixColumn]):
		return ambiguity{fmt.Errorf("%s seemed to complete it, but %.40q is no zone's offset; mend it, or pass --ignore-column %s",
			l.describe(l.suffixColumn), cells[l.suffixColumn], l.flagFor(l.suffixColumn))}
	}
	return l.times.read(at, l.timeText(cells))
}

func hasOddMinutes(offset string) bool {
	_, minutes, ok := strings.Cut(offset, ":")
	return ok && !slices.Contains([]string{"00", "30", "45"}, minutes)
}

func (l *layout) findTimes(f source, o *Options) (err error) {
	l.times = timeReader{options: o, zone: zoneTable{zone: o.Zone}, oddDays: map[oddDay]bool{}}
	var others []int
	if l.timeColumn == none {
		if others, err = l.chooseTimeColumns(o); err != nil {
			return err
		}
	}
	l.keepInSample(func(r row) bool { return len(r.cells) >= l.minWidth && hasDigit(r.cells[l.timeColumn]) })
	if l.clockColumn == none && l.mostly(l.timeColumn, isBareDate) {
		if err := l.findClockColumn(o); err != nil {
			return err
		}
	}
	if err := l.findTimeFormat(f, o); err != nil {
		return err
	}
	spelt := func(cell string) bool {
		return isWrittenTime(cell) || l.times.parser.format.unit() == 0 && isInstant(cell)
	}
	if o.Midnight == DayEnd && l.clockColumn == none && (l.nearlyAll(l.timeColumn, isBareDate) || !l.mostly(l.timeColumn, spelt)) {
		return errors.New("--midnight end is for a file whose rows each have a date and a time of day")
	}
	if err := l.findZone(o); err != nil {
		return err
	}
	if err := l.checkAgreement(others); err != nil {
		return err
	}
	for _, i := range l.free() {
		if isTimeName(l.names[i]) && l.mostly(i, looksLikeTime) {
			l.taken[i] = true
			o.notef("%s is a second time, and was left out", l.describe(i))
		}
	}
	return nil
}

// chooseTimeColumns sets one column that could serve, and returns the others, which must agree with it.
func (l *layout) chooseTimeColumns(o *Options) (others []int, err error) {
	var named, written, unnamed []int
	for _, i := range l.free() {
		switch {
		case l.mostly(i, isClock):
		case l.mostly(i, isWrittenTime):
			written = append(written, i)
		case isTimeName(l.names[i]) && l.mostly(i, hasDigit):
			named = append(named, i)
		case l.mostly(i, looksLikeTime) && !idName.MatchString(plainName(l.names[i])):
			unnamed = append(unnamed, i)
		}
	}
	// A Unix time goes first, as it does not depend on a zone.
	candidates := append(named, written...)
	if len(candidates) == 0 {
		candidates = unnamed
	} else {
		candidates = append(candidates, slices.DeleteFunc(unnamed, func(i int) bool { return !rivals(l.names[i], l.names[candidates[0]]) })...)
	}
	if free := l.free(); len(candidates) == 0 && len(free) > 0 && l.names[free[0]] == "" && o.TimeFormat != "" {
		candidates = free[:1]
	}
	if len(candidates) == 0 {
		return nil, errors.New("no column holds dates or Unix times; name it with --time-column, and for spreadsheet day numbers add --time-format excel")
	}
	l.timeColumn = candidates[0]
	l.use(l.timeColumn)
	return candidates[1:], nil
}

var readingName = regexp.MustCompile(`(?i)wh([^a-z]|$)|var?h|energy|register|counter|total|value`)

// participle says when something was done, and names no reading.
var participle = regexp.MustCompile(`(?i)(register|counter|totall?|valu)ed`)

// rivals reports whether a column whose numbers could be Unix times may be the time, rather than the chosen one.
// A register of Wh has such numbers too, so it goes by their names.
func rivals(numbers, chosen string) bool {
	words := wordsOf(numbers)
	vague := chosen != "" && !isTimeName(chosen)
	reading := readingName.MatchString(participle.ReplaceAllString(numbers, ""))
	switch {
	case len(words) > 0 && words[len(words)-1] == "at":
		return true
	case slices.ContainsFunc(words, func(word string) bool { return word == "at" || slices.Contains(timeNames, word) }):
		return vague || !reading
	}
	return vague && !reading && !isNumber(numbers)
}

func (l *layout) findClockColumn(o *Options) error {
	clocks := slices.DeleteFunc(l.free(), func(i int) bool {
		if o.Period != 0 {
			return !partName.MatchString(plainName(l.names[i]))
		}
		return !l.mostly(i, isClock)
	})
	if len(clocks) > 1 {
		return fmt.Errorf("both %s and %s hold a time of day; choose, as in --time-column %s,%s",
			l.describe(clocks[0]), l.describe(clocks[1]), l.flagFor(l.timeColumn), l.flagFor(clocks[0]))
	}
	if len(clocks) == 1 && o.Period == 0 && l.mayBeALength(clocks[0]) {
		return fmt.Errorf("%s may be a time of day or a length of time; pass --time-column %s,%s, or --ignore-column %[3]s",
			l.describe(clocks[0]), l.flagFor(l.timeColumn), l.flagFor(clocks[0]))
	}
	if len(clocks) == 1 {
		l.clockColumn = clocks[0]
		l.use(l.clockColumn)
	}
	return nil
}

var lengthName = regexp.MustCompile(`duration|length|elapsed|dauer|outage|^(run|up|down|on|off|operating)time`)

// mayBeALength takes a column whose cells are spelt as times of day.
func (l *layout) mayBeALength(column int) bool {
	name := plainName(l.names[column])
	if column < len(l.stored) && l.stored[column].duration {
		return name != "tod" && (!clockName.MatchString(name) || name == "period" || name == "interval")
	}
	return lengthName.MatchString(name) && !strings.Contains(name, "start") && !strings.Contains(name, "end")
}

// checkAgreement lets a file give its times twice, if they are the same times.
func (l *layout) checkAgreement(others []int) error {
	for _, other := range others {
		compared := 0
		for _, r := range l.sample {
			if len(r.cells) < max(l.minWidth, other+1) {
				continue
			}
			var a moment
			if l.readTime(&a, r.cells, "") != nil {
				continue
			}
			if compared++; !l.agrees(a, r.cells[other]) {
				compared = 0
				break
			}
		}
		if compared == 0 {
			return l.disagreement(other)
		}
		l.taken[other], l.copies = true, append(l.copies, other)
	}
	return nil
}

func (l *layout) agrees(a moment, cell string) bool {
	return isMissing(cell) || slices.ContainsFunc(TimeFormats, func(format TimeFormat) bool {
		if format.unit() != 0 && !isNumber(cell) {
			return false
		}
		stamp, err := (&timeParser{format: format}).parse(cell)
		b, zoneErr := l.times.zone.place(stamp)
		return err == nil && zoneErr == nil && (a.early == b.early || a.late == b.late)
	})
}

func (l *layout) disagreement(other int) error {
	return ambiguity{fmt.Errorf("both %s and %s could be the time, and they do not agree; choose with --time-column", l.describe(l.timeColumn), l.describe(other))}
}
