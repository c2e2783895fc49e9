package client_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/admission"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/points/plan/naive"
	"meterline/internal/wire/protocol"
)

var planDay = time.Date(2026, 3, 1, 0, 0, 0, 0, time.UTC).UnixNano()

func runPlan(t *testing.T, c *client.Client, p *plan.Plan) (rows []naive.Row, spent client.Explanation, err error) {
	t.Helper()
	answer := c.Run(t.Context(), p)
	for answer.Next() {
		rows = naive.Append(rows, answer.Rows())
	}
	return rows, answer.Explain(), answer.Err()
}

// wantTwin holds a plan's steps to their twin, on the rows that its source gives by itself.
func wantTwin(t *testing.T, c *client.Client, p *plan.Plan) (rows []naive.Row, spent client.Explanation) {
	t.Helper()
	rows, spent, err := runPlan(t, c, p)
	must(t, err)
	source, _, err := runPlan(t, c, &plan.Plan{Select: p.Select, Source: p.Source, Bucket: p.Bucket, Per: p.Per})
	must(t, err)
	wantTogether(t, p, rows)
	must(t, naive.Differ(p, rows, naive.Run(p, source)))
	return rows, spent
}

func (f *fake) loadEvery(name keys.Series, first int64, every time.Duration, count int, value func(i int) float64) {
	times, values := make([]int64, count), make([]float64, count)
	for i := range times {
		times[i], values[i] = first+int64(i)*int64(every), value(i)
	}
	f.Load(name, times, values)
}

func everything() plan.Select {
	return plan.Select{All: true, Apart: true, From: keys.MinTime, To: keys.MaxTime}
}

func TestPlansGiveWhatTheirTwinsDo(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			onVirtualTime(t, func(t *testing.T) {
				r := rand.New(rand.NewPCG(seed, 1))
				f, c := start(t, 5)
				f.Shape([]int{5, 40}[seed%2], []int{100, 1500, 1 << 20}[seed%3])
				for range 50 {
					name := keys.Series{Feeder: []string{"", "1", "2", "10", "x"}[r.IntN(4)+int(seed/2%2)], Meter: fmt.Sprint(r.IntN(60))}
					for _, name.Channel = range []string{"k", "kw", "v"}[r.IntN(3):] {
						level, first := r.IntN(36), planDay+r.Int64N(3600)*1e9
						f.loadEvery(name, first, time.Duration(1+r.IntN(9))*time.Minute, 1+r.IntN(60), func(int) float64 {
							if r.IntN(500) == 0 && seed%4 == 0 {
								return []float64{math.NaN(), plan.Null(), math.Inf(1), math.Inf(-1)}[r.IntN(4)]
							}
							return float64(level+r.IntN(5)) / 4
						})
						if r.IntN(15) == 0 {
							f.Split([]keys.Key{{Series: name.Key(), Time: first + 600e9}, keys.First(name.Key()), keys.Meter(name.Feeder, name.Meter).Start, keys.Feeders(name.Feeder, name.Feeder).Start}[r.IntN(4)])
						}
					}
				}
				answered := 0
				for range 150 {
					if rows, _ := wantTwin(t, c, drawPlan(r)); len(rows) > 0 {
						answered++
					}
				}
				if answered < 75 {
					t.Errorf("only %d plans gave a row", answered)
				}
			})
		})
	}
}

func drawPlan(r *rand.Rand) *plan.Plan {
	p := &plan.Plan{Select: everything(), Per: plan.PerMeter}
	switch s := &p.Select; r.IntN(6) {
	case 0:
		s.All, s.Feeders = false, []plan.FeederSpan{client.Feeder("2")}
	case 1:
		s.All, s.Feeders = false, []plan.FeederSpan{{First: "2", Last: "x"}, {First: "", Last: ""}}
	case 2:
		for range 1 + r.IntN(30) {
			s.All, s.Apart, s.Meters = false, r.IntN(3) > 0, append(s.Meters, fmt.Sprint(r.IntN(60)))
		}
		s.Feeders = []plan.FeederSpan{{First: "1", Last: "2"}}[r.IntN(2):]
	}
	if r.IntN(2) == 0 {
		p.Select.From, p.Select.To = planDay+r.Int64N(3600e9), planDay+3600e9+r.Int64N(4*3600e9)
	}
	if r.IntN(3) == 0 {
		p.Select.Channels = []string{"kw"}
	}
	if p.Source = plan.Source(max(r.IntN(10)-5, 0)); p.Source > plan.Latest {
		p.Bucket.Every = time.Hour
	}
	if p.Source == plan.Loads {
		p.Per = plan.PerSelection
	}
	naive.DrawSteps(r, p)
	return p
}

