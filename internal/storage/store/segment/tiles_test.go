package segment

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"meterline/internal/points/keys"
	"meterline/internal/points/run"
)

// tiledSample returns sample's points in a file of several groups.
func tiledSample(t testing.TB) (file []byte, all []keys.Key) {
	var out memoryFile
	all = writeSample(t, NewTileWriter(&out, Tiling{SliceWidth: 20, CellBytes: 100, BandBytes: 1 << 20, GroupBytes: 700}))
	return out, all
}

func cursorOver(x *Index, file []byte, sel keys.Selection) run.Cursor {
	if x.SliceWidth > 0 {
		c := new(TileCursor)
		c.Reset(x, Mapping{Bytes: file}, sel)
		return c
	}
	c := new(Cursor)
	c.Reset(x, Mapping{Bytes: file}, sel)
	return c
}

func TestEveryBadByteOfATiledFileIsFoundAndCostsOneBand(t *testing.T) {
	file, all := tiledSample(t)
	for offset := range file {
		bad := slices.Clone(file)
		bad[offset] ^= 1 << (offset % 8)
		x, err := readIndex(bad)
		if errors.Is(err, ErrCorrupt) {
			continue
		} else if err != nil {
			t.Fatalf("byte %d: %v", offset, err)
		}
		found, lost, err := readAround(x, bad, keys.Everything)
		if err != nil || len(lost) != 1 || !slices.Equal(found, slices.DeleteFunc(slices.Clone(all), lost[0].Contains)) || len(found) < len(all)*8/10 {
			t.Fatalf("byte %d: found %d points, and lost %v: %v", offset, len(found), lost, err)
		}
	}
}

func TestATiledFileGivesTheBlocksThatAPlainOneDoes(t *testing.T) {
	plain, all := sample(t)
	tiled, _ := tiledSample(t)
	blocks := func(file []byte, sel keys.Selection) (found []keys.Key) {
		x, err := readIndex(file)
		if err != nil {
			t.Fatal(err)
		}
		c := cursorOver(x, file, sel)
		for r := c.Next(); r != nil; r = c.Next() {
			found = append(found, r.Key())
		}
		return found
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for range 3000 {
		from := rng.Int64N(60) - 10
		sel := keys.Selection{Span: keys.Span{Start: all[rng.IntN(len(all))], End: all[rng.IntN(len(all))].Next()}, From: from, To: from + 1 + rng.Int64N(60)}
		// Only a block with a selected point must come.
		unwanted := func(k keys.Key) bool {
			lo, hi := sel.Window([]byte(k.Series))
			return (k.Time < lo || k.Time >= hi) && (k.Time+5 < lo || k.Time+5 >= hi)
		}
		if got, want := slices.DeleteFunc(blocks(tiled, sel), unwanted), slices.DeleteFunc(blocks(plain, sel), unwanted); !slices.Equal(got, want) {
			t.Fatalf("%+v: got %v, want %v", sel, got, want)
		}
	}
}

func TestVersion2StaysReadable(t *testing.T) {
	file, err := os.ReadFile("testdata/version2.seg")
	if err != nil {
		t.Fatal(err)
	}
	x, err := readIndex(file)
	if err != nil {
		t.Fatal(err)
	}
	_, all := sample(t)
	if found, _, err := readAround(x, file, keys.Everything); err != nil || !slices.Equal(found, all) || x.SliceWidth != 20 || x.Series != 40 {
		t.Fatalf("read %d of %d points: %v", len(found), len(all), err)
	}
}
