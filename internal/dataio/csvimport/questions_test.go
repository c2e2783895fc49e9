package csvimport

import "testing"

// Other tests give these files the flag, or the row, that settles them.
func TestFilesThatAllowTwoReadingsAreRefused(t *testing.T) {
	berlin := zone(t, "Europe/Berlin")
	checkFiles(t, []fileCase{
		{"t,a,b\n2026-10-25 02:00,1,\n2026-10-25 02:00,2,3\n", Options{Zone: berlin}, "!--repeated-hour paired"},
		{"t,w\n2026-10-25 02:30-02:00,1\n2026-10-25 02:00-02:30,2\n2026-10-25 02:30-03:00,3\n", Options{PeriodEdge: PeriodEnd, Zone: berlin}, "!came twice"},
		{"feeder,meter,time,w\n9,7,2026-01-01,5\n,7,2026-01-01,1\n", Options{}, "!as merged cells leave it"},
		{"meter;time;w\n8812.0;1706706000;1\n", Options{}, "!looks like a reformatted number"},
	})
}
