package csvimport

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRepeatedHourIsOnlyForSeriesThatHaveItOnce(t *testing.T) {
	first := Options{Zone: zone(t, "Europe/Berlin"), RepeatedHour: FirstPass, DoubledRows: BothPasses}
	second := Options{Zone: first.Zone, RepeatedHour: SecondPass, DoubledRows: BothPasses}
	dated := strings.NewReplacer("@", "2026-10-25 ").Replace
	const both = "/1/w 2026-10-25T00:00:00 0; /1/w 2026-10-25T01:00:00 0; "
	var cases []fileCase
	for _, text := range []string{
		"meter,t,w\n1,@01:00,\n1,@02:00,0\n1,@02:00,0\n2,@01:00,\n2,@02:00,5\n",
		"meter,t,w\n2,@02:00,5\n2,@01:00,\n1,@02:00,0\n1,@02:00,0\n1,@01:00,\n",
	} {
		cases = append(cases, fileCase{dated(text), first, both + "/2/w 2026-10-25T00:00:00 5"}, fileCase{dated(text), second, both + "/2/w 2026-10-25T01:00:00 5"})
	}
	checkFiles(t, append(cases,
		// Rows in no order are taken at the flag's word, unless a time comes twice.
		fileCase{dated("t,w\n@05:00,\n@02:30,2\n@04:00,\n@02:00,3\n"), second, "/1/w 2026-10-25T01:00:00 3; /1/w 2026-10-25T01:30:00 2"},
		fileCase{dated("t,w\n@05:00,\n@02:00,2\n@04:00,\n@02:00,2\n"), second, "!in no order"},
	))
}

func TestALongPeriodFromTheRepeatedHourEndsWhenItSays(t *testing.T) {
	var cases []fileCase
	for _, pass := range []RepeatedHour{FirstPass, SecondPass} {
		options := Options{Zone: zone(t, "Europe/Berlin"), RepeatedHour: pass, PeriodEdge: PeriodEnd}
		cases = append(cases, fileCase{"t,w\n2026-10-25 02:00-04:00,7\n", options, "/1/w 2026-10-25T03:00:00 7"})
	}
	checkFiles(t, cases)
}

func TestABlankCellBetweenSpacesShiftsNoValue(t *testing.T) {
	padded := func(header, whole, blank string) string {
		return header + "\n" + numbered("2026-01-01T00:%02d:00Z  "+whole+"\n", 1, 9) + "2026-01-01T00:10:00Z  " + blank + "\n"
	}
	checkFiles(t, []fileCase{
		{padded("time  kw   volts  ", "1.5  230.1  ", "     230.1  "), Options{}, "!line 11: the table has 3 columns, but this row has 2"},
		{padded("time  kw   volts  ", "1.5  230.1  ", "     230.1"), Options{}, "!line 11: the table has 3 columns, but this row has 2"},
		{padded("time  kw   status", "1.5  0", "     0"), Options{}, "!line 11: the table has 3 columns, but this row has 2"},
		{padded("time  kw   volts  note", "1.5  230.1  ok", "     230.1  -"), Options{}, "!line 11: the table has 4 columns, but this row has 3"},
		{"time  kw  volts  \n2026-01-01T00:00:00Z  -   230  \n", Options{}, "/1/volts 2026-01-01T00:00:00 230"},
	})
}

func TestOnePairOfRowsDoesNotPutTheDayFirst(t *testing.T) {
	year := func(layout string) string {
		text := []byte("meter,date,w\n")
		for meter := range 2 {
			for day := range 366 {
				text = fmt.Appendf(text, "%d,%s,1\n", meter, time.Date(2025, 1, 1+day, 0, 0, 0, 0, time.UTC).Format(layout))
			}
		}
		return string(text)
	}
	checkFiles(t, []fileCase{{year("06.01.02"), Options{}, "!which part is the year"}, {year("02.01.06"), Options{}, "!which part is the year"}})
	if got, err := readText(t, strings.NewReader(year("02.01.06")), Options{TimeFormat: dayFirst}); err != nil || !strings.Contains(got, "/1/w 2025-01-02T") {
		t.Errorf("day first: %.100s, %v", got, err)
	}
}

