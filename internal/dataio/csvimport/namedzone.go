package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

const (
	zoneAbbreviations = `[CEW]ES?T|MES?Z|[ACEMPNH][SDP]T|AK[SD]T|[BIJK]ST|A[CEW][SD]?T|NZ[SD]?T|SAST|HKT|SGT|MSK|BRT|[EW]AT`
	zoneRegions       = `Africa|America|Asia|Atlantic|Australia|Europe|Pacific`
	zoneOffset        = `(UTC|GMT) ?([+\p{Pd}−]|_?(plus|minus)_?) ?\d[\d:]*`
	zoneSpellings     = zoneAbbreviations + `|` + zoneOffset + `|(` + zoneRegions + `|US|Canada|Etc)/[\w/+-]+`
	zonePhrases       = `local[ _-]?(times?|timestamps?|clock)|(times?|timestamps?)\W+((are|is|in|given) )*local|ortszeit|lokalzeit|lokale zeit|(sommer|winter|normal)zeit|` +
		`(standard|daylight|savings?|summer|winter|prevailing|eastern|central|western|mountain|pacific|atlantic|european) time`
)

var (
	timeSuffix = regexp.MustCompile(`^(?i:am|pm|z|utc|(utc|gmt)? ?[-+]\d\d?:\d\d)$`)
	// zoneName matches a column's plain name.
	zoneName = regexp.MustCompile(`^(tz|timezone|zeitzone|(is)?dst|summertime|sommerzeit|(utc|gmt|tz|timezone|time)?offset(hours|minutes)?)$`)
	zoneCell = regexp.MustCompile(`^(?i:` + zoneSpellings + `|[\w. ]+ (standard|daylight|summer) time|local( time)?|[-+]0\d(00|30|45)?|\+1[0-4](00|30))$`)
	// zoneInTitle heeds case, as a title has all kinds of words.
	zoneInTitle = regexp.MustCompile(`\b(` + zoneSpellings + `|(?i:` + zonePhrases + `))\b`)
	// zoneLabel announces a zone, whatever follows it, and utcInTitle one that is UTC, unless it has more.
	zoneLabel  = regexp.MustCompile(`(?i)\b(time[ _-]?zone|zeitzone|tz|utc[ _-]?offset)\b.{0,30}`)
	utcInTitle = regexp.MustCompile(`(?i)\b(time[ _-]?zone|zeitzone|tz|times|timestamps|zeiten)\W+((are|in|is|sind|given) )*(utc|gmt|z|coordinated universal time)` +
		`(?P<more>[\pL\pN_]|[ (]*[+\p{Pd}−] ?\d)?`)
	zoneWord  = regexp.MustCompile(`^(?i:` + zoneAbbreviations + `|[cemp]t|eastern|central|mountain|pacific|standard|daylight|prevailing|dst|summer|winter|(sommer|winter|normal)zeit)$`)
	saysLocal = regexp.MustCompile(`(?i)lo[ck]al($|[^i]|iso|in)|ortszeit|` + zoneOffset + `|\+\d\d?(:?\d\d)?\b|[ (]-\d\d:\d\d|(` + zoneRegions + `|US)/`)
	saysUTC   = regexp.MustCompile(`(?i:(^|[^a-z]|time|stamp|date|zeit)(utc|gmt))|\p{Ll}(UTC|Utc|GMT|Gmt)`)
	// everydayWord matches the zones that are also words of English, French, German or Dutch.
	everydayWord = regexp.MustCompile(`^(?i:et|est|cet|ist|wat|eat|wet|act|north|south|west)$`)
	// endsInParticle matches text whose last word, an article or a French preposition, needs an ordinary word after it.
	endsInParticle = regexp.MustCompile(`(?i)(^| )(de|à|pour|dans|sur|der|die|das|des|het) $`)
)

// namesZone reports whether the name of a column of times has a zone in it, other than UTC.
func namesZone(name string) bool {
	return saysLocal.MatchString(name) || slices.ContainsFunc(wordInName.FindAllStringIndex(name, -1), func(at []int) bool {
		word := name[at[0]:at[1]]
		return isZoneWord(strings.ToLower(word)) && !isProse(name[:at[0]], word, name[at[1]:])
	})
}

func isZoneWord(word string) bool {
	return zoneWord.MatchString(word) || slices.ContainsFunc(strings.Split(zoneRegions, "|"), func(region string) bool {
		_, err := time.LoadLocation(region + "/" + strings.ToUpper(word[:1]) + word[1:])
		return err == nil
	})
}

// isProse reports whether a word is plainly part of a phrase, as in "Date et heure", "Heure de cet index" and "Ist-Zeit".
// Any other may be a zone, also between plain words, as in "time cet start".
func isProse(before, word, after string) bool {
	next, _ := utf8.DecodeRuneInString(strings.TrimLeft(after, " _-."))
	capitals := word == strings.ToUpper(word)
	switch {
	case !everydayWord.MatchString(word) || !unicode.IsLetter(next) || capitals && strings.ContainsFunc(before+after, unicode.IsLower):
		return false
	case before == "":
		return !capitals && word != strings.ToLower(word) && strings.IndexAny(after, " -.") == 0
	}
	return strings.EqualFold(word, "et") || endsInParticle.MatchString(before) && !capitals
}

