package export

import (
	"encoding/csv"
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

// A process that is killed leaves the pieces that it has written, and no ending.
func TestThePiecesOfAnUnfinishedAnswerStopInMidRow(t *testing.T) {
	for _, format := range []Format{CSV, Table} {
		var out strings.Builder
		w := NewWriter(&out, format, false)
		for out.Len() < 3*bufferBytes {
			if err := w.Write(keys.Series{Feeder: "1", Meter: "2", Channel: "kw"}, []int64{5}, []float64{12.5}); err != nil {
				t.Fatal(err)
			}
			if strings.HasSuffix(out.String(), "\n") {
				t.Fatalf("%s: a piece ends a line", format)
			}
		}
		if _, err := csv.NewReader(strings.NewReader(out.String())).ReadAll(); err == nil && format == CSV {
			t.Error("the pieces read as CSV")
		}
	}
}
