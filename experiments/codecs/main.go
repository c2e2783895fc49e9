// Command codecs compares the block format's tiers with plain bit-packing and
// with entropy coders, on the differences between scaled readings.
//
//	METERLINE_TEST_DATA=folder go run ./experiments/codecs
package main

import (
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"meterline/internal/points/block"
	"meterline/internal/points/block/samples"
)

// A codec turns one block's integers into bytes. Every decoder ends with the
// same times and floats in memory, so that their speeds compare.
type codec struct {
	name   string
	encode func(dst []byte, times []int64, values []float64) []byte
	decode func(src []byte, times []int64, values []float64)
}

var codecs = []codec{
	{"tiers", block.Append, func(src []byte, times []int64, values []float64) {
		_, _, err := block.Block(src).Decode(times[:0], values[:0])
		must(err)
	}},
	overCodes("bit-packed", packGroups, unpackGroups),
	overCodes("rANS", encodeRANS, decodeRANS),
	overCodes("Huffman", encodeHuffman, decodeHuffman),
	overCodes("zstd", encodeZstd, decodeZstd),
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	length := flag.Int("points", block.MaxPoints, "points in a block")
	flag.Parse()
	out := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprint(out, "bytes / encode ns / decode ns, a point\tentropy")
	for _, c := range codecs {
		fmt.Fprint(out, "\t", c.name)
	}
	row := func(name string, s samples.Set) {
		s = wholeNumbers(s)
		fmt.Fprintf(out, "\n%s\t%.3f", name, entropy(s))
		for _, r := range measure(s) {
			fmt.Fprintf(out, "\t%.3f / %.1f / %.2f", r.size, r.encode, r.decode)
		}
	}
	for _, fleet := range samples.Fleets {
		if slices.Contains([]string{"grid", "voltage", "energy"}, fleet.Name) {
			row(fleet.Name, fleet.Runs(200_000 / *length, *length))
		}
	}
	if samples.Folder() != "" {
		for _, file := range samples.Files {
			s, err := file.Runs(*length)
			must(err)
			row(file.Name, s)
		}
	}
	fmt.Fprintln(out)
	must(out.Flush())
}

// wholeNumbers takes times, decimals and float noise out of the comparison.
func wholeNumbers(s samples.Set) samples.Set {
	unit := int64(0)
	for _, run := range s {
		for _, value := range run.Values {
			for n := int64(math.Abs(math.Round(value * 1000))); n != 0; {
				unit, n = n, unit%n
			}
		}
	}
	for _, run := range s {
		for i, value := range run.Values {
			run.Times[i], run.Values[i] = int64(i), float64(int64(math.Round(value*1000))/unit)
		}
	}
	return s
}

// entropy is in bytes a point, for a coder that is told each block's histogram for free.
func entropy(s samples.Set) (size float64) {
	for _, run := range s {
		counts := map[float64]float64{}
		for i := 1; i < len(run.Values); i++ {
			counts[run.Values[i]-run.Values[i-1]]++
		}
		for _, count := range counts {
			size += count * math.Log2(float64(len(run.Values)-1)/count) / 8
		}
	}
	return size / float64(s.Points())
}

type result struct{ size, encode, decode float64 }

// measure alternates the codecs and keeps each one's median time.
func measure(s samples.Set) []result {
	const rounds = 21
	points := float64(s.Points())
	times, values := make([]int64, block.MaxPoints), make([]float64, block.MaxPoints)
	results, blocks := make([]result, len(codecs)), make([][]byte, len(s))
	encodes, decodes := make([][rounds]float64, len(codecs)), make([][rounds]float64, len(codecs))
	timed := func(work func(i int, run samples.Run)) float64 {
		start := time.Now()
		for i, run := range s {
			work(i, run)
		}
		return float64(time.Since(start)) / points
	}
	for round := range rounds {
		for k, c := range codecs {
			decode := func(i int, run samples.Run) { c.decode(blocks[i], times[:len(run.Times)], values[:len(run.Times)]) }
			encodes[k][round] = timed(func(i int, run samples.Run) { blocks[i] = c.encode(blocks[i][:0], run.Times, run.Values) })
			decodes[k][round] = timed(decode)
			results[k].size = 0
			for i, run := range s {
				if decode(i, run); !slices.Equal(values[:len(run.Values)], run.Values) {
					log.Fatalf("%s changed block %d", c.name, i)
				}
				results[k].size += float64(len(blocks[i])) / points
			}
		}
	}
	for k := range results {
		slices.Sort(encodes[k][:])
		slices.Sort(decodes[k][:])
		results[k].encode, results[k].decode = encodes[k][rounds/2], decodes[k][rounds/2]
	}
	return results
}
