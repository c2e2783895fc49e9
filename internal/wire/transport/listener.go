package transport

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
)

// Listen opens a port for a Server.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	// Multipath sockets refuse the option that notices a vanished peer.
	// Clients probe their idle connections, so the server need only notice one that has vanished.
	plainTCP := net.ListenConfig{KeepAlive: time.Minute}
	plainTCP.SetMultipathTCP(false)
	return plainTCP.Listen(ctx, "tcp", addr)
}

// connectionLimit leaves half of the process's files for the store, and for the connections that the node dials.
func connectionLimit(wanted int) int {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return wanted
	}
	return int(min(uint64(wanted), files.Cur/2))
}

// countingListener keeps the server's count of connections, and makes room for new ones.
type countingListener struct {
	net.Listener
	server *Server
}

func (l countingListener) Accept() (net.Conn, error) {
	open, limit := &l.server.connections, int64(l.server.config.MaxConnections)
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		sock := newSocket(conn)
		sock.onClose = sync.OnceFunc(func() {
			open.Add(-1)
			l.server.holders.remove(sock)
		})
		l.server.holders.add(sock)
		open.Add(1)
		for open.Load() > limit && l.server.idle.closeOldest() {
			continue
		}
		if open.Load() > limit {
			l.server.makeRoomFor(sock)
		}
		// Beyond the limit there is room for peers, and to tell others why they are refused.
		if open.Load() > limit+limit/4+2 {
			_ = sock.Close()
			continue
		}
		return sock, nil
	}
}

// makeRoomFor breaks connections of the largest holder, if the newcomer's address has far fewer.
func (s *Server) makeRoomFor(newcomer *socket) {
	for s.connections.Load() > int64(s.config.MaxConnections) {
		yielder := s.holders.yielder(newcomer)
		if yielder == nil {
			return
		}
		yielder.evict()
	}
}

// evict closes an accepted socket without waiting for its reader to be run. It no longer counts.
func (s *socket) evict() {
	s.onClose()
	go s.Close()
}

// idleSockets lists the connections that are waiting for an HTTP request, the longest idle first.
type idleSockets struct {
	mu      sync.Mutex
	sockets list.List
}

// idleness is a socket's part in that.
type idleness struct {
	place *list.Element
	since time.Duration
}

func (i *idleSockets) note(sock *socket, idle bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if sock.idle.place != nil {
		i.sockets.Remove(sock.idle.place)
	}
	if sock.idle.place = nil; idle {
		sock.idle = idleness{i.sockets.PushBack(sock), now()}
	}
}

// putFirst makes an idle socket the next to be closed for room.
func (i *idleSockets) putFirst(sock *socket) {
	i.mu.Lock()
	defer i.mu.Unlock()
	if sock.idle.place != nil {
		i.sockets.MoveToFront(sock.idle.place)
		sock.idle.since = now() - flow.Silence
	}
}

// closeOldest spares a connection that has hardly had time to speak.
func (i *idleSockets) closeOldest() (closed bool) {
	i.mu.Lock()
	defer i.mu.Unlock()
	oldest := i.sockets.Front()
	if oldest == nil || now()-oldest.Value.(*socket).idle.since < flow.Silence {
		return false
	}
	sock := i.sockets.Remove(oldest).(*socket)
	sock.idle.place = nil
	sock.evict()
	return true
}

// peerProtocol is offered in the handshakes of peers, and never chosen. It proves nothing, and gains only a place in line.
const peerProtocol = "meterline-peer"

// inTurns has TLS handshakes take turns at the cores, from the client's hello to the first answer.
func inTurns(config *tls.Config, gate *admission.Gate) *tls.Config {
	config, choose := config.Clone(), config.GetConfigForClient
	config.NextProtos = []string{"http/1.1"}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (chosen *tls.Config, err error) {
		sock, came := hello.Conn.(*socket), now()
		sock.turn.Store(gate.Enter(flow.Handshake))
		waited, peer := now()-came, slices.Contains(hello.SupportedProtos, peerProtocol)
		if waited > flow.MaxPause && !peer && gate.Crowded(flow.Handshake) || waited > flow.Late && sock.readable() {
			// Its sender has gone, or would pile up requests behind it until none had time left.
			// An alert would read as a verdict on the credentials, and the client would not try again.
			gate.Refuse(flow.Handshake)
			_ = sock.Close()
			return nil, ErrOverloaded
		}
		if choose != nil {
			chosen, err = choose(hello)
		}
		return chosen, err
	}
	return config
}

// leaveTurn ends the turn of a handshake, which always goes on to write or to close.
func (s *socket) leaveTurn() {
	if s.turn.Load() == nil {
		return
	}
	if turn := s.turn.Swap(nil); turn != nil {
		turn.Leave()
	}
}
