package digest

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
	_ "time/tzdata"

	"meterline/internal/points/keys"
)

const calendarDay = 24 * time.Hour

func zoneNamed(t testing.TB, name string) *time.Location {
	zone, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func mustBuckets(t testing.TB, every time.Duration, months int, zone *time.Location, from, to int64) *Buckets {
	b, err := NewBuckets(every, months, zone, from, to)
	if err != nil {
		t.Fatal(err)
	}
	return &b
}

func TestBerlinDays(t *testing.T) {
	berlin := zoneNamed(t, "Europe/Berlin")
	b := mustBuckets(t, calendarDay, 0, berlin, keys.MinTime, keys.MaxTime)
	for date, readings := range map[string]int64{"2026-10-25": 9000, "2026-03-29": 8280, "2026-03-30": 8640, "2240-10-25": 9000} {
		midnight, _ := time.ParseInLocation(time.DateOnly, date, berlin)
		if start, end := b.Around(midnight.Add(5 * time.Hour).UnixNano()); start != midnight.UnixNano() || (end-start)/1e10 != readings {
			t.Errorf("%s runs from %s for %s", date, time.Unix(0, start), time.Duration(end-start))
		}
	}
}

// watchClock finds the edges by reading the local clock once a minute.
func watchClock(every time.Duration, months int, zone *time.Location, from, to time.Time) (edges []int64) {
	read := func(t time.Time) (number int64, exact bool) {
		_, offset := t.In(zone).Zone()
		local, length := t.Unix()+int64(offset), int64(every/time.Second)
		if months > 0 {
			year, month, _ := t.In(zone).Date()
			return int64(((year-1970)*12 + int(month) - 1) / months), false
		}
		if every%(7*calendarDay) == 0 {
			local -= time.Date(1970, 1, 5, 0, 0, 0, 0, time.UTC).Unix()
		}
		return local / length, local%length == 0 && every%calendarDay != 0
	}
	before, _ := read(from)
	for t := from.Add(time.Minute); t.Before(to); t = t.Add(time.Minute) {
		number, exact := read(t)
		if exact || number > before {
			edges = append(edges, t.UnixNano())
		}
		if every%calendarDay != 0 || number > before {
			before = number
		}
	}
	return edges
}

func TestEdgesFollowTheClock(t *testing.T) {
	// Between them, these shift at midnight, over midnight, by half an hour and by a whole day.
	years := map[string]int{
		"UTC": 2026, "Europe/Berlin": 2040, "Asia/Kathmandu": 2026, "America/Havana": 2026, "America/Sao_Paulo": 2017,
		"America/St_Johns": 2005, "Australia/Lord_Howe": 2026, "Pacific/Apia": 2011,
	}
	for name, year := range years {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			zone, rng := zoneNamed(t, name), rand.New(rand.NewPCG(1, 2))
			from := time.Date(year, 1, 10, 0, 0, 0, 0, time.UTC)
			to := from.AddDate(1, 0, 0)
			for _, every := range []time.Duration{0, 15 * time.Minute, time.Hour, 2 * time.Hour, 7 * time.Hour, calendarDay, 7 * calendarDay} {
				months := 0
				if every == 0 {
					months = 3
				}
				want := watchClock(every, months, zone, from, to)
				first, last := want[0], want[len(want)-1]-1
				b := mustBuckets(t, every, months, zone, first, last+1)
				if got := b.appendEdges(nil, first, last); !slices.Equal(got, want) {
					t.Fatalf("every %s: %d edges, want %d", every, len(got), len(want))
				}
				for i := range len(want) - 1 {
					for _, at := range []int64{want[i], want[i+1] - 1, want[i] + rng.Int64N(want[i+1]-want[i])} {
						if start, end := b.Around(at); start != want[i] || end != want[i+1] {
							t.Fatalf("every %s: %s is in a bucket from %s to %s", every, time.Unix(0, at).In(zone), time.Unix(0, start).In(zone), time.Unix(0, end).In(zone))
						}
					}
				}
			}
		})
	}
}

func TestEndsOfTime(t *testing.T) {
	for _, zone := range []*time.Location{time.UTC, zoneNamed(t, "Europe/Berlin")} {
		for _, every := range []time.Duration{time.Second, time.Hour, calendarDay, 36000*calendarDay + time.Second} {
			b := mustBuckets(t, every, 0, zone, keys.MinTime, keys.MaxTime)
			for _, first := range []int64{keys.MinTime, -5e9, keys.MaxTime - 1e10 - 1} {
				edges := b.appendEdges(nil, first, first+1e10)
				if edges[0] > first || edges[len(edges)-1] <= first+1e10 || !slices.IsSorted(edges) || len(edges) > 13 {
					t.Errorf("every %s from %d: %v", every, first, edges)
				}
			}
		}
	}
}

func TestBadBucketsAreRefused(t *testing.T) {
	for _, b := range []struct {
		every  time.Duration
		months int
	}{{0, 0}, {-time.Hour, 0}, {0, -1}, {time.Hour, 1}, {time.Hour, -1}, {1500 * time.Millisecond, 0}, {40000 * calendarDay, 0}, {0, 1 << 30}} {
		if _, err := NewBuckets(b.every, b.months, time.UTC, 0, 1); err == nil {
			t.Errorf("%v was accepted", b)
		}
	}
}

func FuzzSpec(f *testing.F) {
	for _, every := range []time.Duration{time.Hour, calendarDay} {
		spec := Spec{Kind: Summaries, Buckets: *mustBuckets(f, every, 0, zoneNamed(f, "America/Havana"), 0, 4e16)}
		data, _ := spec.MarshalMsg(nil)
		f.Add(data, int64(2e16))
	}
	f.Fuzz(func(t *testing.T, data []byte, at int64) {
		var spec Spec
		if _, err := spec.UnmarshalMsg(data); err != nil || spec.Check() != nil || !spec.Kind.Buckets() || at == keys.MaxTime {
			return
		}
		if start, end := spec.Buckets.Around(at); start > at || end <= at {
			t.Fatalf("%d is not between %d and %d", at, start, end)
		}
	})
}
