package segment

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"meterline/internal/points/block"
	"meterline/internal/points/figures"
	"meterline/internal/points/keys"
)

func TestEachBlockHasItsOwnFiguresInAFileOfManyLots(t *testing.T) {
	var out memoryFile
	var maker figures.Maker
	var want [][]byte
	w, rng, at, described := NewWriter(&out, 8<<10), rand.New(rand.NewPCG(1, 2)), int64(0), 0
	w.StoreFigures()
	for i := 0; w.Size() < 3*lots*lotBytes; i++ {
		times, values := make([]int64, []int{3, 1500, 2000, 4000}[rng.IntN(4)]), []float64(nil)
		for j := range times {
			times[j], at, values = at, at+10e9, append(values, float64(rng.IntN(1<<16)))
		}
		b := block.Block(block.Append(nil, times, values))
		if err := w.Add([]byte(keys.Series{Meter: fmt.Sprint(1000 + i/7)}.Key()), b); err != nil {
			t.Fatal(err)
		}
		if want = append(want, maker.Append(nil, b)); len(want[i]) > 0 {
			described++
		}
	}
	x, err := w.Finish()
	if err != nil || described < len(want)/2 {
		t.Fatalf("%d of %d blocks have figures: %v", described, len(want), err)
	}
	var c Cursor
	c.Reset(x, Mapping{Bytes: out}, keys.All(keys.Everything))
	c.FiguresFirst = true
	for i, figures := range want {
		if r := c.Next(); r == nil || !bytes.Equal(r.Figures, figures) {
			t.Fatalf("block %d of %d lacks its figures: %v", i, len(want), c.Err())
		}
	}
}
