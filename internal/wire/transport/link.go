package transport

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// peerSilence is how long a peer's machine may acknowledge nothing before it is dialled afresh.
	peerSilence = 2 * time.Second
	// A peer is dialled at most once in redialPause, or in deniedPause if credentials, versions or clusters do not match.
	redialPause = 100 * time.Millisecond
	deniedPause = time.Second
	// maxRedials is how often a peer that hangs up is dialled with nothing to send. A dying process may still accept the first.
	maxRedials = 3
	// messageBufferBytes is the read buffer of each incoming connection.
	messageBufferBytes = 16 << 10
	// maxWriteMessages bounds one write, and so the scratch space that a link keeps.
	maxWriteMessages = 256
	// maxHastyBytes is the most that a sender writes itself.
	maxHastyBytes = 32 << 10
)

// link is one lane to one peer. Its goroutine dials when there is something to
// send, and writes together whatever queued up during the write before.
type link struct {
	mesh *Mesh
	linkKey
	wake chan struct{} // signalled when queue stops being empty

	// Guarded by mesh.mu.
	queue [][]byte
	bytes int // cost of queue and of the batch being written

	// writing is held by whoever empties the queue: the goroutine, or a sender in writeNow.
	writing sync.Mutex
	conn    *wire // nil unless connected
	spare   [][]byte
	parts   [][]byte
	active  atomic.Bool // since the last tick
	// shortcut is set while the control lane is connected.
	shortcut atomic.Pointer[shortcut]

	// Owned by the goroutine.
	idle   *time.Ticker
	warned time.Time
}

func (l *link) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// writeNow empties a short queue without waiting. It returns false if it has
// left anything for the goroutine: messages, or bytes that the socket did not take.
func (l *link) writeNow() bool {
	if !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	if l.conn == nil || l.conn.socket.behind() {
		return false
	}
	l.active.Store(true)
	l.conn.socket.setHasty(true)
	defer l.conn.socket.setHasty(false)
	return l.flush(maxHastyBytes, func(batch [][]byte) error { return l.write(l.conn, batch) }) == nil && !l.conn.socket.behind()
}

var errLongQueue = errors.New("long queue")

var errIdle = errors.New("idle")

func (l *link) run() {
	l.idle = time.NewTicker(l.mesh.idleTimeout)
	defer l.idle.Stop()
	for hangUps := 0; l.await(nil) == nil; {
		started := time.Now()
		err := l.connect()
		if errors.Is(err, errIdle) || l.mesh.ctx.Err() != nil {
			return
		}
		if time.Since(started) > redialPause || !hungUp(err) {
			hangUps = 0
		}
		if errors.Is(err, syscall.ECONNREFUSED) {
			l.mesh.onDown(l.addr)
		} else if hungUp(err) && hangUps < maxRedials {
			hangUps++
			l.signal()
		}
		pause := redialPause
		if errors.Is(err, ErrDenied) || errors.Is(err, errIncompatible) || errors.Is(err, ErrForeign) {
			pause = deniedPause
			l.warn(err)
		}
		select {
		case <-time.After(pause - time.Since(started)):
		case <-l.mesh.ctx.Done():
		}
	}
}

// warn tells the operator of a mismatch, which would otherwise look like a silent peer.
func (l *link) warn(err error) {
	if time.Since(l.warned) > time.Minute {
		l.warned = time.Now()
		slog.Warn("cannot send to a peer", "addr", l.addr, "error", err)
	}
}

// hungUp means that the peer's process may have ended, which only a refused dial shows. A live peer
// also gives up connections, and one that has timed out says so to only one of its reader and writer.
func hungUp(err error) bool {
	return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) || errors.Is(err, io.ErrUnexpectedEOF)
}

// await returns nil when there may be messages. After errIdle the link has left the mesh.
func (l *link) await(broken <-chan error) error {
	for {
		select {
		case <-l.wake:
			l.active.Store(true)
			return nil
		case err := <-broken:
			return err
		case <-l.mesh.ctx.Done():
			return ErrClosed
		case <-l.idle.C:
			if !l.active.Swap(false) && l.retire() {
				return errIdle
			}
		}
	}
}

func (l *link) retire() bool {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	delete(l.mesh.links, l.linkKey)
	return true
}

