package client_test

import (
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/keys"
	"meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// beginLongAnswer returns one that has given its first rows, and so cannot be read again. Meter "m" is on feeder 9, and "bare" has none.
func beginLongAnswer(t *testing.T, p plan.Plan) (*fake, *client.Answer) {
	f, db := start(t, 5)
	return f, f.beginLongAnswer(t, db, p)
}

func (f *fake) beginLongAnswer(t *testing.T, db *client.Client, p plan.Plan) *client.Answer {
	f.register("", "bare")
	f.register("9", "m")
	for meter := range 100 {
		f.loadEvery(keys.Series{Feeder: "5", Meter: fmt.Sprint(meter), Channel: "kw"}, 0, 1, 2000, func(i int) float64 { return math.Sqrt(float64(i)) })
	}
	p.Select.All, p.Select.To = true, minute(100).UnixNano()
	answer := db.Run(t.Context(), &p)
	if t.Cleanup(answer.Close); !answer.Next() {
		t.Fatal(answer.Err())
	}
	return answer
}

func (f *fake) unfile(feeder, meter string) {
	f.Remove(func(row routetest.Row) bool { return row.Feeder == feeder && row.Meter == meter })
}

func TestALongAnswerFailsForNoMoveOrDelete(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		getsFeeder := func(minute int) func(*fake) {
			return func(f *fake) { f.put("", "bare", "kwh", minute, 1); f.put("9", "bare", "kwh", minute, 1) }
		}
		for name, meanwhile := range map[string]func(*fake){
			"a refiling":                func(f *fake) { f.register("1", "m"); f.unfile("9", "m") },
			"a plain delete":            func(f *fake) { f.unfile("9", "m") },
			"a reading gets its feeder": getsFeeder(1),
			"a later one does":          getsFeeder(2000),
			"a plain write":             func(f *fake) { f.put("1", "m", "kwh", 99, 1) },
		} {
			for _, early := range []bool{false, true} {
				f, answer := beginLongAnswer(t, plan.Plan{Filter: plan.Below(1e6)})
				if meanwhile(f); early {
					answer.End()
				}
				if err := answer.Drain(); err != nil {
					t.Errorf("%s, ended early %v: %v", name, early, err)
				}
			}
		}
	})
}

func TestBeforeAnUpgradeIsFinishedALongAnswerOutlastsAReadingThatGetsItsFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f := newFake(t, 5, transport.Security{Member: memberAt(format.Earliest)})
		answer := f.beginLongAnswer(t, f.client(t, client.Config{}), plan.Plan{})
		f.put("9", "bare", "kwh", 1, 1)
		must(t, answer.Drain())
	})
}

func TestALongAnswerHasOnceAReadingThatIsRefiledTwiceAndLeavesNoPin(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, answer := beginLongAnswer(t, plan.Plan{})
		for _, move := range [][2]string{{"9", "1"}, {"1", "7"}} {
			f.register(move[1], "m")
			f.unfile(move[0], "m")
		}
		given := 0
		for answer.Next() {
			if answer.Rows().Meter == "m" {
				given += len(answer.Rows().Times)
			}
		}
		if must(t, answer.Err()); given != 11 || answer.Explain().Pins == 0 {
			t.Errorf("it has %d readings of 11, by %s", given, answer.Explain())
		}
		// A node that is slow to answer is not waited for.
		for began := time.Now(); f.Pinned() > 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > 10*time.Second {
				t.Fatalf("%d pins outlast it", f.Pinned())
			}
		}
	})
}

func TestAShortAnswerTakesNoPin(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, db := start(t, 5)
		f.register("", "bare")
		f.register("9", "m")
		for _, source := range []plan.Source{plan.Readings, plan.Latest, plan.Summaries, plan.Loads, plan.Increases, plan.MeterNames} {
			_, spent, err := runPlan(t, db, &plan.Plan{Select: plan.Select{All: true, To: minute(100).UnixNano()}, Source: source, Bucket: plan.Bucket{Months: 12}})
			if must(t, err); spent.Pins > 0 {
				t.Errorf("source %d took %d calls for pins", source, spent.Pins)
			}
		}
	})
}

func TestALongFilteredAnswerHasOnceAReadingThatGetsItsFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for _, early := range []bool{false, true} {
			f, answer := beginLongAnswer(t, plan.Plan{Filter: plan.Below(1e6)})
			f.register("9", "bare")
			given := map[string]int{}
			for more := true; more && (!early || given["m"] == 0); more = answer.Next() {
				given[answer.Rows().Meter] += len(answer.Rows().Times)
			}
			if answer.End(); answer.Err() != nil || given["bare"] != 11 || given["m"] == 0 {
				t.Errorf("ended early %v, it has %d readings of 11: %v", early, given["bare"], answer.Err())
			}
		}
	})
}

