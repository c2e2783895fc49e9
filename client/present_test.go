package client_test

import (
	"errors"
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
	f, from := aDayAhead(t)
	rows, err := read(t.Context(), f.client(t, client.Config{Addrs: f.addrs}), client.Query{Meters: []string{"1"}, Latest: true})
	if err != nil || len(rows) != 1 || rows[0].Time != from.Add(23*time.Hour).UnixNano() {
		t.Fatalf("got %v and %v, want the last hour's reading", rows, err)
	}
}

func TestTotalTakesThePresentFromMostNodes(t *testing.T) {
	f, from := aDayAhead(t)
	query := client.Query{Feeders: []client.FeederSpan{client.Feeder("1")}, From: from, To: from.Add(24 * time.Hour)}
	total := f.client(t, client.Config{Addrs: f.addrs}).Summarize(t.Context(), client.SummaryQuery{Query: query, Months: 1200, Total: true})
	defer total.Close()
	if !total.Next() || total.Run().Summaries[0].Sum != 5 {
		t.Fatalf("got %+v and %v, want a load of 5", total.Run(), total.Err())
	}
}

var lastReading = client.Query{Meters: []string{"1"}, Latest: true}

func wantLastReading(t *testing.T, c *client.Client, at time.Time) {
	t.Helper()
	if rows, err := read(t.Context(), c, lastReading); err != nil || len(rows) != 1 || rows[0].Time != at.UnixNano() {
		t.Errorf("got %v and %v, want the reading of %v", rows, err, at)
	}
}

func TestAClientWithOneAddressLearnsThePresentFromOthers(t *testing.T) {
	f, from := aDayAhead(t)
	wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs[:1]}), from.Add(23*time.Hour))
}

func TestSlowNodesHideNoLastReadingFromAnAskerWhoseClockIsRight(t *testing.T) {
	f, from := withClocks(t, -6*time.Hour, func(int) bool { return true })
	wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs}), from.Add(12*time.Hour))
}

func TestAClientThatCannotLearnThePresentDoesNotTrustItsOwnClock(t *testing.T) {
	var mended atomic.Bool
	f, from := withClocks(t, 24*time.Hour, func(node int) bool { return node < 2 || mended.Load() })
	c := f.client(t, client.Config{Addrs: f.addrs, Patience: time.Second})
	if rows, err := read(t.Context(), c, lastReading); !errors.Is(err, client.ErrUnavailable) || len(rows) > 0 {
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
}

func TestAClientThatWasSuspendedAsksForThePresentAgain(t *testing.T) {
	f, from := aDayAhead(t)
	c := f.client(t, client.Config{Addrs: f.addrs})
	wantLastReading(t, c, from.Add(23*time.Hour))
	c.AsIfSuspended(20 * time.Hour)
	wantLastReading(t, c, from.Add(23*time.Hour))
}

func TestAnAskerWhoseClockIsALittleSlowGetsTheLastReading(t *testing.T) {
	const lead = 1500 * time.Millisecond
	f, _ := withClocks(t, lead, func(int) bool { return true })
	c, now := f.client(t, client.Config{Addrs: f.addrs}), time.Now().Add(lead)
	f.Load(keys.Series{Feeder: "1", Meter: "1", Channel: "kw"}, []int64{now.UnixNano()}, []float64{2})
	wantLastReading(t, c, now)
	c.AsIfSlow(lead/3, 5*time.Second)
	wantLastReading(t, c, now)
}

func TestTwoSlowClocksOfTheThreeThatAnswerHideNoLastReading(t *testing.T) {
	f, from := withClocksFrom(t, 2, 24*time.Hour, func(node int) bool { return node < 3 })
	wantLastReading(t, f.client(t, client.Config{Addrs: f.addrs}), from.Add(23*time.Hour))
}

func TestBucketsUpToAnOpenEndAreCountedByTheNodesClocks(t *testing.T) {
	const ahead = 100 * 24 * time.Hour
	f, _ := withClocks(t, -ahead, func(int) bool { return true })
	c := f.client(t, client.Config{Addrs: f.addrs})
	for window, want := range map[time.Duration]error{time.Hour: nil, client.MaxBuckets*time.Second + time.Hour: client.ErrInvalid} {
		q := client.SummaryQuery{Query: client.Query{Meters: []string{"1"}, From: time.Now().Add(-ahead - window)}, Every: time.Second}
		must(t, q.Validate())
		rows := c.Summarize(t.Context(), q)
		if some := rows.Next(); some != (want == nil) || !errors.Is(rows.Err(), want) {
			t.Errorf("the last %v: got %v, want %v", window, rows.Err(), want)
		}
		rows.Close()
	}
}
