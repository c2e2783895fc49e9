package batch

import (
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/points/keys"
)

type reading struct {
	keys.Key
	bits uint64
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// randomWrite returns points in no order, with repeats.
func randomWrite(r *rand.Rand, most int) (readings []reading) {
	id := func(style, variety int) string {
		n := r.IntN(variety)
		switch pick(r, style, style, style, style, r.IntN(5)) {
		case 0:
			return fmt.Sprint(n)
		case 1:
			return fmt.Sprintf("%08d", n*7919%1e8)
		case 2:
			return fmt.Sprintf("substation-north-é%d", n)
		case 3:
			return strings.Repeat("9", pick(r, 13, 15, 17, 18, 19, 110)) + fmt.Sprint(n%10)
		}
		return ""
	}
	feederStyle, meterStyle, feeders, channels := r.IntN(5), r.IntN(5), pick(r, 1, 3, 1000), pick(r, 1, 3, 40)
	now := pick[int64](r, 0, 1767225600e9, math.MinInt64, math.MaxInt64-100e9)
	for n := 1 + r.IntN(most); len(readings) < n; {
		channel := pick(r, "", "power.kw", "c") + fmt.Sprint(r.IntN(channels))[r.IntN(20)/19:]
		series := keys.AppendSeries(nil, id(feederStyle, feeders), id(meterStyle, 1e4), channel)
		if r.IntN(20) == 0 {
			readings = append(readings, reading{Key: keys.Key{Series: string(keys.AppendDirectoryEntry(nil, series))}})
		}
		at, unit := now, pick[int64](r, 1e9, 1e9, 1e9, 1e8, 1e6, 1, 3600e9)
		for range pick(r, 1, 1, 1, 1, 1, 2, 1+r.IntN(8), 1+r.IntN(max(1, n>>r.IntN(12)))) {
			at += r.Int64N(30) * unit
			digits, power := float64(r.Int64N(1<<r.IntN(36))*pick[int64](r, 1, -1)), math.Pow10(r.IntN(8))
			value := pick(r, digits/power, digits/1000, digits*(1/power), float64(float32(digits/power)), math.Float64frombits(r.Uint64()), math.Copysign(0, -1))
			readings = append(readings, reading{keys.Key{Series: string(series), Time: min(at, keys.MaxTime-1)}, math.Float64bits(value)})
		}
	}
	if r.IntN(2) == 0 {
		r.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
	}
	return readings
}

func (b *Builder) addAll(readings []reading) {
	for _, p := range readings {
		b.Add([]byte(p.Series), p.Time, math.Float64frombits(p.bits))
	}
}

// inOrder is the plain model of Sort.
func inOrder(readings []reading) []reading {
	latest := map[keys.Key]reading{}
	for _, p := range readings {
		latest[p.Key] = p
	}
	return slices.SortedFunc(maps.Values(latest), func(a, b reading) int { return a.Compare(b.Key) })
}

func encodeAll(readings ...reading) Batch {
	var b Builder
	b.addAll(readings)
	b.Sort()
	out, _ := b.Encode(nil, 0, b.Len(), math.MaxInt)
	return out
}

// readValid reads a batch that passed Validate, and checks all that Validate promises.
func readValid(t *testing.T, b Batch) (readings []reading) {
	t.Helper()
	before := ""
	for r := b.Reader(); r.Next(); before = readings[len(readings)-1].Series {
		series := string(r.Series())
		if err := keys.CheckSeries(r.Series()); err != nil || series <= before {
			t.Fatalf("series %q after %q: %v", series, before, err)
		}
		times, values := r.Points()
		if series[0] == keys.SpaceDirectory && (len(times) > 1 || times[0] != 0 || math.Float64bits(values[0]) != 0) {
			t.Fatalf("directory entry %q has points %v, %v", series, times, values)
		}
		for i, time := range times {
			if time == keys.MaxTime || i > 0 && time <= times[i-1] {
				t.Fatalf("bad time %d", time)
			}
			readings = append(readings, reading{keys.Key{Series: series, Time: time}, math.Float64bits(values[i])})
		}
	}
	if first, last := b.Bounds(); b.Len() != len(readings) || first != readings[0].Key || last != readings[len(readings)-1].Key {
		t.Fatalf("%d points, but Len is %d and Bounds are %v, %v", len(readings), b.Len(), first, last)
	}
	first, last := readings[0].Key, readings[len(readings)-1].Key
	if !b.Within(keys.Everything) || !b.Within(keys.Span{Start: first, End: last.Next()}) ||
		b.Within(keys.Span{Start: first.Next(), End: keys.Everything.End}) || b.Within(keys.Span{Start: keys.Everything.Start, End: last}) {
		t.Fatalf("Within is wrong about keys from %v to %v", first, last)
	}
	if !slices.Equal(walked(b), readings) {
		t.Fatal("Walk and Reader disagree")
	}
	return readings
}

func TestPiecesHoldTheSortedWrite(t *testing.T) {
	var b Builder
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		readings := randomWrite(r, pick(r, 3, 100, 1000, 10000))
		want, cut := inOrder(readings), r.IntN(len(readings))
		b.Reset()
		b.addAll(readings[:cut])
		b.Sort()
		b.addAll(readings[cut:])
		b.Sort()
		if b.Len() != len(want) {
			t.Fatalf("seed %d: %d points, want %d", seed, b.Len(), len(want))
		}
		for range 20 {
			i := r.IntN(len(want))
			if key := want[i].Key; b.Key(i) != key || b.Search(key) != i || b.Search(key.Next()) != i+1 {
				t.Fatalf("seed %d: point %d is not found", seed, i)
			}
		}
		for from := 0; from < len(want); {
			to, maxBytes := pick(r, len(want), from+1+r.IntN(len(want)-from)), pick(r, 0, 100, 2000, math.MaxInt)
			out, next := b.Encode([]byte("xy"), from, to, maxBytes)
			piece := Batch(slices.Clip(out[2:]))
			if next <= from || next > to || next < to && len(piece) < maxBytes-700 || next > from+1 && len(piece) > maxBytes {
				t.Fatalf("seed %d: [%d, %d) in %d bytes gave %d bytes up to %d", seed, from, to, maxBytes, len(piece), next)
			}
			if err := piece.Validate(); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if !slices.Equal(readValid(t, piece), want[from:next]) {
				t.Fatalf("seed %d: points [%d, %d) came back changed", seed, from, next)
			}
			from = next
		}
	}
}

