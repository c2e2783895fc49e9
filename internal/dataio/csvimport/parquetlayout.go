package csvimport

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/parquet-go/parquet-go"
)

// parquetLayout goes by the columns' names and types, where that of CSV has to look at rows.
type parquetLayout struct {
	layout
	columns []parquetColumn
	// An export's nanosColumn has its exact times, and its markColumn says what it lacks.
	nanosColumn, markColumn int
	isExport                bool
}

func findParquetLayout(file *parquet.File, o *Options) (*parquetLayout, error) {
	if err := cmp.Or(o.checkForParquet(), o.check()); err != nil {
		return nil, err
	}
	if _, partial := file.Lookup("meterline.partial"); partial {
		return nil, errPartialExport
	}
	t := &parquetLayout{nanosColumn: none, markColumn: none}
	for _, column := range file.Root().Columns() {
		t.names, t.columns = append(t.names, column.Name()), append(t.columns, parquetColumnOf(column))
	}
	t.header, t.taken = t.names, make([]bool, len(t.names))
	t.isExport = len(t.names) >= 5 && slices.Equal(t.names[:5], []string{"feeder", "meter", "channel", "time", "value"})
	if t.isExport && slices.Contains(t.names, "end_time") {
		return nil, errors.New("it is from `meterline changes`, whose deletions an import would leave out")
	}
	if err := t.takeGiven(o); err != nil {
		return nil, err
	}
	if err := t.findIDs(o); err != nil {
		return nil, err
	}
	for _, column := range append([]int{t.feederColumn, t.meterColumn}, t.channelColumns...) {
		if column != none && t.columns[column].kind != textCells && t.columns[column].kind != integerCells {
			return nil, fmt.Errorf("%s holds neither text nor whole numbers, so it gives no names", t.describe(column))
		}
	}
	if t.isExport {
		t.markColumn = t.takeNamed("missing")
	}
	if err := t.findParquetTime(file, o); err != nil {
		return nil, err
	}
	return t, t.findParquetValues(o)
}

// checkForParquet refuses the flags that are about text, or need the order of rows.
func (o *Options) checkForParquet() error {
	for _, flag := range []struct {
		name  string
		given bool
	}{
		{"--columns", o.ColumnNames != nil}, {"--header-line", o.HeaderLine != 0}, {"--separator", o.Separator != 0}, {"--decimal", o.Decimal != 0},
		{"--encoding", o.Encoding != ""}, {"--doubled-rows", o.DoubledRows != ""}, {"--repeated-hour paired", o.RepeatedHour == PairedPasses},
		{"--period", o.Period != 0}, {"--period-edge", o.PeriodEdge.chosen()}, {"--midnight", o.Midnight != ""},
		{"--no-blank-cells", o.NoBlankCells}, {"--whole-file", o.WholeFile}, {"--time-column with two columns", len(o.TimeColumns) > 1},
	} {
		if flag.given {
			return fmt.Errorf("%s is not for Parquet files", flag.name)
		}
	}
	return nil
}

func (t *parquetLayout) freeOf(kinds ...cellKind) []int {
	return slices.DeleteFunc(t.free(), func(column int) bool { return !slices.Contains(kinds, t.columns[column].kind) })
}

