package csvimport

import (
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

func TestWithUniqueIDsTwoFeedersCannotGiveOneReadingTwoValues(t *testing.T) {
	const header, row = "feeder,meter,time,kwh\n", ",8812,2026-01-01T00:00:00Z,"
	const at = "/8812/kwh 2026-01-01T00:00:00 "
	unique, others := Options{IDsUnique: func() bool { return true }}, Options{IDsUnique: func() bool { return false }}
	checkFiles(t, []fileCase{
		{header + "14" + row + "500\n15" + row + "7\n", unique, "!lines 2 and 3 give, under two feeders"},
		{header + "14" + row + "7\n15" + row + "7\n", unique, "14" + at + "7; 15" + at + "7"},
		{header + "14" + row + "500\n15" + row + "7\n", others, "14" + at + "500; 15" + at + "7"},
	})
	// An export begins with any copies that later rows have replaced.
	const export = exportHeader + "\n,8812,kwh,2026-01-01T00:00:00Z,500\n15,8812,kwh,2026-01-01T00:00:00Z,7\n"
	if _, err := Read(strings.NewReader(export), unique, func(keys.Series, int64, float64) error { return nil }); err != nil {
		t.Error(err)
	}
}

func TestATimeOfDayBesideADateThatIsANumberIsNotDropped(t *testing.T) {
	checkFiles(t, []fileCase{
		{"Date,Time,kwh\n46023,13:00,500\n46024,13:00,520\n", Options{TimeFormat: excelDays}, "!seems to hold the time of day"},
		{"Date,Time,kwh\n1767225600000,13:00,500\n1767312000000,14:30,520\n", Options{}, "!seems to hold the time of day"},
		{"Date,Time,kwh\n1767222000,13:00,500\n1767308400,14:30,520\n", Options{}, "!seems to hold the time of day"},
		{"Date,Hour,kwh\n1767225600,1,500\n1767312000,2,520\n", Options{}, "!part of the time"},
		{"Unix,Clock,kwh\n1767268800,13:00,500\n1767355200,13:00,520\n", Options{}, "/1/kwh 2026-01-01T12:00:00 500; /1/kwh 2026-01-02T12:00:00 520"},
		{"Unix,Clock,kwh\n1767268800,13:00,500\n1767270600,13:30,520\n", Options{}, "/1/kwh 2026-01-01T12:00:00 500; /1/kwh 2026-01-01T12:30:00 520"},
	})
}

func TestIDsThatAreInDoubt(t *testing.T) {
	const rest, at = ",2026-01-01,5\n", "/kwh 2026-01-01T00:00:00 5"
	checkFiles(t, []fileCase{
		{"meter,time,kwh\n1.2345678E7" + rest, Options{}, "!reformatted number"},
		{"meter,time,kwh\n1E7" + rest, Options{}, "/1E7" + at},
		{"meter,time,kwh\n7" + rest + "Gesamt" + rest, Options{}, "!a row of totals"},
		{"meter,time,kwh\n7" + rest + "Subtotal" + rest, Options{SkipBadRows: true}, "/7" + at},
		{"meter,time,kwh\nSum" + rest, Options{IDsAsWritten: true}, "/Sum" + at},
		{"meter_no,meter_id,time,kwh\n1,DE01" + rest, Options{}, "!choose with --meter-column"},
		{"feeder,feeder_id,meter,time,kwh\nNorth,F1,7" + rest, Options{}, "!choose with --feeder-column"},
		{"meter_no,meter_id,time,kwh\n1,DE01" + rest, Options{MeterColumn: "meter_id", IgnoreColumns: []string{"meter_no"}}, "/DE01" + at},
		{"meter,meter_id,time,kwh\nDE01,DE01" + rest, Options{}, "/DE01" + at},
	})
}

func TestALastCellThatIsTheLongestNeedsNoLineEnd(t *testing.T) {
	const first = "/1/w 2026-01-01T00:00:00 "
	checkFiles(t, []fileCase{
		{"t,w\n2026-01-01,99\n2026-01-02,100", Options{}, first + "99; /1/w 2026-01-02T00:00:00 100"},
		{"t,w\n2026-01-01,1.5\n2026-01-02,1.75", Options{}, first + "1.5; /1/w 2026-01-02T00:00:00 1.75"},
		{"t,w\n2026-01-01,1.5\n2026-01-02,1234", Options{}, "!cut short"},
	})
}
