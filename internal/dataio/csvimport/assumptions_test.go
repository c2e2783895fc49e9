package csvimport

import (
	"bytes"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/points/keys"
)

// fleet gives each of enough meters to fill the head a row at each time. The values count the times.
func fleet(times ...string) string {
	text := []byte("meter,time,w\n")
	for i, at := range times {
		for meter := range headBytes / 20 {
			text = fmt.Appendf(text, "%d,2026-10-25 %s,%d\n", meter, at, i)
		}
	}
	return string(text)
}

func TestEachSeriesHasItsOwnDirection(t *testing.T) {
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	first := time.Date(2026, 10, 25, 2, 0, 0, 0, time.UTC)
	text := fleet("03:00", "02:00", "02:00")
	for _, in := range []io.Reader{strings.NewReader(text), bytes.NewBufferString(text)} {
		report, err := Read(in, berlin, func(s keys.Series, at int64, value float64) error {
			if want := first.Add(-time.Duration(value) * time.Hour); at != want.UnixNano() {
				return fmt.Errorf("%v has %v at %v", s, value, time.Unix(0, at).UTC())
			}
			return nil
		})
		if err != nil || report.Points != strings.Count(text, "\n")-1 {
			t.Errorf("%T: %+v, %v", in, report, err)
		}
	}
	checkFiles(t, []fileCase{
		{"meter,t,w\n1,2026-10-25 01:00,\n1,2026-10-25 02:00,1\n1,2026-10-25 02:00,2\n2,2026-10-25 02:00,2\n2,2026-10-25 02:00,1\n2,2026-10-25 01:00,\n", berlin,
			"/1/w 2026-10-25T00:00:00 1; /1/w 2026-10-25T01:00:00 2; /2/w 2026-10-25T00:00:00 1; /2/w 2026-10-25T01:00:00 2"},
		{"t,w\n2026-10-25 02:00,1\n2026-10-25 02:00,2\n", berlin, "!--repeated-hour paired"},
		{"t,w\n2026-10-25 05:00,1\n2026-10-25 02:00,2\n2026-10-25 02:00,3\n2026-10-25 04:00,4\n", berlin, "!in no order"},
	})
}

func TestNothingIsSavedAtATimeThatALaterRowOverturns(t *testing.T) {
	halfHours := Options{Meter: "1", Period: 30 * time.Minute, PeriodEdge: PeriodStart, Zone: zone(t, "Europe/London")}
	for _, c := range []fileCase{
		{fleet("02:40", "02:50", "02:01", "02:11"), Options{}, "--tz"},
		{fleet("02:11", "02:01", "02:50", "02:40"), Options{}, "--tz"},
		{fleet("02:50", "02:01", "02:11"), Options{}, "--tz"},
		{fleet("23:00", "23:30", "00:00"), Options{}, "--midnight"},
		{strings.NewReplacer("time", "date,time", " ", ",").Replace(fleet("00:00", "18:00", "12:00")), Options{}, "--midnight"},
		{"date,period,w\n" + numbered("2026-10-25,%d,1\n", 1, 48), halfHours, "is a long day"},
		{"date,period,w\n" + numbered("2026-03-29,%d,1\n", 1, 48), halfHours, "only 46 periods"},
	} {
		for _, in := range []io.Reader{strings.NewReader(c.text), bytes.NewBufferString(c.text)} {
			if got, err := readText(t, in, c.options); got != "" || err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("%.60q from a %T: saved %.60q, and %v", c.text, in, got, err)
			}
		}
	}
}

func TestAFileIsReadAgainFromWhereItWasOpened(t *testing.T) {
	in := strings.NewReader("skip,me\n" + fleet("12:00"))
	if _, err := in.Seek(int64(len("skip,me\n")), io.SeekStart); err != nil {
		t.Fatal(err)
	}
	if _, err := readText(t, in, Options{}); err != nil {
		t.Error(err)
	}
}

