package routetest

import (
	"cmp"
	"math"
	"slices"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/points/keys"
)

// Bucket returns the bucket start <= time < end.
type Bucket func(time int64) (start, end int64)

// share is what one series gives to one bucket.
type share struct {
	area, size, covered, length float64
	reported, doubtful          bool
}

// Total is the plain twin of a total. It has all the rows at once, and takes each reading by itself.
func Total(rows []Row, request read.Request, bucket Bucket) []Summary {
	window := request.Digest.Window
	type place struct {
		channel string
		start   int64
	}
	totals := map[place]*Summary{}
	for _, readings := range readingsByID(rows, request) {
		meters := map[int]map[int64]*share{}
		for _, h := range holds(readings, len(request.Meters) > 0, bucket) {
			followed := slices.ContainsFunc(readings, func(next Row) bool { return h.Time < next.Time && next.Time <= h.end })
			if !followed && !h.assumed && h.end <= window.Now && !request.Digest.Lapses.IsZero() {
				h.end = h.Time + (2*(h.end-h.Time)+1)/5
			}
			marked := h.end
			if h.Time < window.Now {
				h.end = min(h.end, window.Now)
			}
			if !followed {
				marked = h.end
			}
			if meters[h.meter] == nil {
				meters[h.meter] = map[int64]*share{}
			}
			for start, end := bucket(max(h.Time, window.From)); start < min(marked, window.To); start, end = bucket(end) {
				from, to := max(start, window.From), min(end, window.To)
				if from < window.Now {
					to = min(to, window.Now)
				}
				if held := float64(min(to, h.end) - max(from, h.Time)); held > 0 {
					s := cmp.Or(meters[h.meter][start], &share{length: float64(to - from)})
					s.area, s.size, s.covered = s.area+h.Value*held, max(s.size, math.Abs(h.Value)), s.covered+held
					s.reported, s.doubtful = s.reported || h.Time >= from || h.end >= to, s.doubtful || h.doubtful
					meters[h.meter][start] = s
				} else if min(marked, end, window.To) > max(window.Now, from, h.Time) {
					meters[h.meter][start] = cmp.Or(meters[h.meter][start], &share{length: float64(to - from)})
				}
			}
		}
		for _, meter := range meters {
			for start, s := range meter {
				at := place{readings[0].Channel, start}
				total := cmp.Or(totals[at], &Summary{Series: keys.Series{Channel: at.channel}, Time: start, Min: math.Inf(1), Max: math.Inf(-1)})
				total.Sum, total.Size, total.Held = total.Sum+s.area/s.length, total.Size+s.size, total.Held+s.covered/s.length
				if s.covered > 0 {
					total.Min, total.Max = min(total.Min, s.area/s.covered), max(total.Max, s.area/s.covered)
				}
				if totals[at] = total; s.reported && !s.doubtful {
					total.Count++
				}
			}
		}
	}
	var all []Summary
	for _, total := range totals {
		if total.Held == 0 {
			total.Min, total.Max = math.NaN(), math.NaN()
		}
		all = append(all, *total)
	}
	slices.SortFunc(all, func(a, b Summary) int { return cmp.Or(cmp.Compare(a.Channel, b.Channel), cmp.Compare(a.Time, b.Time)) })
	return all
}

