package params

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/base/safetext"
	"meterline/internal/points/attribute"
)

// conditions reads some of the form NAME=VALUE. Those of one name allow any of their values.
func conditions(given []string) (all []client.Condition, err error) {
	for _, text := range given {
		name, value, found := strings.Cut(text, "=")
		if !found {
			return nil, fmt.Errorf("where: %.64q is not a condition such as transformer=T5100", text)
		}
		if at := slices.IndexFunc(all, func(c client.Condition) bool { return c.Name == name }); at >= 0 {
			all[at].Values = append(all[at].Values, value)
		} else {
			all = append(all, client.Condition{Name: name, Values: []string{value}})
		}
	}
	return all, attribute.Where(all).Check()
}

// Attributes checks a listing of the attributes of the selection's meters, at a time if one is given. It leaves out the names.
func (s Selection) Attributes(at string, now time.Time) (q client.AttributeQuery, err error) {
	if q.Meters, err = meterList(s.Meters); err != nil {
		return q, fmt.Errorf("meter: %w", err)
	}
	if q.Where, err = conditions(s.Where); err != nil {
		return q, err
	}
	zone, err := s.Location()
	if err != nil {
		return q, err
	}
	if q.At, err = Time(at, now, zone); err != nil {
		return q, fmt.Errorf("at: %w", err)
	}
	return q, nil
}

// maxRowBytes stops a quote that is never closed from taking the rest of a file into memory.
const maxRowBytes = 1 << 20

const mostDates = 1 << 16

// AttributeFile is CSV whose header has meter, perhaps feeder and valid_from, and a name for each attribute.
type AttributeFile struct {
	File io.ReaderAt
	Size int64
	// Zone is that of dates and local times.
	Zone *time.Location
	// Whole says that it was not cut, as a request's framing shows.
	Whole bool
}

// attributeColumns has the position of each, or -1.
type attributeColumns struct {
	meter, feeder, from int
	names               []string
	values              []int
}

// Table reads the header. The errors of its rows name their lines.
func (f AttributeFile) Table() (client.AttributeTable, error) {
	rows, _ := f.open()
	header, err := rows.Read()
	if err != nil && !errors.Is(err, io.EOF) {
		return client.AttributeTable{}, err
	}
	columns, err := columnsOf(header)
	if err != nil {
		return client.AttributeTable{}, fmt.Errorf("line 1: %w", err)
	}
	return client.AttributeTable{Names: columns.names, Rows: func(yield func(client.AttributeRow, error) bool) {
		if err := f.each(&columns, func(row client.AttributeRow) bool { return yield(row, nil) }); err != nil {
			yield(client.AttributeRow{}, err)
		}
	}}, nil
}

// open returns the rows, and what may still be read for the current one.
func (f AttributeFile) open() (*csv.Reader, *io.LimitedReader) {
	room := &io.LimitedReader{R: io.NewSectionReader(f.File, 0, f.Size), N: maxRowBytes}
	text := bufio.NewReaderSize(room, 64<<10)
	if start, _ := text.Peek(3); string(start) == "\ufeff" { // a short file fails later
		_, _ = text.Discard(3)
	}
	rows := csv.NewReader(text)
	rows.ReuseRecord, rows.TrimLeadingSpace = true, true
	return rows, room
}

func columnsOf(header []string) (c attributeColumns, err error) {
	c.meter, c.feeder, c.from = -1, -1, -1
	fixed := map[string]*int{"meter": &c.meter, "feeder": &c.feeder, "valid_from": &c.from}
	for i, name := range header {
		switch name = strings.ToLower(strings.TrimSpace(name)); {
		case name == "valid_to":
			return c, errors.New("a row holds until its meter's next, so leave out valid_to; to end attributes, add a row whose cells are empty")
		case fixed[name] == nil:
			c.names, c.values = append(c.names, name), append(c.values, i)
		case *fixed[name] >= 0:
			return c, fmt.Errorf("the column %q comes twice", name)
		default:
			*fixed[name] = i
		}
	}
	if c.meter < 0 || len(c.names) == 0 {
		return c, errors.New("it must name the columns, with commas between: meter, perhaps feeder and valid_from, and one for each attribute")
	}
	return c, attribute.CheckNames(c.names)
}

func (f AttributeFile) each(c *attributeColumns, take func(client.AttributeRow) bool) error {
	rows, room := f.open()
	if _, err := rows.Read(); err != nil {
		return err
	}
	row, dates := client.AttributeRow{Values: make([]string, len(c.names))}, map[string]time.Time{"": {}}
	var longest, last, line int
	for {
		room.N = maxRowBytes
		cells, err := rows.Read()
		switch {
		case room.N == 0:
			return fmt.Errorf("the row after line %d is over %d bytes long", max(line, 1), maxRowBytes)
		case errors.Is(err, io.EOF) && last < longest && f.isUnended():
			return fmt.Errorf("line %d has no line end, and its last cell is shorter than others, so the file may be cut; if it is whole, add a line end", line)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		last = len(cells[len(cells)-1])
		line, _ = rows.FieldPos(0)
		if longest, err = max(longest, last), f.fill(&row, c, cells, dates); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if !take(row) {
			return nil
		}
	}
}

// fill remembers the dates that it has read, as a file has few.
func (f AttributeFile) fill(row *client.AttributeRow, c *attributeColumns, cells []string, dates map[string]time.Time) (err error) {
	cell := func(at int) string {
		if at < 0 {
			return ""
		}
		return safetext.FromCell(strings.TrimRight(cells[at], " "))
	}
	row.Meter, row.Feeder = cell(c.meter), cell(c.feeder)
	for i, at := range c.values {
		row.Values[i] = cell(at)
	}
	var known bool
	if row.From, known = dates[cell(c.from)]; !known {
		if row.From, err = absolute(cell(c.from), f.Zone); err != nil {
			return fmt.Errorf("valid_from: %w", err)
		}
		if len(dates) < mostDates {
			dates[cell(c.from)] = row.From
		}
	}
	return row.Check(c.names)
}

func (f AttributeFile) isUnended() bool {
	var last [1]byte
	_, err := f.File.ReadAt(last[:], f.Size-1)
	return !f.Whole && err == nil && !strings.Contains("\r\n\"", string(last[:]))
}
