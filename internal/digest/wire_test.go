package digest

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"meterline/internal/block"
	"meterline/internal/keys"
	"meterline/internal/run"
)

// sampleBody is a total of two meters, the second of which goes on in the next frame.
func sampleBody(t testing.TB) []byte {
	b := NewBuilder(&Spec{Totals, *mustBuckets(t, time.Minute, 0, time.UTC, 0, 1e12)}, keys.All(keys.Everything))
	defer b.Close()
	b.Begin(keys.Everything.Start)
	var series []byte
	for _, meter := range []string{"1", "2"} {
		series = keys.AppendSeries(nil, "14", meter, "w")
		r := run.OfBlock(series, block.Append(nil, []int64{61e9, 62e9}, []float64{1, 2}))
		if _, err := b.Add(&r); err != nil {
			t.Fatal(err)
		}
	}
	return slices.Clone(b.End(keys.Key{Series: string(series), Time: 63e9}))
}

func TestVersion1(t *testing.T) {
	const want = "010620020e01027701005847f80d0000000200000000000000000000000000f03f00000000000000400000000000000840000000000000f03f000000000000004002ff7701005847f80d0000000100000000000000000000000000f83f000000000000f83f000000000000f83f000000000000000000000000000000009c1aa77e"
	body := sampleBody(t)
	if got := hex.EncodeToString(body); got != want {
		t.Errorf("the body is %s", got)
	}
	if err := Check(body, Totals, keys.Everything); err != nil {
		t.Fatal(err)
	}
	for i := range body {
		body[i] ^= 4
		if Check(body, Totals, keys.Everything) == nil {
			t.Errorf("damage to byte %d went unnoticed", i)
		}
		body[i] ^= 4
	}
	newer := seal(append([]byte{version + 1}, body[1:len(body)-checksumSize]...))
	if Check(newer, Totals, keys.Everything) == nil || Check(body, Summaries, keys.Everything) == nil || Check(body, Totals, keys.Feeders("15", "15")) == nil {
		t.Error("a body of another version, kind or span was accepted")
	}
}

func FuzzCheck(f *testing.F) {
	body := sampleBody(f)
	f.Add(body[:len(body)-checksumSize])
	f.Fuzz(func(t *testing.T, data []byte) {
		body := seal(slices.Clone(data))
		if Check(body, Totals, keys.Everything) != nil {
			return
		}
		for r := NewReader(body); r.Next(); {
			if rows := r.AppendRows(nil); len(rows) == 0 || rows[0].Count <= 0 {
				t.Fatalf("accepted %v", rows)
			}
		}
	})
}
