package main

import (
	"context"
	"io"
	"net"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

func servePooled(listener net.Listener, security transport.Security) error {
	return transport.NewServer(transport.ServerConfig{
		Security: security,
		Messages: func([]byte) { delivered.Add(1) },
		Calls: func(_ context.Context, _ uint8, request []byte, reply *transport.Reply) error {
			frames := framesFor(request[0])
			for _, frame := range frames[:len(frames)-1] {
				if err := reply.Send(frame); err != nil {
					return err
				}
			}
			return reply.Finish(frames[len(frames)-1])
		},
	}).Serve(listener)
}

type pooledClient struct {
	addr string
	pool *transport.Pool
	mesh *transport.Mesh
}

func dialPooled(addr string, security transport.Security) client {
	return pooledClient{addr, transport.NewPool(security), transport.NewMesh(security, nil)}
}

func (c pooledClient) call(ctx context.Context, ask byte) (int, error) {
	stream, err := c.pool.Call(ctx, c.addr, protocol.MethodScan, request(ask))
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	return drain(func() (int, error) {
		frame, err := stream.Recv()
		return len(frame), err
	}, io.EOF)
}

func (c pooledClient) send(message []byte) error {
	c.mesh.Send(c.addr, transport.LaneControl, message)
	return nil
}

func (c pooledClient) close() {
	c.pool.Close()
	c.mesh.Close()
}