func TestOddRowsSilenceNoQuestion(t *testing.T) {
	skip := Options{SkipBadRows: true}
	checkFiles(t, []fileCase{
		{"time,w\n2026011308,1\nTotal,1\n", Options{}, "!YYYYMMDDHH"},
		{"time,w\n2026011308,1\n2026011309,1\n2026011399,1\n", skip, "!YYYYMMDDHH"},
		{"time,w\n2601010015,1\n2601010030,1\n", Options{}, "!YYMMDDhhmm"},
		{"time,w\n1301260015,1\n1301260030,1\n", Options{}, "!could be Unix seconds or"},
		{"time,w\n1801011015,1\n", Options{TimeFormat: yearFirst}, "!in the year 1801"},
		{"date,hour,w\n2026-01-01,1,5\n2026-01-02,2,5\ndate,hour,w\n", Options{}, "!part of the time"},
		{"time,register,w\n2026-01-01,1,5\n2026-01-02,2,5\n2026-01-03,x,5\n", skip, "!the kind of each reading"},
		{"time,serial,w\n2026-01-01,71.0,5\n2026-01-02,72.0,5\n", Options{}, "!an id"},
		{"t,w\n13/01/2026,1\n01/02/2026,1\n01/14/2026,1\n", skip, "!--time-format dmy or --time-format mdy"},
		{"t;w\n2026-01-01;1.5\n2026-01-02;1,234\n2026-01-03;1,5\n", skip, "!--decimal"},
		{"t;w\n2026-01-01;1.5\n2026-01-02;1,234\n", Options{SkipBadRows: true, Decimal: ','}, "/1/w 2026-01-02T00:00:00 1.234"},
	})
}

func TestEveryRowIsHeldToWhatTheHeadShowed(t *testing.T) {
	var local strings.Builder
	for at := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC); local.Len() < headBytes+100; at = at.Add(time.Second) {
		fmt.Fprintf(&local, "%s,X,1\n", at.Format(time.DateTime))
	}
	twice := regexp.MustCompile(`(?m)^(.*),X`).ReplaceAllString(local.String(), "$1,$1")
	checkFiles(t, []fileCase{
		{"time,channel,value,multiplier\n" + pastTheHead("u,1,1") + "1706706000,e,1,40\n", Options{}, "!would scale"},
		{"time,w,multiplier\n2026-01-01,2,1.0\n", Options{}, "/1/w 2026-01-01T00:00:00 2"},
		{"time;w;multiplier\n2026-01-01;2,5;1.000\n", Options{}, "!would scale"},
		{"time,z,w\n" + strings.ReplaceAll(local.String(), "X", "GMT") + "2026-07-01 00:00,BST,1\n", Options{}, "!said that the times are in UTC"},
		{"date,z,w\n2026-01-01,UTC,1\n2026-01-02,UTC,1\n2026-01-03,CET,1\n", Options{}, "!said that the times are in UTC"},
		{"start,utc,w\n" + twice + "2026-07-01 01:00,2026-07-01 00:00,1\n", Options{}, "!do not agree"},
		{"t,w\n2026-01-01T00:00+01:00,1\n2026-01-01T01:00,2\n", Options{}, "!some times have a zone"},
		{"date,time,half,w\n2026-01-01,1:00,PM,1\n2026-01-01,2:00,PM,1\n2026-01-01,3:00,,1\n", Options{}, `!"half", which completes the time, is empty`},
		{"time,e,dir\n2026-01-01,1,import\n2026-01-02,1,export\n", Options{}, `!"dir" changes`},
		{"time,e,unit\n2026-01-01,1,kWh\n2026-01-02,700\n", Options{}, `!"unit" changes`},
		{",time,w\n1,2026-01-01,5\n1,2026-01-02,6\n", Options{}, "!--meter-column 1"},
	})
}

