package sim

import (
	"context"
	"fmt"
	"io"
	"testing"
	"time"

	"meterline/internal/caller/query"
	"meterline/internal/caller/read"
	"meterline/internal/caller/settle"
	"meterline/internal/cluster"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
)

// district has joiners write feeders 20 and 21, and a watcher's analysts read both at once.
type district struct {
	*joiners
	watcher *watcher
}

// districtMinute is recent by an analyst's clock.
const districtMinute = 1000 * 24 * 60

var districtFeeders = [2]string{"20", "21"}

func (w *world) newDistrict() *district {
	return &district{w.newJoiners(declared.IDsUndeclared), w.newWatcher(read.Following{Bytes: 16 << 20, Eager: true})}
}

// ask calls each once the query has begun and after every run, and then with how often each meter has come.
func (d *district) ask(each func(*errand), then func(meters map[string]int, followed bool, err error)) {
	c := &client{w: d.w, number: d.watcher.driver.number, router: d.watcher.driver.router}
	request := read.Request{Spans: []keys.Span{keys.Feeders("20", "21")}, From: keys.MinTime, To: keys.MaxTime}
	p := &plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "20", Last: "21"}}, From: d.point("", 0, districtMinute-1).time, To: keys.MaxTime}}
	asked, meters := act{began: d.book.tick()}, map[string]int{}
	var answer *query.Answer
	var readings []reading
	c.runErrand(time.Minute, func(cluster settle.Cluster) {
		e := cluster.(*errand)
		answer = query.Run(context.Background(), &analyst{w: d.w, client: c, errand: e}, p)
		for each(e); answer.Next(); each(e) {
			meters[answer.Columns().Meter]++
			eachPoint(answer.Columns(), func(p point, value float64) { readings = append(readings, reading{p, value}) })
		}
	}, func() {
		if d.count("district queries", &asked, answer.Err()); answer.Err() == nil {
			d.w.complain(d.book.check(&request, asked, readings))
		}
		then(meters, answer.Explain().Followed, answer.Err())
	})
}

// The first meter's reading is always on some feeder, and the second's never on both.
const keptMeter, singleMeter, liveMeter = 0, 1, 2

// refile moves both readings to a feeder, repeating each act until it succeeds.
func (d *district) refile(c *client, to int, then func()) {
	write := func(meter int) func(func(error)) {
		return func(then func(error)) { d.write(c, []point{d.point(districtFeeders[to], meter, districtMinute)}, then) }
	}
	remove := func(meter int) func(func(error)) {
		return func(then func(error)) { d.delete(c, d.point(districtFeeders[1-to], meter, districtMinute), then) }
	}
	var do func(acts ...func(func(error)))
	do = func(acts ...func(func(error))) {
		if len(acts) == 0 {
			then()
			return
		}
		c.restartIfStranded()
		acts[0](func(err error) {
			if err == nil {
				acts = acts[1:]
			}
			d.w.after(time.Millisecond, func() { do(acts...) })
		})
	}
	do(write(keptMeter), remove(keptMeter), remove(singleMeter), write(singleMeter))
}

func (d *district) requireOnce(meters map[string]int) {
	if meters["j0"] == 0 || meters["j1"] > 1 {
		d.w.failf("a refiled reading is missing, or comes twice: %v", meters)
	}
}

func runDistricts(seed uint64, trace io.Writer) (Counts, error) {
	return play(seed, trace, func(w *world) {
		w.scaleIndexLife()
		w.found()
		d := w.newDistrict()
		d.mustWrite(d.point("20", keptMeter, districtMinute), d.point("20", singleMeter, districtMinute))
		var refile, write, ask func(n int)
		again := func(pause time.Duration, next func(int), n int) {
			w.after(w.upTo(pause), func() {
				if !d.stopped {
					next(n + 1)
				}
			})
		}
		refile = func(n int) {
			w.splitAnyAt(keys.Feeders("21", "21").Start)
			d.refile(d.clients[1], n%2, func() { again(2*time.Second, refile, n) })
		}
		write = func(n int) {
			d.clients[2].restartIfStranded()
			d.write(d.clients[2], []point{d.point(pick(w, "20", "21"), liveMeter, districtMinute+w.rand.IntN(4))}, func(error) { again(200*time.Millisecond, write, n) })
		}
		ask = func(n int) {
			pause := func(e *errand) { e.sleep(w.now + w.upTo(pick(w, time.Millisecond, 300*time.Millisecond))) }
			d.ask(pause, func(meters map[string]int, followed bool, err error) {
				if again(200*time.Millisecond, ask, n); err == nil {
					if d.requireOnce(meters); followed {
						w.counts["districts from copies"]++
					}
				}
			})
		}
		for _, begin := range []func(int){refile, write, ask, ask} {
			begin(1)
		}
		w.storm()
		w.heal()
		w.runFor(5 * time.Second)
		d.stopped = true
	})
}

