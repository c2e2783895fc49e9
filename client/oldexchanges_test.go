package client_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"meterline/client"
	"meterline/internal/base/format"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// At version 5 the earlier program's delete copies an exchange to its readings' feeder, and then removes it. That comes just before the first read of the old feeder.
func earlierProgramHandsOn(t *testing.T) randomFleet {
	cluster := newFake(t, 5, transport.Security{Member: memberAt(format.Earliest)})
	f, at := randomFleet{fake: cluster, t: t, client: cluster.client(t, client.Config{})}, swap.Time.UnixNano()
	storeOn := func(feeder string) {
		f.Load(keys.Series{Feeder: feeder, Meter: "1", Channel: keys.ExchangeChannel("kwh")}, []int64{at, at + 1}, []float64{swap.Final, swap.Initial})
	}
	must(t, f.client.DeclareIDs(t.Context(), client.IDsUnique))
	f.fileSwapped("3", 0, 72)
	storeOn("8")
	f.Split(keys.Feeders("8", "8").Start)
	ownRead := make(chan struct{})
	noteOwnRead, handOn := sync.OnceFunc(func() { close(ownRead) }), sync.OnceFunc(func() {
		<-ownRead
		storeOn("3")
		f.Delete(keys.Feeders("8", "8"))
	})
	f.on(protocol.MethodScan, func(c call) ([][]byte, error) {
		scan := routetest.Decode[protocol.ScanRequest](c.request)
		switch span := scan.Selection.Span; {
		case scan.Digest == nil || scan.Digest.Kind != digest.Ends && scan.Digest.Kind != digest.ExchangePoints:
		case span.Overlaps(keys.Meter("8", "1")):
			handOn()
		case span.Overlaps(keys.Meter("3", "1")):
			defer noteOwnRead()
		}
		return f.honest(c)
	})
	return f
}

func TestAnIncreaseFindsAnExchangeThatTheEarlierProgramHandsOnMeanwhile(t *testing.T) {
	t.Parallel()
	for i, q := range swapHours("3") {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			earlierProgramHandsOn(t).expectMeasured(q, []string{"1"}, func(string, time.Time, time.Time) float64 { return 12 })
		})
	}
}

func TestAListingFindsAnExchangeThatTheEarlierProgramHandsOnMeanwhile(t *testing.T) {
	t.Parallel()
	list, err := earlierProgramHandsOn(t).client.Exchanges(t.Context(), client.Query{Feeders: []client.FeederSpan{{First: "3", Last: "8"}}})
	if must(t, err); len(list) != 1 {
		t.Errorf("the listing has %v", list)
	}
}