func TestHeadersAreToldFromBadRows(t *testing.T) {
	skip := Options{SkipBadRows: true}
	checkFiles(t, []fileCase{
		{"NULL,0.75,229.9\n2026-01-01,1,2\n", Options{}, "!--header-line 1"},
		{"oops,ERR,229.9\n2026-01-01,1,2\n", skip, "!--header-line 1"},
		{"t,7,8\n2026-01-01,1,2\n", Options{HeaderLine: 1}, "/1/7 2026-01-01T00:00:00 1; /1/8 2026-01-01T00:00:00 2"},
		{"NULL,0.75\n2026-01-01,1\n", Options{ColumnNames: []string{"time", "w"}}, "!line 1"},
		{"From,in,out\n2026-01-01,1,0\nFrom,out,in\n2026-01-02,0,2\n", skip, "!line 3: another table"},
		{"From,in,out\n2026-01-01,1,0\nVon,Abgabe,Bezug\n2026-01-02,0,2\n", skip, "!line 3: another table"},
		{",a\n2026-01-01,1\n,b\n2026-01-02,2\n", skip, "!line 3: another table"},
		{"Site 7\ntime,a\n2026-01-01,1\nSite 8\n2026-01-02,2\n", skip, "!line 4: another table"},
		{"t,e\n(UTC),(kWh)\n2026-01-01,1\n(UTC),(Wh)\n2026-01-02,2\n", skip, "!line 4: another table"},
		{"t,a,b\n2026-01-01,1,2\nERR,ERR,ERR\n2026-01-02,,3\nMade by,Acme,Leeds\n", skip, "/1/a 2026-01-01T00:00:00 1; /1/b 2026-01-01T00:00:00 2; /1/b 2026-01-02T00:00:00 3"},
		{"t,w,note\n2026-01-01,1,\"\n2026-01-02,2,x\n2026-01-03,3,\"\n2026-01-04,4,x\n", skip, "!line 2: a quotation mark"},
		{"note,t,w\nx,2026-01-01,1\n\",2026-01-02,2\n\",2026-01-03,3\n", skip, "!line 3: a quotation mark"},
		{"t,w,note\n2026-01-01,1,\"read,\nand sealed\"\n", Options{}, "/1/w 2026-01-01T00:00:00 1"},
	})
}

func TestAZoneIsKnownHoweverItIsSpelt(t *testing.T) {
	var cases []fileCase
	for _, name := range []string{"timestamp_cet", "TimeCEST", "time (+01:00)", "time_utc+1", "Time (Berlin)", "time europe/oslo", "Time (Eastern)"} {
		cases = append(cases, fileCase{name + ",w\n2026-01-01 13:00,1\n", Options{}, "!name the zone with --tz"})
	}
	for _, cell := range []string{"cet", "+0100", "GMT+1", "US/Eastern", "W. Europe Standard Time"} {
		cases = append(cases, fileCase{"time,z,w\n2026-01-01 13:00," + cell + ",1\n", Options{}, "!gives the times' zone"})
	}
	hours := Options{Period: time.Hour, PeriodEdge: PeriodStart}
	checkFiles(t, append(cases, []fileCase{
		{"All times are CET\ntime,w\n2026-01-01 13:00,1\n", Options{}, "!--tz"},
		{"time, w\n2026-01-01 13:00 CET, 1\n", Options{SkipBadRows: true}, "!ends in a zone's name"},
		{"time (CET),w\n2026-01-01 13:00,1\n", Options{ColumnNames: []string{"t", "kw"}}, "!--tz"},
		{"date (CET),period,w\n2026-01-01,1,1\n", hours, "!--tz"},
		{"date,period,tz,w\n2026-01-01,1,CET,1\n", hours, "!--tz"},
		{"date,time,z,w\n2026-01-13,08:00-08:15,+05:30,1\n", Options{PeriodEdge: PeriodStart}, "/1/w 2026-01-13T02:30:00 1"},
		{"t,w\n2026-01-13 08:00-08:15 +05:30,1\n", Options{PeriodEdge: PeriodEnd}, "/1/w 2026-01-13T02:45:00 1"},
		{"t,w\n2026-01-13 1:00-1:15 PM,1\n", Options{PeriodEdge: PeriodStart}, "!AM or PM of only one end"},
	}...))
	var notes string
	hours.Meter, hours.Note = "1", func(note string) { notes += note }
	if _, err := readText(t, strings.NewReader("date,period,w\n2026-01-01,1,1\n"), hours); err != nil || strings.Count(notes, "read as UTC") != 1 {
		t.Errorf("numbered periods: %q, %v", notes, err)
	}
}

