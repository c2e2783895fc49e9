package csvimport

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"meterline/internal/keys"
)

// none stands for a column or row that the file does not have.
const none = -1

// layout is what each column of a table means.
type layout struct {
	table
	// names has one entry for each column, empty if it has no name.
	names []string
	// taken marks the columns that have a role or are ignored.
	taken []bool
	// minWidth is the fewest cells that a row may have.
	minWidth int

	feederColumn, meterColumn int
	feeder, meter             string
	// channelColumns name a row's channel, in full if namedByRow, and else after a value column's name.
	channelColumns []int
	namedByRow     bool
	// clockColumn holds the time of day or the period's number if timeColumn holds only the date.
	// suffixColumn holds AM or PM, or the offset.
	timeColumn, clockColumn, suffixColumn int
	values                                []valueColumn
	// slotted means that a row is a day, and each value column a part of it.
	slotted bool
	sides   []sideColumn

	times   timeReader
	numbers numberParser
	order   order
}

func findLayout(f *file, o *Options) (*layout, error) {
	t, err := findTable(f, o)
	if err != nil {
		return nil, err
	}
	l := &layout{table: t, feeder: o.Feeder, meter: o.Meter}
	l.nameColumns(o)
	if err := l.takeGiven(o); err != nil {
		return nil, err
	}
	if err := l.findIDs(o); err != nil {
		return nil, err
	}
	if err := l.findTimes(f, o); err != nil {
		return nil, err
	}
	if err := l.findValues(o); err != nil {
		return nil, err
	}
	l.findDecimalMark(f, o)
	return l, nil
}

func (l *layout) nameColumns(o *Options) {
	first := l.sample[0].cells
	switch {
	case o.ColumnNames != nil:
		l.names = slices.Clone(o.ColumnNames)
	case l.header != nil:
		l.names = slices.Clone(l.header[:row{cells: l.header}.width()])
		// A column that ends the rows but has no name, such as a time index.
		for len(l.names) < min(len(l.header), len(first)) {
			l.names = append(l.names, "")
		}
		// Spaces cut one column, headed "time", into a date and a time of day.
		if clock := slices.IndexFunc(first, isClock); l.separator == ' ' && clock > 0 && len(l.names) == l.sample[0].width()-1 {
			l.names = slices.Insert(l.names, clock, "")
		}
	case len(first) == 5 && looksLikeTime(first[3]) && !isNumber(first[2]) && o.Meter == "":
		l.names = []string{"feeder", "meter", "channel", "time", "value"}
	default:
		l.names = make([]string, len(first))
	}
	l.taken = make([]bool, len(l.names))
}

// plainName drops case, spaces and punctuation.
func plainName(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// take claims the column that a flag gives by name or by number.
func (l *layout) take(flag, name string) (int, error) {
	i := slices.Index(l.names, name)
	if i < 0 {
		i = slices.IndexFunc(l.names, func(n string) bool { return strings.EqualFold(n, name) })
	}
	if number, err := strconv.Atoi(name); i < 0 && err == nil && number >= 1 && number <= len(l.names) {
		i = number - 1
	}
	if i < 0 {
		return none, fmt.Errorf("%s: there is no column %q; the columns are %.40q", flag, name, l.names)
	}
	if l.taken[i] && flag != "--time-column" {
		return none, fmt.Errorf("%s: %s is named twice", flag, l.describe(i))
	}
	l.use(i)
	return i, nil
}

// takeNamed claims the first free column with one of the given plain names.
func (l *layout) takeNamed(names ...string) int {
	for _, i := range l.free() {
		if slices.Contains(names, plainName(l.names[i])) {
			l.use(i)
			return i
		}
	}
	return none
}

func (l *layout) use(column int) {
	l.taken[column] = true
	l.minWidth = max(l.minWidth, column+1)
}

func (l *layout) free() []int {
	var free []int
	for i, taken := range l.taken {
		if !taken {
			free = append(free, i)
		}
	}
	return free
}

func (l *layout) describe(column int) string {
	if column >= len(l.names) || l.names[column] == "" {
		return fmt.Sprintf("column %d", column+1)
	}
	return fmt.Sprintf("column %.40q", l.names[column])
}

// cellsOf returns what a column holds in the sample, but for empty cells.
func (l *layout) cellsOf(column int) []string {
	var cells []string
	for _, r := range l.sample {
		if column < len(r.cells) && !isMissing(r.cells[column]) {
			cells = append(cells, r.cells[column])
		}
	}
	return cells
}

// mostly reports whether at least half of a column's cells fit.
func (l *layout) mostly(column int, fits func(string) bool) bool {
	cells := l.cellsOf(column)
	fit := 0
	for i, cell := range cells {
		if fits(cell) {
			fit++
		}
		if 2*fit >= len(cells) || 2*(i+1-fit) > len(cells) {
			break
		}
	}
	return fit > 0 && 2*fit >= len(cells)
}

// takeGiven claims the columns that flags name, before any is guessed at.
func (l *layout) takeGiven(o *Options) (err error) {
	takeAll := func(flag string, names ...string) (columns []int) {
		for _, name := range names {
			if name != "" && err == nil {
				var column int
				column, err = l.take(flag, name)
				columns = append(columns, column)
			}
		}
		return columns
	}
	takeAll("--ignore-column", o.IgnoreColumns...)
	l.feederColumn = append(takeAll("--feeder-column", o.FeederColumn), none)[0]
	l.meterColumn = append(takeAll("--meter-column", o.MeterColumn), none)[0]
	l.channelColumns = takeAll("--channel-column", o.ChannelColumns...)
	for _, column := range takeAll("--value-column", o.ValueColumns...) {
		l.values = append(l.values, valueColumn{index: column})
	}
	return err
}

// sourceOf returns the names that a row gives, or that flags give in their place.
func (l *layout) sourceOf(cells []string) keys.Series {
	return keys.Series{
		Feeder:  nameIn(cells, l.feederColumn, l.feeder),
		Meter:   nameIn(cells, l.meterColumn, l.meter),
		Channel: l.channelText(cells),
	}
}

func (l *layout) findIDs(o *Options) error {
	if l.feederColumn == none {
		l.feederColumn = l.takeNamed("feeder", "feederid", "feederno", "feedernumber")
	}
	if l.meterColumn == none {
		l.meterColumn = l.takeNamed("meter", "meterid", "meterno", "meternumber")
	}
	channelColumn := l.takeNamed("channel")
	if l.namedByRow = channelColumn != none; l.namedByRow {
		l.channelColumns = slices.Insert(l.channelColumns, 0, channelColumn)
	}
	for _, id := range []struct {
		flag, given string
		column      int
	}{{"--feeder", o.Feeder, l.feederColumn}, {"--meter", o.Meter, l.meterColumn}, {"--channel", o.Channel, channelColumn}} {
		if id.given != "" && id.column != none {
			return fmt.Errorf("both %s and %s give the %s; drop the flag, or add --ignore-column %d", id.flag, l.describe(id.column), id.flag[2:], id.column+1)
		}
	}
	if l.meterColumn == none && o.Meter == "" {
		return errors.New("the file has no meter column; name one with --meter-column, or say which meter it is with --meter")
	}
	return nil
}
