package csvimport

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

type fileCase struct {
	text    string
	options Options
	// want is the points or, after "!", part of the error.
	want string
}

func checkFiles(t *testing.T, cases []fileCase) {
	t.Helper()
	for _, c := range cases {
		if c.options.MeterColumn == "" && !strings.Contains(c.text, "meter") {
			c.options.Meter = "1"
		}
		checkAsParquet(t, c.text, c.options)
		got, err := readText(t, iotest.HalfReader(strings.NewReader(c.text)), c.options)
		if part, refused := strings.CutPrefix(c.want, "!"); refused && (err == nil || !strings.Contains(err.Error(), part)) || !refused && (err != nil || !slices.Equal(sorted(got), sorted(c.want))) {
			t.Errorf("%.200q:\n got %.300s, %v\nwant %s", c.text, got, err, c.want)
		}
	}
}

func sorted(points string) []string { return slices.Sorted(strings.SplitSeq(points, "; ")) }

func zone(t *testing.T, name string) *time.Location {
	z, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return z
}

// pastTheHead is rows of one series, each with the given cells after its time.
func pastTheHead(cells string) string {
	var text strings.Builder
	for i := 0; text.Len() < headBytes+100; i++ {
		fmt.Fprintf(&text, "%d,%s\n", 1706706000+i, cells)
	}
	return text.String()
}

func numbered(format string, from, to int) (text string) {
	for n := from; n <= to; n++ {
		text += fmt.Sprintf(format, n)
	}
	return text
}