func TestShortYears(t *testing.T) {
	checkFiles(t, []fileCase{
		{"t,w\n26.01.13,1\n26.01.14,2\n", Options{}, "!which part is the year"},
		{"t,w\n26-Jan-13,1\n26-Jan-14,2\n", Options{}, "!which part is the year"},
		{"t,w\n26-Jan-13,1\n", Options{TimeFormat: yearFirst}, "/1/w 2026-01-13T00:00:00 1"},
		{"t,w\n13.01.26,1\n14.01.26,2\n", Options{}, "!--time-format dmy"},
		{"t,w\n13.01.26,1\n14.01.26,2\n", Options{TimeFormat: dayFirst}, "/1/w 2026-01-13T00:00:00 1; /1/w 2026-01-14T00:00:00 2"},
		{"t,w\n13-Jan-26,1\n14-Jan-26,2\n", Options{}, "!--time-format dmy"},
		{"t,w\n13-Jan-26,1\n14-Jan-26,2\n", Options{TimeFormat: dayFirst}, "/1/w 2026-01-13T00:00:00 1; /1/w 2026-01-14T00:00:00 2"},
	})
}

func TestAFlagIsHonouredOrRefused(t *testing.T) {
	const plain = "t,w\n2026-01-02 13:00,1\n"
	const halves = "meter,date,direction,1,2,3\n7,2026-01-01,in,5,6,7\n"
	hours := func(column string) Options {
		return Options{Period: time.Hour, PeriodEdge: PeriodStart, ChannelColumns: []string{column}}
	}
	const byDirection = "/7/in 2026-01-01T00:00:00 5; /7/in 2026-01-01T01:00:00 6; /7/in 2026-01-01T02:00:00 7"
	checkFiles(t, []fileCase{
		{"date,time,half,w\n2026-01-01,12:00,AM,1\n", Options{Midnight: DayEnd}, "/1/w 2026-01-02T00:00:00 1"},
		{"date,time,w\n2026-01-01,00:00+01:00,1\n", Options{Midnight: DayEnd}, "/1/w 2026-01-01T23:00:00 1"},
		{"date,time,w\n2026-01-01,23:45+01:00,1\n2026-01-01,00:00+01:00,1\n", Options{}, "!--midnight"},
		{"t,w\n2026-01-01 23:00,\n2026-01-01 00:00,1\n", Options{Midnight: DayEnd}, "/1/w 2026-01-02T00:00:00 1"},
		{"t,w\n1706706000,1\n", Options{Midnight: DayEnd}, "!--midnight end is for"},
		{"date,12:00,00:00\n2026-01-01,1,2\n", Options{Midnight: DayStart}, "!its date is in doubt"},
		{plain, Options{TimeFormat: dayFirst}, "!not written in that order"},
		{plain, Options{RepeatedHour: FirstPass}, "!needs --tz"},
		{plain, Options{PeriodsFromZero: true}, "!needs --period"},
		{plain, Options{TimeColumns: []string{"t"}, IgnoreColumns: []string{"t"}}, "!another use"},
		{"\ufeff" + plain, Options{Encoding: "latin1"}, "!byte-order mark"},
		{halves, hours("3"), `!write direction for column "direction", or 6 for column "3"`},
		{halves, hours("direction"), byDirection},
		{halves, hours("@3"), byDirection},
		{halves + "7,2026-01-01,out,1,2,3\n", hours(""), "!pass --channel-column direction,"},
	})
}

func TestWhatSpreadsheetsDoToIDs(t *testing.T) {
	const merged = "feeder,meter,time,w\n14,1,2026-01-01,1\n,2,2026-01-01,2\n"
	checkFiles(t, []fileCase{
		{merged, Options{SkipBadRows: true}, "!merged cells"},
		{merged, Options{IDsAsWritten: true}, "14/1/w 2026-01-01T00:00:00 1; /2/w 2026-01-01T00:00:00 2"},
		{"time,reg,w\n2026-01-01,a,1\n2026-01-02,,2\n", Options{ChannelColumns: []string{"reg"}}, "!merged cells"},
		{"meter;time;w\n999;2026-01-01;1\n1,000;2026-01-01;1\n", Options{SkipBadRows: true}, "!--ids-as-written"},
	})
}

