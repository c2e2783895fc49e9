package segment

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"meterline/internal/base/format"
	"meterline/internal/points/block"
	"meterline/internal/points/keys"
)

type memoryFile []byte

func (m *memoryFile) WriteAt(b []byte, offset int64) (int, error) {
	*m = append((*m)[:offset], b...)
	return len(b), nil
}

// sample returns a file and its keys. Each point's value is its time.
func sample(t testing.TB) (file []byte, all []keys.Key) {
	var out memoryFile
	all = writeSample(t, NewWriter(&out, 80))
	return out, all
}

func writeSample(t testing.TB, w interface {
	Add([]byte, block.Block) error
	Finish() (*Index, error)
}) (all []keys.Key) {
	for meter := range 40 {
		series := keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}.Key()
		for first := int64(0); first <= int64(meter%5)*10; first += 10 {
			all = append(all, keys.Key{Series: series, Time: first}, keys.Key{Series: series, Time: first + 5})
			if err := w.Add([]byte(series), block.Append(nil, []int64{first, first + 5}, []float64{float64(first), float64(first + 5)})); err != nil {
				t.Fatal(err)
			}
		}
	}
	if _, err := w.Finish(); err != nil {
		t.Fatal(err)
	}
	return all
}

func readIndex(file []byte) (*Index, error) {
	return ReadIndex(bytes.NewReader(file), int64(len(file)))
}

// readAround reads all that it can, going round damage as a store does.
func readAround(x *Index, file []byte, span keys.Span) (found []keys.Key, lost []keys.Span, err error) {
	if span.Empty() {
		return nil, nil, nil
	}
	c := cursorOver(x, file, keys.All(span))
	for r := c.Next(); r != nil; r = c.Next() {
		times, values, err := r.Block.Decode(nil, nil)
		for i, time := range times {
			if key := (keys.Key{Series: string(r.Series), Time: time}); values[i] != float64(time) {
				err = fmt.Errorf("%s has value %v", key, values[i])
			} else if span.Contains(key) {
				found = append(found, key)
			}
		}
		if err != nil {
			return nil, nil, err
		}
	}
	damage, ok := errors.AsType[*DamageError](c.Err())
	if !ok || !damage.Span.Overlaps(span) {
		return found, nil, c.Err()
	}
	left, lostLeft, errLeft := readAround(x, file, keys.Span{Start: span.Start, End: damage.Span.Start})
	right, lostRight, errRight := readAround(x, file, keys.Span{Start: damage.Span.End, End: span.End})
	return append(left, right...), slices.Concat(lostLeft, lostRight, []keys.Span{damage.Span}), errors.Join(errLeft, errRight)
}

func TestEveryBadByteIsFoundAndCostsLittle(t *testing.T) {
	file, all := sample(t)
	oneBlock := 0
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
		if err != nil || len(lost) != 1 {
			t.Fatalf("byte %d: lost %v: %v", offset, lost, err)
		}
		if want := slices.DeleteFunc(slices.Clone(all), lost[0].Contains); !slices.Equal(found, want) || len(found) < len(all)*9/10 {
			t.Fatalf("byte %d: found %d of %d points outside %s", offset, len(found), len(want), lost[0])
		}
		if len(found) == len(all)-2 {
			oneBlock++
		}
	}
	if oneBlock == 0 {
		t.Fatal("no damage was narrowed to one block")
	}
}

// sampleWithHours returns a file of long and short blocks, and a description of each.
func sampleWithHours(t testing.TB) (out memoryFile, x *Index, want []string) {
	w, at := NewWriter(&out, 100), int64(0)
	for i, count := range []int{1500, 1600, 1700, 1500, 1600, 1700, 3, 1500, 1500, 1600, 1700, 5, 1500, 1600, 1700, 1500, 1600} {
		times, values := make([]int64, count), slices.Repeat([]float64{float64(i)}, count)
		for j := range times {
			times[j], at = at, at+10e9
		}
		b, series := block.Block(block.Append(nil, times, values)), keys.Series{Meter: fmt.Sprint(i / 13)}.Key()
		if err := w.Add([]byte(series), b); err != nil {
			t.Fatal(err)
		}
		want = append(want, fmt.Sprintf("%q %d %d %d %x; %x", series, times[0], times[count-1], count, b.AppendHours(nil), b))
	}
	x, err := w.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return out, x, want
}