func TestColumnsThatAreNoReadings(t *testing.T) {
	const registers = "meter,register,time,value\n7,1,2026-01-01 00:00,1.5\n7,2,2026-01-01 00:00,700\n"
	const units = "time,e,unit\n2026-01-01,1.5,kWh\n2026-01-02,700,Wh\n"
	checkFiles(t, []fileCase{
		{registers, Options{}, `!column "register" seems to hold the kind of each reading; pass --channel-column 2`},
		{registers, Options{ChannelColumns: []string{"register"}}, "/7/1 2026-01-01T00:00:00 1.5; /7/2 2026-01-01T00:00:00 700"},
		{registers, Options{ChannelColumns: []string{"2"}, Channel: "kwh"}, "/7/kwh.1 2026-01-01T00:00:00 1.5; /7/kwh.2 2026-01-01T00:00:00 700"},
		{registers, Options{ValueColumns: []string{"value"}}, `!column "register" is all that tells lines 2 and 3 apart`},
		{registers, Options{ValueColumns: []string{"value"}, IgnoreColumns: []string{"register"}}, `!lines 2 and 3 give meter "7", channel "value" two values at 2026-01-01T00:00:00Z: 1.5 and 700`},
		{strings.Replace(registers, "register", "zw", 1), Options{}, "!lines 2 and 3"},
		{"feeder,meter,time,w\n,7,2026-01-01,1\n9,7,2026-01-01,5\n", Options{}, "!lines 2 and 3 give, with and without a feeder,"},
		{"feeder,meter,time,w\n9,7,2026-01-01,5\n,7,2026-01-01,1\n", Options{IDsAsWritten: true}, "!lines 2 and 3 give, with and without a feeder,"},
		{"feeder,meter,time,w\n8,7,2026-01-01,1\n9,7,2026-01-01,5\n,7,2026-01-02,2\n", Options{IDsAsWritten: true}, "8/7/w 2026-01-01T00:00:00 1; 9/7/w 2026-01-01T00:00:00 5; /7/w 2026-01-02T00:00:00 2"},
		{"time,obis,value\n2026-01-01,1.8.0,5\n2026-01-02,2.8.0,6\n", Options{}, "!--channel-column 2"},
		{"time,kw,register\n2026-01-01,1,12345\n", Options{}, "/1/kw 2026-01-01T00:00:00 1; /1/register 2026-01-01T00:00:00 12345"},
		{"MPAN,time,kw\n1200012345678,2026-01-01,1\n", Options{}, "!--meter-column 1"},
		{"MPAN,time,kw\n1200012345678,2026-01-01,1\n", Options{MeterColumn: "mpan"}, "/1200012345678/kw 2026-01-01T00:00:00 1"},
		{"meter,channel,time,value,peak\n7,kw,2026-01-01,1,2\n", Options{}, "!--value-column"},
		{"meter,channel,time,value\n7,time,2026-01-01,1\n7,kw,2026-01-01,2\n", Options{}, "/7/time 2026-01-01T00:00:00 1; /7/kw 2026-01-01T00:00:00 2"},
		{"time,serial,kw\n2026-01-01,AB1,1\n2026-01-02,AB2,1\n", Options{}, "!--meter-column 2"},
		{"meter,name,type,time,kw\n7,Mill,CT,2026-01-01,1\n8,Farm,WC,2026-01-01,2\n", Options{}, "/7/kw 2026-01-01T00:00:00 1; /8/kw 2026-01-01T00:00:00 2"},
		{"time,household\n2026-01-01,300\n", Options{}, "/1/household 2026-01-01T00:00:00 300"},
		{"serial,kwh\n1767225600,5\n", Options{}, "!no column holds dates"},
		{"meter,time,kw\nNULL,2026-01-01,1\n", Options{}, "!no id"},
		{"meter,time,kw\n7,2026-01-01,1\nTotal,2026-01-01,1\n", Options{SkipBadRows: true}, "/7/kw 2026-01-01T00:00:00 1"},
		{"time,a,b\n2026-01-01,1,<0.5\n", Options{}, `!"<0.5" is not a number`},

		{",time,kw\n0,2026-01-01,5\n1,2026-01-02,6\n", Options{}, "/1/kw 2026-01-01T00:00:00 5; /1/kw 2026-01-02T00:00:00 6"},
		{"Unnamed: 0,meter,channel,time,value\n0,7,kw,2026-01-01,5\n", Options{}, "/7/kw 2026-01-01T00:00:00 5"},
		{",time,kw\n17,2026-01-01,5\n40,2026-01-02,6\n", Options{}, "!--ignore-column 1"},
		{"1,2026-01-01,5\n2,2026-01-02,6\n", Options{}, "!row number"},
		{",time,kw\n0,2026-01-01,\n1,2026-01-02,\n", Options{}, "!no reading"},

		{units, Options{}, `!line 3: column "unit" changes from "kWh" to "Wh"`},
		{units, Options{ChannelColumns: []string{"unit"}}, "/1/e.kWh 2026-01-01T00:00:00 1.5; /1/e.Wh 2026-01-02T00:00:00 700"},
		{"2026-01-01,1.5,kWh\n2026-01-02,700,Wh\n", Options{}, "!column 3 changes"},
		{"time,e,unit\n" + pastTheHead("1,kWh") + "1806706000,1000,Wh\n", Options{SkipBadRows: true}, `!"unit" changes`},
		{"meter,channel,time,value,unit\n7,e,2026-01-01,1,kWh\n7,u,2026-01-01,230,V\n", Options{}, "/7/e 2026-01-01T00:00:00 1; /7/u 2026-01-01T00:00:00 230"},
		{"time,e,Quality\n2026-01-01,1,A\n2026-01-02,,N\n2026-01-03,2,\n", Options{}, "/1/e 2026-01-01T00:00:00 1; /1/e 2026-01-03T00:00:00 2"},
		{"time,e,quality\n2026-01-01,0,invalid\n", Options{}, `!marks a reading as "invalid"`},
		{"time,e,quality\n2026-01-01,1,192\n2026-01-02,0,0\n", Options{}, `!"quality" changes`},
		{"time,e,status\n" + pastTheHead("1,") + "1806706000,0,F\n", Options{}, `!"status" changes`},
		{"time,e,multiplier\n2026-01-01,1,40\n", Options{}, "!would scale"},
		{"time,a,b\n" + pastTheHead("1,off") + "1806706000,1,2\n", Options{}, `!"b" had no numbers at first`},
		{"time,,b\n" + pastTheHead(",1") + "1806706000,1,2\n", Options{}, "!column 2 had no numbers at first"},

		{"meter,time,kw\n=\"05400\",2026-01-01,=\"1.5\"\n\"=\"\"007\"\"\",2026-01-01,2\n", Options{}, "/05400/kw 2026-01-01T00:00:00 1.5; /007/kw 2026-01-01T00:00:00 2"},
		{"meter,time,kw\n\"a,=\",2026-01-01,1\n", Options{}, "/a,=/kw 2026-01-01T00:00:00 1"},
		{"meter,time,kw\n7\"x,2026-01-01,1\n7,2026-01-02,1\n", Options{}, "!line 2: a quotation mark"},
		{"time,a,b\n2026-01-01,1,2\ntime,b,a\n2026-01-02,2,1\n", Options{SkipBadRows: true}, "!line 3: another table"},
		{"Site A\ntime,a\n2026-01-01,1\nSite B\ntime,a\n2026-01-02,2\n", Options{SkipBadRows: true}, "!line 5: another table"},
		{"Site A\ntime,a\n2026-01-01,1\nSite A\ntime,a\n2026-01-02,2\n", Options{}, "/1/a 2026-01-01T00:00:00 1; /1/a 2026-01-02T00:00:00 2"},
		{"time,a\n2026-01-01,1\n\ufefftime,a\n2026-01-02,2\n", Options{}, "/1/a 2026-01-01T00:00:00 1; /1/a 2026-01-02T00:00:00 2"},
	})
}

