package transport

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// socket is a connection underneath TLS. It can hold back what TLS writes,
// which would otherwise cost a system call for each 16 KB record.
type socket struct {
	net.Conn
	onClose func()  // may be nil
	direct  *direct // nil if Conn is no socket of the system's
	// These are for a socket that was accepted.
	idle    idleness
	holding holding
	turn    atomic.Pointer[handshake]
	// plain spares it its server's TLS.
	plain bool
	// provoked means that refusals were being held when it came, so its sender may have opened it for want of a free one.
	provoked bool

	mu   sync.Mutex
	held *buffer // nil unless holding
	// A hasty socket never waits: what the kernel does not take at once stays in
	// unsent until catchUp. failure keeps the reason, which the kernel gives only once.
	hasty   bool
	unsent  []byte
	failure error
	parts   [2][]byte // scratch space
}

func newSocket(conn net.Conn) *socket {
	s := &socket{Conn: conn}
	if system, ok := conn.(syscall.Conn); ok {
		if raw, err := system.SyscallConn(); err == nil {
			s.direct = newDirect(raw)
		}
	}
	return s
}

func (s *socket) setHasty(hasty bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hasty = hasty
}

func (s *socket) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.unsent) > 0
}

// cause returns the first thing that went wrong with a connection which has ended with err.
func (s *socket) cause(err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	// The kernel gives the reason once. If the reader had it, a write finds only a broken pipe.
	if _, told := errors.AsType[syscall.Errno](err); told && errors.Is(s.failure, syscall.EPIPE) {
		return err
	}
	return cmp.Or(s.failure, err)
}

// catchUp waits for the kernel to take what a hasty socket has left unsent. onProgress may be nil.
func (s *socket) catchUp(onProgress func()) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.direct.onProgress = onProgress
	_, err := s.send(nil)
	s.direct.onProgress = nil
	return err
}

func (s *socket) Read(b []byte) (int, error) {
	if s.direct == nil {
		return s.Conn.Read(b)
	}
	return s.direct.read(b)
}

// send writes b after whatever is unsent. s.mu must be held.
func (s *socket) send(b []byte) (int, error) {
	if len(s.unsent)+len(b) == 0 {
		return 0, nil
	}
	if s.direct == nil {
		return s.Conn.Write(b)
	}
	if s.hasty && len(s.unsent) > 0 {
		s.unsent = append(s.unsent, b...)
		return len(b), nil
	}
	s.parts = [2][]byte{s.unsent, b}
	defer clear(s.parts[:])
	left, err := s.direct.write(s.parts[:], s.hasty)
	if s.unsent = nil; !s.hasty && err != nil {
		return 0, err
	}
	s.unsent, s.failure = slices.Concat(left...), cmp.Or(s.failure, err)
	return len(b), nil
}

func (s *socket) Write(b []byte) (int, error) {
	s.leaveTurn()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.send(b)
	}
	if len(b) > cap(s.held.bytes)-len(s.held.bytes) && s.direct != nil && !s.hasty {
		s.parts = [2][]byte{s.held.bytes, b}
		defer clear(s.parts[:])
		s.held.bytes = s.held.bytes[:0]
		if _, err := s.direct.write(s.parts[:], false); err != nil {
			return 0, err
		}
		return len(b), nil
	}
	s.held.bytes = append(s.held.bytes, b...)
	return len(b), nil
}

// hold collects n bytes of writes until flush. One that does not fit is sent with those before it, uncopied.
func (s *socket) hold(n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = borrow(n)
	s.held.bytes = s.held.bytes[:0]
}

func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.send(s.held.bytes)
	s.held.release()
	s.held = nil
	return err
}

func (s *socket) Close() error {
	if s.leaveTurn(); s.onClose != nil {
		s.onClose()
	}
	return s.Conn.Close()
}

// CloseWrite lets net/http deliver a refusal to a client that is still sending.
func (s *socket) CloseWrite() error {
	if tcp, ok := s.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return errors.ErrUnsupported
}

// readable reports, without waiting, whether data, a close or a reset has arrived.
func (s *socket) readable() bool {
	readable := false
	s.control(func(fd int) {
		err := peekNow(uintptr(fd))
		readable = !errors.Is(err, unix.EAGAIN) && !errors.Is(err, unix.EINTR)
	})
	return readable
}

// awaitsAck reports whether the other machine has yet to acknowledge some of what was written.
func (s *socket) awaitsAck() (awaits bool) {
	s.control(func(fd int) { awaits = unacknowledged(fd) > 0 })
	return awaits
}

// giveUpAfter has the kernel break the connection once the other machine has
// acknowledged nothing for this long. Left alone, TCP backs off for minutes,
// and stays silent long after a network has healed.
func (s *socket) giveUpAfter(silence time.Duration) {
	// Without the option the connection still works, and only recovers more slowly.
	s.control(func(fd int) { _ = setSilenceLimit(fd, silence) })
}

func (s *socket) control(f func(fd int)) {
	if s.direct != nil {
		_ = s.direct.raw.Control(func(fd uintptr) { f(int(fd)) }) // fails only if closed
	}
}

// socketUnder returns the socket of a connection that this package dialled or accepted.
func socketUnder(conn net.Conn) *socket {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	return conn.(*socket)
}
