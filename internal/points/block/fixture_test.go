package block

import (
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
)

var update = flag.Bool("update", false, "write the fixture; only ever for a new format version")

// fixturePoints makes block i of the fixture by exact arithmetic. Together they use every layout.
func fixturePoints(i int) (times []int64, values []float64) {
	r, digits := rand.NewPCG(uint64(i), 7), int64(1000)
	roll := func(sides int64) int64 { return int64(r.Uint64() % uint64(sides)) }
	for slot := range []int64{1, 30, 600}[i%3] {
		at := 1767225600e9 + slot*10e9 + []int64{0, 0, roll(7) / 6 * 1e9, roll(900) * 1e6, roll(4e9)}[i%5]
		digits += []int64{roll(9) - 4 + roll(40)/39*700, slot / 40 * 9}[i%2]
		value := float64(digits) / 1000
		value = []float64{value, float64(digits) * 0.001, float64(float32(value)), value + 4096 - 4096, value / 7, value, float64(float32(value / 7))}[i%7]
		if i%7 == 5 && roll(50) == 0 {
			value = awkward[roll(int64(len(awkward)))]
		}
		if i%5 == 0 || slot == 0 || roll(100) > 0 {
			times, values = append(times, at), append(values, value)
		}
	}
	return times, values
}

// Blocks live for years. Run with -race, this also shows that readers share no memory.
func TestVersion1StaysReadable(t *testing.T) {
	const path, blocks = "testdata/version1.blocks", 42
	if *update {
		var stored []byte
		for i := range blocks {
			times, values := fixturePoints(i)
			stored = Append(stored, times, values)
		}
		if err := os.WriteFile(path, stored, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	rest, err := os.ReadFile(path)
	var readers sync.WaitGroup
	defer readers.Wait()
	for i := 0; err == nil && i < blocks; i++ {
		var stored Block
		stored, rest, err = Cut(rest)
		readers.Go(func() {
			wantTimes, wantValues := fixturePoints(i)
			for range 50 {
				for _, blk := range []Block{stored, Append(nil, wantTimes, wantValues)} {
					times, values, err := blk.Decode(nil, nil)
					if err != nil || blk.Verify() != nil || !slices.Equal(times, wantTimes) || !slices.Equal(bitsOf(values), bitsOf(wantValues)) {
						t.Errorf("block %d came back changed (error: %v)", i, err)
						return
					}
				}
			}
		})
	}
	if err != nil || len(rest) > 0 {
		t.Fatalf("%d bytes left: %v", len(rest), err)
	}
}