func TestSavingNothingIsNoSuccess(t *testing.T) {
	checkFiles(t, []fileCase{
		{"feeder,meter,channel,time,value\n", Options{}, ""},
		{"feeder,meter,channel,time,value\n1,2,c,2026-01-01,\n", Options{}, "!no reading"},
		{"feeder,meter,channel,time,value\n1,2,c,2026-01-01,1\n# PARTIAL ANSWER,,,missing x,y\n", Options{SkipBadRows: true}, "!marked as partial"},
		{"time,kw\n2026-01-01,n/a\n", Options{}, "!no reading"},
		{"time,kw\n2026-02-30,1\n", Options{SkipBadRows: true}, "!bad rows: 1"},
		{"time,kw\n2026-01-01,\"1\"\n2026-01-02,\"1", Options{SkipBadRows: true}, "!cut short"},
	})
}

func TestPeriods(t *testing.T) {
	berlin, london := zone(t, "Europe/Berlin"), zone(t, "Europe/London")
	start, end := Options{PeriodEdge: PeriodStart}, Options{PeriodEdge: PeriodEnd}
	localEnd := Options{PeriodEdge: PeriodEnd, Zone: berlin}
	halfHours := Options{Period: 30 * time.Minute, PeriodEdge: PeriodStart, Zone: london}
	hours := Options{Period: time.Hour, PeriodEdge: PeriodEnd}
	const quarter = "date,time,w\n2026-03-02,10:30-10:45,1\n"
	checkFiles(t, []fileCase{
		{quarter, Options{SkipBadRows: true}, "!looks like a period; pass --period-edge"},
		{quarter, start, "/1/w 2026-03-02T10:30:00 1"},
		{quarter, end, "/1/w 2026-03-02T10:45:00 1"},
		{"t,w\n2026-03-02 00:00-01:00,1\n2026-03-02 01:00-02:00,2\n", Options{}, "!looks like a period"},
		{"t,w\n2026-03-02T00:00-01:00,1\n2026-03-02T01:00-02:00,2\n", Options{}, "!looks like a period"},
		{"t,w\n2026-03-02 04:45-05:00,1\n", Options{}, "!--period-edge none"},
		{"t,w\n2026-03-02 04:45-05:00,1\n", Options{PeriodEdge: NoPeriods}, "/1/w 2026-03-02T09:45:00 1"},
		{"t,w\n2026-03-02 04:45-05:00,1\n2026-03-02 05:00-05:00,2\n", Options{}, "/1/w 2026-03-02T09:45:00 1; /1/w 2026-03-02T10:00:00 2"},
		{"t,w\n2026-03-02T00:00-05:00,1\n", Options{}, "/1/w 2026-03-02T05:00:00 1"},
		{"t,w\n2026-03-02 04:45:00-05:00,1\n", Options{}, "/1/w 2026-03-02T09:45:00 1"},
		{"d;p;w\n31.01.2026;23:45 – 00:00;1\n", end, "/1/w 2026-02-01T00:00:00 1"},
		{"MTU,w\n31/01/2026 23:45 - 01/02/2026 00:00,1\n", end, "/1/w 2026-02-01T00:00:00 1"},
		{"t,w\n2026-03-29 01:45-03:00,1\n", localEnd, "/1/w 2026-03-29T01:00:00 1"},
		{"t,w\n2026-10-25 02:30-02:00,1\n2026-10-25 02:00-02:30,2\n2026-10-25 02:30-03:00,3\n2026-10-25 03:00-03:30,\n", localEnd, "/1/w 2026-10-25T01:00:00 1; /1/w 2026-10-25T01:30:00 2; /1/w 2026-10-25T02:00:00 3"},
		{"t,w\n2026-10-25 00:00-24:00,1\n", localEnd, "/1/w 2026-10-25T23:00:00 1"},

		{"date,period,w\n2026-01-01,3,1\n", Options{}, "!--period 30m --time-column 1,2"},
		{"2026-01-01,1,5\n2026-01-01,2,6\n", Options{}, "!lines 1 and 2"},
		{"date,period,w\n2026-01-01,3,1\n", Options{Period: time.Hour}, "!--period-edge"},
		{"date,Settlement Period,w\n2026-07-01,1,1\n2026-10-25,50,2\n2026-03-29,3,4\n2026-03-29,46,3\n", halfHours, "/1/w 2026-03-29T01:00:00 4; /1/w 2026-06-30T23:00:00 1; /1/w 2026-10-25T23:30:00 2; /1/w 2026-03-29T22:30:00 3"},
		{"date,period,w\n2026-03-29,47,1\n", halfHours, "!only 46 periods"},
		{"date,period,w\n2026-10-25,48,1\n", halfHours, "!is a long day"},
		{"date,hour,w\n2026-01-01,0,1\n", hours, "!--periods-from-zero"},
		{"date,hour,w\n2026-01-01,0,1\n", Options{Period: time.Hour, PeriodEdge: PeriodStart, PeriodsFromZero: true}, "/1/w 2026-01-01T00:00:00 1"},
		{"date,period,w\n2026-01-01,10h30,1\n", Options{}, "!seems to hold the time of day"},
		{"date,t,w\n2026-01-01T00:00:00Z,10:30,1\n", Options{}, "!seems to hold the time of day"},
		{"date,hour,w\n2026-01-01,3,x\n", Options{}, "!part of the time"},
		{"date,x,w\n2026-01-01,3,1\n", hours, "!--time-column DATE,NUMBER"},
	})
}

