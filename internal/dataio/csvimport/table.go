package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// table is where the readings are in a file: below any titles and the header.
type table struct {
	separator rune
	// header is nil if there is none.
	header                []string
	headerLine, firstLine int
	// titles is the rows above the table that were left out.
	titles [][]string
	// sample is the data rows in the file's head.
	sample []row
	// stored has an entry for each column of Parquet.
	stored []storedColumn
	// findWidths is for text, whose rows can differ in that.
	findWidths func(*layout) widths
}

var endsInSignedNumber = regexp.MustCompile(`:\d\d +[-+]1?\d$`)

func (f *file) findTable(o *Options) (table, error) {
	if o.HeaderLine == 0 && o.Separator == 0 { // whatever the names look like
		if f.hasExportHeader {
			o.HeaderLine, o.Separator = 1, ','
		} else if f.isTable {
			o.HeaderLine, o.Separator = 1, ' '
		}
	}
	t, rows := chooseSeparator(f, o)
	start := firstDataRow(rows, o)
	for _, r := range rows[:start] {
		if err := markIn(r.cells); err != nil {
			return table{}, fmt.Errorf("line %d: %w", r.line, err)
		}
	}
	if start == len(rows) {
		return t, errors.New("no row holds a time and a number; is it a table of readings, and are --separator and --time-format right?")
	}
	t.sample, t.firstLine = rows[start:], rows[start].line
	above := rows[:start]
	header, err := t.chooseHeader(above, o)
	if err != nil {
		return t, err
	}
	badFirstRow := header != none && o.HeaderLine == 0 && t.mayBeReadings(above[header])
	if badFirstRow && o.ColumnNames == nil {
		return t, fmt.Errorf("line %d could be the header, or readings with a bad time; pass --header-line %[1]d if it is the header, and else mend it", above[header].line)
	}
	for i, r := range above {
		switch {
		case i == header && !badFirstRow:
			t.header, t.headerLine = r.cells, r.line
		case i == header || header != none && i > header && slices.ContainsFunc(r.cells, isNumber):
			// A first row with a bad time is an error to report, not a title to drop.
			t.firstLine = min(t.firstLine, r.line)
		case !strings.HasPrefix(r.cells[0], "sep="):
			t.titles = append(t.titles, r.cells)
			o.notef("line %d is above the table, and was left out", r.line)
		}
	}
	if at := slices.IndexFunc(t.sample[0].cells, endsInSignedNumber.MatchString); at >= 0 && t.separator == ',' && o.Separator == 0 && len(t.header) < 2 {
		return t, fmt.Errorf("line %d: %.40q could end in an offset, or in a value with a decimal comma; pass --separator , or --separator space", t.sample[0].line, t.sample[0].cells[at])
	}
	t.findWidths = func(l *layout) widths { return l.surveyWidths(f) }
	t.dropStrayRows()
	return t, nil
}

// dropStrayRows takes repeated headers and totals out of the sample.
func (t *table) dropStrayRows() {
	t.keepInSample(func(r row) bool {
		return !t.repeatsTop(r) && (!slices.ContainsFunc(r.cells, isTotal) || slices.ContainsFunc(r.cells, looksLikeTime))
	})
}

// keepInSample drops rows that will give no readings, so that they have no say in what a column holds. Some row always stays.
func (t *table) keepInSample(keep func(row) bool) {
	if slices.ContainsFunc(t.sample, keep) {
		t.sample = slices.DeleteFunc(t.sample, func(r row) bool { return !keep(r) })
	}
}

// repeatsTop matches the header or a title, which come again in files that are joined end to end.
func (t *table) repeatsTop(r row) bool {
	return r.repeats(t.header) || slices.ContainsFunc(t.titles, r.repeats)
}

func (r row) repeats(cells []string) bool {
	return cells != nil && slices.EqualFunc(r.cells, cells, func(a, b string) bool { return strings.TrimPrefix(a, "\ufeff") == b })
}

// mayBeReadings reports whether a row has a value where the rows below do, and nothing that only a header would.
func (t *table) mayBeReadings(r row) bool {
	if slices.ContainsFunc(r.cells, mentionsTime) || strings.Contains(strings.Join(r.cells, ","), ",1,2,3,4,") {
		return false
	}
	below := t.sample[0].cells
	for i, cell := range r.cells[:min(len(r.cells), len(below))] {
		if (isNumber(cell) || cell != "" && cell != "-" && isMissing(cell)) && (isNumber(below[i]) || isMissing(below[i])) {
			return true
		}
	}
	return false
}

// sharesName reports whether a row with no time has a time's name, or one of the header's.
func (t *table) sharesName(r row) bool {
	return len(r.cells) > 1 && !slices.ContainsFunc(r.cells, looksLikeTime) && slices.ContainsFunc(r.cells, func(cell string) bool {
		return isTimeName(cell) || isWord(cell) && !isTotal(cell) && slices.ContainsFunc(t.header, func(name string) bool { return plainName(name) == plainName(cell) })
	})
}

// resemblesTop reports whether a row with no time begins as a title does or, like the header, with no name.
func (t *table) resemblesTop(r row) bool {
	if len(r.cells) == 0 || slices.ContainsFunc(r.cells, looksLikeTime) {
		return false
	}
	if r.cells[0] == "" {
		return t.header != nil && t.header[0] == "" && !slices.ContainsFunc(r.cells, isNumber)
	}
	words := wordsOf(r.cells[0])
	return len(words) > 0 && slices.ContainsFunc(t.titles, func(title []string) bool { return slices.Index(wordsOf(title[0]), words[0]) == 0 })
}

