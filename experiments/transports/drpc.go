package main

import (
	"context"
	"io"
	"net"

	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcserver"

	"meterline/internal/wire/transport"
)

// rawEncoding is to drpc what rawCodec is to gRPC.
type rawEncoding struct{}

func (rawEncoding) Marshal(m drpc.Message) ([]byte, error) { return m.([]byte), nil }

func (rawEncoding) Unmarshal(data []byte, m drpc.Message) error {
	*m.(*received) = received{len(data), data[0]}
	return nil
}

type drpcHandler struct{}

func (drpcHandler) HandleRPC(stream drpc.Stream, rpc string) error {
	var in received
	for {
		if err := stream.MsgRecv(&in, rawEncoding{}); err != nil {
			return err
		}
		if rpc == "call" {
			break
		}
		delivered.Add(1)
	}
	for _, frame := range framesFor(in.first) {
		if err := stream.MsgSend(frame, rawEncoding{}); err != nil {
			return err
		}
	}
	return nil
}

func serveDRPC(listener net.Listener, security transport.Security) error {
	return drpcserver.New(drpcHandler{}).Serve(context.Background(), secureListener(listener, security))
}

// drpcClient pools connections, since drpc runs one call at a time on each.
type drpcClient struct {
	*connPool[*drpcconn.Conn]
	messages drpc.Stream
}

func dialDRPC(addr string, security transport.Security) client {
	dial := func() *drpcconn.Conn { return drpcconn.New(dialSocket(addr, security)) }
	return &drpcClient{connPool: newConnPool(dial)}
}

func (c *drpcClient) call(ctx context.Context, ask byte) (int, error) {
	conn := c.get()
	defer c.put(conn)
	stream, err := conn.NewStream(ctx, "call", rawEncoding{})
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	if err := stream.MsgSend(request(ask), rawEncoding{}); err != nil {
		return 0, err
	}
	var in received
	return drain(func() (int, error) {
		err := stream.MsgRecv(&in, rawEncoding{})
		return in.length, err
	}, io.EOF)
}

func (c *drpcClient) send(message []byte) (err error) {
	if c.messages == nil {
		if c.messages, err = c.dial().NewStream(context.Background(), "messages", rawEncoding{}); err != nil {
			return err
		}
	}
	return c.messages.MsgSend(message, rawEncoding{})
}
