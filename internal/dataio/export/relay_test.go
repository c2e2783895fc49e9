package export

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func TestARelayedAnswerIsWholeOrEndsAsAFailedOne(t *testing.T) {
	broken := errors.New("broken")
	for _, format := range Formats {
		var whole, out bytes.Buffer
		w := NewResult(&whole, format, []Field{{"a,b", TextKind}, {"n", IntegerKind}}, time.UTC)
		for range 3 {
			if err := w.Write(1, []Column{{Texts: []string{"two\n\"lines"}}, {Ints: []int64{1234}}}); err != nil {
				t.Fatal(err)
			}
		}
		if err := errors.Join(w.Finish(nil), Relay(&out, format, iotest.OneByteReader(bytes.NewReader(whole.Bytes())))); err != nil || out.String() != whole.String() {
			t.Fatalf("%s: got %q and %v", format, &out, err)
		}
		for cut := range whole.Len() + 1 {
			out.Reset()
			err := Relay(&out, format, io.MultiReader(bytes.NewReader(whole.Bytes()[:cut/2]), bytes.NewReader(whole.Bytes()[cut/2:cut]), iotest.ErrReader(broken)))
			rows, spoilt := out.String(), out.Len()%8 != 0 && out.Len() < whole.Len()
			if !format.Binary() {
				rows, spoilt = strings.CutSuffix(rows, string(failedText(format, broken, 2)))
				spoilt = spoilt && strings.HasSuffix(rows, "\n") && !strings.HasSuffix(rows, "two\n")
			}
			if !errors.Is(err, broken) || out.Len() > 0 && !spoilt || !strings.HasPrefix(whole.String(), rows) {
				t.Fatalf("%s, cut after %d bytes: got %.200q and %v", format, cut, &out, err)
			}
		}
	}
}

func TestARelayKeepsTheWritersReason(t *testing.T) {
	var out strings.Builder
	failed := "a\n1\n" + string(failedCSV(errors.New("a range is down"), 1))
	if err := Relay(&out, CSV, io.MultiReader(strings.NewReader(failed), iotest.ErrReader(io.ErrUnexpectedEOF))); err == nil || out.String() != failed {
		t.Errorf("got %.200q and %v", out.String(), err)
	}
}