func TestAColumnForEachPartOfTheDay(t *testing.T) {
	berlin := Options{Zone: zone(t, "Europe/Berlin"), Channel: "w"}
	hourly := "date" + numbered(",H%d", 1, 25) + "\n2026-01-01,5" + strings.Repeat(",", 22) + ",6,\n"
	const twice = "date,01:30,02:00,02:30,02:00,02:30\n"
	checkFiles(t, []fileCase{
		{"date,0:30,23:30,0:00,Total\n2026-01-01,1,2,3,6\n", Options{}, "/1/value 2026-01-01T00:30:00 1; /1/value 2026-01-01T23:30:00 2; /1/value 2026-01-02T00:00:00 3"},
		{"meter,channel,date,00:00,00:15\n7,kw,2026-01-01,1,2\n", Options{}, "/7/kw 2026-01-01T00:00:00 1; /7/kw 2026-01-01T00:15:00 2"},
		{"date,00:00-00:15,00:15-00:30\n2026-01-01,1,2\n", Options{}, "!--period-edge"},
		{"date,00:00-00:15,23:45-00:00\n2026-01-01,1,2\n", Options{PeriodEdge: PeriodEnd}, "/1/value 2026-01-01T00:15:00 1; /1/value 2026-01-02T00:00:00 2"},
		{"date,postcode,00:00,00:15\n2026-01-01,2076,1,2\n", Options{}, `!"postcode" holds numbers, but is no part of the day`},
		{"date,22:00,23:00,00:00,01:00\n2026-01-01,1,2,3,4\n", Options{}, "!its date is in doubt"},
		{"date,kWh 00:15,kWh 00:30\n2026-01-01,1,2\n", Options{}, "!named after a time of day"},
		{"date,02:00,2A:00\n2026-10-25,1,2\n", berlin, "!named after a time of day"},
		{"date,00:15,00:30\n46023,1,2\n", Options{TimeFormat: excelDays}, "!no plain date"},
		{hourly, Options{}, "!look like a day's periods"},
		{hourly, Options{Period: time.Hour, PeriodEdge: PeriodStart}, "/1/value 2026-01-01T00:00:00 5; /1/value 2026-01-01T23:00:00 6"},
		{"2026-01-01" + numbered(",%d", 1, 48) + "\n", Options{}, "!look like a day's periods"},
		{twice + "2026-10-26,1,,,,\n2026-10-25,,2,3,4,5\n2026-03-29,6,,,,\n", berlin,
			"/1/w 2026-10-26T00:30:00 1; /1/w 2026-10-25T00:00:00 2; /1/w 2026-10-25T00:30:00 3; /1/w 2026-10-25T01:00:00 4; /1/w 2026-10-25T01:30:00 5; /1/w 2026-03-29T00:30:00 6"},
		{twice + "2026-01-01,1,2,3,4,5\n", berlin, "!line 2 gives"},
		{twice + "2026-03-29,1,2,,,\n", berlin, "!never happened"},
	})
}

