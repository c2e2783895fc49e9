package lineproto

import (
	"bytes"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"
	"pgregory.net/rapid"

	"meterline/internal/points/keys"
)

type recorder []string

func (r *recorder) AddBytes(feeder, meter, channel []byte, at int64, value float64) error {
	if err := keys.CheckName("channel", channel, keys.MaxChannelLength); err != nil {
		return err
	}
	*r = append(*r, fmt.Sprintf("%s|%s|%s|%d|%v", feeder, meter, channel, at, value))
	return nil
}

func newParser(precision string) *Parser {
	unit, err := ParsePrecision(precision)
	if err != nil {
		panic(err)
	}
	return &Parser{FeederTag: "feeder", MeterTag: "meter", Precision: unit, Now: time.Unix(7, 5)}
}

func parseAll(precision, text string) (points []string, refused string) {
	p := newParser(precision)
	p.Parse([]byte(text), true, (*recorder)(&points), math.MaxInt)
	return points, p.Refused.Describe(maxListed, "; ")
}

func TestLines(t *testing.T) {
	for _, c := range []struct{ precision, text, points, refused string }{
		{"s", "power,feeder=14,meter=8812 kw=1.25 1767225600", "14|8812|power.kw|1767225600000000000|1.25", ""},
		{"", "p,z=1,meter=007,a=2 w=12i,on=t 5\r\n", "|007|p.w,a=2,z=1|5|12 |007|p.on,a=2,z=1|5|1", ""},
		{"s", "\ufeffp,meter=1 w=-0\n\n  # note\n\t\n", "|1|p.w|7000000000|-0", ""},
		{"", `a.b,meter=x\ y,k\==v\,w c\,d=1 0`, `|x y|a\.b.c\,d,k\==v\,w|0|1`, ""},
		{"", "p,meter=1 w=-9223372036854775808i,v=9007199254740992u 0", "|1|p.w|0|-9.223372036854776e+18 |1|p.v|0|9.007199254740992e+15", ""},
		{"", "p,meter=1 w=1 1\np,meter=1 w=2,wh=9007199254740993i 2\np,meter=1 w=3 3", "|1|p.w|1|1 |1|p.w|2|2 |1|p.w|3|3", `line 2: field "wh": a float64 cannot hold 9007199254740993i`},
		{"", `p,meter=1 kw=1,status="ok",v=2,n=18446744073709551615u 1`, "|1|p.kw|1|1 |1|p.v|1|2", `line 1: field "status": strings cannot be stored; send a number or a boolean; field "n": a float64`},
		{"", "p,meter=1 kw=1,s=\"a\rb\" 1\n", "|1|p.kw|1|1", `field "s"`},
		{"", `p,meter=1 kw=1,s="ok" 1767225600`, "", "set precision=s"},
		{"", `p,meter=1 kw=1,n=99999999999999999999i,v=2 1`, "|1|p.kw|1|1 |1|p.v|1|2", `field "n"`},
		{"", "p,meter=1 w=1 1\rp,meter=1 w=2 2\r", "", "CR alone"},
		{"", "p,meter=1 w=1\rp,meter=1 w=2\r", "", "CR alone"},
		{"", "# readings\rp,meter=1 w=1 1\r", "", "CR alone"},
		{"", "p,meter=1 w=1,s=\"a\" 1\rp,meter=1 w=2 2\r", "", "CR alone"},
		{"", "p,meter=1 w=1,s=\"a\"\rp,meter=1 w=2\r", "", "CR alone"},
		{"", "p,meter=1 w=1 1\r", "|1|p.w|1|1", ""},
		{"", "\rp,meter=1 w=1 1\n", "", "line 1"},
		{"", "p,meter=1 w=1,v=1.2.3 1", "", `line 1: field "v"`},
		{"", strings.Repeat("p,meter=1 w=1 1\r", 5000), "", "CR alone"},
		{"", "p,meter=1 w=1 1 2", "", "line 1"},
		{"", "p,meter=1 w=1 1 p,meter=1 w=1 2", "", "line 1"},
		{"", "p,meter=1 w=1e999 1", "", "line 1"},
		{"", "p,feeder=1 w=1", "", "line 1: no meter tag"},
		{"", "p,meter=1,meter=2 w=1", "", `tag "meter" is given twice`},
		{"", "p,meter=1 w=1," + strings.Repeat("x", 600) + "=2", "", "channel is 602 bytes long"},
		{"", "p,meter=1 w=1 1767225600", "", "falls in 1970 with precision ns; it looks like seconds, so set precision=s"},
		{"ms", "p,meter=1 w=1 1767225600", "", "set precision=s"},
		{"s", "p,meter=1 w=1 1767225600000", "", "set precision=ms"},
		{"", "p,meter=1 w=1 9223372036854775807", "", "outside the years"},
		{"s", "p,meter=1 w=1 -9223372036854775808", "", "outside the years"},
		{"", "p,meter=1 s=\"a\np,meter=2 w=1 1\n\" 1\nbad\np,meter=3 w=1 1", "|3|p.w|1|1", `line 1: a string runs on to line 3; field "s": strings cannot be stored; send a number or a boolean; line 4:`},
		{"", "p,meter=1 s=\"open\np,meter=2 w=1 1\np,meter=3 s=\"x\"\n", "|2|p.w|1|1", "; line 3: field"},
		{"", strings.Repeat("x", 70000) + "\np,meter=2 w=1 1", "|2|p.w|1|1", "line 1: the line is 70001 bytes long"},
	} {
		points, refused := parseAll(c.precision, c.text)
		if strings.Join(points, " ") != c.points || !strings.Contains(refused, c.refused) || c.refused == "" && refused != "" {
			t.Errorf("%.80q:\n got %q, %q\nwant %q, %q", c.text, points, refused, c.points, c.refused)
		}
	}
}

