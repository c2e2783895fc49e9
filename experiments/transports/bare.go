package main

import (
	"context"
	"io"
	"net"

	"meterline/internal/wire/transport"
)

// This is the floor for any Go server: one read and one write a frame, on a
// connection for each caller, with no framing, deadline or cancellation.

// A message is made to look like a request that needs no answer.
const askNothing = askLarge + 1

func serveBare(listener net.Listener, security transport.Security) error {
	listener = secureListener(listener, security)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		go answerBare(conn)
	}
}

func answerBare(conn net.Conn) {
	defer conn.Close()
	for in := request(0); ; {
		if _, err := io.ReadFull(conn, in); err != nil {
			return
		}
		if in[0] == askNothing {
			delivered.Add(1)
			continue
		}
		for _, frame := range framesFor(in[0]) {
			if _, err := conn.Write(frame); err != nil {
				return
			}
		}
	}
}

type bareConn struct {
	net.Conn
	buffer []byte
}

type bareClient struct{ *connPool[bareConn] }

func dialBare(addr string, security transport.Security) client {
	return bareClient{newConnPool(func() bareConn { return bareConn{dialSocket(addr, security), make([]byte, 256<<10)} })}
}

func (c bareClient) call(_ context.Context, ask byte) (total int, err error) {
	conn := c.get()
	defer c.put(conn)
	if _, err := conn.Write(request(ask)); err != nil {
		return 0, err
	}
	for _, frame := range framesFor(ask) {
		if _, err := io.ReadFull(conn, conn.buffer[:len(frame)]); err != nil {
			return total, err
		}
		total += len(frame)
	}
	return total, nil
}

func (c bareClient) send([]byte) error {
	conn := c.get()
	defer c.put(conn)
	_, err := conn.Write(request(askNothing))
	return err
}
