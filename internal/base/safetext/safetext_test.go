package safetext

import (
	"strings"
	"testing"
	"unicode"
)

func FuzzCell(f *testing.F) {
	for _, text := range []string{"", "007", "=1+1", "'=1", "''@x", "'plain", " -2", "\t=x"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if cell := Cell(text); startsFormula(cell) || FromCell(cell) != text {
			t.Fatalf("%q becomes %q, then %q", text, cell, FromCell(cell))
		}
		if line := Line(text); strings.ContainsFunc(line, unicode.IsControl) {
			t.Fatalf("%q is shown as %q", text, line)
		}
	})
}

func TestLines(t *testing.T) {
	const text, want = "Zähler\t1\n\x1b[2J\u202e\u009b\xff\r", "Zähler\t1\n" + `\x1b[2J\u202e\u009b\xff\r`
	if got := Lines(text); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