// mayBeHeader matches a row of different words, such as the header or the units of a table in another language.
func mayBeHeader(r row) bool {
	cells := r.cells[:r.width()]
	return (len(cells) > 2 || len(cells) == 2 && (isUnitsRow(cells) || slices.ContainsFunc(cells, mentionsTime))) &&
		!slices.ContainsFunc(cells[1:], func(cell string) bool { return !isWord(cell) }) && !slices.ContainsFunc(cells, looksLikeTime) &&
		len(slices.Compact(slices.Sorted(slices.Values(cells)))) == len(cells)
}

func isWord(cell string) bool {
	return !isMissing(cell) && !isNumber(cell) && strings.ContainsFunc(cell, unicode.IsLetter)
}

// chooseSeparator takes the one that gives the most rows of readings. Commas
// and spaces come last, as they also occur inside numbers and times.
func chooseSeparator(f *file, o *Options) (t table, rows []row) {
	candidates := []rune{'\t', ';', '|', ',', ' '}
	if o.Separator != 0 {
		candidates = []rune{o.Separator}
	}
	best := -1
	for _, separator := range candidates {
		sample, score := f.sample(separator), 0
		for _, r := range sample {
			switch {
			case len(r.cells) < 2:
			case slices.ContainsFunc(r.cells, looksLikeTime):
				score += 2
			case slices.ContainsFunc(r.cells, isNumber):
				score++
			}
		}
		// One that only cuts the date off a time that cannot be read would hide that cause.
		if best > 0 && !slices.ContainsFunc(sample, func(r row) bool { return slices.ContainsFunc(r.cells, isNumber) }) {
			continue
		}
		// A few titles or totals that split better must not outvote the order above.
		if score > best+best/2 || score > best && !holdReadings(rows) && holdReadings(sample) {
			t.separator, rows, best = separator, sample, score
		}
	}
	return t, rows
}

func holdReadings(rows []row) bool { return slices.ContainsFunc(rows, holdsReading) }

// holdsReading reports whether a row has a time and, besides, a number.
func holdsReading(r row) bool {
	at := slices.IndexFunc(r.cells, looksLikeTime)
	return at >= 0 && (slices.ContainsFunc(r.cells[:at], isNumber) || slices.ContainsFunc(r.cells[at+1:], isNumber))
}

// firstDataRow returns len(rows) if there is none.
func firstDataRow(rows []row, o *Options) int {
	if o.HeaderLine > 0 {
		if start := slices.IndexFunc(rows, func(r row) bool { return r.line > o.HeaderLine && slices.ContainsFunc(r.cells, hasDigit) }); start >= 0 {
			return start
		}
		return len(rows)
	}
	// The anchor is the column that most often holds a time or, failing that, a number.
	for _, fits := range []func(string) bool{looksLikeTime, isNumber} {
		var votes []int
		for _, r := range rows {
			for i, cell := range r.cells {
				if i == len(votes) {
					votes = append(votes, 0)
				}
				if len(r.cells) > 1 && fits(cell) {
					votes[i]++
				}
			}
		}
		if len(votes) == 0 || slices.Max(votes) == 0 || slices.Max(votes) < len(rows)/8 {
			continue
		}
		anchor := slices.Index(votes, slices.Max(votes))
		// Below the header, a cell such as "time" is only a channel's name.
		header := slices.IndexFunc(rows, func(r row) bool { return anchor < len(r.cells) && isTimeName(r.cells[anchor]) })
		anchored := func(r row) bool {
			return anchor < len(r.cells) && fits(r.cells[anchor]) && (!namesTime(r) || header >= 0 && r.line > rows[header].line && len(r.cells) == len(rows[header].cells))
		}
		start := slices.IndexFunc(rows, func(r row) bool { return anchored(r) && holdsReading(r) })
		if start < 0 {
			start = slices.IndexFunc(rows, anchored)
		}
		for start > 0 && anchored(rows[start-1]) {
			start--
		}
		if start >= 0 {
			return start
		}
	}
	return len(rows)
}

// chooseHeader returns a position in above, or none.
func (t *table) chooseHeader(above []row, o *Options) (int, error) {
	if o.HeaderLine > 0 {
		i := slices.IndexFunc(above, func(r row) bool { return r.line == o.HeaderLine })
		if i < 0 {
			return none, fmt.Errorf("--header-line: line %d is empty", o.HeaderLine)
		}
		return i, nil
	}
	var candidates, sure []int
	for i, r := range above {
		if named := slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" }); r.width() < 2 && len(r.cells) != len(t.sample[0].cells) ||
			len(named) < t.sample[0].width()-1 || strings.HasPrefix(r.cells[0], "sep=") || isUnitsRow(named) {
			continue
		}
		if namesTime(r) {
			sure = append(sure, i)
		}
		if r.width() >= 2 {
			candidates = append(candidates, i)
		}
	}
	if len(sure) > 0 {
		candidates = sure
	}
	switch n := len(candidates); {
	case n == 0 && len(above) > 0 && namesTime(above[len(above)-1]) && above[len(above)-1].width() > 1:
		return len(above) - 1, nil // too short for the rows, which will be reported
	case n == 0:
		return none, nil
	case n == 1 || o.ColumnNames != nil:
		return candidates[n-1], nil
	default:
		return none, fmt.Errorf("lines %d and %d could each be the header; choose with --header-line",
			above[candidates[n-2]].line, above[candidates[n-1]].line)
	}
}

func namesTime(r row) bool { return slices.ContainsFunc(r.cells, isTimeName) }

func isUnitsRow(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell != "" && cell[0] != '(' && cell[0] != '[' })
}

func hasDigit(cell string) bool { return strings.ContainsAny(cell, "0123456789") }
