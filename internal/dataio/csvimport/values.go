package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"meterline/internal/base/safetext"
	"meterline/internal/points/keys"
)

type valueColumn struct {
	index int
	// channel goes in front of what the row's channel columns say.
	channel string
	// slot is the time of day or the period's number, if a row is a whole day.
	slot string
}

func (l *layout) findValues(o *Options) error {
	for _, i := range l.free() {
		side, aside := l.sideOf(i)
		if !aside && o.ValueColumns != nil && l.numbersSeries(i) {
			side.role, side.byMeter, aside = qualifier, true, true
		}
		switch empty := len(l.cellsOf(i)) == 0; {
		case aside:
			if err := l.leaveOut(side, o); err != nil {
				return err
			}
		case o.ValueColumns != nil:
		case empty && l.names[i] == "" && (l.header != nil || i == len(l.names)-1 && len(l.values) > 0):
			// A separator at the end of each row, or a gap. Anything that turns up there later is an error.
			if l.sides = append(l.sides, side); i == len(l.names)-1 {
				l.names = l.names[:i]
			}
		case l.countsRows(i):
			o.notef("%s numbers the rows, and was left out", l.describe(i))
			l.sides = append(l.sides, sideColumn{index: i, role: rowNumber})
		case empty && l.isLongForm() && plainName(l.names[i]) != "value":
			l.sides = append(l.sides, side)
		default:
			l.use(i)
			l.values = append(l.values, valueColumn{index: i})
		}
	}
	for _, v := range l.values {
		if o.ValueColumns == nil {
			if err := l.checkIsReading(v.index); err != nil {
				return err
			}
		}
	}
	if err := l.findSlots(o); err != nil {
		return err
	}
	if o.Period != 0 && !l.slotted && l.clockColumn == none {
		return errors.New("--period is given, but no column is known to number the periods; pass --time-column DATE,NUMBER")
	}
	return l.nameChannels(o)
}

// isLongForm reports whether rows name their channels in full, beside a column called value.
func (l *layout) isLongForm() bool {
	return l.namedByRow && slices.ContainsFunc(l.names, func(name string) bool { return plainName(name) == "value" })
}

func (l *layout) nameChannels(o *Options) error {
	several := len(l.values) > 1 && !l.slotted
	switch {
	case len(l.values) == 0:
		return errors.New("no column holds numbers")
	case several && (o.Channel != "" || l.namedByRow):
		return fmt.Errorf("one channel is named for each row, but both %s and %s hold numbers; choose with --value-column",
			l.describe(l.values[0].index), l.describe(l.values[1].index))
	}
	for i := range l.values {
		v := &l.values[i]
		name := safetext.FromCell(l.names[v.index])
		if l.slotted || blankName.MatchString(name) || l.namedByRow || !several && l.qualifiesChannels() && plainName(name) == "value" {
			name = ""
		}
		if v.channel = cmp.Or(o.Channel, name); v.channel == "" && (several || !l.qualifiesChannels()) {
			if l.header != nil && several {
				return fmt.Errorf("%s holds numbers but has no name; pass --ignore-column %s, or name every column with --columns", l.describe(v.index), l.flagFor(v.index))
			}
			if v.channel = "value"; several {
				v.channel += strconv.Itoa(i + 1)
			}
			if several || i == 0 {
				o.notef("%s names no channel, so it is %q (--channel or --columns gives another)", l.describe(v.index), v.channel)
			}
		}
		if err := checkName("channel", v.channel, keys.MaxChannelLength); err != nil {
			return err
		}
		if several && slices.ContainsFunc(l.values[:i], func(other valueColumn) bool { return other.channel == v.channel }) {
			return fmt.Errorf("two columns are named %q; name every column with --columns, or pass --ignore-column %s", v.channel, l.flagFor(v.index))
		}
	}
	return nil
}

// qualifiesChannels reports whether anything but the values' own names goes into the channels.
func (l *layout) qualifiesChannels() bool { return l.channelColumns != nil || l.channelEnd != "" }

// channelText is what a row says of its channel.
func (l *layout) channelText(cells []string) (channel string) {
	for _, column := range l.channelColumns {
		channel = joinChannel(channel, nameIn(cells, column, ""))
	}
	return joinChannel(channel, l.channelEnd)
}

func joinChannel(a, b string) string {
	if a == "" {
		return b
	}
	if b == "" {
		return a
	}
	return a + "." + b
}

// findDecimalMark looks for a number that can be read in only one way, unless
// the head has no number that could be read in two.
func (l *layout) findDecimalMark(f source, o *Options) {
	l.numbers = numberParser{mark: o.Decimal, given: o.Decimal != 0, pointIsMark: l.separator == ',' || f.writer().isTable, keepsNaN: l.namedByRow && !l.slotted}
	written := slices.DeleteFunc(slices.Clone(l.values), func(v valueColumn) bool { return l.isStoredNumber(v.index) })
	if len(written) == 0 {
		return
	}
	inDoubt := false
	lastSampled := l.sample[len(l.sample)-1].line
	f.lookAhead(l.separator, func(r row) bool {
		for _, v := range written {
			if l.numbers.mark == 0 && r.line >= l.firstLine && v.index < len(r.cells) && isNumber(r.cells[v.index]) {
				cell := r.cells[v.index]
				l.numbers.mark = provenMark(cell)
				inDoubt = inDoubt || strings.Contains(cell, ",") || !l.numbers.pointIsMark && strings.Contains(cell, ".")
			}
		}
		return l.numbers.mark == 0 && (inDoubt || r.line < lastSampled)
	})
}
