package sim

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/points/keys"
)

// readers ask, on a schedule, about what a flood writes, and keep the waits of each kind of query.
type readers struct {
	*flood
	waits map[string][]time.Duration
}

var readerKinds = []string{"meter", "feeder", "past"}

// foundCalm founds machines that are far from full, with round trips of about 3 ms, and begins live writes.
func (w *world) foundCalm(machines int) *readers {
	f := w.foundStrained(machines)
	w.shape.prices, w.weather.distance = usualPrices, 900*time.Microsecond
	f.setRate(200)
	r := &readers{flood: f}
	r.ask(500, 2*time.Second) // so that most meters have a guess
	return r
}

// ask runs for a time, and until all has ended. The waits, with the writes', are then those of that time alone.
func (r *readers) ask(rate int, length time.Duration) {
	w, open := r.w, 0
	r.waits, r.calls = map[string][]time.Duration{}, nil
	for end := w.now + length; w.now < end; w.runFor(length / 100) {
		for range int(float64(rate) * length.Seconds() / 100) {
			open++
			w.after(w.upTo(length/100), func() { r.askOne(func() { open-- }) })
		}
	}
	writes := r.calls
	w.until("the calls end", func() bool {
		return open == 0 && !slices.ContainsFunc(writes, func(call *floodCall) bool { return call.ended == 0 })
	})
	for _, call := range writes {
		w.complain(call.err)
		r.waits["write"] = append(r.waits["write"], call.ended-call.began)
	}
}

func (r *readers) askOne(then func()) {
	w := r.w
	kind, group, began := pick(w, readerKinds...), w.rand.IntN(floodGroups), w.now
	request := route.Request{From: int64(w.now - time.Second/4), To: int64(w.now + time.Second), Short: true}
	if kind == "past" {
		request.From, request.To = request.From-int64(2*time.Second), int64(w.now-2*time.Second)
	}
	if feeder := "flood" + strconv.Itoa(10+group); kind == "meter" {
		request.Meters = []string{strconv.Itoa(1000 + group*floodGroupMeters)}
	} else {
		request.Spans = []keys.Span{keys.Feeders(feeder, feeder)}
	}
	c := &client{w: w, number: -1, router: pick(w, r.clients...).router}
	c.query(request, func(err error) {
		w.complain(err)
		r.waits[kind] = append(r.waits[kind], w.now-began)
		then()
	})
}

func (r *readers) percentile(kind string, percent int) time.Duration {
	waits := r.waits[kind]
	slices.Sort(waits)
	return waits[(len(waits)-1)*percent/100]
}

// BenchmarkCalmWait gives simulated waits beside live writes.
func BenchmarkCalmWait(b *testing.B) {
	for seed := range uint64(3) {
		b.Run(strconv.Itoa(int(seed+1)), func(b *testing.B) {
			_, err := play(seed+1, nil, func(w *world) {
				r := w.foundCalm(7)
				used := func() (cpu time.Duration) {
					for _, m := range w.machines {
						cpu += m.used
					}
					return cpu
				}
				before := used()
				r.ask(3000, 3*time.Second)
				for kind := range r.waits {
					b.ReportMetric(r.percentile(kind, 50).Seconds()*1e3, kind+"-p50-ms")
					b.ReportMetric(r.percentile(kind, 99).Seconds()*1e3, kind+"-p99-ms")
				}
				b.ReportMetric((used()-before).Seconds()/3, "cores")
			})
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
