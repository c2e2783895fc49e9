package client_test

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// aDayAhead has a load of 1 for the last 12 hours and of 9 for the next. By this machine's clock, and one node's,
// the second half has yet to come. The other nodes know that it is over.
func aDayAhead(t *testing.T) (f *fake, from time.Time) {
	return withClocks(t, 24*time.Hour, func(int) bool { return true })
}

// withClocks is aDayAhead with any lead, and with nodes that may not tell their time.
func withClocks(t *testing.T, lead time.Duration, tells func(node int) bool) (f *fake, from time.Time) {
	return withClocksFrom(t, 1, lead, tells)
}

// withClocksFrom gives the lead to the nodes from first on.
func withClocksFrom(t *testing.T, first int, lead time.Duration, tells func(node int) bool) (f *fake, from time.Time) {
	f = newFake(t, 5, plain)
	f.on(protocol.MethodHello, func(c call) ([][]byte, error) {
		if !tells(c.node) {
			return nil, errors.New("cut off")
		}
		frames, err := f.honest(c)
		var hello protocol.HelloReply
		if _, err := hello.UnmarshalMsg(frames[0]); err != nil {
			return nil, err
		}
		if hello.Time = time.Now().UnixNano(); c.node >= first {
			hello.Time += int64(lead)
		}
		frames[0], _ = hello.MarshalMsg(nil)
		return frames, err
	})
	from = time.Now().Add(-12 * time.Hour)
	for hour := range 24 {
		f.Load(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, []int64{from.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{float64(1 + hour/12*8)})
	}
	return f, from
}

func TestLatestTakesThePresentFromMostNodes(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := aDayAhead(t)
		rows, err := readRows(t.Context(), f.client(t, client.Config{Addrs: f.addrs}), client.Query{Meters: []string{"1"}, Latest: true})
		if err != nil || len(rows) != 1 || rows[0].Time != from.Add(23*time.Hour).UnixNano() {
			t.Fatalf("got %v and %v, want the last hour's reading", rows, err)
		}
	})
}

func TestTotalTakesThePresentFromMostNodes(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := aDayAhead(t)
		query := client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}, From: from, To: from.Add(24 * time.Hour)}
		total := f.client(t, client.Config{Addrs: f.addrs}).Summarize(t.Context(), client.SummaryQuery{Query: query, Months: 1200, Total: true})
		defer total.Close()
		if !total.Next() || total.Run().Summaries[0].Sum != 5 {
			t.Fatalf("got %+v and %v, want a load of 5", total.Run(), total.Err())
		}
	})
}

var lastReading = client.Query{Meters: []string{"1"}, Latest: true}

func wantLastReading(t *testing.T, c *client.Client, at time.Time) {
	t.Helper()
	if rows, err := readRows(t.Context(), c, lastReading); err != nil || len(rows) != 1 || rows[0].Time != at.UnixNano() {
		t.Errorf("got %v and %v, want the reading of %v", rows, err, at)
	}
}

func TestAClientWithOneAddressLearnsThePresentFromOthers(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := aDayAhead(t)
		wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs[:1]}), from.Add(23*time.Hour))
	})
}

func TestSlowNodesHideNoLastReadingFromAnAskerWhoseClockIsRight(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := withClocks(t, -6*time.Hour, func(int) bool { return true })
		wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs}), from.Add(12*time.Hour))
	})
}

func TestAClientThatCannotLearnThePresentDoesNotTrustItsOwnClock(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		var mended atomic.Bool
		f, from := withClocks(t, 24*time.Hour, func(node int) bool { return node < 2 || mended.Load() })
		c := f.client(t, client.Config{Addrs: f.addrs, Patience: time.Second})
		if rows, err := readRows(t.Context(), c, lastReading); !errors.Is(err, client.ErrUnavailable) || len(rows) > 0 {
			t.Errorf("got %v and %v, want a refusal", rows, err)
		}
		total := c.Summarize(t.Context(), client.SummaryQuery{Query: client.Query{All: true, From: from, Partial: true}, Months: 1200, Total: true})
		defer total.Close()
		if total.Next() {
			t.Errorf("got the total %+v", total.Run())
		}
		if partial, ok := errors.AsType[*client.PartialError](total.Err()); !ok || len(partial.Missing) != 1 {
			t.Errorf("a partial total ended with %v, want one gap", total.Err())
		}
		mended.Store(true)
		wantLastReading(t, c, from.Add(23*time.Hour))
	})
}

func TestAClientThatWasSuspendedAsksForThePresentAgain(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := aDayAhead(t)
		c := f.client(t, client.Config{Addrs: f.addrs})
		wantLastReading(t, c, from.Add(23*time.Hour))
		c.AsIfSuspended(20 * time.Hour)
		wantLastReading(t, c, from.Add(23*time.Hour))
	})
}

func TestAnAskerWhoseClockIsALittleSlowGetsTheLastReading(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const lead = 1500 * time.Millisecond
		f, _ := withClocks(t, lead, func(int) bool { return true })
		c, now := f.client(t, client.Config{Addrs: f.addrs}), time.Now().Add(lead)
		f.Load(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, []int64{now.UnixNano()}, []float64{2})
		wantLastReading(t, c, now)
		c.AsIfSlow(lead/3, 5*time.Second)
		wantLastReading(t, c, now)
	})
}

func TestTwoSlowClocksOfTheThreeThatAnswerHideNoLastReading(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := withClocksFrom(t, 2, 24*time.Hour, func(node int) bool { return node < 3 })
		wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs}), from.Add(23*time.Hour))
	})
}

