package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"time"

	"meterline/internal/wire/transport"
)

// This is multiplexing at its cheapest, to bound what a finished version could
// do: it has no flow control, cancellation or limits. Peer messages are written
// by the sender itself, one system call each, which is the option with no hand-off.

const (
	muxHeaderBytes = 9 // length, call id, last
	muxMessageID   = 0
)

type muxConn struct {
	net.Conn
	writing sync.Mutex
}

func (c *muxConn) write(id uint32, last bool, body []byte) error {
	head := make([]byte, muxHeaderBytes)
	binary.LittleEndian.PutUint32(head, uint32(len(body)))
	binary.LittleEndian.PutUint32(head[4:], id)
	if last {
		head[8] = 1
	}
	frame := net.Buffers{head, body}
	if len(body) < 2048 {
		frame = net.Buffers{append(head, body...)}
	}
	c.writing.Lock()
	defer c.writing.Unlock()
	_, err := frame.WriteTo(c.Conn)
	return err
}

// read passes each frame to handle, until the connection ends.
func (c *muxConn) read(handle func(id uint32, last bool, body []byte)) {
	defer c.Close()
	in := bufio.NewReader(c.Conn)
	var head [muxHeaderBytes]byte
	var body []byte
	for {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return
		}
		n := int(binary.LittleEndian.Uint32(head[:]))
		if n > cap(body) {
			body = make([]byte, n)
		}
		if _, err := io.ReadFull(in, body[:n]); err != nil {
			return
		}
		handle(binary.LittleEndian.Uint32(head[4:]), head[8] == 1, body[:n])
	}
}

func secureListener(listener net.Listener, security transport.Security) net.Listener {
	if security.ListenTLS == nil {
		return listener
	}
	return tls.NewListener(listener, security.ListenTLS)
}

func dialSocket(addr string, security transport.Security) net.Conn {
	conn, err := net.Dial("tcp", addr)
	check(err)
	if security.DialTLS == nil {
		return conn
	}
	return tls.Client(conn, security.DialTLS)
}

func serveMultiplexed(listener net.Listener, security transport.Security) error {
	listener = secureListener(listener, security)
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return err
		}
		conn := &muxConn{Conn: accepted}
		go conn.read(func(id uint32, _ bool, body []byte) {
			if id == muxMessageID {
				delivered.Add(1)
				return
			}
			go conn.answer(id, framesFor(body[0]))
		})
	}
}

func (c *muxConn) answer(id uint32, frames [][]byte) {
	_, cancel := context.WithTimeout(context.Background(), 10*time.Second) // the handler's
	defer cancel()
	for i, frame := range frames {
		if c.write(id, i == len(frames)-1, frame) != nil {
			return
		}
	}
}

type muxCall struct {
	bytes int
	done  chan struct{}
}

type muxClient struct {
	conn   *muxConn
	mu     sync.Mutex
	lastID uint32
	calls  map[uint32]*muxCall
}

func dialMultiplexed(addr string, security transport.Security) client {
	c := &muxClient{conn: &muxConn{Conn: dialSocket(addr, security)}, calls: map[uint32]*muxCall{}}
	go c.conn.read(func(id uint32, last bool, body []byte) {
		c.mu.Lock()
		defer c.mu.Unlock()
		call := c.calls[id]
		call.bytes += len(body)
		if last {
			delete(c.calls, id)
			close(call.done)
		}
	})
	return c
}

func (c *muxClient) call(ctx context.Context, ask byte) (int, error) {
	call := &muxCall{done: make(chan struct{})}
	c.mu.Lock()
	c.lastID++
	id := c.lastID
	c.calls[id] = call
	c.mu.Unlock()
	if err := c.conn.write(id, true, request(ask)); err != nil {
		return 0, err
	}
	select {
	case <-call.done:
		return call.bytes, nil
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (c *muxClient) send(message []byte) error { return c.conn.write(muxMessageID, true, message) }

func (c *muxClient) close() { _ = c.conn.Close() }
