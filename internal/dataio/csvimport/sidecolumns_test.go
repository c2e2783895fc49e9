package csvimport

import (
	"strings"
	"testing"
)

func TestReadingsUnderAQualifiersNameAreNotDropped(t *testing.T) {
	const first, second = "2026-01-01T00:00:00", "2026-01-01T00:15:00"
	two := func(header, a, b string) string {
		return header + "\n" + first + "Z," + a + "\n" + second + "Z," + b + "\n"
	}
	checkFiles(t, []fileCase{
		{"time,kwh_actual,kwh_estimated\n" + pastTheHead("1.5,") + "1806706000,,2.25\n", Options{}, `!"kwh_estimated" had no numbers at first`},
		{"time,unit1_kw,unit2_kw\n" + pastTheHead("1.5,") + "1806706000,,1\n", Options{}, `!"unit2_kw" had no numbers at first`},
		{"time,kw,unit\n" + pastTheHead("1.5,kW") + "1806706000,,2.25\n", Options{}, `!"unit" had no numbers at first`},
		{"time,actual,estimated\n" + pastTheHead("150,0") + "1806706000,,200\n", Options{}, `!"estimated" seemed to say yes or no`},
		{two("time,actual,estimated", "150,", ",200"), Options{}, "/1/actual " + first + " 150; /1/estimated " + second + " 200"},
		{"time,kw,factor\n" + pastTheHead("1.5,") + "1806706000,,0.9\n", Options{}, `!"factor" had no numbers at first`},
		{"time,kwh,kwh_estimated\n" + pastTheHead("1.5,") + "1806706000,,2.5 kWh\n", Options{}, `!"kwh_estimated" had no numbers at first`},
		{"time,kwh,kwh_estimated\n" + pastTheHead("1.5,") + "1806706000,,.5 kWh\n", Options{}, `!"kwh_estimated" had no numbers at first`},
		{"time,kwh,kwh_estimated\n" + pastTheHead("1.5,") + "1806706000,,1.5E-3 kWh\n", Options{}, `!"kwh_estimated" had no numbers at first`},
		{"time,kwh,kwh_estimated\n" + pastTheHead("1.5,") + "1806706000,,\u22122.5\u00a0kWh\n", Options{}, `!"kwh_estimated" had no numbers at first`},
		// Codes beside a missing reading are ordinary.
		{two("time,kw,quality", "1.5,192", ",0"), Options{}, "/1/kw " + first + " 1.5"},
		{two("time,kw,estimated", "1.5,0", ",1"), Options{}, "/1/kw " + first + " 1.5"},
		{two("time,kw,status", "1.5,ok", ",missing"), Options{}, "/1/kw " + first + " 1.5"},
		{two("time,kw,factor", "1.5,1", ",1"), Options{}, "/1/kw " + first + " 1.5"},
	})
}

func TestALateFactorOfOneIsNoReading(t *testing.T) {
	if _, err := readText(t, strings.NewReader("time,kw,factor\n"+pastTheHead("1.5,")+"1806706000,,1\n"), Options{Meter: "1"}); err != nil {
		t.Error(err)
	}
}
