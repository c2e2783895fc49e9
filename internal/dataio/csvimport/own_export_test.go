package csvimport

import (
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

func readExport(rows string, o Options) (Report, error) {
	return Read(strings.NewReader("feeder,meter,channel,time,value\n"+rows), o, func(keys.Series, int64, float64) error { return nil })
}

func TestAFailedExportIsNoBadRowToSkip(t *testing.T) {
	rows := "14,1,kw,2026-01-01T00:00:00Z,1\n14,1,kw,2026-01-01T00:00:10Z,2\n\"ERROR: this answer is cut short: context canceled\n"
	if report, err := readExport(rows, Options{SkipBadRows: true}); err == nil {
		t.Errorf("a failed export was imported with no error: %+v", report)
	}
	rows = strings.Replace(rows, `"`, failureMark+strings.Repeat(`,"ERROR"!`, 5)+"\r\n\"", 1)
	for _, skip := range []bool{false, true} {
		if _, err := readExport(rows, Options{SkipBadRows: skip}); err == nil || !strings.Contains(err.Error(), errFailedExport.Error()) {
			t.Errorf("with the wide row, it ended with %v", err)
		}
	}
}

func TestAnExportWhoseFirstChannelIsNamedLikeATimeCanBeImported(t *testing.T) {
	for _, channel := range []string{"time", "ts", "date.time"} {
		rows := "14,1," + channel + ",2026-01-01T00:00:00Z,1\n14,1," + channel + ",2026-01-01T00:00:10Z,2\n"
		if report, err := readExport(rows, Options{}); err != nil || report.Points != 2 {
			t.Errorf("%s: %d points, %v", channel, report.Points, err)
		}
	}
}
