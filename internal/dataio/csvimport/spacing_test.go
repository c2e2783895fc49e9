package csvimport

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"
)

// spaced puts a time before each of the rows, and above them the header. Their cells are given between commas.
func spaced(format, header string, rows ...string) string {
	var text []byte
	for i, row := range append([]string{header}, rows...) {
		cells := []any{fmt.Sprintf("2026-01-01T00:%02d:00Z", i)}
		if i == 0 {
			cells[0] = "time"
		}
		for cell := range strings.SplitSeq(row, ",") {
			cells = append(cells, cell)
		}
		text = fmt.Appendf(text, format+"\n", cells...)
	}
	return string(text)
}

var spacings = []string{
	"%-20s  %-7s  %-7s  %s", "%-20s %-7s %-7s %-7s", "%20s  %7s  %7s  %7s", "%20s %7s %7s %7s", "%-20s %7s %7s %s", "%s %s %s %s", "%s  %s  %s  %s",
}

func TestANoteOfTwoWordsHidesNoBlankCell(t *testing.T) {
	cases := []fileCase{{
		"time  kw  volts  note\n" + numbered("2026-01-01T00:%02d:00Z  1.5  230.1  ok\n", 1, 9) + "2026-01-01T00:10:00Z       230.1  - none\n",
		Options{}, `!line 11: by its spacing, a column may be blank and "- none" one cell`,
	}}
	ignored := Options{Meter: "1", IgnoreColumns: []string{"note"}}
	for _, format := range spacings {
		for _, c := range [][3]string{
			{"kw,volts,note", "1.5,230.1,ok", ",230.1,- none"},
			{"kw,volts,note", "1.5,230.1,ok", ",230.1,NA 42"},
			{"kw,volts,note", "1.5,230.1,ok", ",230.1,- 42"},
			{"kw,volts,note", "1.5,230.1,7", "1.5,,3 4"},
			{"kw,note,volts", "1.125,7,230.1", ",3 4,230.1"},
			{"note,kw,volts", "ok,1.5,230.1", "NA 42,,230.1"},
			{"note,kw,volts", "7,1.5,230.1", "3 4,1.5,"},
			{"kw,note,volts", "1.5,ok,230.1", "1.5,für 4,"},
		} {
			// A sound row may have the same spacing, and be asked about first.
			for minute, text := range map[string]string{"03": spaced(format, c[0], c[1], c[1], c[2]), "01": spaced(format, c[0], c[2], c[2], c[1])} {
				if got, err := readText(t, strings.NewReader(text), ignored); !asksAboutBlanks(err) || strings.Contains(got, "T00:"+minute) {
					t.Errorf("got %s and %v from\n%s", got, err, text)
				}
			}
		}
	}
	checkFiles(t, append(cases,
		fileCase{spaced(spacings[0], "kw,volts,note", ",230.1,- none"), Options{}, "!line 2: by its spacing"},
		fileCase{spaced(spacings[2], "kw,volts,wh", "1.5,230,999", ",230,1 000"), Options{}, "!line 3: by its spacing"},
		fileCase{"date       time   kw   note\n2026-01-01 00:00       3 kids\n", Options{}, "!line 2: by its spacing"},
		fileCase{"time        note    kw\n1767225600  ok      1.5\n1767225601  see 4\n", Options{}, "!line 3: by its spacing"},
	))
}

func asksAboutBlanks(err error) bool {
	return err != nil && strings.Contains(err.Error(), "--no-blank-cells")
}

// checkSound requires the points of the same cells between commas: with the flag, and without it unless that is asked for.
func checkSound(t *testing.T, text string, o Options) (asked bool) {
	t.Helper()
	var commas strings.Builder
	for line := range strings.Lines(text) {
		commas.WriteString(strings.Join(strings.Fields(line), ",") + "\n")
	}
	o.Meter, o.Decimal = "1", '.'
	want, err := readText(t, strings.NewReader(commas.String()), o)
	if err != nil {
		t.Fatal(err)
	}
	for _, o.NoBlankCells = range []bool{false, true} {
		got, err := readText(t, strings.NewReader(text), o)
		if asksAboutBlanks(err) && !o.NoBlankCells {
			asked = true
		} else if err != nil || got != want {
			t.Fatalf("got %s and %v from\n%s", got, err, text)
		}
	}
	return asked
}

