package value

import (
	"regexp"
	"strings"
	"sync"
	"time"
	_ "time/tzdata" // zones must work where the system has no zone files

	"meterline/internal/sql/sqlerr"
)

// Offset returns how far a zone's clock is ahead at an instant.
func Offset(instant int64, zone *time.Location) int64 {
	if zone == time.UTC {
		return 0
	}
	_, seconds := time.UnixMicro(instant).In(zone).Zone()
	return int64(seconds) * Second
}

// Local returns what a zone's clock reads at an instant.
func Local(instant int64, zone *time.Location) int64 {
	if Endless(instant) {
		return instant
	}
	return Moment(instant + Offset(instant, zone))
}

// Instant returns when a zone's clock reads local. Where it does so twice or never, PostgreSQL takes the later meaning.
func Instant(local int64, zone *time.Location) int64 {
	if Endless(local) {
		return local
	}
	return Moment(local - offsetAt(local, zone))
}

func offsetAt(local int64, zone *time.Location) int64 {
	if after := Offset(local+Day, zone); Offset(local-after, zone) == after {
		return after
	}
	return Offset(local-Day, zone)
}

// FixedZone returns the zone that is always so far ahead, under PostgreSQL's name for it.
func FixedZone(offset int64) *time.Location {
	if offset <= -Day || offset >= Day {
		panic(sqlerr.Unsupported("a time zone that is a day or more from UTC"))
	}
	ahead, behind := string(appendOffset(nil, offset)), "-"
	if offset < 0 {
		behind = "+"
	}
	return time.FixedZone("<"+ahead+">"+behind+ahead[1:], int(offset/Second))
}

// abbreviations are in minutes. Some are also names of zones that have summer time.
var abbreviations = sync.OnceValue(func() map[string]int64 {
	return map[string]int64{
		"Z": 0, "UTC": 0, "GMT": 0, "WET": 0, "BST": 60, "CET": 60, "MET": 60, "CEST": 120, "EET": 120, "EEST": 180,
		"JST": 540, "ACST": 570, "AEST": 600, "AEDT": 660, "NZST": 720, "NZDT": 780,
		"EDT": -240, "EST": -300, "CDT": -300, "CST": -360, "MDT": -360, "MST": -420, "PDT": -420, "PST": -480, "HST": -600,
		"AKST": -540, "AKDT": -480, "AST": -240, "ADT": -180, "NST": -210, "NDT": -150, "BRT": -180, "UT": 0, "ZULU": 0, "MEST": 120, "MEZ": 60, "MESZ": 120,
		"WAT": 60, "SAST": 120, "IST": 120, "IDT": 180, "EAT": 180, "PKT": 300, "ICT": 420, "HKT": 480, "PHT": 480, "AWST": 480, "KST": 540, "ACDT": 630,
	}
})

// ZoneOrAbbreviation finds a zone as AT TIME ZONE does.
func ZoneOrAbbreviation(name string) *time.Location {
	if len(name) <= 4 {
		if minutes, ok := abbreviations()[strings.ToUpper(name)]; ok && minutes == 0 {
			return time.UTC
		} else if ok {
			return FixedZone(minutes * Minute)
		}
	}
	return Zone(name)
}

var (
	loadedZones sync.Map // by their names in lower case
	posixZone   = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^(?:[A-Za-z]*|<[^>]*>)([-+]?)(\d\d?)(?::([0-5]\d)(?::([0-5]\d))?)?$`)
	})
	isoOffset = sync.OnceValue(func() *regexp.Regexp {
		return regexp.MustCompile(`^([-+])(0?\d|1[0-5])(?::?([0-5]\d)(?::([0-5]\d))?)?$`)
	})
	zoneName = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^[A-Z][\w+-]*(/[\w+-]+)*$`) })
)

func offsetOf(parts []string) int64 {
	offset := number(parts[2])*Hour + number(parts[3])*Minute + number(parts[4])*Second
	if parts[1] == "-" {
		return -offset
	}
	return offset
}

// Zone finds a zone by its name, or by an offset as POSIX writes it, where "UTC+3" is behind.
func Zone(name string) *time.Location {
	lower := strings.ToLower(name)
	if zone, ok := loadedZones.Load(lower); ok {
		return zone.(*time.Location)
	}
	if parts := posixZone().FindStringSubmatch(name); parts != nil && number(parts[2]) < 24 {
		return time.FixedZone(strings.ToUpper(name), int(-offsetOf(parts)/Second))
	}
	titled := []byte(lower)
	for i, letter := range titled {
		if letter >= 'a' && letter <= 'z' && (i == 0 || strings.IndexByte("/_-", titled[i-1]) >= 0) {
			titled[i] -= 'a' - 'A'
		}
	}
	upper, area := strings.ToUpper(string(titled)), strings.IndexByte(lower, '/')+1
	for _, spelling := range []string{name, upper, string(titled), strings.ToUpper(lower[:area]) + string(titled[area:]), string(titled[:area]) + strings.ToUpper(lower[area:])} {
		if spelling == "Local" || !zoneName().MatchString(spelling) {
			continue
		}
		if zone, err := time.LoadLocation(spelling); err == nil {
			shared, _ := loadedZones.LoadOrStore(lower, zone)
			return shared.(*time.Location)
		}
	}
	panic(sqlerr.New(sqlerr.BadParameter, `time zone "%.64s" not recognized, or not supported; use a name such as Europe/Berlin`, name))
}

// zoneOfLiteral reads the end of a timestamp, where "+03" is ahead.
func zoneOfLiteral(text string) *time.Location {
	if text[0] != '+' && text[0] != '-' {
		return ZoneOrAbbreviation(text)
	}
	parts := isoOffset().FindStringSubmatch(text)
	if parts == nil {
		panic(sqlerr.New(sqlerr.BadZoneOffset, `time zone displacement out of range: "%.64s"`, text))
	}
	return FixedZone(offsetOf(parts))
}
