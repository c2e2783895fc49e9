package csvimport

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

type cellKind uint8

const (
	otherCells cellKind = iota
	textCells
	integerCells
	floatCells
	decimalCells
	truthCells
	timeCells
)

// parquetColumn says how to read a column's cells.
type parquetColumn struct {
	leaf     int
	kind     cellKind
	stored   parquet.Kind
	unsigned bool
	// scale is a decimal's digits after the point. unit is a time's, and local says that it has no zone.
	scale int
	unit  int64
	local bool
}

func parquetColumnOf(column *parquet.Column) parquetColumn {
	if !column.Leaf() || column.Repeated() {
		return parquetColumn{}
	}
	c := parquetColumn{leaf: column.Index(), stored: column.Type().Kind()}
	var logical format.LogicalTypeValue
	if meaning := column.Type().LogicalType(); meaning != nil {
		logical = meaning.Value
	}
	switch meaning := logical.(type) {
	case nil:
		c.kind = map[parquet.Kind]cellKind{
			parquet.Boolean: truthCells, parquet.Int32: integerCells, parquet.Int64: integerCells, parquet.Int96: timeCells,
			parquet.Float: floatCells, parquet.Double: floatCells, parquet.ByteArray: textCells,
		}[c.stored]
	case *format.StringType, *format.EnumType, *format.NullType:
		c.kind = textCells
	case *format.IntType:
		c.kind, c.unsigned = integerCells, !meaning.IsSigned
	case *format.DecimalType:
		c.kind, c.scale = decimalCells, int(meaning.Scale)
	case *format.DateType:
		c.kind, c.unit, c.local = timeCells, day, true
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

func (c *parquetColumn) appendInteger(dst []byte, cell *parquet.Value) []byte {
	if c.unsigned {
		return strconv.AppendUint(dst, uint64(c.integer(cell)), 10)
	}
	return strconv.AppendInt(dst, c.integer(cell), 10)
}

func (c *parquetColumn) number(cell *parquet.Value) (value float64, present bool, err error) {
	switch {
	case cell.IsNull():
		return 0, false, nil
	case c.stored == parquet.Double:
		return cell.Double(), true, nil
	case c.stored == parquet.Float:
		return float64(cell.Float()), true, nil
	case c.kind == truthCells && cell.Boolean():
		return 1, true, nil
	case c.kind == truthCells:
		return 0, true, nil
	}
	const exactDigits, exactPowers = 1 << 53, 22
	digits := new(big.Int)
	if c.stored == parquet.Int32 || c.stored == parquet.Int64 {
		n := c.integer(cell)
		if -exactDigits <= n && n <= exactDigits && (n >= 0 || !c.unsigned) && 0 <= c.scale && c.scale <= exactPowers {
			return float64(n) / math.Pow10(c.scale), true, nil
		}
		digits.SetString(string(c.appendInteger(nil, cell)), 10)
	} else if bytes := cell.ByteArray(); len(digits.SetBytes(bytes).Bits()) > 0 && bytes[0] >= 0x80 {
		digits.Sub(digits, new(big.Int).Lsh(big.NewInt(1), uint(8*len(bytes))))
	}
	if c.scale != 0 {
		value, err = strconv.ParseFloat(digits.String()+"e"+strconv.Itoa(-c.scale), 64)
		return value, true, err
	}
	value, accuracy := digits.Float64()
	if accuracy != big.Exact {
		return 0, false, fmt.Errorf("%s is an integer that a float64 does not hold", digits)
	}
	return value, true, nil
}

// stamp takes a parser for times that are plain numbers or text.
func (c *parquetColumn) stamp(cell *parquet.Value, parser *timeParser) (stamp, error) {
	const julianEpoch = 2440588
	var count, rest int64
	unit := c.unit
	switch {
	case cell.IsNull():
		return stamp{}, errors.New("the time is empty")
	case c.kind == textCells:
		return parser.parse(string(cell.ByteArray()))
	case c.kind == integerCells:
		var room [20]byte
		return parser.parse(string(c.appendInteger(room[:0], cell)))
	case c.stored == parquet.Int96:
		parts := cell.Int96()
		count, unit, rest = int64(parts[2])-julianEpoch, day, int64(parts[1])<<32|int64(parts[0])
	default:
		count = c.integer(cell)
	}
	if limit := math.MaxInt64 / unit; count >= limit || count < -limit || rest < 0 || rest >= day {
		return stamp{}, fmt.Errorf("the time is outside the years %d to %d", time.Unix(0, math.MinInt64).Year()+1, time.Unix(0, math.MaxInt64).Year()-1)
	}
	return stamp{count*unit + rest, c.local}, nil
}

// nameDecoder makes one string for each name, while there are few.
type nameDecoder struct {
	last  string
	known map[string]string
	room  []byte
}

const maxKnownNames = 1 << 16

func (d *nameDecoder) text(c *parquetColumn, cell *parquet.Value) string {
	if cell.IsNull() {
		return ""
	}
	var name []byte
	if c.kind == integerCells {
		d.room = c.appendInteger(d.room[:0], cell)
		name = d.room
	} else {
		name = cell.ByteArray()
	}
	if string(name) == d.last {
		return d.last
	}
	var found bool
	if d.last, found = d.known[string(name)]; !found {
		if d.last = string(name); d.known == nil {
			d.known = map[string]string{}
		}
		if len(d.known) < maxKnownNames {
			d.known[d.last] = d.last
		}
	}
	return d.last
}

// chunkReader reads one column of a row group.
type chunkReader struct {
	pages  parquet.Pages
	values parquet.ValueReader
	// held are the pages that cells point into. The last is being read.
	held  []parquet.Page
	cells []parquet.Value
}

// next returns so many cells, which are valid until the next call.
func (r *chunkReader) next(rows int) ([]parquet.Value, error) {
	r.release(max(len(r.held)-1, 0))
	r.cells = slices.Grow(r.cells[:0], rows)[:rows]
	for filled := 0; filled < rows; {
		if r.values == nil {
			page, err := r.pages.ReadPage()
			if errors.Is(err, io.EOF) {
				return nil, errors.New("it has too few rows")
			} else if err != nil {
				return nil, err
			}
			r.held, r.values = append(r.held, page), page.Values()
		}
		n, err := r.values.ReadValues(r.cells[filled:])
		if filled += n; errors.Is(err, io.EOF) || n == 0 && err == nil {
			r.values = nil
		} else if err != nil {
			return nil, err
		}
	}
	return r.cells, nil
}

func (r *chunkReader) release(pages int) {
	for _, page := range r.held[:pages] {
		parquet.Release(page)
	}
	r.held = slices.Delete(r.held, 0, pages)
}

func (r *chunkReader) close() {
	r.release(len(r.held))
	_ = r.pages.Close() // Nothing was written.
}