// readingsByID returns the finite readings of each meter and channel, by time and then feeder. Only a meter on several feeders is read beyond the margins unasked.
func readingsByID(rows []Row, request read.Request) map[keys.Series][]Row {
	meters := request.Meters
	request.Meters, request.From, request.To = nil, keys.MinTime, keys.MaxTime
	rows = Answer(rows, request)
	feeder, moved := map[string]string{}, map[string]bool{}
	for _, row := range rows {
		last, met := feeder[row.Meter]
		feeder[row.Meter], moved[row.Meter] = row.Feeder, moved[row.Meter] || met && last != row.Feeder
	}
	from, to := request.Digest.Margins()
	rows = slices.DeleteFunc(rows, func(row Row) bool {
		return !request.Far.All && !moved[row.Meter] && (row.Time < from || row.Time >= to)
	})
	ids := map[keys.Series][]Row{}
	for _, row := range withoutCorrected(rows) {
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
	// uncut is its end, had no other feeder's reading come.
	end, uncut int64
	// shared says that another feeder has the reading too, and followed that it holds until its own feeder's next.
	shared, followed bool
	// doubtful says that it ends at a reading that may be another meter's.
	doubtful bool
	// assumed says that no interval of up to a day is in sight.
	assumed bool
	meter   int
}

// holds returns those of one id's readings that count, each with the time at which it stops and with its meter.
func holds(readings []Row, byMeter bool, bucket Bucket) (all []hold) {
	times := map[string][]int64{}
	for _, r := range readings {
		times[r.Feeder] = append(times[r.Feeder], r.Time)
	}
	place := func(r Row) int {
		i, _ := slices.BinarySearch(times[r.Feeder], r.Time)
		return i
	}
	isLone := func(r Row) bool {
		own, at := times[r.Feeder], place(r)
		return !slices.ContainsFunc(own[max(at-1, 0):min(at+2, len(own))], func(t int64) bool { return t != r.Time && inSight(t, r.Time) })
	}
	// lately is how many of the four readings before one on its feeder are in sight, and then the time of the first.
	lately := func(r Row) []int64 {
		near := slices.DeleteFunc(slices.Clone(times[r.Feeder][max(place(r)-4, 0):place(r)]), func(t int64) bool { return !inSight(t, r.Time) })
		return append([]int64{int64(len(near))}, near[:min(len(near), 1)]...)
	}
	first := 0
	for _, r := range readings {
		if len(all) > 0 && all[first].Time != r.Time {
			first = len(all)
		}
		if i := slices.IndexFunc(all[first:], func(h hold) bool { return byMeter || math.Float64bits(h.Value) == math.Float64bits(r.Value) }); i < 0 {
			all = append(all, hold{Row: r})
		} else if all[first+i].shared = true; slices.Compare(lately(r), lately(all[first+i].Row)) > 0 {
			all[first+i].Feeder = r.Feeder
		}
	}
	for i := range all {
		h := &all[i]
		own, at, near := times[h.Feeder], place(h.Row), around(all, i, 1, 1)
		h.end, h.assumed = h.Time+longestHold(own, at), showsNoInterval(own, at)
		if h.followed = at+1 < len(own) && own[at+1] <= h.end; h.followed {
			h.end = own[at+1]
		}
		lone := isLone(h.Row)
		if h.Feeder == "" || lone && (slices.ContainsFunc(near, func(h hold) bool { return h.Feeder == "" }) || len(near) == 3 && oneRhythm(all, i, 1.5)) {
			var merged []int64
			for _, other := range around(all, i, 128, 129) {
				merged = append(merged, other.Time)
			}
			merged = slices.Compact(merged)
			k := slices.Index(merged, h.Time)
			h.assumed = h.assumed || showsNoInterval(merged, k)
			if h.end, h.followed = h.Time+longestHold(merged, k), false; k+1 < len(merged) {
				h.end = min(h.end, merged[k+1])
			}
		} else {
			if lone && i > 0 && all[i-1].end == h.Time {
				h.end = max(h.end, all[i-1].uncut)
			}
			for back := 1; back <= min(i, 32) && isLone(all[i-back+1].Row); back++ {
				before := all[i-back]
				left, k := times[before.Feeder], place(before.Row)
				if end := before.Time + longestHold(left, k); k+1 == len(left) || left[k+1] > end {
					h.end = max(h.end, end)
				}
			}
		}
		h.uncut = h.end
		if n := slices.IndexFunc(all[i:], func(later hold) bool { return later.Time > h.Time }); n > 0 {
			if next := all[i+n]; next.Time < h.end && (!h.followed || h.shared || next.Feeder == "" || oneRhythm(all, i, 1.5)) {
				turns, stays := turnsAmong(around(all, i, 32, 32), next.Time-h.Time)
				h.doubtful = h.followed && !h.shared && next.Feeder != "" && turns >= 6 && stays == 0
				h.end, h.followed = next.Time, false
			} else if next.Time < h.end {
				turns, _ := turnsAmong(around(all, i, 32, 32), next.Time-h.Time)
				h.doubtful = turns >= 6 && oneRhythm(all, i, 2.5)
				if likely, surely := oneBeat(around(all, i, 32, 32), h.end-h.Time); likely {
					h.end, h.followed, h.doubtful = next.Time, false, !surely
				}
			}
		}
	}
	giveToMeters(all, bucket)
	return all
}

func around(all []hold, i, before, after int) []hold {
	near := slices.Clone(all[max(i-before, 0):min(i+after+1, len(all))])
	return slices.DeleteFunc(near, func(h hold) bool { return !inSight(h.Time, all[i].Time) })
}

func inSight(a, b int64) bool { return uint64(max(a, b)-min(a, b)) <= uint64(8*24*time.Hour) }

// turnsAmong counts the readings that follow another within about an interval, on another feeder and on the same.
func turnsAmong(near []hold, interval int64) (turns, stays int) {
	for k, h := range near[1:] {
		if soon := 2*(h.Time-near[k].Time) <= 3*interval; soon && h.Feeder == near[k].Feeder {
			stays++
		} else if soon {
			turns++
		}
	}
	return turns, stays
}

// oneRhythm reports whether the readings around one look like those of one meter.
func oneRhythm(all []hold, i int, apart float64) bool {
	near := around(all, i, 4, 5)
	gap := func(k int) int64 { return near[k+1].Time - near[k].Time }
	least := int64(math.MaxInt64)
	for k := range near[1:] {
		least = min(least, gap(k))
	}
	even, stays := 0, false
	for k := range near[1:] {
		if 2*gap(k) <= 3*least {
			even, stays = even+1, stays || near[k].Feeder == near[k+1].Feeder
		}
	}
	if gaps := len(near) - 1; least == 0 || even < min(gaps/2+2, gaps) {
		return false
	}
	return stays || likeValues(around(all, i, 32, 32), apart)
}

// oneBeat reports whether readings keep their shortest gap better than their feeders keep their own intervals.
func oneBeat(wide []hold, silence int64) (likely, surely bool) {
	var gaps []int64
	times := map[string][]int64{}
	for k, h := range wide {
		if times[h.Feeder] = append(times[h.Feeder], h.Time); k > 0 {
			gaps = append(gaps, h.Time-wide[k-1].Time)
		}
	}
	var beats, stays, on, off int64
	least := slices.Min(gaps)
	for k, gap := range gaps {
		if 2*gap <= 3*least {
			if beats, on = beats+1, on+gap; wide[k].Feeder == wide[k+1].Feeder {
				stays++
			}
		} else if gap <= silence {
			off += gap
		}
	}
	var alike, pairs float64
	for _, own := range times {
		for ; len(own) > 2; own = own[1:] {
			first, second := own[1]-own[0], own[2]-own[1]
			if pairs++; 4*max(first-second, second-first) < first {
				alike++
			}
		}
	}
	surely = on > off && (3*stays >= beats || pairs > 0 && float64(beats)/float64(len(gaps)) > math.Sqrt(alike/pairs)+0.1)
	if stays == 0 {
		return surely && likeValues(wide, 2.5), surely
	}
	return on > off || 4*on > off && likeValues(wide, 2.5), surely
}

func likeValues(wide []hold, apart float64) bool {
	var across, along float64
	for k, h := range wide {
		if own := slices.IndexFunc(wide[k+1:], func(later hold) bool { return later.Feeder == h.Feeder }); own > 0 {
			across, along = across+math.Abs(wide[k+1].Value-h.Value), along+math.Abs(wide[k+1+own].Value-h.Value)
		}
	}
	return across <= apart*along
}

// giveToMeters numbers the meters, so that no two readings of one hold at once. A feeder keeps its meter only within a bucket.
func giveToMeters(all []hold, bucket Bucket) {
	// latest has the place of each meter's last reading.
	var latest []int
	onFeeder := map[string]hold{}
	for i := range all {
		h := &all[i]
		start, _ := bucket(h.Time)
		last, seen := onFeeder[h.Feeder]
		seen = seen && (last.end > start || last.end >= h.Time)
		best, bestRank := len(latest), int64(math.MinInt64)
		for meter, at := range latest {
			before := all[at]
			rank, own := before.end, seen && meter == last.meter
			switch ends := before.end == h.Time; {
			case ends && own:
				rank = math.MaxInt64
			case ends && (!before.followed || h.shared):
				rank = math.MaxInt64 - 1
			case before.end >= h.Time:
				continue
			case own:
				rank = math.MaxInt64 - 2
			}
			if rank > bestRank || rank == bestRank && at < latest[best] {
				best, bestRank = meter, rank
			}
		}
		if best == len(latest) {
			latest = append(latest, 0)
		}
		h.meter, latest[best] = best, i
		onFeeder[h.Feeder] = *h
	}
}

// gapsNear returns, in time order, up to so many on each side of the one after reading i, which lie within some time before and after it.
func gapsNear(times []int64, i, reach int, before, after time.Duration) (gaps []int64) {
	for k := max(i-reach, 0); k <= i+reach && k+1 < len(times); k++ {
		if (k > i || uint64(times[i]-times[k]) <= uint64(before)) && (k < i || uint64(times[k+1]-times[i]) <= uint64(after)) {
			gaps = append(gaps, times[k+1]-times[k])
		}
	}
	return gaps
}

func median(gaps []int64) int64 { return slices.Sorted(slices.Values(gaps))[(len(gaps)-1)/2] }

// longGaps returns those of over two and a half intervals, in ascending order.
func longGaps(gaps []int64, interval int64) []int64 {
	return slices.DeleteFunc(slices.Sorted(slices.Values(gaps)), func(gap int64) bool { return gap <= interval*5/2 })
}

func showsNoInterval(times []int64, i int) bool {
	const day = 24 * time.Hour
	nine := gapsNear(times, i, 4, 8*day, 8*day)
	return len(nine) == 0 || median(nine) > int64(day)
}

func longestHold(times []int64, i int) int64 {
	const day = 24 * time.Hour
	nine := gapsNear(times, i, 4, 8*day, 8*day)
	if len(nine) == 0 {
		return int64(time.Minute)
	}
	usual := min(median(nine), int64(day))
	hold := usual * 5 / 2
	if i+1 < len(times) && times[i+1] <= times[i]+hold {
		return hold
	}
	if long := longGaps(nine, usual); len(long) >= 3 {
		hold = min(long[len(long)-3], int64(day)) * 5 / 2
	}
	wide := gapsNear(times, i, 128, 3*time.Hour, time.Hour)
	if len(wide) == 0 {
		return hold
	}
	long := longGaps(wide, min(median(wide), median(gapsNear(times, i, 4, 3*time.Hour, time.Hour))))
	if len(long) < 3 {
		return hold
	}
	pause, pauses := long[len(long)-3], true
	var run, runTime int64
	for _, gap := range wide {
		if run, runTime = run+1, runTime+gap; gap >= long[0] {
			run, runTime = 0, 0
		}
		pauses = pauses && run <= 64 && runTime <= pause
	}
	if len(long) >= 8 && 10*len(long) >= len(wide) {
		pause, pauses = long[len(long)-8], true
	}
	if pauses {
		return max(hold, min(pause*5/2, int64(time.Hour)))
	}
	return hold
}