func TestSoundRowsBetweenSpacesAreReadAsBetweenCommas(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	values := []string{"0", "-", "NA", "7", "42", "230", "1.5", "-12.25", "230.125"}
	notes := []string{"-", "ok", "4", "checked", "geprüft", `"a b"`}
	for _, format := range append([]string{"%s %s %7s %s", "%s %-7s %s %7s", "%s %-7s %7s %s \r"}, spacings...) {
		for _, header := range []string{"kw,volts,note", "kw,note,volts", "note,kw,volts"} {
			for size := range 12 {
				rows := make([]string, size+1)
				for i := range rows {
					pick := func(from []string) string { return from[dice.IntN(len(from))] }
					rows[i] = strings.NewReplacer("kw", pick(values), "volts", pick(values[3:]), "note", pick(notes)).Replace(header)
				}
				text := spaced(format, header, rows...)
				plain := strings.Count(format, "  ") == 3 || format == "%s %s %s %s" && strings.HasSuffix(header, "note")
				if checkSound(t, text, Options{IgnoreColumns: []string{"note"}}) && plain {
					t.Fatalf("no row has a second reading in\n%s", text)
				}
			}
		}
	}
}

func TestABlankCellThatLooksLikePaddingShiftsNoValue(t *testing.T) {
	for name, text := range map[string]string{
		"first": spaced("%s %s %s %s", "volts,hz,note", "230.1,50.0,ok", ",50.0,- none"),
		"last":  spaced("%s %s %s %s", "note,hz,volts", "ok,50.0,230.1", "- 4,50.0,"),
	} {
		t.Run(name, func(t *testing.T) {
			got, err := readText(t, strings.NewReader(text), Options{Meter: "1"})
			if !asksAboutBlanks(err) || strings.Contains(got, "T00:02") {
				t.Errorf("got %s, %v", got, err)
			}
		})
	}
}

func TestPaddingThatLooksLikeABlankCellIsRead(t *testing.T) {
	checkSound(t, spaced("%s %s %2s %s", "kw,amps,note", "1.5,230.1,7", "1.5,230.1,7", "1.5,3,4"), Options{IgnoreColumns: []string{"note"}})
}

func TestOneNameOverADateAndATimeShiftsNoChannel(t *testing.T) {
	const want = "/1/kw 2026-01-31T13:00:00 1.5; /1/volts 2026-01-31T13:00:00 230"
	const row = "2026-01-31 13:00 1.5 230 ok"
	checkFiles(t, []fileCase{
		{"time kw volts note \n" + row + " \n", Options{}, "!--columns"},
		{"time kw volts note \n" + row + "\n", Options{}, "!--columns"},
		{"time (UTC) kw volts note\n" + row + "\n", Options{}, want},
		{"Time Stamp kw volts note\n" + row + "\n", Options{}, want},
		{"Date Heure kw volts note\n" + row + "\n", Options{}, want},
		{"date kw volts quality flag\n" + row + "\n", Options{}, "!--columns"},
		{"date kw volts quality flag\n" + row + "\n", Options{TimeColumns: []string{"1", "2"}}, "!--columns"},
		{"when interval_kw volts my note\n" + row + "\n", Options{}, "!--columns"},
		{"date time kw volts my note\n2026-01-31 1:00 PM 1.5 230 ok\n", Options{}, "!--columns"},
		{"date time kw volts my note\n2026-01-31 13:00 UTC 1.5 230 ok\n", Options{}, "!--columns"},
		{"time kw volts my note\n" + row + "\n", Options{}, "!may be one column too far left"},
		{"time kw volts my note\n" + row + "\n", Options{ColumnNames: []string{"time", "at", "kw", "volts", "note"}}, want},
	})
}