func (t *parquetLayout) findParquetTime(file *parquet.File, o *Options) error {
	if stamps := t.freeOf(timeCells); t.timeColumn == none && len(stamps) > 1 {
		return fmt.Errorf("%s and %s could each be the time; name one with --time-column", t.describe(stamps[0]), t.describe(stamps[1]))
	} else if t.timeColumn == none && len(stamps) == 1 {
		t.timeColumn = stamps[0]
		t.use(t.timeColumn)
	} else if t.timeColumn == none {
		if t.timeColumn = t.takeNamed("time", "timestamp", "datetime", "ts", "timens"); t.timeColumn == none {
			return errors.New("the file has no column of times; name one with --time-column")
		}
	}
	column := &t.columns[t.timeColumn]
	if at := slices.Index(t.names, t.names[t.timeColumn]+"_ns"); at >= 0 && !t.taken[at] && column.kind == timeCells && t.columns[at].kind == integerCells {
		t.nanosColumn = at
		t.use(at)
	}
	t.times.parser = timeParser{format: o.TimeFormat, given: o.TimeFormat != ""}
	if column.kind == timeCells {
		if o.TimeFormat != "" || o.Zone != nil && !column.local {
			return fmt.Errorf("%s says what its times mean, so drop --time-format and --tz", t.describe(t.timeColumn))
		} else if column.local && o.Zone == nil {
			o.notef("the times have no zone, and are read as UTC; --tz gives another")
		}
		return nil
	}
	if column.kind != integerCells && column.kind != textCells {
		return fmt.Errorf("%s holds no times", t.describe(t.timeColumn))
	}
	first, err := firstText(file, column)
	if err != nil || o.TimeFormat != "" {
		return err
	}
	if format := numericFormat(first); format.unit() != 0 {
		t.times.parser.format = format
	} else if w, written := scanWritten(first); !written || w.order != yearFirst {
		return fmt.Errorf("%s: %.40q is not plainly a time; pass --time-format", t.describe(t.timeColumn), first)
	} else if !w.zoned && o.Zone == nil {
		o.notef("the times have no zone, and are read as UTC; --tz gives another")
	}
	return nil
}

// firstText returns a column's first cell that is not null, among its first few.
func firstText(file *parquet.File, column *parquetColumn) (text string, _ error) {
	err := guarded(func() error {
		for _, group := range file.RowGroups() {
			reader := chunkReader{pages: group.ColumnChunks()[column.leaf].Pages()}
			cells, err := reader.next(int(min(group.NumRows(), cratePoints)))
			for i := 0; i < len(cells) && text == ""; i++ {
				text = new(nameDecoder).text(column, &cells[i])
			}
			if reader.close(); err != nil || text != "" {
				return err
			}
		}
		return nil
	})
	return text, err
}

var frameIndexName = regexp.MustCompile(`^__index_level_\d+__$`)

func (t *parquetLayout) findParquetValues(o *Options) error {
	for _, column := range t.free() {
		name, numeric := plainName(t.names[column]), t.columns[column].isNumeric()
		qualifies := slices.ContainsFunc([]*regexp.Regexp{kindName, seriesName, qualityName, statusName, unitName, scaleName}, func(r *regexp.Regexp) bool { return r.MatchString(name) })
		switch whole := t.columns[column].kind == integerCells; {
		case scaleName.MatchString(name), qualifies && (!numeric || whole || t.columns[column].kind == truthCells), whole && len(o.ValueColumns) == 0 && (idName.MatchString(name) || partName.MatchString(name)):
			return fmt.Errorf("%s may say what its row's readings are; pass it as --channel-column, --meter-column, --value-column or --ignore-column", t.describe(column))
		case len(o.ValueColumns) > 0:
		case numeric && !frameIndexName.MatchString(t.names[column]):
			t.values = append(t.values, valueColumn{index: column})
		default:
			o.notef("%s holds no readings, and was left out", t.describe(column))
		}
	}
	for _, v := range t.values {
		if !t.columns[v.index].isNumeric() {
			return fmt.Errorf("--value-column: %s holds no numbers", t.describe(v.index))
		}
	}
	return t.nameChannels(o)
}

// read returns the columns that are decoded.
func (t *parquetLayout) read() []int {
	columns := append([]int{t.feederColumn, t.meterColumn, t.timeColumn, t.nanosColumn, t.markColumn}, t.channelColumns...)
	for _, v := range t.values {
		columns = append(columns, v.index)
	}
	return slices.DeleteFunc(columns, func(column int) bool { return column == none })
}
