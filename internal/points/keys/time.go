package keys

import "time"

// Unix seconds of the years that a wrong unit is recognised by.
const (
	year1971 = 31536000
	year1990 = 631152000
	year2100 = 4102444800
)

// TimeText spells a time as answers do.
func TimeText(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format(time.RFC3339Nano)
}

// In1970 reports whether a time falls in the year where every timestamp lands that is read in too small a unit.
func In1970(nanoseconds int64) bool { return uint64(nanoseconds) < year1971*uint64(time.Second) }

// LikelyUnit returns the unit in which a timestamp would fall in 1990 to 2099,
// and its name. The unit is zero if there is none.
func LikelyUnit(timestamp int64) (unit time.Duration, name string) {
	unit = time.Nanosecond
	for _, name := range [...]string{"nanoseconds", "microseconds", "milliseconds", "seconds"} {
		if seconds := timestamp / int64(time.Second/unit); seconds >= year1990 && seconds < year2100 {
			return unit, name
		}
		unit *= 1000
	}
	return 0, ""
}