// endsInZoneName matches 2026-01-31 13:00 CET, which is a time, though not one that is read.
func endsInZoneName(cell string) bool {
	space := strings.LastIndexByte(cell, ' ')
	if space < 0 {
		return false
	}
	_, ok := scanWritten(cell[:space])
	return ok && zoneCell.MatchString(cell[space+1:])
}

// sampleTimes returns the text of the sample's times or, if periods are numbered, of their dates.
func (l *layout) sampleTimes() (times []string) {
	for _, r := range l.sample {
		switch {
		case len(r.cells) < l.minWidth:
		case l.times.options.Period != 0:
			times = append(times, r.cells[l.timeColumn])
		default:
			times = append(times, l.timeText(r.cells))
		}
	}
	return times
}

// findZone heeds whatever the file says of its times' zone outside the times themselves.
func (l *layout) findZone(o *Options) error {
	times := l.sampleTimes()
	l.times.offsets = o.PeriodEdge == NoPeriods || dashesAreOffsets(times)
	if slices.ContainsFunc(times, l.times.isLocal) {
		if err := l.findZoneColumns(o); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(l.sampleTimes(), l.times.isLocal) {
		// Later rows may lack a zone, and a date's time of day may be misplaced whatever its zone.
		l.local = l.clockColumn != none || o.Zone != nil && l.times.parser.format.unit() == 0
		return nil
	}
	l.local = true
	for _, i := range []int{l.timeColumn, l.clockColumn} {
		if i == none {
			continue
		}
		name := l.names[i]
		if o.ColumnNames != nil && i < len(l.header) {
			name += " " + l.header[i]
		}
		switch local := namesZone(name); {
		case local && o.Zone == nil:
			return fmt.Errorf("%s is in local time; name the zone with --tz", l.describe(i))
		case !local && saysUTC.MatchString(name) && o.Zone != nil && o.Zone != time.UTC:
			return fmt.Errorf("%s is in UTC, but --tz names %s; drop the flag, or rename the column", l.describe(i), o.Zone)
		}
	}
	return checkTitlesZone(strings.Join(slices.Concat(l.titles...), " "), o.Zone)
}

func checkTitlesZone(titles string, given *time.Location) error {
	named, utc := zoneInTitle.FindString(titles), ""
	if found := utcInTitle.FindStringSubmatch(titles); found != nil && found[utcInTitle.SubexpIndex("more")] == "" {
		utc = found[0]
	}
	if named == "" && utc == "" {
		named = zoneLabel.FindString(titles)
	}
	switch {
	case named != "" && given == nil:
		return fmt.Errorf("a line above the table says %.40q, so the times may be local; name their zone with --tz", named)
	// People say GMT for Britain's time all year.
	case named == "" && strings.HasSuffix(strings.ToUpper(utc), "UTC") && given != nil && !staysAtUTC(given):
		return fmt.Errorf("a line above the table says %.40q, but --tz names %s; drop the flag, or delete that line", utc, given)
	}
	return nil
}

// staysAtUTC reports whether a zone is UTC by any name.
func staysAtUTC(zone *time.Location) bool {
	now := time.Now().In(zone)
	_, offset := now.Zone()
	_, nextChange := now.ZoneBounds()
	return offset == 0 && nextChange.IsZero()
}

func (l *layout) findZoneColumns(o *Options) error {
	hasClock := o.Period == 0 && (l.clockColumn != none || !l.mostly(l.timeColumn, isBareDate))
	for _, i := range l.free() {
		switch {
		case hasClock && l.suffixColumn == none && l.mostly(i, timeSuffix.MatchString):
			l.suffixColumn, l.times.offsets = i, true
			l.use(i)
		case (o.Zone == nil || o.Zone == time.UTC) && l.mostly(i, isUTC):
			l.taken[i], l.sides = true, append(l.sides, sideColumn{index: i, role: saysTimesAreUTC})
		case l.mostly(i, isHalfDay):
			return fmt.Errorf("%s says AM or PM, which is read only so spelt, and beside a time of day; write each as 1:00 or 1:00 PM, with no --period or --period-edge, or if the times are whole without it, pass --ignore-column %s",
				l.describe(i), l.flagFor(i))
		case zoneName.MatchString(plainName(l.names[i])) || l.mostly(i, func(cell string) bool {
			return zoneCell.MatchString(cell) || timeSuffix.MatchString(cell) || isUTC(cell)
		}):
			return fmt.Errorf("%s gives the times' zone in a form that is not read; if all rows share a zone, name it with --tz and pass --ignore-column %s", l.describe(i), l.flagFor(i))
		}
	}
	return nil
}

func isUTC(cell string) bool {
	return strings.EqualFold(cell, "UTC") || strings.EqualFold(cell, "GMT") || cell == "Z"
}

func isHalfDay(cell string) bool {
	return plainName(cell) == "am" || plainName(cell) == "pm"
}
