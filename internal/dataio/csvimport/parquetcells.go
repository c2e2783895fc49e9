package csvimport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"meterline/internal/base/safetext"
)

type cellKind uint8

const (
	otherCells cellKind = iota
	textCells
	uuidCells
	integerCells
	floatCells
	decimalCells
	truthCells
	timeCells
	dateCells
	clockCells
)

// parquetColumn says how to read a column's cells.
type parquetColumn struct {
	leaf               int
	kind               cellKind
	stored             parquet.Kind
	optional, unsigned bool
	// scale is a decimal's digits after the point. unit is a time's, in nanoseconds, and local says that it has no zone.
	scale int
	unit  int64
	local bool
	// duration says that its times of day are stored as lengths of time.
	duration bool
}

// maxScale is that of the widest decimal that programs write.
const maxScale = 76

// parquetColumnOf is told whether Spark wrote the file. INT96 has no place for a zone, but Spark's is always UTC.
func parquetColumnOf(column *parquet.Column, bySpark bool) parquetColumn {
	if !column.Leaf() || column.Repeated() {
		return parquetColumn{}
	}
	c := parquetColumn{leaf: column.Index(), stored: column.Type().Kind(), optional: column.Optional()}
	var logical format.LogicalTypeValue
	if meaning := column.Type().LogicalType(); meaning != nil {
		logical = meaning.Value
	}
	switch meaning := logical.(type) {
	case nil:
		c.kind, c.local = map[parquet.Kind]cellKind{
			parquet.Boolean: truthCells, parquet.Int32: integerCells, parquet.Int64: integerCells, parquet.Int96: timeCells,
			parquet.Float: floatCells, parquet.Double: floatCells, parquet.ByteArray: textCells,
		}[c.stored], !bySpark
		if converted := column.Type().ConvertedType(); converted != nil && *converted == deprecated.Interval {
			c.kind, c.duration = clockCells, true
		}
	case *format.StringType, *format.EnumType, *format.NullType:
		c.kind = textCells
	case *format.UUIDType:
		c.kind = uuidCells
	case *format.IntType:
		c.kind, c.unsigned = integerCells, !meaning.IsSigned
	case *format.DecimalType:
		if meaning.Scale >= 0 && meaning.Scale <= maxScale {
			c.kind, c.scale = decimalCells, int(meaning.Scale)
		}
	case *format.DateType:
		c.kind = dateCells
	case *format.TimeType:
		// Writers set its flag for UTC by habit, so that is not believed.
		if meaning.Unit.Value != nil {
			c.kind, c.unit = clockCells, int64(meaning.Unit.Value.Duration())
		}
	case *format.TimestampType:
		if meaning.Unit.Value != nil {
			c.kind, c.unit, c.local = timeCells, int64(meaning.Unit.Value.Duration()), !meaning.IsAdjustedToUTC
		}
	}
	return c
}

func (c *parquetColumn) isNumeric() bool { return integerCells <= c.kind && c.kind <= truthCells }

// integer is negative for an unsigned one that no int64 holds.
func (c *parquetColumn) integer(cell *parquet.Value) int64 {
	switch {
	case c.stored != parquet.Int32:
		return cell.Int64()
	case c.unsigned:
		return int64(cell.Uint32())
	}
	return int64(cell.Int32())
}

// appendDecimal is for integers too.
func (c *parquetColumn) appendDecimal(dst []byte, cell *parquet.Value) []byte {
	start := len(dst)
	switch {
	case c.stored != parquet.Int32 && c.stored != parquet.Int64:
		stored := cell.ByteArray()
		digits := new(big.Int).SetBytes(stored)
		if len(stored) > 0 && stored[0] >= 0x80 {
			digits.Sub(digits, new(big.Int).Lsh(big.NewInt(1), uint(8*len(stored))))
		}
		dst = digits.Append(dst, 10)
	case c.unsigned:
		dst = strconv.AppendUint(dst, uint64(c.integer(cell)), 10)
	default:
		dst = strconv.AppendInt(dst, c.integer(cell), 10)
	}
	if c.scale == 0 {
		return dst
	}
	if dst[start] == '-' {
		start++
	}
	digits := strings.Repeat("0", max(c.scale+1-(len(dst)-start), 0)) + string(dst[start:])
	point := len(digits) - c.scale
	return append(append(append(dst[:start], digits[:point]...), '.'), digits[point:]...)
}

// number reports false for a whole number that a float64 may not hold. A fraction is rounded, as its text would be.
func (c *parquetColumn) number(cell *parquet.Value) (value float64, ok bool) {
	const exactDigits, exactPowers = 1 << 53, 22
	switch c.stored {
	case parquet.Double:
		return cell.Double(), true
	case parquet.Float:
		return float64(cell.Float()), true
	case parquet.Boolean:
		return float64(cell.Byte() & 1), true
	case parquet.Int32, parquet.Int64:
		if n := c.integer(cell); -exactDigits <= n && n <= exactDigits && (n >= 0 || !c.unsigned) && c.scale <= exactPowers {
			return float64(n) / math.Pow10(c.scale), true
		}
	}
	value, err := strconv.ParseFloat(string(c.appendDecimal(nil, cell)), 64)
	return value, err == nil && (c.scale > 0 || math.Abs(value) < exactDigits)
}