func TestLinesWithNoTimestampNeedATimeToGive(t *testing.T) {
	p, got := newParser(""), recorder{}
	p.Now = time.Time{}
	// The last two have the shape of the first, or an escape, and so take other ways through the parser.
	p.Parse([]byte("p,meter=1 w=1 1\np,meter=1 w=2\nq,meter=1 w=3\nq,meter=1 w\\=x=4"), true, &got, math.MaxInt)
	if len(got) != 1 || strings.Count(p.Refused.Describe(maxListed, ";"), "no timestamp") != 3 {
		t.Errorf("saved %q, and refused %v", got, p.Refused)
	}
}

func TestDifferentLinesNeverShareAChannel(t *testing.T) {
	// Every way to deal a few awkward bytes into the parts of a line.
	parts := []string{"a", ".", ",", "=", `\`, `\.`, `\,`, "a.a", "a,a", "a=a", "a,a=a"}
	seen := map[string]string{}
	check := func(fieldKey, measurement string, tags ...tag) {
		l := line{measurement: []byte(measurement), tags: tags}
		channel, name := string(l.appendChannel(nil, []byte(fieldKey))), fmt.Sprintf("%q %q %q", measurement, fieldKey, tags)
		if other, dup := seen[channel]; dup {
			t.Fatalf("%s and %s share %s", name, other, channel)
		}
		seen[channel] = name
	}
	for _, measurement := range parts {
		for _, fieldKey := range parts {
			check(fieldKey, measurement)
			for _, key := range parts {
				for _, value := range parts {
					check(fieldKey, measurement, tag{[]byte(key), []byte(value)})
					check(fieldKey, measurement, tag{[]byte(key), []byte(value)}, tag{[]byte("a"), []byte("a")})
				}
			}
		}
	}
}

// checkText compares the plain reader with the library, shapes with both, and whole text with text cut in two.
func checkText(t interface{ Fatalf(string, ...any) }, text string, cut int) {
	var plain, general line
	if size := plain.readPlain([]byte(text)); size > 0 {
		err := general.readAny([]byte(text[:size]))
		plain.unescaped = nil
		if err != nil || !reflect.DeepEqual(plain, general) || math.Signbit(plain.fields[0].value) != math.Signbit(general.fields[0].value) {
			t.Fatalf("%q: plain gives %v; the library gives %v, %v", text, plain, general, err)
		}
	}
	want, wantRefused := parseAll("", text)
	var unshaped recorder
	forgetful := newParser("")
	for rest := []byte(text); len(rest) > 0; forgetful.shapes = (shapes{}) {
		rest = forgetful.Parse(rest, true, &unshaped, 1)
	}
	if refused := forgetful.Refused.Describe(maxListed, "; "); !slices.Equal(unshaped, want) || refused != wantRefused {
		t.Fatalf("%q: with shapes %q, %q; without, %q, %q", text, want, wantRefused, unshaped, refused)
	}
	var got recorder
	p := newParser("")
	rest := p.Parse([]byte(text[:cut]), false, &got, math.MaxInt)
	for rest = append(rest, text[cut:]...); len(rest) > 0; {
		rest = p.Parse(rest, true, &got, 1)
	}
	if refused := p.Refused.Describe(maxListed, "; "); !slices.Equal(got, want) || refused != wantRefused {
		t.Fatalf("%q cut at %d: got %q, %q; whole, %q, %q", text, cut, got, refused, want, wantRefused)
	}
}

func TestReadersAgree(t *testing.T) {
	pieces := []string{"p,meter=1", "p,meter=1 w=1", ",a=b", " w=", "-", "1", ".5", "i", "u", "e", "+", "true", " 12", "\n", "\r\n", "\r", `"`, `\`, " ", ",s=\"", "#", `\ `, `\,`, "é", "\xff", "1234567890123456"}
	rapid.Check(t, func(t *rapid.T) {
		text := strings.Join(rapid.SliceOf(rapid.SampledFrom(pieces)).Draw(t, "pieces"), "")
		for cut := range len(text) + 1 {
			checkText(t, text, cut)
		}
	})
}