func TestSeedsWithDistricts(t *testing.T) {
	t.Parallel()
	copied := 0
	for seed := uint64(1); seed <= 12; seed++ {
		counts, err := runDistricts(seed, nil)
		if copied += counts["districts from copies"]; err != nil {
			t.Fatal(fmt.Sprint("seed ", seed, ": "), err)
		}
	}
	if copied < 50 {
		t.Errorf("copies answered only %d queries", copied)
	}
}

// refileBesideDistrict holds a query of both feeders' copies up, after so many runs. Meanwhile a reading goes from the first
// to the second, and another query brings it into that one's copy.
func refileBesideDistrict(t *testing.T, runs int) {
	t.Helper()
	tellJoined(t, func(w *world, _ *joiners, named cluster.RangeID) {
		d := w.newDistrict()
		w.splitAt(named, keys.Feeders("21", "21").Start)
		d.mustWrite(d.point("20", keptMeter, districtMinute), d.point("20", singleMeter, districtMinute), d.point("21", liveMeter, districtMinute))
		for tries, followed := 0, false; !followed; tries++ {
			if w.runFor(200 * time.Millisecond); tries == 10 {
				w.failf("no copies answer")
			}
			w.complain(w.await(func(then func(error)) {
				d.ask(func(*errand) {}, func(_ map[string]int, copied bool, err error) { followed = copied; then(err) })
			}))
		}
		left, moved, ended := runs, false, false
		d.ask(func(e *errand) {
			for left--; left < 0 && !moved; {
				e.sleep(w.now + 10*time.Millisecond)
			}
		}, func(meters map[string]int, _ bool, err error) { w.complain(err); d.requireOnce(meters); ended = true })
		w.until("the query is held up", func() bool { return left < 0 })
		w.runFor(100 * time.Millisecond)
		d.mustDelete(d.point("20", singleMeter, districtMinute))
		d.mustWrite(d.point("21", singleMeter, districtMinute))
		w.complain(w.await(func(then func(error)) {
			c := &client{w: w, router: d.watcher.driver.router}
			c.runErrand(time.Minute, func(cluster settle.Cluster) {
				request := read.Request{Spans: []keys.Span{keys.Feeders("21", "21")}, From: d.point("", 0, districtMinute).time, To: keys.MaxTime, Recent: true}
				cluster.Read(request, func(*read.Query) bool { return true })
			}, func() { then(nil) })
		}))
		moved = true
		w.until("the answer has ended", func() bool { return ended })
	})
}

func TestADistrictHearsOfADeleteAfterItsFirstChecks(t *testing.T) { refileBesideDistrict(t, 0) }

func TestADistrictsCopiesStayAsTheyWereWhenItsAnswerBegan(t *testing.T) { refileBesideDistrict(t, 1) }

var districtBugs = []plantedBug{
	{
		name: "read a district's copies as they change", file: "caller/read/district.go", old: "reader.Freeze()",
		new: "if !BUG {\nreader.Freeze()\n}", story: "TestADistrictsCopiesStayAsTheyWereWhenItsAnswerBegan",
	},
	{
		name: "check a district's copies once", file: "caller/read/district.go", old: "d.confirmed = checked(",
		new: "d.confirmed = BUG || checked(", story: "TestADistrictHearsOfADeleteAfterItsFirstChecks",
	},
}
