package routetest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/keys"
	"meterline/internal/route"
)

// Bucket returns the bucket start <= time < end.
type Bucket func(time int64) (start, end int64)

// share is what one series gives to one bucket.
type share struct {
	area, size, covered, length float64
	reported                    bool
}

// Total is the plain twin of a total. It has all the rows at once, and takes each reading by itself.
func Total(rows []Row, request route.Request, bucket Bucket) []Summary {
	window := request.Digest.Window
	type place struct {
		channel string
		start   int64
	}
	totals := map[place]*Summary{}
	for _, readings := range readingsByID(rows, request) {
		lanes := map[string]map[int64]*share{}
		for _, h := range holds(readings, len(request.Meters) > 0) {
			if h.Time < window.Now {
				h.end = min(h.end, window.Now)
			}
			if lanes[h.Feeder] == nil {
				lanes[h.Feeder] = map[int64]*share{}
			}
			for start, end := bucket(max(h.Time, window.From)); start < min(h.end, window.To); start, end = bucket(end) {
				from, to := max(start, window.From), min(end, window.To)
				if from < window.Now {
					to = min(to, window.Now)
				}
				if held := float64(min(to, h.end) - max(from, h.Time)); held > 0 {
					s := cmp.Or(lanes[h.Feeder][start], &share{length: float64(to - from)})
					s.area, s.size, s.covered = s.area+h.Value*held, max(s.size, math.Abs(h.Value)), s.covered+held
					s.reported = s.reported || h.Time >= from || h.end >= to
					lanes[h.Feeder][start] = s
				}
			}
		}
		reported, held := map[int64]int64{}, map[int64]float64{}
		for _, lane := range lanes {
			for start, s := range lane {
				at := place{readings[0].Channel, start}
				total := cmp.Or(totals[at], &Summary{Series: keys.Series{Channel: at.channel}, Time: start, Min: math.Inf(1), Max: math.Inf(-1)})
				total.Sum, total.Size, total.Held = total.Sum+s.area/s.length, total.Size+s.size, total.Held+s.covered/s.length
				total.Min, total.Max = min(total.Min, s.area/s.covered), max(total.Max, s.area/s.covered)
				if totals[at], held[start] = total, held[start]+s.covered/s.length; s.reported {
					reported[start]++
				}
			}
		}
		for start, n := range reported {
			totals[place{readings[0].Channel, start}].Count += min(n, max(1, int64(math.Ceil(held[start]-1e-9))))
		}
	}
	var all []Summary
	for _, total := range totals {
		all = append(all, *total)
	}
	slices.SortFunc(all, func(a, b Summary) int { return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time)) })
	return all
}

// readingsByID returns the finite readings of each meter and channel, by time and then feeder.
func readingsByID(rows []Row, request route.Request) map[keys.Series][]Row {
	meters := request.Meters
	request.From, request.To = request.Digest.Margins()
	request.Meters = nil
	ids := map[keys.Series][]Row{}
	for _, row := range Answer(rows, request) {
		if id := (keys.Series{Meter: row.Meter, Channel: row.Channel}); listed(meters, row.Meter) && !math.IsNaN(row.Value) && !math.IsInf(row.Value, 0) {
			ids[id] = append(ids[id], row)
		}
	}
	for _, readings := range ids {
		slices.SortStableFunc(readings, func(a, b Row) int { return cmp.Compare(a.Time, b.Time) })
	}
	return ids
}

type hold struct {
	Row
	end int64
}

// holds returns those of one id's readings that count, each with the time at which it stops.
func holds(readings []Row, byMeter bool) (all []hold) {
	times := map[string][]int64{}
	for _, r := range readings {
		times[r.Feeder] = append(times[r.Feeder], r.Time)
	}
	place := func(r Row) int {
		i, _ := slices.BinarySearch(times[r.Feeder], r.Time)
		return i
	}
	for len(readings) > 0 {
		n := 1
		for n < len(readings) && readings[n].Time == readings[0].Time {
			n++
		}
		together := readings[:n]
		readings = readings[n:]
		if n > 1 && together[0].Feeder == "" {
			together = together[1:]
		}
		for i := 0; byMeter && i < len(together); i++ {
			together[i].Value = together[0].Value
		}
		for _, r := range together {
			copies := slices.DeleteFunc(slices.Clone(together), func(other Row) bool { return math.Float64bits(other.Value) != math.Float64bits(r.Value) })
			if slices.MaxFunc(copies, func(a, b Row) int { return place(a) - place(b) }).Feeder != r.Feeder {
				continue
			}
			own, i := times[r.Feeder], place(r)
			end := r.Time + longestHold(own, i)
			followed := i+1 < len(own) && own[i+1] <= end
			if followed {
				end = own[i+1]
			}
			if (!followed || len(copies) > 1) && len(readings) > 0 {
				end = min(end, readings[0].Time)
			}
			all = append(all, hold{r, end})
		}
	}
	return all
}

func longestHold(times []int64, i int) int64 {
	var gaps []int64
	for k := i - 4; k <= i+4; k++ {
		if k >= 0 && k+1 < len(times) {
			gaps = append(gaps, times[k+1]-times[k])
		}
	}
	if slices.Sort(gaps); len(gaps) == 0 {
		return int64(time.Minute)
	}
	return min(gaps[(len(gaps)-1)/2], int64(24*time.Hour)) * 5 / 2
}