const daySeconds = day / 1e9

// instant returns a timestamp in Unix time, or a time of day since midnight.
func (c *parquetColumn) instant(cell *parquet.Value) (seconds, nanos int64) {
	const julianEpoch = 2440588
	const perSecond = 1e9
	if c.stored == parquet.Int96 {
		if cell.IsNull() {
			return 0, 0
		}
		parts := cell.Int96()
		seconds, nanos = floorDivide(int64(parts[1])<<32|int64(parts[0]), perSecond)
		return seconds + (int64(int32(parts[2]))-julianEpoch)*daySeconds, nanos
	}
	if c.stored == parquet.FixedLenByteArray {
		return intervalOf(cell.ByteArray())
	}
	seconds, nanos = floorDivide(c.integer(cell), perSecond/c.unit)
	return seconds, nanos * c.unit
}

// intervalOf takes months, days and milliseconds. One with months is no time of day, and gives a negative.
func intervalOf(stored []byte) (seconds, nanos int64) {
	if len(stored) != 12 || binary.LittleEndian.Uint32(stored) != 0 {
		return -1, 0
	}
	seconds, millis := floorDivide(int64(binary.LittleEndian.Uint32(stored[8:])), 1e3)
	return seconds + int64(binary.LittleEndian.Uint32(stored[4:]))*daySeconds, millis * 1e6
}

func floorDivide(n, by int64) (quotient, rest int64) {
	if quotient, rest = n/by, n%by; rest < 0 {
		return quotient - 1, rest + by
	}
	return quotient, rest
}

// speller writes a column's cells as text.
type speller struct {
	*parquetColumn
	keepsSpaces bool
	// date is the text of the last day that was written.
	day  int64
	date []byte
}

// same may be false for equal cells.
func (c *parquetColumn) same(a, b *parquet.Value) bool {
	switch {
	case a.IsNull() || b.IsNull():
		return a.IsNull() && b.IsNull()
	case c.stored != parquet.ByteArray && c.stored != parquet.FixedLenByteArray:
		return c.stored != parquet.Int96 && a.Uint64() == b.Uint64()
	}
	return bytes.Equal(a.ByteArray(), b.ByteArray())
}

func (s *speller) append(dst []byte, cell *parquet.Value) []byte {
	if cell.IsNull() {
		return dst
	}
	switch s.kind {
	case textCells:
		text := cell.ByteArray()
		if !s.keepsSpaces {
			text = bytes.TrimSpace(text)
		}
		if len(text) > 0 && text[0] == '\'' { // it is the name's own, and no guard against spreadsheets
			return append(dst, safetext.Cell(string(text))...)
		}
		return append(dst, text...)
	case uuidCells:
		if id := cell.ByteArray(); len(id) == 16 {
			return fmt.Appendf(dst, "%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
		}
	case integerCells, decimalCells:
		return s.appendDecimal(dst, cell)
	case truthCells:
		return append(dst, '0'+cell.Byte()&1)
	case floatCells:
		value, _ := s.number(cell)
		return appendFloat(dst, value)
	case dateCells:
		return s.appendDate(dst, s.integer(cell))
	case clockCells:
		seconds, nanos := s.instant(cell)
		if seconds >= 0 && seconds <= daySeconds {
			return appendClock(dst, seconds, nanos)
		}
	case timeCells:
		seconds, nanos := s.instant(cell)
		days, seconds := floorDivide(seconds, daySeconds)
		if dst = appendClock(append(s.appendDate(dst, days), 'T'), seconds, nanos); !s.local {
			dst = append(dst, 'Z')
		}
		return dst
	case otherCells:
	}
	return append(dst, "unreadable"...)
}

// appendFloat ends a whole number in .0, as data frames do. So an id that has been a float, and may have lost digits, is asked about.
func appendFloat(dst []byte, value float64) []byte {
	switch size := math.Abs(value); {
	case size != 0 && !(size >= 1e-4 && size < 1e16):
		return strconv.AppendFloat(dst, value, 'e', -1, 64)
	case value == math.Trunc(value):
		return strconv.AppendFloat(dst, value, 'f', 1, 64)
	}
	return strconv.AppendFloat(dst, value, 'f', -1, 64)
}

// appendDate writes one whose year has not four digits as the nearest that has. Those are refused like any that cannot be stored.
func (s *speller) appendDate(dst []byte, days int64) []byte {
	const year1000, year9999 = -354285, 2932896
	if s.date == nil || days != s.day {
		s.day, s.date = days, time.Unix(min(max(days, year1000), year9999)*daySeconds, 0).UTC().AppendFormat(s.date[:0], time.DateOnly)
	}
	return append(dst, s.date...)
}

func appendClock(dst []byte, seconds, nanos int64) []byte {
	h, m, s := byte(seconds/3600), byte(seconds/60%60), byte(seconds%60)
	if dst = append(dst, '0'+h/10, '0'+h%10, ':', '0'+m/10, '0'+m%10, ':', '0'+s/10, '0'+s%10); nanos == 0 {
		return dst
	}
	point := len(dst)
	dst = strconv.AppendInt(dst, 1e9+nanos, 10)
	dst[point] = '.'
	return bytes.TrimRight(dst, "0")
}
