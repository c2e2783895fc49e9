package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"meterline/internal/points/keys"
)

// none stands for a column or row that the file does not have.
const none = -1

// role is what a column gives to a point.
type role int

const (
	leftOut role = iota
	holdsTime
	holdsName
	holdsValue
)

// layout is what each column of a table means.
type layout struct {
	table
	// names has one entry for each column, empty if it has no name.
	names []string
	// taken marks the columns that have a role or are ignored.
	taken []bool
	// minWidth is the fewest cells that a row may have.
	minWidth int
	// roles has one entry for each name, once all are known.
	roles []role

	feederColumn, meterColumn int
	feeder, meter             string
	// channelColumns name a row's channel, in full if namedByRow, and else after a value column's name.
	channelColumns []int
	namedByRow     bool
	// channelEnd is what folders add to that.
	channelEnd string
	// clockColumn holds the time of day or the period's number if timeColumn holds only the date.
	// suffixColumn holds AM or PM, or the offset.
	timeColumn, clockColumn, suffixColumn int
	values                                []valueColumn
	// slotted means that a row is a day, and each value column a part of it.
	slotted bool
	sides   []sideColumn

	times   timeReader
	numbers numberParser
	// copies are other columns of times, which must go on agreeing with a time that has no zone.
	copies []int
	// local means that the times may be those of a clock on the wall.
	local bool
	// widths looks through the file when it is first called.
	widths func() widths
}

func findLayout(f source, o *Options) (*layout, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	t, err := f.findTable(o)
	if err != nil {
		return nil, err
	}
	l := &layout{table: t}
	if err := l.nameColumns(o); err != nil {
		return nil, err
	}
	folders, err := l.takeFolders(o)
	if err != nil {
		return nil, err
	}
	l.feeder, l.meter = o.Feeder, o.Meter
	if err := l.takeGiven(o); err != nil {
		return nil, err
	}
	if err := l.findIDs(o); err != nil {
		return nil, err
	}
	if err := l.findTimes(f, o); err != nil {
		return nil, err
	}
	if l.separator == ' ' && l.header != nil && o.ColumnNames == nil {
		if err := l.checkTimeNames(); err != nil {
			return nil, err
		}
	}
	if err := l.findValues(o); err != nil {
		return nil, err
	}
	for _, folder := range folders {
		if err := l.leaveOutFolder(folder, o); err != nil {
			return nil, err
		}
	}
	l.findDecimalMark(f, o)
	// Between spaces a blank cell is no cell, and the one to its right would take its place.
	if l.separator == ' ' {
		l.minWidth = max(l.minWidth, (&row{cells: l.names}).width())
		if l.header == nil {
			l.minWidth = max(l.minWidth, l.sample[0].width())
		}
	}
	l.roles, l.widths = l.findRoles(), sync.OnceValue(func() widths { return l.findWidths(l) })
	return l, nil
}

func (l *layout) findRoles() []role {
	roles := make([]role, len(l.names))
	give := func(r role, columns ...int) {
		for _, column := range columns {
			if column != none {
				roles[column] = r
			}
		}
	}
	give(holdsTime, l.timeColumn, l.clockColumn, l.suffixColumn)
	give(holdsName, l.feederColumn, l.meterColumn)
	give(holdsName, l.channelColumns...)
	for _, v := range l.values {
		give(holdsValue, v.index)
	}
	return roles
}

