package csvimport

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"meterline/internal/points/keys"
)

// The limits are small, so that series without a span, early checks and dealing out all take part.
func TestClashGuardAgreesWithAMap(t *testing.T) {
	type key struct {
		series keys.Series
		at     int64
	}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		want, got, clashes := map[key]float64{}, map[key]float64{}, false
		guard := newClashGuard(func(s keys.Series, at int64, value float64) error {
			if earlier, ok := got[key{s, at}]; ok && earlier != value {
				t.Fatalf("seed %d: %v replaced %v", seed, value, earlier)
			}
			got[key{s, at}] = value
			return nil
		}, clashLimits{series: 4, keys: 50, firstCheck: 10})
		var err error
		for line := 0; line < 400 && err == nil; line++ {
			k := key{keys.Series{Meter: strconv.Itoa(random.IntN(2 + int(seed%6)))}, int64(line/4 - random.IntN(1+int(seed%40)))}
			value := float64(k.at)
			if random.IntN(200) == 0 {
				value++
			}
			if earlier, ok := want[k]; ok && earlier != value {
				clashes = true
			}
			want[k] = value
			err = guard.add(line, &k.series, k.at, value)
		}
		if err == nil {
			err = guard.release()
		}
		guard.close()
		if found, ok := errors.AsType[*clash](err); ok != clashes || ok && found.series.Meter == "" || !ok && (err != nil || !maps.Equal(got, want)) {
			t.Fatalf("seed %d: %d of %d points, and %v; a clash: %v", seed, len(got), len(want), err, clashes)
		}
	}
}

func TestClashIsFoundHoweverFarIntoAPipe(t *testing.T) {
	const rows = 150_000
	var text []byte
	for i := range rows {
		text = fmt.Appendf(text, "%d,%d\n", 1706706000+2*i, i)
	}
	read := func(last string, o Options) (points int, err error) {
		o.Meter = "1"
		_, err = Read(bytes.NewBufferString("time,w\n"+string(text)+last), o, func(keys.Series, int64, float64) error { points++; return nil })
		return points, err
	}
	if points, err := read("1706706002,7\n", Options{}); points != rows || err == nil || !strings.Contains(err.Error(), "lines 3 and 150002") {
		t.Errorf("a clash: %d points, %v", points, err)
	}
	if points, err := read("1706706002,7\n", Options{LastWins: true}); points != rows+1 || err != nil {
		t.Errorf("a correction: %d points, %v", points, err)
	}
	if points, err := read("1706706002,1\n1706706003,7\n", Options{}); points != rows+2 || err != nil {
		t.Errorf("a repeat and a late row: %d points, %v", points, err)
	}
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent"))
	if points, err := read("", Options{}); points != rows || err != nil {
		t.Errorf("in order, with no temporary folder: %d points, %v", points, err)
	}
	if _, err := read("1706706003,7\n", Options{}); err == nil || !strings.Contains(err.Error(), "TMPDIR") {
		t.Errorf("out of order, with no temporary folder: %v", err)
	}
}
