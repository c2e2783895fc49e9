package burstsim

import (
	"math"
	"slices"
	"sort"
	"strconv"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/block"
	"meterline/internal/points/chunk"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// These are for each core of the servers, as in a young cluster.
	feedersPerCore, rangesPerCore = 38, 11
	// A feeder's few meters, of one point each, stand for 1,500.
	metersPerFeeder = 200
	// present is the time of every point, and the end of every window.
	present = int64(1000 * 24 * time.Hour)
	// A search learns of so many ranges.
	siblings = 64
)

func (w *world) feeders() int { return feedersPerCore * w.Servers * w.ServerCores }

// meter numbers those of a feeder so that they lie all over the directory.
func (w *world) meter(feeder, place int) int {
	return (place*1000+(feeder*7919+place*104729)%1000)*w.feeders() + feeder
}

func feederSpan(feeder int) keys.Span {
	return keys.Feeders(strconv.Itoa(feeder), strconv.Itoa(feeder))
}

// cutRanges gives the directory one for each server.
func (w *world) cutRanges() {
	starts := []keys.Key{keys.Everything.Start}
	for i := 1; i < w.Servers; i++ {
		starts = append(starts, keys.Directory(strconv.Itoa(w.meter(0, metersPerFeeder)/w.Servers*i)).Start)
	}
	for i := range rangesPerCore * w.Servers {
		starts = append(starts, feederSpan(i*w.feeders()/rangesPerCore/w.Servers).Start)
	}
	for i, end := range append(starts[1:], keys.Everything.End) {
		r := cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i + 1), Span: keys.Span{Start: starts[i], End: end}}, Leader: 1}
		for place, at := range w.rand.Perm(w.Servers)[:cluster.Voters] {
			addr := w.servers[at].addr
			r.Seats = append(r.Seats, cluster.Seat{ID: cluster.SeatID(place + 1), Node: cluster.Node{Name: addr, Addr: addr}, Keeper: place < cluster.Copies})
		}
		for _, each := range r.Seats[:cluster.Copies] {
			s := &seat{server: w.byAddr[each.Node.Addr], route: &r, id: each.ID}
			s.checks, s.seats[r.ID] = readcheck.New(s, s.wave), s
		}
		w.ranges = append(w.ranges, r)
	}
}

func (w *world) locate(key keys.Key) *protocol.LocateReply {
	at := sort.Search(len(w.ranges), func(i int) bool { return key.Less(w.ranges[i].Span.End) })
	first := at / siblings * siblings
	return &protocol.LocateReply{Owner: true, Routes: w.ranges[at : at+1], Between: w.ranges[first:min(first+siblings, len(w.ranges))]}
}

// frame answers a scan of a feeder, a meter or its directory entries, and says how large a real answer would be.
func (w *world) frame(selection keys.Selection) (frame []byte, bytes int) {
	span := selection.Span
	id := keys.FirstID(span.Start.Series)[1:]
	number, _ := strconv.Atoi(string(keys.AppendIDText(nil, id)))
	bytes = 60 + int(time.Duration(present-max(selection.From, 0))/(10*time.Second))
	switch {
	case span.Start.Series[0] == keys.SpaceDirectory:
		return frameOf(span, string(keys.AppendDirectoryEntry(nil, w.series(number)))), 0
	case keys.OneMeter(span):
		name, _ := keys.ParseSeries(span.Start.Series)
		name.Channel = "kw"
		return frameOf(span, name.Key()), bytes
	case w.frames[number] == nil:
		var all []string
		for place := range metersPerFeeder {
			all = append(all, w.series(w.meter(number, place)))
		}
		w.frames[number] = frameOf(span, all...)
	}
	return w.frames[number], 1500 * bytes
}

func (w *world) series(meter int) string {
	return keys.Series{Feeder: strconv.Itoa(meter % w.feeders()), Meter: strconv.Itoa(meter), Channel: "kw"}.Key()
}

var onePoint = block.Append(nil, []int64{present - 1}, []float64{0})

func frameOf(span keys.Span, series ...string) []byte {
	frame := routetest.Encode(&protocol.ScanFrame{Covered: span, Last: true})
	for _, key := range series {
		frame = append(chunk.AppendHeader(frame, []byte(key)), onePoint...)
	}
	return frame
}

// kind is one of the benchmark's kinds of query.
type kind struct {
	percent  int
	byFeeder bool
	window   time.Duration
	// past means that its window is not recent. It asks about one feeder in among.
	past  bool
	among int
	// reading is what the answer costs its client.
	reading time.Duration
}

var (
	daily = []kind{
		{percent: 35, window: time.Hour, among: 66, reading: 60 * time.Microsecond},
		{percent: 25, window: 24 * time.Hour, past: true, among: 33, reading: 100 * time.Microsecond},
		{percent: 10, window: 90 * 24 * time.Hour, past: true, among: 33, reading: 3 * time.Millisecond},
		{percent: 20, byFeeder: true, window: 5 * time.Minute, among: 1, reading: time.Millisecond},
		{percent: 10, byFeeder: true, window: time.Hour, past: true, among: 66, reading: 3 * time.Millisecond},
	}
	outage = []kind{
		{percent: 70, window: 15 * time.Minute, reading: 50 * time.Microsecond},
		{percent: 28, byFeeder: true, window: 5 * time.Minute, reading: 550 * time.Microsecond},
		{percent: 2, byFeeder: true, window: time.Hour, reading: 3 * time.Millisecond},
	}
)

// draw returns a query of a mix. One feeder in fifty is stricken.
func (w *world) draw(mix []kind) (kind, read.Request) {
	left := w.rand.IntN(100)
	k := mix[slices.IndexFunc(mix, func(k kind) bool { left -= k.percent; return left < 0 })]
	first, count, stride := w.feeders()/3, w.feeders()/50, 1
	if k.among > 0 {
		first, count, stride = 0, w.feeders()/k.among, k.among
	}
	request := read.Request{From: present - int64(k.window), To: present, Recent: !k.past, Short: k.window <= 24*time.Hour}
	if k.byFeeder {
		request.Spans = []keys.Span{feederSpan(first + stride*w.popular(count))}
	} else if k.past {
		at := w.popular(count)
		request.Meters = []string{strconv.Itoa(w.meter(first+stride*at, at%metersPerFeeder))}
	} else {
		at := w.popular(count * metersPerFeeder)
		request.Meters = []string{strconv.Itoa(w.meter(first+stride*(at%count), at/count))}
	}
	return k, request
}

// popular draws one of n by Zipf's law.
func (w *world) popular(n int) int {
	const rest, prime = 1 - 0.9, 1_000_003
	low, high := math.Pow(0.5, rest), math.Pow(float64(n)+0.5, rest)
	return int(math.Round(math.Pow(low+w.rand.Float64()*(high-low), 1/rest))) * prime % n
}

// allowed is the wait within which an answer is on time.
func (k kind) allowed() time.Duration {
	points := k.window / (10 * time.Second)
	if k.byFeeder {
		points *= 1500
	}
	return 100*time.Millisecond + 150*points
}
