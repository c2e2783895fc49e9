package write

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// willing is a network on which every piece is saved at no cost.
type willing struct{ route.Stream }

func (n *willing) Open(*route.Call) route.Stream { return n }
func (n *willing) Wake()                         {}
func (n *willing) Send()                         {}
func (n *willing) Release([]byte)                {}
func (n *willing) Close()                        {}

// ungathered leaves every write to its rounds.
type ungathered struct{}

func (ungathered) Offer(*Rounds, time.Duration) Stage     { return nil }
func (ungathered) OfferEntries(*Job, *Registration) Stage { return nil }
func (ungathered) Carrying() bool                         { return false }

// BenchmarkPlacing cuts 5,000 points at a cached range for each feeder, and takes the replies of 16 nodes one by one.
func BenchmarkPlacing(b *testing.B) {
	for _, ranges := range []int{20, 250, 2000} {
		b.Run(fmt.Sprint(ranges, " ranges"), func(b *testing.B) {
			router := route.New(route.Config{Rand: rand.New(rand.NewPCG(1, 1))})
			writer := NewWriter(router, ungathered{})
			start := func(i int) keys.Key { return keys.Feeders(strconv.Itoa(i), strconv.Itoa(i)).Start }
			for i := range ranges {
				route := cluster.Route{Descriptor: cluster.Descriptor{ID: cluster.RangeID(i + 1), Span: keys.Span{Start: start(i), End: start(i + 1)}}, Leader: 1}
				for seat := range cluster.Voters {
					route.Seats = append(route.Seats, cluster.Seat{ID: cluster.SeatID(seat + 1), Node: cluster.Node{Addr: fmt.Sprint("node", (i+seat)%16)}, Keeper: seat < cluster.Copies})
				}
				router.Learn("", route)
			}
			var points batch.Builder
			for meter := range 5000 {
				points.Add(keys.AppendSeries(nil, strconv.Itoa(meter%ranges), strconv.Itoa(meter), "kw"), 0, 1.5)
			}
			replies := map[int][]byte{}
			for b.ReportAllocs(); b.Loop(); {
				net := new(willing)
				write := writer.Write(net, &points, time.Minute)
				for write.Step(time.Second); !write.Done(); write.Step(time.Second) {
					a := write.rounds.attempts[0]
					if replies[len(a.pieces)] == nil {
						replies[len(a.pieces)], _ = (&protocol.WriteReply{Results: make([]protocol.WriteResult, len(a.pieces))}).MarshalMsg(nil)
					}
					a.call.Deliver(time.Second, replies[len(a.pieces)])
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*ranges), "ns/piece")
		})
	}
}