var analystsJobs = map[string]plan.Plan{
	"readings out of bounds": {Filter: plan.Between(207, 253).Not()},
	"means out of bounds": {Groups: []plan.Group{
		{By: plan.Meter, Bucket: plan.Bucket{Every: 10 * time.Minute}, Measures: []plan.Measure{{Op: plan.Mean}}, Having: plan.Condition{{{In: plan.Between(207, 253).Not()}}}},
		{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Count}}},
	}},
	"top meters": {
		Groups: []plan.Group{{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Max}, {Op: plan.Min}}}},
		Top:    plan.Top{K: 10, By: plan.Figure(0).Minus(plan.Figure(1))},
	},
	"peaks": {Groups: []plan.Group{
		{By: plan.Series, Bucket: plan.Bucket{Every: 15 * time.Minute}, Measures: []plan.Measure{{Op: plan.Max}}},
		{By: plan.Feeder, Bucket: plan.Bucket{Every: 15 * time.Minute}, Measures: []plan.Measure{{Op: plan.Sum}}},
		{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.Max}}},
	}},
	"percentile": {Groups: []plan.Group{{By: plan.Feeder, Measures: []plan.Measure{{Op: plan.PercentileCont, Fraction: 0.95}}}}},
}

func TestKeepersSendUnderAHundredthOfWhatAJobCovers(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, plain)
		c := f.client(t, client.Config{Patience: time.Minute}) // the model is silent until it has made all of a range's frames
		f.Shape(360, 1<<20)
		r := rand.New(rand.NewPCG(1, 2))
		for meter := range 1200 {
			f.loadEvery(keys.Series{Feeder: fmt.Sprint(meter / 300), Meter: fmt.Sprint(meter), Channel: "v"}, planDay, time.Minute, 1440, func(i int) float64 {
				if meter%200 == 0 && i < 30 {
					return 260
				}
				return 220 + float64(r.IntN(40))/2
			})
		}
		f.Split(keys.Meter("1", "400").Start)
		_, raw, err := runPlan(t, c, &plan.Plan{Select: everything()})
		must(t, err)
		for name, p := range analystsJobs {
			p.Select = everything()
			if rows, spent, err := runPlan(t, c, &p); err != nil || len(rows) == 0 || spent.Bytes*100 > raw.Bytes {
				t.Errorf("%s: %d rows took %d bytes of %d: %v", name, len(rows), spent.Bytes, raw.Bytes, err)
			}
		}
	})
}

// Each feeder's keeper takes the meter for its own alone, and would give it a row.
func TestAMeterThatMovesDuringAPlanIsJudgedWhole(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, moves := range []int{1, 100} {
			f, c := start(t, 5)
			one := func(int) float64 { return 1 }
			for meter := range 10 {
				f.loadEvery(keys.Series{Feeder: "1", Meter: fmt.Sprint(meter), Channel: "kw"}, planDay, time.Minute, 20, one)
			}
			f.loadEvery(keys.Series{Feeder: "2", Meter: "quiet", Channel: "kw"}, planDay, time.Minute, 2, one)
			var moved atomic.Int64
			f.beforeScans(func(scan *protocol.ScanRequest) {
				if digest.KindOf(scan.Digest) == digest.Stepped && int(moved.Load()) < min(moves, 9) {
					f.loadEvery(keys.Series{Feeder: "2", Meter: fmt.Sprint(moved.Add(1)), Channel: "kw"}, planDay+3600e9, time.Minute, 1, one)
				}
			})
			rows, _, err := runPlan(t, c, &plan.Plan{Select: everything(), Groups: []plan.Group{
				{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Count}}, Having: plan.Condition{{{In: plan.Below(5)}}}},
			}})
			if err != nil || len(rows) != 1 || rows[0].Meter != "quiet" {
				t.Errorf("with %d moves, the meters with few readings are %v: %v", moves, rows, err)
			}
		}
	})
}

// A row for every meter would be past MaxBytes.
func TestMetersThatKeepMovingHaveNoRangeReadMoreThanTwice(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const feeders, metersEach, moves, ranges = 40, 50, 8, 2*40 + 1
		for _, p := range []*plan.Plan{
			{Groups: []plan.Group{{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Sum}}, Having: plan.Condition{{{In: plan.Below(6)}}}}}},
			{Groups: []plan.Group{{By: plan.Meter, Measures: []plan.Measure{{Op: plan.Sum}}}}, Top: plan.Top{K: 3, Least: true}},
		} {
			f, c := start(t, 5)
			f.Shape(f.BlockPoints, 1<<20)
			for meter := range feeders * metersEach {
				name := keys.Series{Feeder: fmt.Sprint(meter % feeders), Meter: fmt.Sprint(meter), Channel: "kw"}
				if f.loadEvery(name, planDay, time.Minute, 2, func(int) float64 { return float64(meter) }); meter < feeders {
					f.Split(keys.First(name.Key()))
					f.Split(keys.Feeders(name.Feeder, name.Feeder).Start)
				}
			}
			p.Select, p.MaxBytes = everything(), 128<<10
			want, _ := wantTwin(t, c, p)
			// Each list of the directory is out of date by the next scan.
			moved, scans, listed := 0, 0, false
			stop := f.beforeScans(func(scan *protocol.ScanRequest) {
				if digest.KindOf(scan.Digest) != digest.Stepped {
					listed = true
				} else if scans++; listed && moved < moves {
					moved, listed = moved+1, false
					f.loadEvery(keys.Series{Feeder: "39", Meter: fmt.Sprint(10 + moved), Channel: "kw"}, planDay+3600e9, time.Minute, 1, func(int) float64 { return 0 })
				}
			})
			rows, spent, err := runPlan(t, c, p)
			stop()
			if must(t, errors.Join(err, naive.Differ(p, rows, want))); scans-spent.Hedges > 2*ranges {
				t.Errorf("%d moves in %d ranges took %d scans", moved, ranges, scans)
			}
		}
	})
}

