package export

import (
	"bytes"
	"testing"

	"meterline/internal/points/keys"
)

// hoarder keeps every piece that it may.
type hoarder struct{ pieces [][]byte }

func (h *hoarder) Write(p []byte) (int, error) {
	h.pieces = append(h.pieces, bytes.Clone(p))
	return len(p), nil
}

func (h *hoarder) Borrow(p []byte, _ bool) (bool, error) {
	h.pieces = append(h.pieces, p)
	return true, nil
}

func TestAPieceThatIsKeptIsNeverChanged(t *testing.T) {
	times, values := make([]int64, 200_000), make([]float64, 200_000)
	for i := range times {
		times[i], values[i] = int64(i)*1e9, float64(i)/8
	}
	for _, format := range []Format{CSV, JSON, Arrow, PlainArrow, NearArrow, Parquet} {
		var plain bytes.Buffer
		var kept hoarder
		for _, w := range []func() Writer{
			func() Writer { return NewWriter(&kept, format, false) },
			func() Writer { return NewWriter(&plain, format, false) },
		} {
			writer := w()
			if writer.Write(keys.Series{Meter: "1"}, times, values) != nil || writer.Finish(nil) != nil {
				t.Fatal("a write failed")
			}
		}
		if !bytes.Equal(bytes.Join(kept.pieces, nil), plain.Bytes()) {
			t.Errorf("%s differs", format)
		}
	}
}
