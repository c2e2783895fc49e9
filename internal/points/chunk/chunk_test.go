package chunk

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

// sample returns a chunk, its records' series, and where each record ends.
func sample() (chunk []byte, series []string, ends []int) {
	series = []string{"a", "a", "a", strings.Repeat("b", keys.MaxSeriesLength), "c", "c"}
	for i, name := range series {
		if i > 0 && name == series[i-1] {
			name = ""
		}
		chunk = block.Append(AppendHeader(chunk, []byte(name)), []int64{int64(i)}, []float64{float64(i)})
		ends = append(ends, len(chunk))
	}
	return chunk, series, ends
}

func TestEveryPrefixGivesItsWholeRecords(t *testing.T) {
	chunk, series, ends := sample()
	for size := range len(chunk) + 1 {
		r, count := NewReader(chunk[:size]), 0
		for ; r.Next(); count++ {
			if first, _ := r.Block().Times(); string(r.Series()) != series[count] || first != int64(count) || len(r.Rest()) != size-ends[count] {
				t.Fatalf("record %d is %q at %d", count, r.Series(), first)
			}
		}
		want, _ := slices.BinarySearch(ends, size+1)
		if cut := size > 0 && !slices.Contains(ends, size); count != want || errors.Is(r.Err(), ErrMalformed) != cut || r.Next() {
			t.Fatalf("%d bytes gave %d records and %v", size, count, r.Err())
		}
	}
}

func TestBadHeaders(t *testing.T) {
	for name, header := range map[string][]byte{
		"same series first": AppendHeader(nil, nil),
		"long series":       AppendHeader(nil, make([]byte, keys.MaxSeriesLength+1)),
		"endless length":    bytes.Repeat([]byte{0xff}, 11),
	} {
		if r := NewReader(block.Append(header, []int64{1}, []float64{1})); r.Next() || !errors.Is(r.Err(), ErrMalformed) {
			t.Errorf("%s: %v", name, r.Err())
		}
	}
}

func FuzzReader(f *testing.F) {
	chunk, _, ends := sample()
	f.Add(chunk[:ends[2]])
	f.Fuzz(func(t *testing.T, data []byte) {
		r, left := NewReader(data), len(data)
		for ; r.Next(); left = len(r.Rest()) {
			if len(r.Series()) == 0 || len(r.Rest())+len(r.Block()) >= left {
				t.Fatal("a record without a series or a header")
			}
		}
		if (left == 0) != (r.Err() == nil) {
			t.Fatalf("%d bytes left, and %v", left, r.Err())
		}
	})
}

func TestPassingOverLeavesEveryWantedRecordAndEveryFault(t *testing.T) {
	chunk, _, _ := sample()
	read := func(chunk []byte, wanted string, passes bool) (rests []int, err error) {
		endings, _ := EndingsOf([]string{wanted})
		for r := NewReader(chunk); ; {
			if passes {
				r.PassOver(&endings)
			}
			if !r.Next() {
				return rests, r.Err()
			}
			if bytes.HasSuffix(r.Series(), []byte(wanted)) {
				rests = append(rests, len(r.Rest()))
			}
		}
	}
	for size := range len(chunk) + 1 {
		for _, wanted := range []string{"a", "b", "c", "d"} {
			want, wantErr := read(chunk[:size], wanted, false)
			if got, err := read(chunk[:size], wanted, true); !slices.Equal(got, want) || (err == nil) != (wantErr == nil) {
				t.Fatalf("of %d bytes, %q has records before %v and %v, want %v and %v", size, wanted, got, err, want, wantErr)
			}
		}
	}
}