func TestARowThatComesAgainIsNoSecondPass(t *testing.T) {
	berlin := zone(t, "Europe/Berlin")
	days := "date,01:00,02:00,03:00\n2026-10-25,1,2,3\n2026-10-25,1,7,3\n"
	const doubled = "t,w\n2026-10-25 01:45,1\n2026-10-25 02:00,2\n2026-10-25 02:00,2\n2026-10-25 02:15,3\n2026-10-25 03:00,4\n"
	checkFiles(t, []fileCase{
		{doubled, Options{Zone: berlin}, "!--doubled-rows"},
		{doubled, Options{Zone: berlin, RepeatedHour: FirstPass}, "!--doubled-rows"},
		{strings.Replace(doubled, "02:00,2", "02:00,9", 1), Options{Zone: berlin},
			"/1/w 2026-10-24T23:45:00 1; /1/w 2026-10-25T00:00:00 9; /1/w 2026-10-25T01:00:00 2; /1/w 2026-10-25T01:15:00 3; /1/w 2026-10-25T02:00:00 4"},
		{days, Options{Zone: berlin, Channel: "w"}, "!the file has it once"},
	})
	got, err := readText(t, strings.NewReader(days), Options{Meter: "1", Channel: "w", Zone: berlin, RepeatedHour: FirstPass, LastWins: true})
	if err != nil || !strings.HasSuffix(got, "2026-10-25T00:00:00 7") || strings.Contains(got, "2026-10-25T01:00:00") {
		t.Errorf("a corrected day: %s, %v", got, err)
	}
}

func TestMonthsAndYearsDoNotPutTheDayFirst(t *testing.T) {
	var cases []fileCase
	for _, dates := range []string{"25.01.01 26.01.01", "24.12.31 25.12.31", "24.03.14 25.03.14 24.07.09 25.07.09", "25.01.15 25.02.15 25.03.15 26.01.15"} {
		text := "meter,date,w\n"
		for _, meter := range []string{"1", "2"} {
			for date := range strings.FieldsSeq(dates) {
				text += meter + "," + date + ",1\n"
			}
		}
		cases = append(cases, fileCase{text, Options{}, "!which part is the year"})
	}
	checkFiles(t, cases)
}

func TestHourlyRowsThatAreDoubledAreNoSecondPass(t *testing.T) {
	hourly := func(hours string) string {
		text := "t,w\n"
		for _, hour := range hours {
			text += fmt.Sprintf("2026-10-25 0%c:00,%[1]c\n", hour)
		}
		return text
	}
	var cases []fileCase
	for _, pass := range []RepeatedHour{"", FirstPass, SecondPass} {
		options := Options{Meter: "1", Zone: zone(t, "Europe/Berlin"), RepeatedHour: pass}
		for _, hours := range []string{"112233", "332211", "11223", "12233", "2233", "1223455"} {
			cases = append(cases, fileCase{hourly(hours), options, "!--doubled-rows"})
		}
		options.DoubledRows = BothPasses
		if got, err := readText(t, strings.NewReader(hourly("1223455")), options); err != nil || !strings.Contains(got, "T00:00:00 2; /1/w 2026-10-25T01:00:00 2") {
			t.Errorf("a doubled row at another time: %s, %v", got, err)
		}
	}
	checkFiles(t, cases)
}

func TestALoneDoubledRowOfTheRepeatedHourIsNoSecondPass(t *testing.T) {
	const text = "t,w\n2026-10-25 01:00,1\n2026-10-25 02:00,2\n2026-10-25 02:00,2\n2026-10-25 03:00,3\n"
	const around, first, second = "/1/w 2026-10-24T23:00:00 1; /1/w 2026-10-25T02:00:00 3", "; /1/w 2026-10-25T00:00:00 2", "; /1/w 2026-10-25T01:00:00 2"
	berlin := zone(t, "Europe/Berlin")
	checkFiles(t, []fileCase{
		{text, Options{Zone: berlin}, "!--doubled-rows"},
		{text, Options{Zone: berlin, RepeatedHour: FirstPass}, "!--doubled-rows"},
		{strings.Replace(text, ",2", ",9", 1), Options{Zone: berlin, LastWins: true}, "!--doubled-rows"},
		{text, Options{Zone: berlin, DoubledRows: Copies}, "!--repeated-hour first"},
		{text, Options{Zone: berlin, DoubledRows: Copies, RepeatedHour: FirstPass}, around + first + first},
		{text, Options{Zone: berlin, DoubledRows: BothPasses}, around + first + second},
	})
}

