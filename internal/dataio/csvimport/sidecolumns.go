package csvimport

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meterline/internal/points/keys"
)

// These match a column's plain name.
var (
	// Whole numbers under these names say whose or which a reading is. Short ones do under kindName.
	idName = regexp.MustCompile(`^(id|index|row|no|nr|meter|feeder|serial|mpan|mprn|nmi|ean|customer|account|zählpunkt|(meter|feeder|serial|customer|account|site|device|sensor|household|row|record|reading|zähler|zaehler)(id|no|nr|num|number|nummer|serial|serialnumber))$`)
	// These could also head a channel of whole watts.
	ownerName = regexp.MustCompile(`^(line|site|device|sensor|household|zähler|zaehler)$`)
	partName  = regexp.MustCompile(`^((settlement|trading|time)?(period|interval|slot)(no|nr|num|number|id|index)?|sp|he|hh|halfhour|quarter|quarterhour|hour|hourending|hr|stunde|minute|second|hhmm|clock|timeofday|uhrzeit)$`)
	kindName  = regexp.MustCompile(`^((register|reg|obis|phase|tariff|tarif|channel|kanal)(id|no|nr|num|number|code|name|type)|(reading|value|energy)?type|register|reg|obis|phase|tariff|tarif|kanal|direction|kind|flow)$`)
	// Text under these names says which series a row belongs to.
	seriesName = regexp.MustCompile(`^((entity|sensor|statistic|series|metric|measurement|measurand|field|variable|parameter|quantity|signal|topic|tag|item|datapoint|circuit)(id|name|key|type)?|friendlyname)$`)

	qualityName = regexp.MustCompile(`quality|qualität|estimated$|^(is)?valid(ity)?$`)
	// Under this name, any number but 0 and 1 is an estimated reading.
	estimatedName = regexp.MustCompile(`estimated$`)
	statusName    = regexp.MustCompile(`status|flags?$`)
	unitName      = regexp.MustCompile(`^unit|units?$|^uom$|einheit`)
	scaleName     = regexp.MustCompile(`multiplier$|^(scale|scaler|scaling)(factor)?$|^(mult|multiplikator|factor|faktor|wandlerfaktor|meterconstant|(ct|vt|pt)(ratio|factor))$`)
)

// bearsOnReadings reports whether a column of this name would say whose, which, when or how large they are.
func bearsOnReadings(name string) bool {
	plain := plainName(name)
	return IsMeterName(name) || IsFeederName(name) || plain == "channel" || isTimeName(name) ||
		slices.ContainsFunc([]*regexp.Regexp{partName, kindName, seriesName, qualityName, unitName, scaleName}, func(known *regexp.Regexp) bool { return known.MatchString(plain) })
}

// These match a name as it is written.
var (
	clockInName  = regexp.MustCompile(`(^|[^\d-])\d{1,2}[AaBb]?[:h]\d\d($|[^\d.]|\.\d$)`)
	numberedName = regexp.MustCompile(`^(\D*)(\d{1,4})(\D*)$`)
	// blankName is what pandas and R call a column that had none.
	blankName = regexp.MustCompile(`^(|#|Unnamed: ?\d+(\.\d+)?|\.\.\.\d+)$`)
)

// These match cells.
var (
	wholeText   = regexp.MustCompile(`^\d+([.,]0)?$`)
	unitText    = regexp.MustCompile(`(?i)^[kmg]?(w|wh|va|vah|var|varh)$`)
	flowText    = regexp.MustCompile(`(?i)^(import|export|in|out|consumption|generation|delivered|received|bezug|einspeisung|[ar][-+]|[-+][ar])$`)
	goodQuality = regexp.MustCompile(`(?i)^(ok|good|valid|actual|a|measured|real|normal)$`)
	badQuality  = regexp.MustCompile(`(?i)invalid|bad|estimat|substitut|missing|error|fault|suspect|^e$`)
)

// sideRole is what a column that is left out was taken for.
type sideRole int