func TestLinesOfOneShapeAreReadAsIfAlone(t *testing.T) {
	frames := []string{"p,feeder=F,meter=M w=V T\n", "p,meter=M,a=b,feeder=F w=V,v=V\r\n", `p\ q,meter=M w=V T` + "\n", "p,meter=M,a=F w\\,x=V T\n"}
	ids := []string{"1", "14", "007", "12345678", "123456789012", "m-1", "é", `a\ b`, "", "1#", "1=", "\xff"}
	numbers := []string{"1", "0", "-0", "1.5", "0.125", "12345.6", "1.234567", "1234567", "123456.7", "1.", ".5", "1.2.3", "-2.25",
		"3i", "3u", "-3u", "1e3", "1e-05", "1e999", "+1", "true", "false", "t", "", "1#", "1é", "0.45399999999999996", "9007199254740993i", "1767225600000000000", "1767225600", "9223372036854775808", "00000000000000000001"}
	rapid.Check(t, func(t *rapid.T) {
		var text []byte
		for _, c := range []byte(strings.Join(rapid.SliceOf(rapid.SampledFrom(frames)).Draw(t, "frames"), "")) {
			switch c {
			case 'F', 'M':
				text = append(text, rapid.SampledFrom(ids).Draw(t, "id")...)
			case 'V', 'T':
				text = append(text, rapid.SampledFrom(numbers).Draw(t, "number")...)
			default:
				text = append(text, c)
			}
		}
		checkText(t, string(text), rapid.IntRange(0, len(text)).Draw(t, "cut"))
	})
}

func FuzzParse(f *testing.F) {
	f.Add("p,feeder=1,meter=2 w=1.5,v=2 12\np,feeder=14,meter=12345678 w=12.125,v=3i 1767225600000000000\np,feeder=a,meter=b w=0,v=1\r\n", uint(9))
	f.Add("p,meter=1,a=b w=1.5,n=3i,u=3u,e=1e+21,on=true 12\r\np,meter=2 s=\"a\n\\\"\",t=\"\" 1\n", uint(40))
	f.Fuzz(func(t *testing.T, text string, cut uint) { checkText(t, text, int(cut%uint(len(text)+1))) })
}

type discard struct{}

func (discard) AddBytes(_, _, _ []byte, _ int64, _ float64) error { return nil }

func BenchmarkParse(b *testing.B) {
	const lines = 5000
	sample := func(measurement string) (text []byte) {
		for i := range lines {
			text = fmt.Appendf(text, "%s,feeder=%d,meter=%d kw=%v 1767225600000000000\n", measurement, i/1500, 10_000_000+i*7919, float64(i*37%9000)/1000)
		}
		return text
	}
	run := func(name string, text []byte, parse func([]byte)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				parse(text)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*lines), "ns/point")
		})
	}
	parse := func(text []byte) { newParser("").Parse(text, true, discard{}, math.MaxInt) }
	run("plain", sample("power"), parse)
	run("escaped", sample(`real\ power`), parse)
	run("with-a-boolean", bytes.ReplaceAll(sample("power"), []byte(" kw="), []byte(" on=true,kw=")), parse)
	var unlike []byte
	for i, line := range slices.Collect(bytes.Lines(sample("power"))) {
		unlike = fmt.Appendf(unlike, "power,serial=%d%s", i, line[len("power"):])
	}
	run("no-two-alike", unlike, parse)
	run("through-the-library", sample(`real#power`), parse)
	run("library-alone", sample("power"), func(text []byte) {
		for d := lineprotocol.NewDecoderWithBytes(text); d.Next(); {
			_, _ = d.Measurement()
			for key, _, _ := d.NextTag(); key != nil; {
				key, _, _ = d.NextTag()
			}
			for key, _, _ := d.NextField(); key != nil; {
				key, _, _ = d.NextField()
			}
			_, _ = d.Time(lineprotocol.Nanosecond, time.Time{})
		}
	})
}