func TestEncodeStopsAtMaxPointsAndRunsInParallel(t *testing.T) {
	var b Builder
	series := keys.AppendSeries(nil, "1", "2", "c")
	for i := range MaxPoints + 5 {
		b.Add(series, int64(i), 1)
	}
	var group sync.WaitGroup
	for from := range 3 {
		group.Go(func() {
			out, next := b.Encode(nil, from, b.Len(), math.MaxInt)
			if err := Batch(out).Validate(); err != nil || next != from+MaxPoints || Batch(out).Len() != MaxPoints {
				t.Errorf("next is %d: %v", next, err)
			}
		})
	}
	group.Wait()
}

func TestValidateRefuses(t *testing.T) {
	at := func(series string, time int64) reading { return reading{Key: keys.Key{Series: series, Time: time}} }
	good := keys.Series{Feeder: "1", Meter: "22", Channel: "a"}.Key()
	entry := string(keys.AppendDirectoryEntry(nil, []byte(good)))
	inGivenOrder := func(readings ...reading) Batch {
		var b Builder
		b.addAll(readings)
		b.unsorted = false
		out, _ := b.Encode(nil, 0, b.Len(), math.MaxInt)
		return out
	}
	for name, b := range map[string]Batch{
		"no bytes":              nil,
		"no points":             encodeAll(),
		"empty key":             encodeAll(at("", 1)),
		"unknown space":         encodeAll(at("\x30\x00\x00", 1)),
		"latest time":           encodeAll(at(good, keys.MaxTime)),
		"long channel":          encodeAll(at(good+strings.Repeat("c", keys.MaxChannelLength), 1)),
		"long id":               encodeAll(at(keys.Series{Meter: strings.Repeat("m", keys.MaxIDLength+1)}.Key(), 1)),
		"bad UTF-8":             encodeAll(at(good, 1), at(good+"\xff", 1)),
		"number over its width": encodeAll(at(good, 1), at("\x20\x01\x01\x02\x64a", 1)),
		"digits as text":        encodeAll(at("\x20\x00\xf012\x00a", 1)),
		"entry with a time":     encodeAll(at(entry, 1)),
		"entry with a value":    encodeAll(reading{keys.Key{Series: entry}, 1}),
		"entry with a channel":  encodeAll(at(entry+"a", 0)),
		"repeated time":         inGivenOrder(at(good, 1), at(good, 1)),
		"falling time":          inGivenOrder(at(good, 2), at(good, 1)),
		"falling channel":       inGivenOrder(at(good+"b", 1), at(good, 1)),
		"falling meter":         inGivenOrder(at(good, 1), at(keys.Series{Feeder: "1", Meter: "21", Channel: "a"}.Key(), 1)),
		"falling space":         inGivenOrder(at(good, 1), at(entry, 0)),
	} {
		if err := b.Validate(); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	newer := encodeAll(at(good, 1))
	newer[0]++
	if err := newer.Validate(); !errors.Is(err, format.ErrNewer) {
		t.Errorf("newer version: %v", err)
	}
}

func checkAnyBytes(t *testing.T, b Batch) {
	if b.Validate() == nil {
		readValid(t, b)
	}
}

func TestDamagedBatchesAreRefusedOrSound(t *testing.T) {
	for seed := range uint64(500) {
		r := rand.New(rand.NewPCG(seed, 2))
		good := encodeAll(randomWrite(r, pick(r, 3, 20, 200))...)
		for range 100 {
			bad := slices.Clone(good)
			if at := r.IntN(len(bad)); r.IntN(5) == 0 {
				bad = slices.Delete(bad, at, at+1+r.IntN(len(bad)-at))
			} else {
				bad[at] ^= pick(r, byte(1)<<r.IntN(8), byte(r.Uint32()))
			}
			checkAnyBytes(t, slices.Clip(bad))
		}
	}
}

func FuzzValidate(f *testing.F) {
	for seed := range uint64(40) {
		f.Add([]byte(encodeAll(randomWrite(rand.New(rand.NewPCG(seed, 3)), 1+int(seed*seed/10))...)))
	}
	f.Fuzz(func(t *testing.T, data []byte) { checkAnyBytes(t, data) })
}

// Batches stay in logs across upgrades. This is the example in docs/internals/formats/batch.md.
func TestVersion1StaysReadable(t *testing.T) {
	at := func(meter, channel string, time int64, value float64) reading {
		return reading{keys.Key{Series: keys.Series{Feeder: "14", Meter: meter, Channel: channel}.Key(), Time: time}, math.Float64bits(value)}
	}
	want := []reading{
		at("8812", "kw", 1767225600e9, 1.25), at("8812", "kw", 1767225610e9, 0), at("8812", "v", 1767225610e9, 230.1),
		at("8813", "kw", 1767225603250e6, -0.3),
	}
	stored, _ := hex.DecodeString("01ece3ad950d5f21000620020e04226cff026b777d40e19816ff0176fd0891236dc233e20480d297dc6220020e04226d6b770e00")
	if err := Batch(stored).Validate(); err != nil || !slices.Equal(readValid(t, stored), want) {
		t.Fatalf("%v; they are now written as %x", err, encodeAll(want...))
	}
}