// beginLongGroups returns the sums of each minute of a day's "kw", of which the first have been given. Meter "bare" has no feeder.
func beginLongGroups(t *testing.T) (*fake, *client.Answer) {
	f, db := start(t, 5)
	f.register("", "bare")
	f.put("", "bare", "kw", 1, 1)
	f.put("", "bare", "kw", 2000, 1)
	for meter := range 400 {
		f.loadEvery(keys.Series{Feeder: "5", Meter: fmt.Sprint(meter), Channel: "kw"}, minute(0).UnixNano(), time.Minute, 1000, func(i int) float64 { return math.Sqrt(float64(i)) })
	}
	answer := db.Run(t.Context(), &plan.Plan{
		Select: plan.Select{All: true, Channels: []string{"kw"}, From: minute(0).UnixNano(), To: minute(1440).UnixNano()},
		Groups: []plan.Group{{By: plan.Feeder | plan.Meter | plan.Channel, Bucket: plan.Bucket{Every: time.Minute}, Measures: []plan.Measure{{Op: plan.Sum}}}},
	})
	if t.Cleanup(answer.Close); !answer.Next() {
		t.Fatal(answer.Err())
	}
	return f, answer
}

func TestLongGroupsHaveOnceAReadingThatGetsItsFeeder(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, answer := beginLongGroups(t)
		f.put("9", "bare", "kw", 1, 1)
		given := 0
		for more := true; more; more = answer.Next() {
			if answer.Rows().Meter == "bare" {
				given += len(answer.Rows().Times)
			}
		}
		if must(t, answer.Err()); given != 1 {
			t.Errorf("one reading is in %d groups", given)
		}
	})
}

// Its closing check is of all times, and so meets the mark.
func TestAnIncreaseOfSeveralFeedersIsServedWhileAnotherYearIsRestored(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("1", "m")
		held := keys.Selection{Span: keys.Feeders("1", "1"), From: 0, To: 1}
		f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
			frames, err := f.honest(c)
			asked := routetest.Decode[protocol.ScanRequest](c.request).Selection
			for i := 0; i < len(frames) && asked.From < held.To && asked.Span.Overlaps(held.Span); i++ {
				var head protocol.ScanFrame
				body, _ := head.UnmarshalMsg(frames[i])
				head.Unfilled = &held
				frames[i] = append(routetest.Encode(&head), body...)
			}
			return frames, err
		})
		if each := sums(t, c, client.SummaryQuery{Query: client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "2"}}}, ByFeeder: true, Increase: true}); each["1"] != 10 {
			t.Errorf("got %v", each)
		}
	})
}

func (f *fake) answerNoInquiryUntilRead() {
	var back atomic.Bool
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		if routetest.Decode[protocol.ScanRequest](c.request).ChangesSince == 0 {
			back.Store(true)
		} else if !back.Load() {
			return answer(&protocol.ScanFrame{Last: true, Fault: protocol.Fault{Code: protocol.Unavailable}})
		}
		return f.honest(c)
	})
}

func TestARangeThatIsBackByTheTimeItIsReadFailsNoAnswer(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("1", "m")
		f.answerNoInquiryUntilRead()
		rows, err := readRows(t.Context(), c, client.Query{Feeders: []client.FeederSpan{{First: "1", Last: "2"}}})
		if must(t, err); len(rows) != 11 {
			t.Errorf("got %v", rows)
		}
	})
}

func TestAnEarlyEndLacksNoReadingOfARangeThatWasDownAtFirst(t *testing.T) {
	t.Parallel()
	onVirtualTime(t, func(t *testing.T) {
		f, c := start(t, 5)
		f.register("9", "m")
		f.register("9", "n")
		f.loadEvery(keys.Series{Feeder: "5", Meter: "1", Channel: "kw"}, 0, 1, 20_000, func(int) float64 { return 1 })
		f.answerNoInquiryUntilRead()
		answer := c.Run(t.Context(), &plan.Plan{Select: plan.Select{Feeders: []plan.FeederSpan{{First: "1", Last: "9"}}, To: keys.MaxTime}})
		answer.Next()
		f.register("1", "m")
		given := map[string]int{}
		for f.unfile("9", "m"); answer.Rows().Meter != "n"; {
			if given[answer.Rows().Meter] += len(answer.Rows().Times); !answer.Next() {
				t.Fatal(answer.Err())
			}
		}
		if answer.End(); answer.Err() != nil || given["m"] != 11 {
			t.Errorf("it has %d readings of 11, and ends with %v", given["m"], answer.Err())
		}
	})
}