func TestADayThatEndsAtMidnightUnderItsOwnDate(t *testing.T) {
	evening := numbered("2026-01-01,%d:00,\n", 10, 22)
	text := "date,time,w\n" + evening + "2026-01-01,23:00,1\n2026-01-01,00:00,2\n"
	checkFiles(t, []fileCase{
		{text, Options{}, "!line 16: 00:00 is next to the latest time"},
		{text, Options{Midnight: DayEnd}, "/1/w 2026-01-01T23:00:00 1; /1/w 2026-01-02T00:00:00 2"},
		{text, Options{Midnight: DayStart}, "/1/w 2026-01-01T23:00:00 1; /1/w 2026-01-01T00:00:00 2"},
		{"date,time,w\n2026-01-01,23:45,1\n2026-01-01,00:00,2\n2026-01-02,00:15,3\n", Options{}, "!--midnight end"},
		{"date,time,w\n2026-01-01,00:00,1\n2026-01-01,23:45,2\n2026-01-01,23:30,3\n2026-01-01,23:15,3\n", Options{}, "!--midnight end"},
		{"meter,date,time,w\n7,2026-01-01,23:30,1\n7,2026-01-01,23:45,1\n8,2026-01-01,23:45,1\n7,2026-01-01,00:00,2\n", Options{}, "!--midnight end"},
		{"meter,date,time,w\n7,2026-01-01,23:45,1\n8,2026-01-01,00:00,2\n", Options{}, "/7/w 2026-01-01T23:45:00 1; /8/w 2026-01-01T00:00:00 2"},
	})
}

func TestZonesOutsideTheTimes(t *testing.T) {
	berlin := zone(t, "Europe/Berlin")
	const paired = "t,w\n2026-10-25 02:00,1\n2026-10-25 02:00,2\n2026-10-25 02:30,3\n2026-10-25 02:30,3\n"
	checkFiles(t, []fileCase{
		{paired, Options{Zone: berlin}, "!--repeated-hour paired"},
		{paired, Options{Zone: berlin, RepeatedHour: PairedPasses}, "/1/w 2026-10-25T00:00:00 1; /1/w 2026-10-25T01:00:00 2; /1/w 2026-10-25T00:30:00 3; /1/w 2026-10-25T01:30:00 3"},
		{paired, Options{Zone: berlin, RepeatedHour: FirstPass}, "!--repeated-hour paired"},
		{"t,w\n2026-10-25 09:00,1\n2026-10-25 02:00,2\n2026-10-25 07:00,3\n2026-10-25 02:00,4\n", Options{Zone: berlin}, "!in no order"},
		{"time,offset,w\n2026-10-25 02:00,+02:00,1\n2026-10-25 02:00,+01:00,2\n", Options{}, "/1/w 2026-10-25T00:00:00 1; /1/w 2026-10-25T01:00:00 2"},
		{"date,time,half,w\n2026-01-01,1:00,PM,1\n", Options{}, "/1/w 2026-01-01T13:00:00 1"},
		{"time,z,w\n2026-01-01 13:00,CET,1\n", Options{}, `!column "z" gives the times' zone`},
		{"time,UTC offset,w\n2026-01-01 13:00,1,1\n", Options{}, "!gives the times' zone"},
		{"time,tz,w\n2026-01-01T13:00Z,Europe/Berlin,1\n", Options{}, "/1/w 2026-01-01T13:00:00 1"},
		{"Time (CET),w\n2026-01-01 13:00,1\n", Options{}, "!is in local time"},
		{"Time (UTC),w\n2026-01-01 13:00,1\n", Options{Zone: berlin}, "!is in UTC"},
	})
}