func TestATitleThatNamesAZoneIsHeeded(t *testing.T) {
	const table, asUTC = "\ntime,w\n2026-01-01 13:00,1\n", "/1/w 2026-01-01T13:00:00 1"
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	for _, title := range []string{"Timezone: +01:00", "Timezone: local", "All times are local", "Time zone: Eastern Time", "Times in Central European Time", "Zeitzone: Berlin", "Timezone: UTC+1",
		"Zeitzone: Zürich", "Timezone: UTC–5", "Timezone: UTC (+1)"} {
		checkFiles(t, []fileCase{{title + table, Options{}, "!--tz"}, {title + table, berlin, "/1/w 2026-01-01T12:00:00 1"}})
	}
	for _, title := range []string{"Timezone: UTC", "All times are in UTC", "Time zone: GMT", "Local network, Central depot"} {
		checkFiles(t, []fileCase{{title + table, Options{}, asUTC}})
	}
	checkFiles(t, []fileCase{{"Timezone: UTC" + table, Options{Zone: zone(t, "Etc/UTC")}, asUTC}, {"Timezone: UTC" + table, Options{Zone: zone(t, "Europe/London")}, "!drop the flag"}})
	checkFiles(t, []fileCase{{"Timezone: UTC" + table, berlin, "!drop the flag"}, {"Made at noon UTC" + table, berlin, "/1/w 2026-01-01T12:00:00 1"}})
}

func TestTheOrderOfRowsShowsWhatMidnightMeans(t *testing.T) {
	checkFiles(t, []fileCase{
		{"t,w\n" + numbered("2026-01-%02[1]d 12:00,1\n2026-01-%02[1]d 00:00,2\n", 1, 3), Options{}, "!--midnight"},
		{"t,w\n2026-01-02 00:00,1\n2026-01-02 18:00,1\n2026-01-02 12:00,1\n2026-01-02 06:00,1\n2026-01-01 00:00,1\n", Options{}, "!--midnight"},
		// Two short downloads, newest first.
		{"t,w\n2026-01-13 12:00,3\n2026-01-12 00:00,2\n2026-01-12 12:00,1\n2026-01-11 00:00,0\n2026-01-13 12:00,3\n2026-01-12 00:00,2\n", Options{}, "!--midnight"},
		// Readings 24 hours apart, when the clocks go back.
		{"date,time,w\n2026-10-24,00:00,1\n2026-10-25,00:00,2\n2026-10-25,23:00,3\n", Options{Zone: zone(t, "Europe/Berlin")},
			"/1/w 2026-10-23T22:00:00 1; /1/w 2026-10-24T22:00:00 2; /1/w 2026-10-25T22:00:00 3"},
	})
}

func TestSeriesThatATextColumnNamesAreNotMerged(t *testing.T) {
	const text = "entity_id,state,last_changed\nsensor.a,1,2026-01-01T00:00:01Z\nsensor.b,2,2026-01-01T00:00:02Z\n"
	checkFiles(t, []fileCase{
		{text, Options{}, "!--channel-column"},
		{text, Options{ChannelColumns: []string{"entity_id"}}, "/1/state.sensor.a 2026-01-01T00:00:01 1; /1/state.sensor.b 2026-01-01T00:00:02 2"},
		{strings.ReplaceAll(text, ".b", ".a"), Options{}, "/1/state 2026-01-01T00:00:01 1; /1/state 2026-01-01T00:00:02 2"},
	})
}

func TestALastValueThatIsCutShortIsNotSaved(t *testing.T) {
	for _, rows := range []int{10, 30_000} {
		whole := "t,w\n" + numbered("17672%05d,12345.678\n", 1, rows)
		for cut := 1; cut <= len("12345.678\n"); cut++ {
			_, err := Read(strings.NewReader(whole[:len(whole)-cut]), Options{Meter: "1", SkipBadRows: true}, func(_ keys.Series, _ int64, value float64) error {
				if value != 12345.678 {
					t.Errorf("%v was saved", value)
				}
				return nil
			})
			if (err == nil) != (cut == 1) {
				t.Errorf("%d rows, less %d bytes: %v", rows, cut, err)
			}
		}
	}
}

func TestAWordWithNoLineEndIsNoCutValue(t *testing.T) {
	if _, err := readText(t, strings.NewReader("t,w\n"+numbered("176722560%[1]d,1.2%[1]d\n", 0, 9)+"1767225610,NaN"), Options{Meter: "1"}); err != nil {
		t.Error(err)
	}
}

