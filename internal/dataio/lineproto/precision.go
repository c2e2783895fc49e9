package lineproto

import (
	"fmt"
	"math/bits"
	"time"

	"meterline/internal/points/keys"
)

// Precision is the unit of timestamps. The zero value is nanoseconds.
type Precision uint8

var precisions = [...]struct {
	name, alias string
	unit        time.Duration
}{
	{"ns", "n", time.Nanosecond},
	{"us", "u", time.Microsecond},
	{"ms", "ms", time.Millisecond},
	{"s", "s", time.Second},
	{"m", "m", time.Minute},
	{"h", "h", time.Hour},
}

// ParsePrecision reads a unit as either version of the InfluxDB API spells it.
func ParsePrecision(name string) (Precision, error) {
	for i, p := range precisions {
		if name == p.name || name == p.alias || name == "" {
			return Precision(i), nil
		}
	}
	return 0, fmt.Errorf("precision: %.32q is not one of ns, us, ms and s", name)
}

func (p Precision) String() string      { return precisions[p].name }
func (p Precision) unit() time.Duration { return precisions[p].unit }

// The whole years that Unix nanoseconds hold lie between these.
const year1678, year2262 = -9214560000e9, 9214646400e9

// nanoseconds refuses a timestamp outside those, or that falls in 1970 and
// would be a likely date in another unit.
func (p Precision) nanoseconds(timestamp int64) (int64, error) {
	high, size := bits.Mul64(uint64(max(timestamp, -timestamp)), uint64(p.unit()))
	at := timestamp * int64(p.unit())
	fits := high == 0 && size < keys.MaxTime && year1678 <= at && at < year2262
	if fits && !keys.In1970(at) {
		return at, nil
	}
	problem := "is outside the years 1678 to 2261"
	if fits {
		problem = "falls in 1970"
	}
	unit, unitName := keys.LikelyUnit(timestamp)
	for _, likely := range precisions {
		if likely.unit == unit {
			return 0, fmt.Errorf("timestamp %d %s with precision %s; it looks like %s, so set precision=%s",
				timestamp, problem, p, unitName, likely.name)
		}
	}
	if !fits {
		return 0, fmt.Errorf("timestamp %d %s with precision %s", timestamp, problem, p)
	}
	return at, nil
}