const (
	remark sideRole = iota
	// A qualifier bears on what the values mean, so it must say the same for all of a channel or,
	// if meters may differ in it, for all of a series.
	qualifier
	multiplier
	rowNumber
	saysTimesAreUTC
)

// sideColumn is left out, but each of its cells must be what it was taken for.
type sideColumn struct {
	index            int
	role             sideRole
	quality, byMeter bool
	// At first it held nothing, no numbers, or only 0 and 1. So another may be a reading.
	empty, numberless, yesOrNo bool
	said                       map[keys.Series]string
	previous                   string
}

// remembers reports whether a cell is judged by those above it.
func (s sideColumn) remembers() bool { return s.role == qualifier || s.role == rowNumber }

// maxQualified bounds the channels or series whose qualifiers are remembered.
const maxQualified = 1 << 18

func (r *reader) checkSide(s *sideColumn, cell string) error {
	switch s.role {
	case remark:
		return r.checkHoldsNoReading(s, cell)
	case rowNumber:
		if cell == s.previous && cell != "0" {
			return fmt.Errorf("seemed to number the rows, but has %.40q twice; pass --meter-column %s if it holds ids, or --ignore-column %[2]s", cell, r.flagFor(s.index))
		}
		s.previous = cell
	case saysTimesAreUTC:
		if !isUTC(cell) {
			return fmt.Errorf("said that the times are in UTC, but now has %.40q; write each time with its offset, or pass --ignore-column %s", cell, r.flagFor(s.index))
		}
	case multiplier:
		numbers := r.numbers // a copy, as only readings show the decimal mark
		if factor, present, err := numbers.parse(cell); err == nil && (!present || factor == 1) {
			break
		}
		if len(r.readings) == 0 {
			return r.checkHoldsNoReading(s, cell)
		}
		return fmt.Errorf("would scale the values by %.40s; multiply them first, or pass --ignore-column %s to save them as written", cell, r.flagFor(s.index))
	case qualifier:
		if len(r.readings) == 0 {
			return r.checkHoldsNoReading(s, cell)
		}
		if problem := s.qualify(cell, r.source); problem != "" {
			return fmt.Errorf("%s; --channel-column %s or --meter-column %[2]s keeps the kinds apart, and --ignore-column %[2]s saves all alike", problem, r.flagFor(s.index))
		}
	}
	return nil
}

func (r *reader) checkHoldsNoReading(s *sideColumn, cell string) error {
	was := "had no numbers"
	switch {
	case cell == "" || cell[0] > '9' && cell[0] < 0x80 || !hasDigit(cell) || !isNumber(cell) && (!s.empty || !isQuantity(cell)):
		return nil
	case s.yesOrNo && !isYesOrNo(cell):
		was = "seemed to say yes or no"
	case !s.numberless:
		return nil
	}
	return fmt.Errorf("%s at first, but now has %.40s; pass --value-column if it holds readings, or --ignore-column %s", was, cell, r.flagFor(s.index))
}

func isYesOrNo(cell string) bool { return cell == "0" || cell == "1" }

func (s *sideColumn) qualify(cell string, source keys.Series) (problem string) {
	if !s.byMeter {
		source.Feeder, source.Meter = "", ""
	}
	said, known := s.said[source]
	if known && said == cell {
		return ""
	}
	switch isGood := func(cell string) bool { return s.quality && (cell == "" || goodQuality.MatchString(cell)) }; {
	case s.quality && badQuality.MatchString(cell):
		problem = fmt.Sprintf("marks a reading as %.40q", cell)
	case known && (!isGood(said) || !isGood(cell)):
		problem = fmt.Sprintf("changes from %.40q to %.40q, and so may what the values mean", said, cell)
	case len(s.said) == maxQualified:
		problem = fmt.Sprintf("cannot be checked for over %d series", maxQualified)
	default:
		s.said[detached(source)] = strings.Clone(cell)
	}
	return problem
}