func TestAPlanHoldsNoMoreThanItsLimit(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.Shape(360, 4000)
		for meter := range 300 {
			f.loadEvery(keys.Series{Feeder: fmt.Sprint(meter / 100), Meter: fmt.Sprint(meter), Channel: "v"}, planDay, time.Minute, 1440, func(i int) float64 { return float64(i * i % 97) })
			if meter%7 == 0 {
				f.Split(keys.Meter(fmt.Sprint(meter/100), fmt.Sprint(meter)).Start) // unlike a keeper, the model makes all of a range's frames before it sends one
			}
		}
		p := &plan.Plan{Select: everything(), MaxBytes: 8 << 20, Groups: []plan.Group{{By: plan.Meter, Bucket: plan.Bucket{Every: time.Minute}, Measures: []plan.Measure{{Op: plan.Sum}}}}}
		_, _, err := runPlan(t, c, p)
		wantError(t, err, client.ErrInvalid, plan.ErrTooLarge)
		p.MaxBytes = 0
		wantError(t, c.Run(admission.WithAccount(t.Context(), noMemory{}), p).Drain(), errNoMemory)
		p.MaxBytes, p.Groups[0].By = 8<<20, plan.Series
		if rows, _, err := runPlan(t, c, p); err != nil || len(rows) != 300*1440 {
			t.Errorf("groups that can be given as they come gave %d rows and %v", len(rows), err)
		}
	})
}

var errNoMemory = errors.New("no memory")

type noMemory struct{ admission.Account }

func (noMemory) Charge(int) error { return errNoMemory }

func TestAnExplanationCountsEveryScan(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		hourly := plan.Bucket{Every: time.Hour}
		for _, p := range []plan.Plan{{}, {Source: plan.Loads, Bucket: hourly}, {Source: plan.Increases, Bucket: hourly, Per: plan.PerFeeder}, analystsJobs["top meters"]} {
			f, c := start(t, 5)
			for _, feeder := range []string{"", "1", "2"} {
				rising := func(i int) float64 { return float64(i) }
				f.loadEvery(keys.Series{Feeder: feeder, Meter: "daily", Channel: "kw"}, planDay-5*86400e9, 24*time.Hour, 10, rising)
				f.loadEvery(keys.Series{Feeder: feeder, Meter: "new" + feeder, Channel: "kw"}, planDay+13*3600e9, time.Minute, 10, rising)
			}
			var mu sync.Mutex
			var asked []string
			f.beforeScans(func(scan *protocol.ScanRequest) {
				mu.Lock()
				defer mu.Unlock()
				asked = append(asked, fmt.Sprint(digest.KindOf(scan.Digest), " ", scan.Selection.Span))
			})
			p.Select = plan.Select{All: true, From: planDay + 12*3600e9, To: planDay + 14*3600e9}
			_, spent, err := runPlan(t, c, &p)
			must(t, err)
			if len(spent.Visits) < spent.Scans-spent.Hedges-spent.Retries {
				t.Errorf("not every reply is listed: %s", spent)
			}
			mu.Lock()
			for _, scan := range asked {
				if !slices.ContainsFunc(spent.Visits, func(v client.Visit) bool { return v.For+" "+v.Keys == scan }) {
					t.Errorf("a scan for %s is not in %s", scan, spent)
				}
			}
			mu.Unlock()
		}
	})
}

func TestAStrictPlanFailsWhereverItsArithmeticOverflows(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		for _, feeder := range []string{"1", "2"} {
			for channel, values := range map[string][]float64{"in a block": {1e308, 1e308}, "across ranges": {1e308}, "stored": {1, math.Inf(1)}} {
				f.loadEvery(keys.Series{Feeder: feeder, Meter: feeder, Channel: channel}, planDay, time.Minute, len(values), func(i int) float64 { return values[i] })
			}
		}
		f.Split(keys.Meter("2", "2").Start)
		sum, square := plan.Measure{Op: plan.Sum}, plan.Measure{Op: plan.Count, Of: plan.Figure(0).Times(plan.Figure(0))}
		for channel, want := range map[string]error{"in a block": plan.ErrOutOfRange, "across ranges": plan.ErrOutOfRange, "stored": nil} {
			for _, measure := range []plan.Measure{sum, square} {
				none := plan.Condition{{{Of: plan.Figure(0), In: plan.Below(0)}}}
				p := &plan.Plan{Select: everything(), Strict: true, Groups: []plan.Group{{Measures: []plan.Measure{measure}, Having: none}}}
				p.Select.Channels = []string{channel}
				if _, _, err := runPlan(t, c, p); !errors.Is(err, want) {
					t.Errorf("%s, %v: got %v", channel, measure, err)
				}
			}
		}
	})
}