// connect dials, and sends until the connection ends.
func (l *link) connect() error {
	conn, _, err := l.mesh.security.dial(l.mesh.ctx, l.addr, messagesPath)
	if err != nil {
		l.writing.Lock()
		defer l.writing.Unlock()
		_ = l.flush(math.MaxInt, func([][]byte) error { return err }) // stale by the next dial
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(l.mesh.ctx, func() { _ = conn.Close() })()
	var datagrams *shortcut
	if l.lane == LaneControl {
		datagrams, _ = newShortcut(conn.socket) // without one, all goes by the connection
	}
	if datagrams != nil {
		defer datagrams.conn.Close()
		defer l.shortcut.Store(nil)
		l.shortcut.Store(datagrams)
		err = conn.write(binary.LittleEndian.AppendUint32(nil, ticketMark), [][]byte{datagrams.ticket})
	}
	if err != nil {
		l.signal() // the queue still needs emptying
	}
	l.setConn(conn)
	defer l.setConn(nil)

	// The peer writes only about datagrams. Reading shows at once when its process ends.
	broken := make(chan error, 1)
	l.mesh.workers.Go(func() {
		what := make([]byte, 1)
		_, err := conn.Read(what)
		for ; err == nil && datagrams != nil; _, err = conn.Read(what) {
			datagrams.heard(what[0])
		}
		broken <- unexpectedEOF(cmp.Or(err, errors.New("the peer wrote to a message connection")))
	})
	for err == nil {
		if err = l.drain(); err == nil {
			err = l.await(broken)
		}
	}
	if errors.Is(err, errIdle) {
		return err
	}
	return conn.socket.cause(err)
}

func (l *link) setConn(conn *wire) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.conn = conn
}

func (l *link) drain() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.conn.socket.catchUp(nil); err != nil {
		l.signal() // the queue still needs emptying, and no sender will say so again
		return err
	}
	return l.flush(math.MaxInt, func(batch [][]byte) error { return l.write(l.conn, batch) })
}

// flush empties the queue into write, unless it costs more than limit.
func (l *link) flush(limit int, write func(batch [][]byte) error) error {
	m := l.mesh
	m.mu.Lock()
	if l.bytes > limit {
		m.mu.Unlock()
		return errLongQueue
	}
	batch, cost := l.queue, l.bytes
	l.queue, l.spare = l.spare, nil
	select {
	case <-l.wake:
	default:
	}
	m.mu.Unlock()

	err := write(batch)
	if err != nil {
		m.dropped.Add(uint64(len(batch)))
	}
	if cap(batch) <= maxWriteMessages {
		clear(batch)
		l.spare = batch[:0]
	}
	m.mu.Lock()
	l.bytes -= cost
	m.laneBytes[l.lane] -= cost
	m.mu.Unlock()
	return err
}

func (l *link) write(conn *wire, batch [][]byte) error {
	loan := borrow(maxWriteMessages * messageHeaderBytes)
	defer loan.release()
	for len(batch) > 0 {
		n := min(len(batch), maxWriteMessages)
		l.parts = l.parts[:0]
		for i, message := range batch[:n] {
			length := loan.bytes[i*messageHeaderBytes:][:messageHeaderBytes]
			binary.LittleEndian.PutUint32(length, uint32(len(message)))
			l.parts = append(l.parts, length, message)
		}
		err := conn.write(nil, l.parts)
		clear(l.parts)
		if err != nil {
			return err
		}
		batch = batch[n:]
	}
	return nil
}

// receiveMessages delivers messages until the connection fails or breaks the format.
func receiveMessages(conn io.Reader, deliver, takeTicket func([]byte)) {
	in := bufio.NewReaderSize(conn, messageBufferBytes)
	var head [messageHeaderBytes]byte
	for {
		if _, err := io.ReadFull(in, head[:]); err != nil {
			return
		}
		take := deliver
		length, err := parseLength(head[:])
		if binary.LittleEndian.Uint32(head[:]) == ticketMark {
			take, length, err = takeTicket, ticketBytes, nil
		}
		if err != nil {
			return
		}
		message := make([]byte, length)
		if _, err := io.ReadFull(in, message); err != nil {
			return
		}
		take(message)
	}
}