// holdsText is false for numbers with a unit, which are to be reported and not dropped.
func (l *layout) holdsText(column int) bool {
	cells := l.cellsOf(column)
	return len(cells) > 0 && !slices.ContainsFunc(cells, isNumber) && (!l.mostly(column, isQuantity) || kindName.MatchString(plainName(l.names[column])))
}

// sideOf reports whether a column holds something other than readings.
func (l *layout) sideOf(column int) (side sideColumn, ok bool) {
	name, text := plainName(l.names[column]), l.holdsText(column)
	wordsOrNothing := text || len(l.cellsOf(column)) == 0
	side = sideColumn{index: column, empty: wordsOrNothing && !text, numberless: wordsOrNothing}
	codes := !wordsOrNothing && l.nearlyAll(column, isDigits)
	if codes && estimatedName.MatchString(name) {
		codes = l.nearlyAll(column, isYesOrNo)
		side.yesOrNo = codes
	}
	side.quality = qualityName.MatchString(name) && (wordsOrNothing || codes) || wordsOrNothing && statusName.MatchString(name)
	side.byMeter = text && (kindName.MatchString(name) || seriesName.MatchString(name) || l.mostly(column, flowText.MatchString) ||
		l.meterColumn == none && (name == "name" || idName.MatchString(name) || ownerName.MatchString(name)))
	switch {
	case scaleName.MatchString(name):
		side.role = multiplier
	case side.quality || side.byMeter || wordsOrNothing && unitName.MatchString(name) || text && l.mostly(column, unitText.MatchString):
		side.role = qualifier
	}
	return side, text || side.role != remark
}

// leaveOut refuses to drop a column without which rows would replace one another.
func (l *layout) leaveOut(side sideColumn, o *Options) error {
	type key struct {
		source keys.Series
		time   string
	}
	column, seen := side.index, map[key]row{}
	if l.mayHoldTimeOfDay(column) {
		return fmt.Errorf("%s seems to hold the time of day, in a form that is not read; write it as 13:00 beside a plain date, or pass --ignore-column %s", l.describe(column), l.flagFor(column))
	}
	for _, r := range l.sample {
		if len(r.cells) < max(l.minWidth, column+1) || o.LastWins {
			continue
		}
		k := key{l.sourceOf(r.cells), l.timeText(r.cells)}
		earlier, ok := seen[k]
		var at moment
		if err := l.times.read(&at, k.time); ok && earlier.cells[column] != r.cells[column] && (err != nil || at.early == at.late) && !slices.Equal(r.cells, l.header) {
			return fmt.Errorf("%s is all that tells %ss %d and %d apart; pass --channel-column %s, --meter-column %[5]s or --ignore-column %[5]s",
				l.describe(column), o.place(), earlier.line, r.line, l.flagFor(column))
		}
		seen[k] = r
	}
	switch cells := l.cellsOf(column); {
	case len(cells) == 0:
	case side.role != remark:
		o.notef("%s says %.40q, and was left out", l.describe(column), cells[0])
	default:
		o.notef("%s holds text, and was left out", l.describe(column))
	}
	l.sides = append(l.sides, side)
	return nil
}

// mayHoldTimeOfDay reports whether a column seems to have what the time column, which has only midnights, lacks.
func (l *layout) mayHoldTimeOfDay(column int) bool {
	name := l.names[column]
	return l.clockColumn == none && l.mostly(column, hasDigit) &&
		(partName.MatchString(plainName(name)) || isTimeName(name) || l.mostly(column, isClock)) &&
		l.hasOnlyDates(column)
}

// hasOnlyDates reports whether the times are all midnights. A Unix time or a zoned one may be that of a local midnight, which shows if it stays the same while a column of clocks does not.
// Beside a column whose type is a time of day, it is enough that zoned times have no more clocks than a winter's midnight and a summer's.
func (l *layout) hasOnlyDates(clocks int) bool {
	if l.hasOnlyMidnights() {
		return true
	}
	if l.hasWrittenTimes() && !l.nearlyAll(l.timeColumn, isZoned) {
		return false
	}
	var seen []int64
	for _, cell := range l.cellsOf(l.timeColumn) {
		seen = append(seen, l.clockOf(cell))
	}
	if len(seen) == 0 || seen[0] == none {
		return false
	}
	return l.allAt(seen[0]) && len(slices.Compact(l.cellsOf(clocks))) > 1 ||
		l.hasWrittenTimes() && l.isStoredClock(clocks) && len(slices.Compact(slices.Sorted(slices.Values(seen)))) <= 2
}

