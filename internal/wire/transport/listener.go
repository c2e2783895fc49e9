package transport

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// Listen opens a port for a Server.
func Listen(ctx context.Context, addr string) (net.Listener, error) {
	// Multipath sockets refuse the option that notices a vanished peer.
	// Clients probe their idle connections, so the server need only notice one that has vanished.
	plainTCP := net.ListenConfig{KeepAlive: time.Minute}
	plainTCP.SetMultipathTCP(false)
	return plainTCP.Listen(ctx, "tcp", addr)
}

// noticeVanishing has the kernel end a connection soon after the machine at its other end has gone.
func (s *socket) noticeVanishing() {
	s.giveUpAfter(15 * time.Second)
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: time.Second, Count: 10}) // it is then noticed later
	}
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
		sock.provoked = l.server.shunned.held.Load() > 0
		sock.onClose = sync.OnceFunc(func() {
			open.Add(-1)
			l.server.holders.remove(sock)
		})
		if l.server.holders.add(sock); l.server.config.Security.ListenTLS != nil {
			l.server.handshakes.accepted(sock.holding.addr)
		}
		open.Add(1)
		for open.Load() > limit && l.server.idle.closeOldest(int(limit/8)) {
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