func TestALastValueWithFewerDigitsThanAllAboveIsNotSaved(t *testing.T) {
	for _, text := range []string{numbered("176722560%[1]d,12%[1]d\n", 0, 9) + "1767225610,12", numbered("176722560%[1]d,0.%[1]d5\n", 0, 8) + "1767225609,0.5\n1767225610,1234"} {
		checkFiles(t, []fileCase{{"t,w\n" + text, Options{}, "!cut short"}})
		if _, err := readText(t, strings.NewReader("t,w\n"+text+"\n"), Options{Meter: "1"}); err != nil {
			t.Errorf("with a line end: %v", err)
		}
	}
}

func TestALastValueThatIsCutAtAGroupOfThousandsIsNotSaved(t *testing.T) {
	for _, group := range []string{".", ",", "'"} {
		text := "t;w\n" + numbered("176722560%[1]d;1_234_50%[1]d\n", 0, 9) + "1767225610;1_234"
		checkFiles(t, []fileCase{{strings.ReplaceAll(text, "_", group), Options{}, "!cut short"}})
	}
}

func TestALastValueThatIsCutInItsExponentIsNotSaved(t *testing.T) {
	for _, above := range []string{"176722560%[1]d,1.23452%[1]de+06\n", "176722560%[1]d,1%[1]de+06\n"} {
		text := "t,w\n" + numbered(above, 0, 9)
		checkFiles(t, []fileCase{{strings.TrimSuffix(text, "6\n"), Options{}, "!cut short"}})
		if _, err := readText(t, strings.NewReader(strings.TrimSuffix(text, "\n")), Options{Meter: "1"}); err != nil {
			t.Error(err)
		}
	}
}

func TestALastValueThatIsOnlySmallerIsSaved(t *testing.T) {
	for _, text := range []string{numbered("176722560%[1]d,1%[1]d.50\n", 0, 9) + "1767225610,9.75", numbered("176722560%[1]d,-%[1]d\n", 1, 9) + "1767225610,1"} {
		if _, err := readText(t, strings.NewReader("t,w\n"+text), Options{Meter: "1"}); err != nil {
			t.Error(err)
		}
	}
}

// It is also a whole file whose last value is 12, so a flag decides.
func TestACutLastValueAmongUnevenOnesIsNotSaved(t *testing.T) {
	text := "t,w\n" + numbered("176722560%[1]d,12%[1]d\n", 0, 8) + "1767225609,95\n1767225610,12"
	if got, err := readText(t, strings.NewReader(text), Options{Meter: "1"}); err == nil || !strings.Contains(err.Error(), "--whole-file") || strings.HasSuffix(got, " 12") {
		t.Errorf("got %s, %v", got, err)
	}
	if got, err := readText(t, strings.NewReader(text), Options{Meter: "1", WholeFile: true}); err != nil || !strings.HasSuffix(got, " 12") {
		t.Errorf("with the flag: %s, %v", got, err)
	}
}

func TestALastRowNeedsNoLineEndIfItsCellIsClosedOrFillsItsColumn(t *testing.T) {
	const two = "/1/w 2026-01-01T00:00:00 1.25; /1/w 2026-01-02T00:00:00 "
	checkFiles(t, []fileCase{
		{"t,w\n2026-01-01,1.25\n2026-01-02,1.75", Options{}, two + "1.75"},
		{"t,w\n2026-01-01,1.25\n2026-01-02,\"1\"", Options{}, two + "1"},
		{"t,w,note\n2026-01-01,1.25,checked\n2026-01-02,1,ch", Options{}, two + "1"},
		{"t,w\n2026-01-01,1.25\n2026-01-02,1.7", Options{}, "!--whole-file"},
		{"t,w\n2026-01-01,1.25", Options{}, "!--whole-file"},
		{"t,w\n" + pastTheHead("99") + "1806706000,100\n1806706001,10", Options{}, "!--whole-file"},
	})
}