func TestAColumnOfAMAndPMIsNotTakenForAZone(t *testing.T) {
	const text = "date,hour,half,w\n2026-01-31,11,AM,1\n2026-01-31,1,PM,2\n"
	checkFiles(t, []fileCase{
		{text, Options{}, "!says AM or PM"},
		{text, Options{Period: time.Hour, PeriodEdge: PeriodEnd}, "!says AM or PM"},
		{strings.NewReplacer(",AM", ":00,AM", ",PM", ":00,PM").Replace(text), Options{}, "/1/w 2026-01-31T11:00:00 1; /1/w 2026-01-31T13:00:00 2"},
	})
}

func TestStrayQuotesUnderAnExportsHeaderSwallowNoRow(t *testing.T) {
	checkFiles(t, []fileCase{{exportHeader + "\n14,7,kw,2026-01-30 00:00,1\n\",7,kw,2026-01-30 01:00,2\n\",7,kw,2026-01-30 02:00,3\n", Options{}, "!takes in what look like rows"}})
}

func TestCompactTimesAreAskedAboutTheirMidnight(t *testing.T) {
	const text = "time,w\n202601302330,1\n202601302345,2\n202601300000,3\n"
	checkFiles(t, []fileCase{
		{text, Options{}, "!--midnight"},
		{"time,w\n1767225600,1\n", Options{Midnight: DayEnd}, "!--midnight end is for"},
		{text, Options{Midnight: DayEnd}, "/1/w 2026-01-30T23:30:00 1; /1/w 2026-01-30T23:45:00 2; /1/w 2026-01-31T00:00:00 3"},
	})
}

func TestNamingTheValueColumnMixesNoRegisters(t *testing.T) {
	kwh := Options{ValueColumns: []string{"kwh"}}
	const rows, all = ",kwh\n1767225600,1,5\n1767225601,2,9\n1767225602,1,6\n", "/1/kwh 2026-01-01T00:00:00 5; /1/kwh 2026-01-01T00:00:01 9; /1/kwh 2026-01-01T00:00:02 6"
	checkFiles(t, []fileCase{
		{"time,register" + rows, kwh, `!changes from "1" to "2"`},
		{"time,serial" + rows, kwh, `!changes from "1" to "2"`},
		{"time,register" + rows, Options{ValueColumns: kwh.ValueColumns, IgnoreColumns: []string{"register"}}, all},
		{"time,id" + strings.Replace(rows, ",1,6", ",3,6", 1), kwh, all},
	})
}

func TestAColumnThatIsLeftOutMovesNoUnnamedPeriod(t *testing.T) {
	o := Options{Channel: "w", Period: 8 * time.Hour, PeriodEdge: PeriodStart}
	const whole = "/1/w 2026-01-30T00:00:00 1; /1/w 2026-01-30T08:00:00 2; /1/w 2026-01-30T16:00:00 3"
	checkFiles(t, []fileCase{
		{"2026-01-30,1,ERR,3\n", o, "!may be one of the day's periods"},
		{"2026-01-30,ERR,2,3\n", o, "!may be one of the day's periods"},
		{"2026-01-30,site,1,2,3\n", o, whole},
		{"2026-01-30,1,A,2,A,3,A\n", o, whole},
	})
}

func TestOneMetersLongDayVouchesForNoOther(t *testing.T) {
	text := "meter,date,period,w\n" + numbered("1,2026-10-25,%d,1\n", 1, 25) + numbered("2,2026-10-25,%d,1\n", 1, 24)
	checkFiles(t, []fileCase{{text, Options{Zone: zone(t, "Europe/London"), Period: time.Hour, PeriodEdge: PeriodStart}, "!is a long day"}})
}