func (l *layout) hasWrittenTimes() bool {
	return l.times.parser.format.unit() == 0 && l.times.parser.format != excelDays
}

func isZoned(cell string) bool {
	w, ok := scanWritten(cell)
	return ok && w.zoned
}

func (l *layout) hasOnlyMidnights() bool { return l.allAt(0) }

func (l *layout) allAt(clock int64) bool {
	return l.nearlyAll(l.timeColumn, func(cell string) bool { return l.clockOf(cell) == clock })
}

// clockOf returns the time of day in a cell of the time column, or none.
func (l *layout) clockOf(cell string) int64 {
	if l.hasWrittenTimes() {
		if w, ok := scanWritten(cell); ok {
			return int64(w.clock)
		}
		return none
	}
	parser := l.times.parser
	if at, err := parser.parse(cell); err == nil {
		return at.nanos - dateOf(at.nanos)
	}
	return none
}

// countsRows reports whether the first column has no name and counts up from 0 or 1, as data frames write it.
func (l *layout) countsRows(column int) bool {
	cells := slices.DeleteFunc(l.cellsOf(column), func(cell string) bool { return cell == l.names[column] })
	if l.header == nil || column > l.timeColumn || !blankName.MatchString(l.names[column]) || len(cells) == 0 {
		return false
	}
	previous := 0
	for _, cell := range cells {
		n, err := strconv.Atoi(cell)
		if err != nil || n != previous+1 && n != 0 && n != 1 { // joined files start again
			return false
		}
		previous = n
	}
	return true
}

func (l *layout) holdsKinds(column int) bool {
	isCode := func(cell string) bool { return len(strings.TrimSuffix(cell, ".0")) <= 3 && wholeText.MatchString(cell) }
	return kindName.MatchString(plainName(l.names[column])) && l.nearlyAll(column, isCode)
}

// numbersSeries reports whether a column of numbers seems to say which series a row belongs to. Ids that never repeat are those of rows.
func (l *layout) numbersSeries(column int) bool {
	cells := l.cellsOf(column)
	return l.holdsKinds(column) || l.meterColumn == none && idName.MatchString(plainName(l.names[column])) &&
		l.nearlyAll(column, wholeText.MatchString) && len(slices.Compact(slices.Sorted(slices.Values(cells)))) < len(cells)
}

// checkIsReading refuses a column of numbers that is likelier to say whose, which or when a reading is.
func (l *layout) checkIsReading(column int) error {
	name := plainName(l.names[column])
	whole, cells := l.nearlyAll(column, wholeText.MatchString), l.cellsOf(column)
	var advice string
	switch {
	case partName.MatchString(name) && (whole || l.mayHoldTimeOfDay(column)):
		advice = fmt.Sprintf("part of the time; for a day's numbered periods pass their length, as in --period 30m --time-column %s,%s --period-edge start", l.flagFor(l.timeColumn), l.flagFor(column))
	case len(l.values) == 1:
		return nil
	case whole && (idName.MatchString(name) || column < l.timeColumn && blankName.MatchString(l.names[column]) ||
		ownerName.MatchString(name) && (column < l.timeColumn || len(slices.Compact(cells)) == 1)):
		advice = fmt.Sprintf("an id or a row number; pass --meter-column %s", l.flagFor(column))
	case l.holdsKinds(column):
		advice = fmt.Sprintf("the kind of each reading; pass --channel-column %s", l.flagFor(column))
	default:
		return nil
	}
	return fmt.Errorf("%s seems to hold %s, or --ignore-column %s, or list the columns of readings with --value-column", l.describe(column), advice, l.flagFor(column))
}