// The manual states this limit: the file is, byte for byte, a whole one of even values.
func TestAValueThatIsCutToTheLengthOfAllAboveIsSavedWithANote(t *testing.T) {
	var notes string
	got, err := readText(t, strings.NewReader("t,w\n1767225600,99\n1767225601,10"), Options{Meter: "1", Note: func(note string) { notes += note }})
	if err != nil || !strings.HasSuffix(got, " 10") || !strings.Contains(notes, `no line end; "10"`) {
		t.Errorf("got %s and %v, with the notes %q", got, err, notes)
	}
}

func TestAWordThatSpellsAZoneIsNone(t *testing.T) {
	const rows = ";w\n2026-01-01 13:00;1\n"
	for _, name := range []string{"Date et heure", "DATE ET HEURE", "date_et_heure", "DateEtHeure", "Date et heure (UTC)", "Heure de cet index", "Ist-Zeit", "Est. read time", "Date de localisation"} {
		checkFiles(t, []fileCase{{name + rows, Options{}, "/1/w 2026-01-01T13:00:00 1"}})
	}
	for _, name := range []string{"Date et heure (ET)", "Date et heure CET", "time_et", "Time (et) of read", "Time ET start", "est_time", "EST TIME", "IstTime", "time_cet_start", "TIME EST START", "Heure locale"} {
		checkFiles(t, []fileCase{{name + rows, Options{}, "!name the zone with --tz"}})
	}
	berlin := Options{Zone: zone(t, "Europe/Berlin")}
	checkFiles(t, []fileCase{{"outcome_time" + rows, berlin, "/1/w 2026-01-01T12:00:00 1"}, {"readAtUtc" + rows, berlin, "!is in UTC"}})
}

func TestAZoneInSmallLettersBetweenOtherWordsIsAskedAbout(t *testing.T) {
	for _, name := range []string{"time cet start", "Time Cet Start", "interval start est time", "read in ist time"} {
		checkFiles(t, []fileCase{{name + ";w\n2026-01-01 13:00;1\n", Options{}, "!name the zone with --tz"}})
	}
}

func TestJoinedDownloadsThatShareADayAreRead(t *testing.T) {
	for _, perDay := range []int{2, 4, 24, 96} {
		for _, layout := range []string{"2006-01-02 15:04", "2006-01-02,15:04"} {
			for _, newestFirst := range []bool{false, true} {
				for _, midnight := range []Midnight{DayStart, DayEnd} {
					days := func(from, to int) string {
						var rows []string
						for n := from * perDay; n < to*perDay; n++ {
							at := time.Date(2026, 1, 1+n/perDay, 0, 0, 0, 0, time.UTC)
							if midnight == DayEnd {
								at = at.Add(time.Duration((n+1)%perDay) * 24 * time.Hour / time.Duration(perDay))
							} else {
								at = at.Add(time.Duration(n%perDay) * 24 * time.Hour / time.Duration(perDay))
							}
							rows = append(rows, fmt.Sprintf("%s,%d\n", at.Format(layout), n))
						}
						if newestFirst {
							slices.Reverse(rows)
						}
						return strings.Join(rows, "")
					}
					want, _ := readText(t, strings.NewReader(days(0, 3)), Options{Meter: "1", Midnight: midnight})
					shared, _ := readText(t, strings.NewReader(days(1, 2)), Options{Meter: "1", Midnight: midnight})
					joined, want := days(0, 2)+days(1, 3), want+"; "+shared
					checkFiles(t, []fileCase{{joined, Options{Midnight: midnight}, want}})
					if midnight == DayEnd {
						want = "!--midnight"
					}
					checkFiles(t, []fileCase{{joined, Options{}, want}})
				}
			}
		}
	}
}

func TestAPointBeforeThreeDigitsIsAskedAboutUnlessCommasPartTheCells(t *testing.T) {
	const text, want = "t,w\n2026-01-01,1.234\n", "/1/w 2026-01-01T00:00:00 1.234"
	checkFiles(t, []fileCase{{text, Options{}, want}})
	for _, separator := range []string{";", "\t", "|", " "} {
		other := strings.ReplaceAll(text, ",", separator)
		checkFiles(t, []fileCase{{other, Options{}, "!--decimal"}, {other, Options{Decimal: '.'}, want}})
	}
}