// paddedLongDay has two meters, of which the second has no 25th value.
var paddedLongDay = "meter,date" + numbered(",%d", 1, 25) + "\n1,2026-10-25" + strings.Repeat(",1", 25) + "\n2,2026-10-25" + strings.Repeat(",1", 23) + ",24,NA\n"

func TestAMeterThatMissesTheLastHourOfALongDayStopsNoFleet(t *testing.T) {
	got, err := readText(t, strings.NewReader(paddedLongDay), Options{Zone: zone(t, "Europe/London"), Period: time.Hour, PeriodEdge: PeriodStart, PeriodsElapsed: true})
	if err != nil || !strings.HasSuffix(got, "/2/value 2026-10-25T22:00:00 24") {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAPaddedMeterThatFollowsTheWallClockIsNotMisplaced(t *testing.T) {
	for _, text := range []string{
		paddedLongDay,
		"meter,date,period,w\n" + numbered("1,2026-10-25,%d,1\n", 1, 12),
		"meter,date,period,w\n1,2026-03-29,1,1\n" + numbered("1,2026-03-29,%d,1\n", 3, 12),
	} {
		got, err := readText(t, strings.NewReader(text), Options{Zone: zone(t, "Europe/London"), Period: time.Hour, PeriodEdge: PeriodStart})
		if got != "" || err == nil || !strings.Contains(err.Error(), "--periods-elapsed") {
			t.Errorf("%q: saved %s, and %v", text, got, err)
		}
	}
}

func TestANegativeValueIsNotTakenForAnOffset(t *testing.T) {
	const text = "time kw\n2026-01-30 00:00 -1,25\n"
	checkFiles(t, []fileCase{
		{text, Options{}, "!--separator"},
		{text, Options{Separator: ' ', ColumnNames: []string{"date", "time", "kw"}}, "/1/kw 2026-01-30T00:00:00 -1.25"},
		{strings.Replace(text, " ", ",", 1), Options{}, "/1/kw 2026-01-30T01:00:00 25"},
		{"2026-01-30 00:00 -0100,25\n", Options{}, "/1/value 2026-01-30T01:00:00 25"},
	})
}

func TestAWordForNoReadingIsNotBelievedAsAnID(t *testing.T) {
	const text = "feeder,meter,time,kw\nNA,7,1767225600,1\n"
	checkFiles(t, []fileCase{{text, Options{}, "!looks like no id"}, {text, Options{IDsAsWritten: true}, "NA/7/kw 2026-01-01T00:00:00 1"}})
}

func TestOtherSpellingsOfWhatIsAskedAbout(t *testing.T) {
	checkFiles(t, []fileCase{
		{"date,time,half,w\n2026-01-31,1:00,p.m.,1\n", Options{}, "!says AM or PM"},
		{"time,drift,w\n2026-01-31 13:00,+00:03,1\n", Options{}, "!no zone's offset"},
		{"time (UTC–5),w\n2026-01-31 13:00,1\n", Options{}, "!--tz"},
		{"time,w\n201001120000,1\n", Options{}, "!YYMMDDhhmmss"},
		{"time,w\n201001120000,1\n", Options{TimeFormat: yearFirst}, "/1/w 2010-01-12T00:00:00 1"},
		{"meter,time,w\n1,2026-01-31,1\nGrand Total,2026-01-31,1\n", Options{}, "!is no id"},
	})
}

func TestEmptyPeriodsVouchForNoLongDay(t *testing.T) {
	hours := Options{Zone: zone(t, "Europe/London"), Period: time.Hour, PeriodEdge: PeriodStart}
	wide := func(periods int, last string) string {
		return "date" + numbered(",%d", 1, periods) + "\n2026-10-25" + strings.Repeat(",1", 23) + last + "\n"
	}
	checkFiles(t, []fileCase{
		{wide(25, ",1,"), hours, "!is a long day"},
		{wide(24, ","), hours, "!is a long day"},
		{"date,period,w\n" + numbered("2026-10-25,%d,1\n", 1, 24) + "2026-10-25,25,\n", hours, "!is a long day"},
	})
	hours.Meter = "1"
	if _, err := readText(t, strings.NewReader(wide(25, ",,1")), hours); err != nil {
		t.Error(err)
	}
}
