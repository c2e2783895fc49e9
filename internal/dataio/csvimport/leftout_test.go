package csvimport

import (
	"io"
	"strings"
	"testing"
	"time"
)

// checkOutcome takes a want that begins with ! for part of a refusal.
func checkOutcome(t *testing.T, name, got string, err error, want string) {
	t.Helper()
	if part, refused := strings.CutPrefix(want, "!"); refused && (err == nil || !strings.Contains(err.Error(), part)) || !refused && (err != nil || got != want) {
		t.Errorf("%s:\n got %s, %v\nwant %s", name, got, err, want)
	}
}

// idsOfRecords reads a file that begins with its meters, and has times in its second column if dated.
func idsOfRecords(text string, dated bool, o Options) (string, error) {
	records, err := OpenRecords(io.NewSectionReader(strings.NewReader(text), 0, int64(len(text))), "own", o)
	if err == nil && dated {
		err = records.SetTimes(1)
	}
	if err != nil {
		return "", err
	}
	ids := ""
	for record, err := range records.All() {
		if err != nil {
			return "", err
		}
		id, err := record.ID(0)
		if err == nil {
			_, err = record.Time()
		}
		if err != nil {
			return "", err
		}
		ids += id
	}
	return ids, nil
}

func TestAFailedLookupIsNotTakenForNoTime(t *testing.T) {
	for cell, want := range map[string]string{"": "78", "NULL": "78", "#N/A": "!valid_from", "?": "!valid_from", "-": "!valid_from"} {
		got, err := idsOfRecords("meter,valid_from,tariff\n7,2026-03-02,night\n8,"+cell+",night\n", true, Options{})
		checkOutcome(t, cell, got, err, want)
	}
}

func TestASecondHeaderOfRecordsMustRepeatTheFirst(t *testing.T) {
	for line, want := range map[string]string{
		"meter,kind,phase": "78", "9,meter,phase": "798",
		"meter,phase,kind": "!header", "Phase,Meter,Kind": "!header", "Meter ID,tariff,zone": "!header",
	} {
		got, err := idsOfRecords("meter,kind,phase\n7,T1,A\n"+line+"\n8,B,T2\n", false, Options{})
		checkOutcome(t, line, got, err, want)
	}
}

func TestAnUnreadableColumnThatBearsOnTheReadingsIsRefused(t *testing.T) {
	type row struct {
		Meter string    `parquet:"meter"`
		Time  time.Time `parquet:"date,timestamp(microsecond)"`
		KW    float64   `parquet:"kw"`
		Other []int32   `parquet:"other"`
	}
	const saved, refused = "/1/kw 01-01T00:00:00 1.5", "!neither text"
	file := parquetOf(t, row{"1", time.Unix(1767225600, 0), 1.5, []int32{1}})
	for name, want := range map[string]string{"channel": refused, "feeder": refused, "time": refused, "multiplier": refused, "phase": refused, "remarks": saved} {
		o := Options{ColumnNames: []string{"meter", "date", "kw", name}}
		got, err := importParquet(file, o)
		checkOutcome(t, name, got, err, want)
		o.IgnoreColumns = []string{name}
		got, err = importParquet(file, o)
		checkOutcome(t, name+", ignored", got, err, saved)
	}
}

func TestParquetWithTimestampsForDates(t *testing.T) {
	const asked = "!time of day"
	for _, c := range []struct{ table, want string }{
		{"meter,date,time,kw 7,2026-01-04T23:00:00Z,09:10,1.5 8,2026-01-04T23:00:00Z,09:40,2.5", asked},
		{"meter,date,time,kw 7,2026-01-04T23:00:00Z,09:10,1.5", asked},
		{"meter,date,time,kw 7,2026-01-04T23:00:00Z,09:10,1.5 7,2026-07-04T22:00:00Z,09:40,2.5", asked},
		{"meter,date,time,kw 7,2026-01-05T00:00:00,09:10,1.5", "/7/kw 01-05T09:10:00 1.5"},
		{"meter,channel,date,00:00,08:00,16:00 7,kw,2026-01-05T00:00:00,1.5,2.5,3.5", "/7/kw 01-05T00:00:00 1.5; /7/kw 01-05T08:00:00 2.5; /7/kw 01-05T16:00:00 3.5"},
	} {
		var rows [][]string
		for line := range strings.FieldsSeq(c.table) {
			rows = append(rows, strings.Split(line, ","))
		}
		got, err := importParquet(parquetTable(t, rows[0], rows[1:], cellTypes), Options{})
		checkOutcome(t, c.table, got, err, c.want)
	}
}

func TestFoldersThatAreNamedLikeTimes(t *testing.T) {
	for _, c := range []struct{ folder, at, want string }{
		{"time_of_use=peak", "2026-01-05T10:00:00Z", "!--channel-column time_of_use"},
		{"period=peak", "2026-01-05T10:00:00Z", "!--channel-column period"},
		{"time=11:00", "2026-01-05", "!time of day"},
		{"hour=10", "2026-01-05T00:00:00Z", "!time of day"},
		{"hour=00", "2026-01-05T00:00:00Z", "/1/value 2026-01-05T00:00:00 5"},
		{"hour=10", "2026-01-05T10:00:00Z", "/1/value 2026-01-05T10:00:00 5"},
		{"period=2026-01", "2026-01-05T00:00:00Z", "/1/value 2026-01-05T00:00:00 5"},
		{"month=Jan", "2026-01-05", "/1/value 2026-01-05T00:00:00 5"},
	} {
		got, err := readText(t, strings.NewReader("meter,date,value\n1,"+c.at+",5\n"), Options{Folders: FoldersOf("/lake/" + c.folder + "/part.csv")})
		checkOutcome(t, c.folder, got, err, c.want)
	}
}

func TestFoldersThatMayNumberTariffsDoNotReplaceEachOther(t *testing.T) {
	read := func(folder, column string, o Options) (string, error) {
		o.Folders = FoldersOf("/lake/" + folder + "/part.csv")
		return readText(t, strings.NewReader("meter,time,"+column+"\n1,2026-01-05T10:00:00Z,5\n"), o)
	}
	const at = " 2026-01-05T10:00:00 5"
	for _, column := range []string{"value", "kwh"} {
		for _, folder := range []string{"period=1", "period=2", "period=peak", "slot=3", "sp=21", "interval=15", "interval=1h", "time_of_use=2", "tariff_period=1", "day_type=2", "tou=1", "rate=2", "minute=15"} {
			name, value, _ := strings.Cut(folder, "=")
			got, err := read(folder, column, Options{})
			checkOutcome(t, folder, got, err, "!--channel-column "+name)
			got, err = read(folder, column, Options{IgnoreColumns: []string{name}})
			checkOutcome(t, folder+", ignored", got, err, "/1/"+column+at)
			if got, err = read(folder, column, Options{ChannelColumns: []string{name}}); err != nil || !strings.HasSuffix(got, value+at) {
				t.Errorf("%s in the channel: got %s, %v", folder, got, err)
			}
		}
		for _, folder := range []string{"hour=11", "minute=00", "settlement_period=21", "period=2026Q1", "period=202601", "date=20260105", "ts=1767607200", "interval_start=10:00", "day_of_week=1"} {
			got, err := read(folder, column, Options{})
			checkOutcome(t, folder, got, err, "/1/"+column+at)
		}
	}
}
