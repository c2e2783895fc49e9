package client_test

import (
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/keys"
	"meterline/internal/protocol"
)

// aDayAhead has a load of 1 for the last 12 hours and of 9 for the next. By this machine's clock, and one node's,
// the second half has yet to come. The other nodes know that it is over.
func aDayAhead(t *testing.T) (f *fake, from time.Time) {
	f = newFake(t, 5, plain)
	f.on(protocol.MethodHello, func(c call) ([][]byte, error) {
		frames, err := f.honest(c)
		var hello protocol.HelloReply
		if _, err := hello.UnmarshalMsg(frames[0]); err != nil {
			return nil, err
		}
		if hello.Time = time.Now().UnixNano(); c.node > 0 {
			hello.Time += int64(24 * time.Hour)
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
