package csvimport

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"

	"meterline/internal/lab/knownbug"
	"meterline/internal/points/keys"
)

func TestANumberThatItsCommaSplitsIsNotShiftedIntoAnEmptyCell(t *testing.T) {
	const header, first = "meter,time,kwh,kvarh\n", "1,2026-01-01T00:00:00Z,9,8"
	const saved = "/1/kwh 2026-01-01T00:00:00 9; /1/kvarh 2026-01-01T00:00:00 8; /1/kwh 2026-01-02T00:00:00 1; /1/kvarh 2026-01-02T00:00:00 "
	checkFiles(t, []fileCase{
		{header + first + "\n1,2026-01-02T00:00:00Z,1,000.6,\n", Options{}, "!but this row has 5"},
		{header + first + "\n1,2026-01-02T00:00:00Z,1,0.6,\n", Options{}, saved + "0.6"},
		{header + first + ",\n1,2026-01-02T00:00:00Z,1,230.6,\n", Options{}, saved + "230.6"},
	})
}

// sumOfRows imports the ends of some rows under two value columns, from a file or a pipe.
func sumOfRows(piped bool, ends ...string) (sum float64, err error) {
	text := []byte("meter,time,kwh,kvarh\n")
	for i, end := range ends {
		text = fmt.Appendf(text, "1,%d,%s\n", 1767225600+60*i, end)
	}
	var in io.Reader = strings.NewReader(string(text))
	if piped {
		in = io.MultiReader(in)
	}
	_, err = Read(in, Options{}, func(_ keys.Series, _ int64, value float64) error {
		sum += value
		return nil
	})
	return sum, err
}

func TestADecimalCommaShiftsNothingIntoAnEmptyCell(t *testing.T) {
	for _, ends := range [][]string{{"2,", "1,5,"}, {"1,5,", "1,75,", "1,9,", "2,"}, {"9.5,8.25", "-1,5,"}, {"9,8", "2,", "1,5,"}, {"999,8", "1,002,"}} {
		if sum, err := sumOfRows(false, ends...); err == nil || !strings.Contains(err.Error(), "is one number") {
			t.Errorf("%q gave %v and %v", ends, sum, err)
		}
	}
}

func TestPaddingExcusesOnlyRowsThatAreLikeIt(t *testing.T) {
	for _, ends := range [][]string{
		{"998.5,,", "999.5,,", "1,000.6,,"}, {"998.5,2.5,", "1,000.6,,"}, {"998.5,", "999.5,,", "1,000.6,"}, {"998,", "1.000,6,"}, {"2,", "1,5E-05,"},
	} {
		if sum, err := sumOfRows(false, ends...); err == nil || !strings.Contains(err.Error(), "is one number") {
			t.Errorf("%q gave %v and %v", ends, sum, err)
		}
	}
	for _, ends := range [][]string{{"9,,", "9,8,"}, {"9,8,", "9,7,,"}, {"1.234,6", "1.235,6,"}, {"9.5,8", "9.5,8,,", "9,8,"}} {
		if _, err := sumOfRows(false, ends...); err != nil {
			t.Errorf("%q: %v", ends, err)
		}
	}
}

func TestUnevenlyPaddedRowsAreImported(t *testing.T) {
	const rows = 16_000 // more than the head
	var random *rand.Rand
	for kind, values := range []func() (int, int){ // in quarters
		func() (int, int) { return 4 * (1 + random.IntN(9)), 900 + random.IntN(40) },
		func() (int, int) { return 4 * random.IntN(2000), 4 * random.IntN(120) },
		func() (int, int) { return random.IntN(40), 900 + random.IntN(40) },
	} {
		for name, isPadded := range map[string]func(row int) bool{
			"all": func(int) bool { return true }, "blocks": func(row int) bool { return row/16%3 == 1 }, "the last": func(row int) bool { return row >= rows-100 },
		} {
			random = rand.New(rand.NewPCG(1, 0))
			ends, want := make([]string, rows), 0.0
			for i := range ends {
				a, b := values()
				if ends[i], want = fmt.Sprint(float64(a)/4, ",", float64(b)/4), want+float64(a+b)/4; isPadded(i) {
					ends[i] += ","
				}
			}
			if sum, err := sumOfRows(name == "blocks", ends...); err != nil || sum != want {
				t.Errorf("kind %d, %s padded: got %v for %v, and %v", kind, name, sum, want, err)
			}
		}
	}
}

// These are also the rows of an unquoted decimal comma and an empty cell.
func TestTwoWholeNumbersAndAPadInEveryRowAreTwoValues(t *testing.T) {
	if sum, err := sumOfRows(false, "1,5,", "2,5,"); err != nil || sum != 1+5+2+5 {
		t.Errorf("the values add up to %v: %v", sum, err)
	}
}

func TestASpreadsheetsErrorIsNoID(t *testing.T) {
	for _, id := range []string{"#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "<NA>"} {
		checkFiles(t, []fileCase{{"meter,time,kwh\n1,2026-01-01T00:00:00Z,1\n" + id + ",2026-01-01T00:00:00Z,2\n", Options{}, "!" + id}})
	}
}

func TestKnownBugOneNarrowerRowOutweighsAllThePaddedOnes(t *testing.T) {
	ends := []string{"300,20,"}
	for i := range 198 {
		ends = append(ends, fmt.Sprint(301+i, ",,"))
	}
	if _, err := sumOfRows(false, ends...); err != nil {
		t.Fatal(err)
	}
	_, err := sumOfRows(false, append(ends, "499,")...)
	knownbug.Shows(t, err)
}
