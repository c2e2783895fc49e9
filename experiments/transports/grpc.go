package main

import (
	"context"
	"io"
	"net"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"

	"meterline/internal/wire/transport"
)

// gRPC gets every advantage: no protobuf, no copy in the codec, wide windows,
// large buffers, and a pool of handler goroutines.
const (
	grpcWindow = 4 << 20
	grpcBuffer = 256 << 10
)

// rawCodec sends a []byte as it is. Of what it receives it keeps a summary.
type rawCodec struct{}

type received struct {
	length int
	first  byte
}

func (rawCodec) Name() string { return "raw" }

func (rawCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

func (rawCodec) Unmarshal(data mem.BufferSlice, v any) error {
	*v.(*received) = received{data.Len(), data[0].ReadOnlyData()[0]}
	return nil
}

var (
	grpcCall = grpc.StreamDesc{StreamName: "Call", ServerStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		var in received
		if err := stream.RecvMsg(&in); err != nil {
			return err
		}
		for _, frame := range framesFor(in.first) {
			if err := stream.SendMsg(frame); err != nil {
				return err
			}
		}
		return nil
	}}
	grpcMessages = grpc.StreamDesc{StreamName: "Messages", ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
		for in := new(received); stream.RecvMsg(in) == nil; {
			delivered.Add(1)
		}
		return nil
	}}
)

func serveGRPC(listener net.Listener, security transport.Security) error {
	creds := insecure.NewCredentials()
	if security.ListenTLS != nil {
		creds = credentials.NewTLS(security.ListenTLS)
	}
	server := grpc.NewServer(grpc.Creds(creds), grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(4),
		grpc.StaticStreamWindowSize(grpcWindow), grpc.StaticConnWindowSize(grpcWindow), grpc.WriteBufferSize(grpcBuffer))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "bench", Streams: []grpc.StreamDesc{grpcCall, grpcMessages}}, nil)
	return server.Serve(listener)
}

type grpcClient struct {
	conn     *grpc.ClientConn
	messages grpc.ClientStream
}

func dialGRPC(addr string, security transport.Security) client {
	creds := insecure.NewCredentials()
	if security.DialTLS != nil {
		creds = credentials.NewTLS(security.DialTLS)
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, grpc.WithTransportCredentials(creds), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})), grpc.WithReadBufferSize(grpcBuffer),
		grpc.WithStaticStreamWindowSize(grpcWindow), grpc.WithStaticConnWindowSize(grpcWindow))
	check(err)
	return &grpcClient{conn: conn}
}

func (c *grpcClient) call(ctx context.Context, ask byte) (int, error) {
	stream, err := c.conn.NewStream(ctx, &grpcCall, "/bench/Call")
	if err != nil {
		return 0, err
	}
	if err := stream.SendMsg(request(ask)); err != nil {
		return 0, err
	}
	var in received
	return drain(func() (int, error) {
		err := stream.RecvMsg(&in)
		return in.length, err
	}, io.EOF)
}

func (c *grpcClient) send(message []byte) (err error) {
	if c.messages == nil {
		if c.messages, err = c.conn.NewStream(context.Background(), &grpcMessages, "/bench/Messages"); err != nil {
			return err
		}
	}
	return c.messages.SendMsg(message)
}

func (c *grpcClient) close() { _ = c.conn.Close() }
