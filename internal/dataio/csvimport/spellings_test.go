package csvimport

import "testing"

func TestWeekdaysAndDottedHalfDays(t *testing.T) {
	var cases []fileCase
	for _, date := range []string{"Tuesday, January 13, 2026 1:00 PM", "Tue, 13 Jan 2026 13:00:00 GMT", "tue. 2026-01-13 13:00", "2026-01-13 1:00 p.m.", "2026-01-13 01:00:00 P.M. UTC"} {
		cases = append(cases, fileCase{"time;kw\n" + date + ";7\n", Options{}, "/1/kw 2026-01-13T13:00:00 7"})
	}
	checkFiles(t, append(cases,
		fileCase{"time,kw\n2026-01-13 12:30 a.m.,7\n", Options{}, "/1/kw 2026-01-13T00:30:00 7"},
		fileCase{"time,kw\nTue 2026-01-13 24:00,7\n", Options{}, "/1/kw 2026-01-14T00:00:00 7"},
		fileCase{"time,kw\nMon 2026-01-13 13:00,7\n", Options{}, "!is a Tuesday"},
	))
}

func TestATimeThatCannotBeReadIsNamed(t *testing.T) {
	checkFiles(t, []fileCase{
		{"time;kw\n2026-01-13 13.00;7\n", Options{}, `!"2026-01-13 13.00"`},
		{"time;kw\n2026-01-13 13:00 Uhr;7\n", Options{}, `!"2026-01-13 13:00 Uhr"`},
		{"time,kw\n13.01.2026 13:00 Uhr,7\n", Options{}, `!"13.01.2026 13:00 Uhr"`},
	})
}

func TestAnAssumedDecimalPointMakesNoCommaThousands(t *testing.T) {
	checkFiles(t, []fileCase{
		{"time,kw\n2026-01-01,\"1.250\"\n2026-01-02,\"2,750\"\n", Options{}, "!--decimal"},
		{"time,kw\n2026-01-01,\"1.25\"\n2026-01-02,\"2,750\"\n", Options{}, "/1/kw 2026-01-01T00:00:00 1.25; /1/kw 2026-01-02T00:00:00 2750"},
	})
}

func TestOtherDatesAreNotPreferredToUnixTimes(t *testing.T) {
	const want = "/1/kw 2026-01-01T00:00:00 1"
	checkFiles(t, []fileCase{
		{"device,read_at,kw\nSUN20240107,1767225600,1\n", Options{}, want},
		{"device,read_at,kw\nSUN20001234,1767225600,1\n", Options{}, want},
		{"device,read_at,kw\nSUN 20001234,1767225600,1\n", Options{}, want},
		{"device,read_at,kw\nSUN2000-10-12,1767225600,1\n", Options{}, want},
		{"installed,taken,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"install_date,read_at,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"installed,taken,kw\n2024-01-07,1767225600,1\n", Options{TimeColumns: []string{"taken"}}, want},
		{"installed,registered_at,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"installed,value_at,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"installed,registered,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"installed,ValueTimestamp,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"installed,energy_time,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"date,value_at,kw\n2024-01-07,1767225600,1\n", Options{}, "!--time-column"},
		{"date,Wh to date\n2026-01-01,1234567890\n", Options{}, "/1/Wh to date 2026-01-01T00:00:00 1.23456789e+09"},
		{"shown,taken,kw\n2026-01-01,1767225600,1\n", Options{}, want},
		{"Reading date,wh\n2026-01-01,1234567890\n", Options{}, "/1/wh 2026-01-01T00:00:00 1.23456789e+09"},
		{"taken,Import (Wh)\n2026-01-01,1234567890\n", Options{}, "/1/Import (Wh) 2026-01-01T00:00:00 1.23456789e+09"},
		{"2026-01-01,1234567890\n", Options{}, "/1/value 2026-01-01T00:00:00 1.23456789e+09"},
	})
}
