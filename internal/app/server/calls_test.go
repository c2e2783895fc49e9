package server_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	"github.com/tinylib/msgp/msgp"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// FuzzCalls makes an arbitrary call to every node of a small cluster. Each must end it, and go on serving.
func FuzzCalls(f *testing.F) {
	const pointRange = cluster.RootRange + 1
	check := func(t testing.TB, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	addrs := freeAddrs(f, cluster.Voters)
	startNodes(f, f.TempDir(), addrs)
	c, err := client.New(client.Config{Addrs: addrs})
	check(f, err)
	f.Cleanup(c.Close)
	check(f, c.Init(f.Context(), client.InitOptions{}))
	var points []client.Point
	for i := range int64(3000) {
		points = append(points, client.Point{Feeder: "1", Meter: string(rune('a' + i%3)), Channel: "w", Time: 1e18 + i*1e10, Value: float64(i)})
	}
	check(f, c.Write(f.Context(), points))

	add := func(method protocol.Method, request msgp.Marshaler) {
		encoded, err := request.MarshalMsg(nil)
		check(f, err)
		f.Add(method, encoded)
	}
	span := keys.Feeders("1", "2")
	selection := keys.Selection{Span: span, From: 1e18 + 1e10, To: 1e18 + 1e13, Channels: []string{"w"}}
	add(protocol.MethodScan, &protocol.ScanRequest{Range: pointRange, Selection: selection})
	for kind := digest.Summaries; kind <= digest.Channels; kind++ {
		spec := &digest.Spec{Kind: kind, Buckets: digest.Buckets{Seconds: 3600, Zone: []digest.Shift{{}, {At: 9000, Offset: 3600}}}}
		add(protocol.MethodScan, &protocol.ScanRequest{Range: pointRange, Selection: selection, Digest: spec})
	}
	write := &protocol.WriteRequest{Writer: 1, Sequence: 1, Pieces: []protocol.WritePiece{{Range: pointRange, End: keys.Everything.End, Registered: 1, Batch: onePoint()}}}
	add(protocol.MethodWrite, write)
	add(protocol.MethodWave, &protocol.GatherRequest{Span: span, Pace: -1})
	add(protocol.MethodGather, &protocol.GatherRequest{Ticket: receipts.Ticket{Gatherer: 1}, Batch: onePoint()})
	add(protocol.MethodParcel, &protocol.Parcel{})
	add(protocol.MethodParcel, &protocol.Parcel{Items: []protocol.ParcelItem{{}, {To: addrs[0]}, {To: addrs[1], Request: protocol.GatherRequest{Ticket: receipts.Ticket{Gatherer: 1}, Batch: onePoint()}}}})
	add(protocol.MethodCopy, &protocol.CopyRequest{Hole: protocol.Hole{Span: span, Through: 1, To: 1}})
	add(protocol.MethodLocate, &protocol.LocateRequest{Key: span.Start})
	add(protocol.MethodInspect, &protocol.InspectRequest{Range: pointRange, Start: span.Start})
	add(protocol.MethodInit, &protocol.InitRequest{FeederTag: "f", MeterTag: "m"})
	add(protocol.MethodForget, &protocol.ForgetRequest{Seats: []protocol.ForgottenSeat{{Range: pointRange, Seat: 1}}})

	pool := transport.NewPool(transport.Security{})
	f.Cleanup(pool.Close)
	call := func(ctx context.Context, addr string, method protocol.Method, request []byte) error {
		stream, err := pool.Call(ctx, addr, method, request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for err == nil {
			_, err = stream.Recv()
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	}
	f.Fuzz(func(t *testing.T, method protocol.Method, request []byte) {
		if method == protocol.MethodLeave {
			return // it would last
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for _, addr := range addrs {
			_ = call(ctx, addr, method, request) // a refusal is as good as an answer
			check(t, call(ctx, addr, protocol.MethodHello, nil))
		}
	})
}

func onePoint() []byte {
	var b batch.Builder
	b.Add([]byte(keys.Series{Feeder: "1", Meter: "a", Channel: "w"}.Key()), 5, 1)
	encoded, _ := b.Encode(nil, 0, 1, protocol.MaxPieceBytes)
	return encoded
}
