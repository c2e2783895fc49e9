package decimal

import (
	"math"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func checkAppend(t interface{ Fatalf(string, ...any) }, v float64) {
	text := string(Append([]byte("x"), v)[1:])
	back, ok := ParseNonFinite(text)
	if !ok {
		back, _ = strconv.ParseFloat(text, 64)
	}
	if math.Float64bits(back) != math.Float64bits(v) {
		t.Fatalf("%#x is written %s, which reads as %#x", math.Float64bits(v), text, math.Float64bits(back))
	}
	if size := math.Abs(v); size >= 1e-6 && size < 1e21 {
		if want := strconv.FormatFloat(v, 'f', -1, 64); text != want {
			t.Fatalf("got %s; strconv writes %s", text, want)
		}
	}
}

func TestAppendAgreesWithStrconv(t *testing.T) {
	for n := range 200_000 {
		checkAppend(t, float64(n)/1000)
		checkAppend(t, float64(-n*499))
		checkAppend(t, float64(-n*5003)/1000)
	}
	rapid.Check(t, func(t *rapid.T) {
		v := float64(rapid.Int64Range(-1e15, 1e15).Draw(t, "digits")) / powersOfTen[rapid.IntRange(0, 9).Draw(t, "places")]
		for _, near := range []float64{v, math.Nextafter(v, 1e300), math.Nextafter(v, -1e300), float64(float32(v))} {
			checkAppend(t, near)
		}
	})
}

func FuzzAppend(f *testing.F) {
	for _, v := range []float64{0, math.Copysign(0, -1), 1e-6, 9e-7, 999999.998, 999999.999, -999999.999, 1e6, -1e6, -0.001, 99999999.999999, 99999999.9999999, 1e8, 1.8e19, 1e21, 5e-324,
		math.MaxFloat64, math.Inf(1), math.Inf(-1), math.NaN(), math.Float64frombits(0xfff0000000000123), 0.45399999999999996} {
		f.Add(math.Float64bits(v))
	}
	f.Fuzz(func(t *testing.T, raw uint64) { checkAppend(t, math.Float64frombits(raw)) })
}

func FuzzParseShort(f *testing.F) {
	for _, text := range []string{"", "-", ".", "-0", "1.", ".5", "1.2.3", "999999999999999", "9007199254740993", "0.00000000000001", "1e3"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		got, ok := ParseShort(text, '.')
		if want, err := strconv.ParseFloat(text, 64); ok && (err != nil || math.Float64bits(got) != math.Float64bits(want)) {
			t.Fatalf("%q: got %v; strconv gives %v, %v", text, got, want, err)
		}
		if withComma, _ := ParseShort(strings.Replace(text, ".", ",", 1), ','); ok && withComma != got {
			t.Fatalf("%q: %v with a comma, %v with a point", text, withComma, got)
		}
	})
}