// A cursor that starts from the hours must give what was written, or report damage, whichever blocks are then asked for.
func TestUnreadPagesAreCheckedWhenRead(t *testing.T) {
	out, x, want := sampleWithHours(t)
	read := func(file []byte, loadEvery int) (runs, unread int, err error) {
		var c Cursor
		c.Reset(x, Mapping{Bytes: file}, keys.All(keys.Everything))
		c.HoursFirst = true
		for r := c.Next(); r != nil && err == nil; r = c.Next() {
			if r.Source != nil {
				unread++
			}
			got := fmt.Sprintf("%q %d %d %d %x;", r.Series, r.First, r.Last, r.Count(), r.Hours)
			if runs%loadEvery == loadEvery-1 {
				if err = r.Load(); err == nil {
					got += fmt.Sprintf(" %x", r.Block)
				}
			}
			if !strings.HasPrefix(want[runs], got) {
				t.Fatalf("run %d is %s, want %s", runs, got, want[runs])
			}
			runs++
		}
		return runs, unread, cmp.Or(err, c.Err())
	}
	for _, loadEvery := range []int{1, 2, 3, 100} {
		if runs, unread, err := read(out, loadEvery); err != nil || runs != len(want) || unread == 0 {
			t.Fatalf("%d of %d runs, %d unread: %v", runs, len(want), unread, err)
		}
		for offset := range x.root.offset(x.root.len()) {
			bad := slices.Clone(out)
			bad[offset] ^= 1 << (offset % 8)
			runs, _, err := read(bad, loadEvery)
			if _, damage := errors.AsType[*DamageError](err); !damage && (err != nil || runs != len(want) || loadEvery == 1) {
				t.Fatalf("byte %d, loading every %d: %d runs and %v", offset, loadEvery, runs, err)
			}
		}
	}
}

func TestVersion1StaysReadable(t *testing.T) {
	file, err := os.ReadFile("testdata/version1.seg")
	if err != nil {
		t.Fatal(err)
	}
	x, err := readIndex(file)
	if err != nil {
		t.Fatal(err)
	}
	_, all := sample(t)
	if found, _, err := readAround(x, file, keys.Everything); err != nil || !slices.Equal(found, all) || x.Points != int64(len(all)) || x.Series != 40 {
		t.Fatalf("read %d of %d points: %v", len(found), len(all), err)
	}
}

func TestNewerVersionIsRefused(t *testing.T) {
	file, _ := sample(t)
	end := file[len(file)-footerSize:]
	order.PutUint32(end[40:], version+1)
	order.PutUint32(end[44:], checksum(end[:44]))
	if _, err := readIndex(file); !errors.Is(err, format.ErrNewer) || errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
}

// FuzzRead repairs the outer checksums, so that bad tables get past them.
func FuzzRead(f *testing.F) {
	file, _ := sample(f)
	withHours, _, _ := sampleWithHours(f)
	tiled, _ := tiledSample(f)
	f.Add(file)
	f.Add(tiled)
	f.Add([]byte(withHours))
	f.Fuzz(func(_ *testing.T, file []byte) {
		file = slices.Clone(file)
		if end := len(file) - footerSize; end > 0 {
			if start := end - int(order.Uint32(file[end+16:])); start >= 0 {
				root, ok := parseTable(file[start:end])
				for i := 0; ok && i < root.len(); i++ {
					order.PutUint32(root.entries[i*entrySize+40:], checksum(root.extent(i, file)))
				}
				order.PutUint32(file[end+20:], checksum(file[start:end]))
				order.PutUint32(file[end+44:], checksum(file[end:end+44]))
			}
		}
		x, err := readIndex(file)
		if err != nil {
			return
		}
		x.Share(keys.Feeders("1", "1"))
		if x.SliceWidth > 0 {
			for c := cursorOver(x, file, keys.All(keys.Everything)); c.Next() != nil; {
				continue
			}
			return
		}
		var c Cursor
		for _, hoursFirst := range []bool{false, true} {
			c.Reset(x, Mapping{Bytes: file}, keys.All(keys.Everything))
			c.HoursFirst = hoursFirst
			for r := c.Next(); r != nil && r.Load() == nil; r = c.Next() {
				c.Unchanged()
			}
		}
	})
}