func TestAnUnnamedLastCellMovesNoNameRight(t *testing.T) {
	const want = "/1/kw 2026-01-31T13:00:00 1.5; /1/volts 2026-01-31T13:00:00 230"
	const row = "2026-01-31 13:00 1.5 230 ok \n"
	checkFiles(t, []fileCase{
		{"Datum Uhrzeit kw volts \n" + row, Options{}, "!--columns"},
		{"Date HH:MM kw volts \n" + row, Options{}, "!--columns"},
		{"day hour kw volts \n" + row, Options{}, "!--columns"},
		{"Time Stamp kw volts \n" + row, Options{}, "!--columns"},
		{"date time kw volts \n" + row, Options{}, "!--columns"},
		{"date time kw volts \n" + row, Options{TimeColumns: []string{"1", "2"}}, "!--columns"},
		{"Datum Uhrzeit kw volts\n" + row, Options{}, "!--columns"},
		{"read_at hour kw\n2026-01-31 13:00 13 1.5\n", Options{ValueColumns: []string{"kw"}}, "!--columns"},
		{"read_at hour kw note \n2026-01-31 13:00 13 1.5 ok \n", Options{}, "!--columns"},
		{"date_utc kw volts quality flag\n" + row, Options{}, "!--columns"},
		{"Date(UTC) Hours kw volts \n" + row, Options{}, "!--columns"},
		{"Date_UTC Time_UTC kw volts \n" + row, Options{}, "!--columns"},
		{"Data Godzina kw volts \n" + row, Options{}, "!--columns"},
		{"ReadDate ReadTime kw volts \n2026-01-31 13:00 1.5 230 0 \n", Options{}, "!--columns"},
		{"date time kw volts \n" + row, Options{ColumnNames: []string{"date", "time", "kw", "volts", "note"}, NoBlankCells: true}, want},
		{"date kw volts note\n" + row, Options{}, "!--columns"},
		{"date kw volts \n2026-01-31 13:00 1.5 230 \n", Options{}, "!--columns"},
		{"date kw volts \n2026-01-31 13:00 1.5 230 \n", Options{ColumnNames: []string{"date", "time", "kw", "volts"}}, want},
		{"Date Hours kw volts \n2026-01-31 13:00 1.5 230 0 \n", Options{}, "!--columns"},
		{"timestamp hour kw volts\n2026-01-31 13:00 13 1.5 230\n", Options{ValueColumns: []string{"kw"}}, "!--columns"},
	})
}

func TestAnUnknownNameForTheTimeOfDayMovesNoNameRight(t *testing.T) {
	checkFiles(t, []fileCase{{"Data Godzina kw volts\n2026-01-31 13:00 1.5 230 0\n", Options{}, "!--columns"}})
}

func TestAColumnOfHoursAfterTheDateMovesNoNameLeft(t *testing.T) {
	checkFiles(t, []fileCase{{"date hour kw note \n2026-01-31 13:00 13 1.5 ok \n", Options{}, "!--columns"}})
}

func TestRowsThatOneFormatHasPrintedAreReadAsBetweenCommas(t *testing.T) {
	dice := rand.New(rand.NewPCG(3, 4))
	value := func() float64 { return (dice.Float64() - 0.2) * []float64{1, 100, 1e4}[dice.IntN(3)] }
	for _, f := range []struct {
		header, format string
		padded         bool
	}{
		{"time active_power reactive_power note", "%d %.1f %.1f %s\n", false},
		{"timestamp energy voltage note", "%d %.1f %.0f %s\n", false},
		{"time p q note", "%d % .2f % .2f %s\n", true},
		{" time    kw volts note ", "%5d %5.2f %5.1f %-5s\n", true},
		{"time   kw     volts  note  ", "%-6d %-6.3f %-6.1f %-6s\n", true},
	} {
		for size := range 60 {
			text := f.header + "\n"
			for i := range size + 1 {
				text += fmt.Sprintf(f.format, 1767225600+900*i, value(), value(), []string{"ok", "x", "checked"}[dice.IntN(3)])
			}
			if checkSound(t, text, Options{}) && !f.padded {
				t.Fatalf("no row has a second reading in\n%s", text)
			}
		}
	}
}

func TestWidePaddedRowsAreReadInTimeInProportion(t *testing.T) {
	const columns = 200
	dice := rand.New(rand.NewPCG(5, 6))
	var text strings.Builder
	text.WriteString("time" + numbered(",kw%dx", 1, columns) + ",status\n")
	for i := range 40 {
		fmt.Fprint(&text, 1768262400+60*i)
		for range columns {
			fmt.Fprintf(&text, ",%6.2f", dice.Float64()*[]float64{9, 5000}[dice.IntN(2)])
		}
		text.WriteString(",ok\n")
	}
	// Processor time leaves out what else the machine does. Two spaces set the text apart, so every row is checked and none asked about.
	took := func(separator string) time.Duration {
		best, file := time.Hour, strings.NewReplacer(",ok", separator+" ok", ",", separator).Replace(text.String())
		for range 5 {
			began := processorTime(t)
			if _, err := readText(t, strings.NewReader(file), Options{Meter: "1", PeriodEdge: "none"}); err != nil {
				t.Fatal(err)
			}
			best = min(best, processorTime(t)-began)
		}
		return best
	}
	if commas, spaces := took(","), took(" "); spaces > 5*commas {
		t.Errorf("%v between spaces, against %v between commas", spaces, commas)
	}
}

func processorTime(t *testing.T) time.Duration {
	var used syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &used); err != nil {
		t.Fatal(err)
	}
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