func TestNoClockRefusesASummaryWithAnOpenEnd(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		const wrong = 100 * 24 * time.Hour
		for _, lead := range []time.Duration{-wrong, 0, wrong} {
			f, _ := withClocksFrom(t, 0, lead, func(int) bool { return true })
			c := f.client(t, client.Config{Addrs: f.addrs})
			q := client.SummaryQuery{Query: client.Query{Meters: []string{"1"}, From: time.Now().Add(-wrong)}, Every: time.Second}
			if must(t, q.Validate()); len(summariesOf(t, c, q)) != 24 {
				t.Errorf("clocks that are %v ahead leave readings out", lead)
			}
			q.To = q.From.Add(client.MaxBuckets*time.Second + time.Hour)
			wantError(t, c.Summarize(t.Context(), q).Err(), client.ErrInvalid)
		}
	})
}

func summariesOf(t *testing.T, c *client.Client, q client.SummaryQuery) (all []client.Summary) {
	t.Helper()
	rows := c.Summarize(t.Context(), q)
	for rows.Next() {
		all = append(all, rows.Run().Summaries...)
	}
	must(t, rows.Err())
	return all
}

// Here every clock is slow, the asker's too.
func TestATotalThatSlowClocksChangeIsEstimated(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		now, all := time.Now(), func(int) bool { return true }
		clients := map[time.Duration]*client.Client{}
		for _, lead := range []time.Duration{0, 72 * time.Hour} {
			f, _ := withClocksFrom(t, 0, lead, all)
			// One meter reports all along, one moves after the present, and one begins then.
			for i := range 48 {
				at, load := []int64{now.Add(time.Duration(2*i-47) * 15 * time.Minute).UnixNano()}, []float64{float64(i)}
				f.Load(keys.Series{Feeder: "1", Meter: "2", Channel: "steady"}, at, load)
				if f.Load(keys.Series{Feeder: fmt.Sprint(1 + i/24), Meter: "3", Channel: "moved"}, at, load); i >= 24 {
					f.Load(keys.Series{Feeder: "1", Meter: "4", Channel: "new"}, at, load)
				}
			}
			clients[lead] = f.client(t, client.Config{Addrs: f.addrs})
		}
		for _, channel := range []string{"steady", "moved", "new"} {
			for _, every := range []time.Duration{time.Minute, time.Hour, 1000 * time.Hour} {
				q := client.SummaryQuery{Query: client.Query{All: true, Channels: []string{channel}, From: now.Add(-6 * time.Hour), To: now.Add(6 * time.Hour)}, Every: every, Total: true}
				slow, right := summariesOf(t, clients[0], q), summariesOf(t, clients[72*time.Hour], q)
				if len(right) == 0 || !slices.EqualFunc(slow, right, func(s, r client.Summary) bool {
					passed := time.Unix(0, s.Time).Add(every).Before(now)
					return s.Time == r.Time && r.Estimated == 0 && (s.Estimated == 0 && s.Sum == r.Sum || s.Estimated == 1 && !passed)
				}) {
					t.Errorf("%s by %v: slow clocks give %+v, and right ones %+v", channel, every, slow, right)
				}
			}
		}
	})
}

func TestLastReadingsSayThatLaterOnesAreLeftOut(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, from := withClocksFrom(t, 0, 0, func(int) bool { return true })
		f.Load(keys.Series{Feeder: "1", Meter: "2", Channel: "past"}, []int64{from.UnixNano()}, []float64{1})
		f.Load(keys.Series{Meter: "3", Channel: "new"}, []int64{time.Now().Add(time.Hour).UnixNano()}, []float64{1})
		c := f.client(t, client.Config{Addrs: f.addrs})
		for want, queries := range map[bool][]client.Query{
			true:  {{Meters: []string{"1"}}, {Meters: []string{"3"}}, {All: true}, {All: true, Channels: []string{"new"}}},
			false: {{Meters: []string{"2"}}, {All: true, Channels: []string{"past"}}, {All: true, To: time.Now()}},
		} {
			for _, q := range queries {
				q.Latest = true
				rows := c.Query(t.Context(), q)
				if must(t, rows.Drain()); rows.Ahead() != want {
					t.Errorf("%+v: Ahead is %v", q, !want)
				}
			}
		}
	})
}

func TestAnOutageThatEndsAfterTheClocksPresentLeavesAnEstimate(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		f, _ := withClocksFrom(t, 0, 0, func(int) bool { return true })
		day := time.Now().Truncate(24 * time.Hour).Add(-10 * 24 * time.Hour)
		c, register := f.client(t, client.Config{Addrs: f.addrs}), keys.Series{Feeder: "1", Meter: "2", Channel: "kwh"}
		for hour := range 12 {
			f.Load(register, []int64{day.Add(time.Duration(hour) * time.Hour).UnixNano()}, []float64{float64(hour)})
		}
		q := client.SummaryQuery{Query: client.Query{Meters: []string{"2"}, From: day, To: day.Add(24 * time.Hour)}, Every: 24 * time.Hour, Increase: true}
		for want := range int64(2) {
			if got := summariesOf(t, c, q); len(got) != 1 || got[0].Count != 1 || got[0].Estimated != want {
				t.Errorf("got %+v, want %d estimated", got, want)
			}
			register.Feeder = "2"
			f.Load(register, []int64{time.Now().Add(time.Hour).UnixNano()}, []float64{250})
		}
	})
}

func TestItTakesThreeNodesToWitnessATime(t *testing.T) {
	onVirtualTime(t, func(t *testing.T) {
		for fast, want := range map[int]bool{2: false, 3: true} {
			f, _ := withClocksFrom(t, 5-fast, 2*time.Hour, func(int) bool { return true })
			if f.client(t, client.Config{Addrs: f.addrs}).ClocksHaveReached(t.Context(), time.Now().Add(time.Hour)) != want {
				t.Errorf("%d fast clocks: want %v", fast, want)
			}
		}
	})
}
