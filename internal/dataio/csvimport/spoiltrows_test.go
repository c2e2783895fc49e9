package csvimport

import "testing"

func TestANumberThatItsCommaSplitsIsNotShiftedIntoAnEmptyCell(t *testing.T) {
	const header, first = "meter,time,kwh,kvarh\n", "1,2026-01-01T00:00:00Z,9,8"
	const saved = "/1/kwh 2026-01-01T00:00:00 9; /1/kvarh 2026-01-01T00:00:00 8; /1/kwh 2026-01-02T00:00:00 1; /1/kvarh 2026-01-02T00:00:00 "
	checkFiles(t, []fileCase{
		{header + first + "\n1,2026-01-02T00:00:00Z,1,000.6,\n", Options{}, "!but this row has 5"},
		{header + first + "\n1,2026-01-02T00:00:00Z,1,0.6,\n", Options{}, saved + "0.6"},
		{header + first + ",\n1,2026-01-02T00:00:00Z,1,230.6,\n", Options{}, saved + "230.6"},
	})
}

func TestASpreadsheetsErrorIsNoID(t *testing.T) {
	for _, id := range []string{"#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "<NA>"} {
		checkFiles(t, []fileCase{{"meter,time,kwh\n1,2026-01-01T00:00:00Z,1\n" + id + ",2026-01-01T00:00:00Z,2\n", Options{}, "!" + id}})
	}
}