func (l *layout) nameColumns(o *Options) error {
	first := l.sample[0].cells
	switch {
	case o.ColumnNames != nil:
		l.names = slices.Clone(o.ColumnNames)
	case l.header != nil:
		l.names = slices.Clone(l.header[:(&row{cells: l.header}).width()])
		if l.separator == ' ' {
			if err := l.checkNameCount(); err != nil {
				return err
			}
		}
		// A column that ends the rows but has no name, such as a time index.
		for len(l.names) < min(len(l.header), len(first)) {
			l.names = append(l.names, "")
		}
	case len(first) == 5 && looksLikeTime(first[3]) && !isNumber(first[2]) && o.Meter == "":
		l.names = []string{"feeder", "meter", "channel", "time", "value"}
	default:
		l.names = make([]string, len(first))
	}
	l.taken = make([]bool, len(l.names))
	return nil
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

// columnsCalled returns the columns that a flag's text could mean. Only @3 is never a name.
func (l *layout) columnsCalled(text string) (columns []int) {
	digits, byPlace := strings.CutPrefix(text, "@")
	number, err := strconv.Atoi(digits)
	isPlace := err == nil && number >= 1 && number <= len(l.names)
	if isPlace && byPlace {
		return []int{number - 1}
	}
	for i, name := range l.names {
		if name == text || strings.EqualFold(name, text) && !slices.Contains(l.names, text) || isPlace && i == number-1 {
			columns = append(columns, i)
		}
	}
	return columns
}

// flagFor returns what a flag must say to mean this column and no other.
func (l *layout) flagFor(column int) string {
	number := strconv.Itoa(column + 1)
	for _, text := range []string{number, l.names[min(column, len(l.names)-1)]} {
		if slices.Equal(l.columnsCalled(text), []int{column}) && text != "" && plainName(text) == strings.ToLower(text) {
			return text
		}
	}
	return "@" + number
}

// take claims the column that a flag gives by name or by number.
func (l *layout) take(flag, name string) (int, error) {
	columns := l.columnsCalled(name)
	switch {
	case len(columns) == 0:
		return none, fmt.Errorf("%s: there is no column %q; the columns are %.40q", flag, name, l.names)
	case len(columns) > 1:
		return none, fmt.Errorf("%s: by name or by number, %q could be either of two columns; write %s for %s, or %s for %s",
			flag, name, l.flagFor(columns[0]), l.describe(columns[0]), l.flagFor(columns[1]), l.describe(columns[1]))
	case l.taken[columns[0]]:
		return none, fmt.Errorf("%s: %s has another use already", flag, l.describe(columns[0]))
	}
	l.use(columns[0])
	return columns[0], nil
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

// nearlyAll is for a sign that calls for a question, which a few odd rows must not silence.
func (l *layout) nearlyAll(column int, fits func(string) bool) bool {
	cells := l.cellsOf(column)
	fit := len(slices.DeleteFunc(slices.Clone(cells), func(cell string) bool { return !fits(cell) }))
	return fit > 0 && 3*fit >= 2*len(cells)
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
	ignored := takeAll("--ignore-column", o.IgnoreColumns...)
	l.feederColumn = append(takeAll("--feeder-column", o.FeederColumn), none)[0]
	l.meterColumn = append(takeAll("--meter-column", o.MeterColumn), none)[0]
	l.channelColumns = takeAll("--channel-column", o.ChannelColumns...)
	times := append(takeAll("--time-column", o.TimeColumns...), none, none)
	l.timeColumn, l.clockColumn, l.suffixColumn = times[0], times[1], none
	for _, column := range takeAll("--value-column", o.ValueColumns...) {
		l.values = append(l.values, valueColumn{index: column})
	}
	if err != nil {
		return err
	}
	return l.setAside(o, ignored)
}

// sourceOf returns the names that a row gives, or that flags give in their place.
func (l *layout) sourceOf(cells []string) (s keys.Series) {
	s.Feeder, s.Meter, s.Channel = l.namesOf(cells)
	return s
}

func (l *layout) namesOf(cells []string) (feeder, meter, channel string) {
	return nameIn(cells, l.feederColumn, l.feeder), nameIn(cells, l.meterColumn, l.meter), l.channelText(cells)
}

var (
	feederNames = []string{"feeder", "feederid", "feederno", "feedernumber"}
	meterNames  = []string{"meter", "meterid", "meterno", "meternumber"}
)

// findID sets a column that no flag has, and asks if another of such a name gives other ids.
func (l *layout) findID(column *int, what string, names []string) error {
	if *column != none {
		return nil
	}
	*column = l.takeNamed(names...)
	for _, other := range l.free() {
		if slices.Contains(names, plainName(l.names[other])) && len(l.cellsOf(other)) > 0 && !slices.Equal(l.cellsOf(other), l.cellsOf(*column)) {
			return fmt.Errorf("both %s and %s could give the %s; choose with --%[3]s-column, and pass --ignore-column for the other", l.describe(*column), l.describe(other), what)
		}
	}
	return nil
}

func (l *layout) findIDs(o *Options) error {
	if err := cmp.Or(l.findID(&l.feederColumn, "feeder", feederNames), l.findID(&l.meterColumn, "meter", meterNames)); err != nil {
		return err
	}
	channelColumn := l.takeNamed("channel")
	if channelColumn != none {
		l.namedByRow, l.channelColumns = true, slices.Insert(l.channelColumns, 0, channelColumn)
	}
	for _, id := range []struct {
		flag, given string
		column      int
	}{{"--feeder", o.Feeder, l.feederColumn}, {"--meter", o.Meter, l.meterColumn}, {"--channel", o.Channel, channelColumn}} {
		if id.given != "" && id.column != none {
			return fmt.Errorf("both %s and %s give the %s; drop the flag, or add --ignore-column %s", id.flag, l.describe(id.column), id.flag[2:], l.flagFor(id.column))
		}
	}
	if l.meterColumn == none && o.Meter == "" {
		return errors.New("the file has no meter column; name one with --meter-column, or say which meter it is with --meter")
	}
	return nil
}
