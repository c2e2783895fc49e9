package csvimport

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meterline/internal/points/keys"
)

// troubledRows have, now and then, each thing that makes a row depend on earlier ones.
func troubledRows(r *rand.Rand) (lines []string) {
	calm, moving, whole := 10+r.IntN(200), r.IntN(60), r.IntN(100)
	or := func(usual string, odd ...string) string {
		if len(lines) > 10 && r.IntN(calm) == 0 {
			return odd[r.IntN(len(odd))]
		}
		return usual
	}
	lines = []string{"feeder;meter;channel;time;value\n"}
	for i := range 80 {
		at, value := time.Unix(1792890000+int64(i), 0).UTC(), fmt.Sprint(i)
		if i > whole {
			value += ",5"
		}
		row := strings.Join([]string{
			or(fmt.Sprint(min(i, moving)), "", "7.0"), or(fmt.Sprint(i/3), "", "NA", "m"), or(fmt.Sprint("c", min(i, moving)), ""),
			or(at.Format(time.RFC3339), at.Format(time.DateTime), "x", at.Add(-time.Second).Format(time.RFC3339)), or(value, "", "1.5", "1,234", "1,23456", "x"),
		}, ";")
		lines = append(lines, or(row+"\n", "\n", ";;\n", "title\n", lines[0], "a;b;c;date;e\n", "total;;;;5\n"))
	}
	return lines
}

func TestDraftsChangeNothing(t *testing.T) {
	adopted := 0
	for seed := range uint64(400) {
		read := func(drafting bool) string {
			random := rand.New(rand.NewPCG(seed, 0))
			lines, notes, points := troubledRows(random), []string{}, []string{}
			o := Options{SkipBadRows: seed%4 > 0, IDsAsWritten: seed%3 == 0, Note: func(note string) { notes = append(notes, note) }}
			if seed%5 == 0 {
				o.Zone = time.UTC
			}
			f, _ := openFile(strings.NewReader(strings.Join(lines[:10], "")), "")
			l, err := findLayout(f, &o)
			if err != nil {
				t.Fatal(err)
			}
			r := newReader(f, *l, o, nil)
			r.guard, r.conveyor = new(clashGuard), newConveyor(func(line int, s *keys.Series, at int64, value float64) error {
				points = append(points, fmt.Sprint(line, *s, at, value))
				return nil
			})
			r.clock.sink = r.conveyor.add
			drafts, passed := new(drafter), 0
			for some := range slices.Chunk(lines, 2+random.IntN(8)) {
				b := new(block)
				rows := newRows(strings.NewReader(strings.Join(some, "")), ';')
				rows.line, passed = passed, passed+len(some)
				rows.fill(b, drafts.prepare)
				b.prepared.Wait()
				drafted := len(b.draft.points.points)
				if err = r.readBlock(b); err != nil {
					break
				}
				if adopted += drafted - len(b.draft.points.points); random.IntN(3) == 0 && drafting {
					drafts.follow(r)
				}
			}
			err = cmp.Or(r.conveyor.end(), err)
			return fmt.Sprint(err, notes, points, r.report, r.source, r.ids, r.numbers, r.longest, r.skipped, r.clock.sawLocal)
		}
		if got, want := read(true), read(false); got != want {
			t.Fatalf("seed %d gave\n%s\nand without drafts\n%s", seed, got, want)
		}
	}
	if adopted < 3000 {
		t.Errorf("only %d points came from drafts", adopted)
	}
}

func TestAMarkThatADraftAssumedStaysAssumed(t *testing.T) {
	var text strings.Builder
	text.WriteString("time,kw\n")
	odd := map[int]string{600_000: "1.250", 699_999: `"2,750"`}
	for i := range 700_000 {
		fmt.Fprintf(&text, "%d,%s\n", 1767225600+i, cmp.Or(odd[i], "1"))
	}
	_, err := Read(strings.NewReader(text.String()), Options{Meter: "1"}, func(keys.Series, int64, float64) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "--decimal") {
		t.Errorf("got %v", err)
	}
}
