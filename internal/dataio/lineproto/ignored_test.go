package lineproto

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func parseIgnoring(text string, tags ...string) (points []string, refused string) {
	p := newParser("")
	p.IgnoredTags = tags
	rewind := p.Mark()
	p.Parse([]byte(text), true, new(recorder), math.MaxInt)
	rewind() // as a write does that has to name some lines
	p.Parse([]byte(text), true, (*recorder)(&points), math.MaxInt)
	return points, p.Refused.Describe(maxListed, "; ")
}

func TestALineWithIgnoredTagsIsAsIfItHadNone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var with, without strings.Builder
		for at := range rapid.IntRange(1, 60).Draw(t, "lines") {
			tags := rapid.Permutation([]string{"meter", "feeder", "phase", "rack", "os"}).Draw(t, "order")
			if rapid.Bool().Draw(t, "usual") {
				slices.Sort(tags)
			}
			with.WriteString("p")
			without.WriteString("p")
			for _, tag := range tags {
				text := "," + tag + "=" + rapid.SampledFrom([]string{"1", "1", "1", "b", `c\ d`, "é"}).Draw(t, tag)
				if with.WriteString(text); tag != "rack" && tag != "os" {
					without.WriteString(text)
				}
			}
			fmt.Fprintf(&with, " a=1,b=%d %d\n", at, at)
			fmt.Fprintf(&without, " a=1,b=%d %d\n", at, at)
		}
		got, refused := parseIgnoring(with.String(), "os", "rack")
		if want, _ := parseAll("", without.String()); refused != "" || !slices.Equal(got, want) {
			t.Fatalf("%q gives %q, and not %q: %s", with.String(), got, want, refused)
		}
	})
}

func TestIgnoredTagsGiveNoReadingTwoValues(t *testing.T) {
	const first = "p,meter=1,os=a,rack=b w=1 1\n"
	for second, wantRefusal := range map[string]bool{
		"p,meter=1,os=x,rack=b w=2 1\n": true, "p,meter=1,os=b,rack=a w=2 1\n": true, "p,meter=1 w=2 1\n": true,
		"p,meter=1,os=x,rack=b w=1 1\n": false, "p,meter=1,os=a,rack=b w=2 1\n": false, "p,rack=b,os=a,meter=1 w=2 1": false,
		"p,meter=1,os=x,rack=b w=2 2\n": false, "p,meter=2,os=x,rack=b w=2 1\n": false, "p,meter=1,os=x,rack=b v=2 1\n": false,
	} {
		points, refused := parseIgnoring(first+second, "os", "rack")
		if wantRefusal != (len(points) == 1) || wantRefusal != strings.Contains(refused, `line 2: "p.w" would replace the value of line 1`) {
			t.Errorf("%q gives %q: %s", second, points, refused)
		}
	}
}

// The lines have the shape of a fleet of servers', each with tags of its own.
func BenchmarkDescriptiveTags(b *testing.B) {
	names := []string{"arch", "datacenter", "os", "rack", "service", "service_environment", "service_version", "team"}
	var text []byte
	for line := range 10_000 {
		text = fmt.Appendf(text, "cpu,meter=host_%d,feeder=region-%d", line%400, line%400%9)
		for i, name := range names {
			text = fmt.Appendf(text, ",%s=v%d", name, line%400%(3+7*i))
		}
		text = fmt.Appendf(text, " user=%di,system=2i,idle=24i,nice=61i,iowait=22i,irq=63i,softirq=6i,steal=44i,guest=80i,guest_nice=38i %d\n", line%97, 1767225600e9+int64(line/400)*1e10)
	}
	for _, ignored := range [][]string{nil, names} {
		b.Run(fmt.Sprint(len(ignored), " ignored"), func(b *testing.B) {
			for b.Loop() {
				p := Parser{FeederTag: "feeder", MeterTag: "meter", IgnoredTags: ignored}
				if p.Parse(text, true, nowhere{}, math.MaxInt); p.Points != 100_000 {
					b.Fatal(p.Refused.Describe(1, ""))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/100_000, "ns/point")
		})
	}
}

type nowhere struct{}

func (nowhere) AddBytes(_, _, _ []byte, _ int64, _ float64) error { return nil }
