package csvimport

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"meterline/internal/keys"
	"meterline/internal/safetext"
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

	feederColumn, meterColumn, channelColumn int
	// clockColumn holds the time of day if timeColumn holds only the date.
	timeColumn, clockColumn int
	values                  []valueColumn

	times       timeParser
	numbers     numberParser
	newestFirst bool
}

type valueColumn struct {
	index   int
	channel string
}

func findLayout(f *file, o *Options) (*layout, error) {
	t, err := findTable(f, o)
	if err != nil {
		return nil, err
	}
	l := &layout{table: t}
	l.nameColumns(o)
	for _, name := range o.IgnoreColumns {
		if _, err := l.take("--ignore-column", name); err != nil {
			return nil, err
		}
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
	if l.names[column] == "" {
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
	total := len(cells)
	return total > 0 && 2*len(slices.DeleteFunc(cells, fits)) <= total
}

func (l *layout) findIDs(o *Options) error {
	l.feederColumn = l.takeNamed("feeder", "feederid", "feederno", "feedernumber")
	l.meterColumn = l.takeNamed("meter", "meterid", "meterno", "meternumber")
	l.channelColumn = l.takeNamed("channel")
	for _, id := range []struct {
		flag, given string
		column      int
	}{{"--feeder", o.Feeder, l.feederColumn}, {"--meter", o.Meter, l.meterColumn}, {"--channel", o.Channel, l.channelColumn}} {
		if id.given != "" && id.column != none {
			return fmt.Errorf("both %s and %s give the %s; drop the flag, or add --ignore-column %d", id.flag, l.describe(id.column), id.flag[2:], id.column+1)
		}
	}
	if l.meterColumn == none && o.Meter == "" {
		return errors.New("the file has no meter column; say which meter it is with --meter")
	}
	return nil
}

func (l *layout) findValues(o *Options) error {
	if l.channelColumn != none {
		if value := l.takeNamed("value"); value != none {
			for _, i := range l.free() {
				if err := l.leaveOut(i, "is not part of the long form", o); err != nil {
					return err
				}
			}
			l.values = []valueColumn{{index: value}}
			return nil
		}
	}
	for _, i := range l.free() {
		cells := l.cellsOf(i)
		switch {
		case len(cells) == 0 && l.names[i] == "" && (l.header != nil || i == len(l.names)-1 && len(l.values) > 0):
			// A separator at the end of each row. Anything that turns up there later is an error.
			if i == len(l.names)-1 {
				l.names = l.names[:i]
			}
		case len(cells) > 0 && !slices.ContainsFunc(cells, isNumber) && !l.mostly(i, isQuantity):
			if err := l.leaveOut(i, "holds text", o); err != nil {
				return err
			}
		default:
			l.use(i)
			l.values = append(l.values, valueColumn{i, safetext.FromCell(l.names[i])})
		}
	}
	return l.nameChannels(o)
}

// leaveOut refuses to drop a column without which rows would replace one another.
func (l *layout) leaveOut(column int, reason string, o *Options) error {
	type key struct{ feeder, meter, channel, time string }
	seen := map[key]row{}
	for _, r := range l.sample {
		if len(r.cells) < max(l.minWidth, column+1) {
			continue
		}
		k := key{nameIn(r.cells, l.feederColumn, ""), nameIn(r.cells, l.meterColumn, ""), nameIn(r.cells, l.channelColumn, ""), l.timeText(r.cells)}
		if earlier, ok := seen[k]; ok && earlier.cells[column] != r.cells[column] {
			return fmt.Errorf("%s is all that tells lines %d and %d apart; name it meter or channel with --columns, or pass --ignore-column %d",
				l.describe(column), earlier.line, r.line, column+1)
		}
		seen[k] = r
	}
	if len(l.cellsOf(column)) > 0 {
		o.notef("%s %s, and was left out", l.describe(column), reason)
	}
	return nil
}

func (l *layout) nameChannels(o *Options) error {
	switch {
	case len(l.values) == 0:
		return errors.New("no column holds numbers")
	case len(l.values) > 1 && (o.Channel != "" || l.channelColumn != none):
		return fmt.Errorf("one channel is named for each row, but both %s and %s hold numbers; leave one out with --ignore-column",
			l.describe(l.values[0].index), l.describe(l.values[1].index))
	case o.Channel != "":
		l.values[0].channel = o.Channel
	}
	for i := range l.values {
		v := &l.values[i]
		if v.channel == "" && l.channelColumn == none {
			if l.header != nil && len(l.values) > 1 {
				return fmt.Errorf("%s holds numbers but has no name; pass --ignore-column %d, or name every column with --columns", l.describe(v.index), v.index+1)
			}
			if v.channel = "value"; len(l.values) > 1 {
				v.channel += strconv.Itoa(i + 1)
			}
			o.notef("%s has no name, so its channel is %q (--channel or --columns gives another)", l.describe(v.index), v.channel)
		}
		if err := checkName("channel", v.channel, keys.MaxChannelLength); err != nil {
			return err
		}
		if slices.ContainsFunc(l.values[:i], func(other valueColumn) bool { return other.channel == v.channel }) {
			return fmt.Errorf("two columns are named %q; name every column with --columns, or pass --ignore-column %d", v.channel, v.index+1)
		}
	}
	return nil
}

// findDecimalMark looks for a number that can be read in only one way, unless
// the head has no number that could be read in two.
func (l *layout) findDecimalMark(f *file, o *Options) {
	l.numbers = numberParser{mark: o.Decimal, pointIsLikely: l.separator != ';', keepsNaN: l.channelColumn != none}
	inDoubt := false
	lastSampled := l.sample[len(l.sample)-1].line
	f.lookAhead(l.separator, func(r row) bool {
		for _, v := range l.values {
			if l.numbers.mark == 0 && r.line >= l.firstLine && v.index < len(r.cells) && isNumber(r.cells[v.index]) {
				cell := r.cells[v.index]
				l.numbers.mark = provenMark(cell)
				inDoubt = inDoubt || strings.Contains(cell, ",") || l.separator == ';' && strings.Contains(cell, ".")
			}
		}
		return l.numbers.mark == 0 && (inDoubt || r.line < lastSampled)
	})
}
