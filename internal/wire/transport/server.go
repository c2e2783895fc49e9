package transport

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/base/format"
)

const (
	maxHTTPHeaderBytes = 256 << 10
	httpIdleTimeout    = 2 * time.Minute
	// finishPatience is for requests to finish, and endingPatience for a reader to take the piece in hand, and the ending.
	finishPatience, endingPatience = 3 * time.Second, 5 * time.Second
	// farewellPatience is for clients to get their last answers, and hang up.
	farewellPatience = time.Second
)

// ServerConfig says what a port serves. Whatever is nil is not offered.
type ServerConfig struct {
	Security Security
	// Address is the one by which the cluster knows this node.
	Address string
	Calls   Handler
	Intake  Intake
	// Messages owns each peer message. While it blocks, that connection is not read.
	Messages func(message []byte)
	HTTP     http.Handler
	// Other takes the connections whose first byte is zero, as in PostgreSQL's protocol, and in neither HTTP nor TLS.
	Other ConnHandler
	// AlsoPlain, with Other, serves HTTP without TLS to those who do not begin a handshake.
	AlsoPlain bool

	// Gate gives TLS handshakes their turns.
	Gate *admission.Gate

	// At MaxConnections, or half of the files that the process may open, the longest idle are closed to
	// make room, and then those of an address that has far more than the newcomer's.
	// Failing that, calls and HTTP get a 503, and peers have a quarter as many more.
	MaxConnections int
	// MaxCallMemory bounds the bytes of all requests being handled and replies not yet sent.
	MaxCallMemory int64
	// Logger hears of failed handshakes and panics in HTTP. The default is slog.Default.
	Logger *slog.Logger
}

// Server serves calls, peer messages and HTTP on one port.
type Server struct {
	config ServerConfig
	http   *http.Server
	// ctx ends when the server closes. Upgraded connections watch it.
	ctx  context.Context
	stop context.CancelFunc
	// interrupt ends the contexts of HTTP requests.
	interrupt context.CancelCauseFunc
	// ending ends when no more calls are to be run. sessions counts those that are open.
	ending      context.Context
	refuseCalls context.CancelFunc
	sessions    atomic.Int64

	tickets     tickets
	connections atomic.Int64
	handshakes  *handshakes
	shunned     shunned
	idle        idleSockets
	holders     holders
	older       olderClients
	stiles      stiles
	// writeMemory is the part of memory that writes hold.
	memory, writeMemory atomic.Int64

	mu       sync.Mutex // orders upgraded.Go before upgraded.Wait
	upgraded sync.WaitGroup
	// calls ends when the present sessions must.
	calls     context.Context
	dropCalls context.CancelFunc
}

// NewServer returns a server that is ready to Serve.
func NewServer(config ServerConfig) *Server {
	config.MaxConnections = connectionLimit(cmp.Or(config.MaxConnections, admission.MinBudget.Connections()))
	config.MaxCallMemory = cmp.Or(config.MaxCallMemory, admission.MinBudget.Calls())
	config.Gate, config.Logger = cmp.Or(config.Gate, admission.NewGate()), cmp.Or(config.Logger, slog.Default())
	s := &Server{config: config, handshakes: newHandshakes(config.Gate, config.MaxConnections/2), holders: holders{sockets: map[netip.Addr]*list.List{}}}
	s.shunned.bans, s.shunned.shortest = map[flooder]*ban{}, flow.Late
	s.ctx, s.stop = context.WithCancel(context.Background())
	s.calls, s.dropCalls = context.WithCancel(s.ctx)
	s.ending, s.refuseCalls = context.WithCancel(context.Background())
	var requests context.Context
	requests, s.interrupt = context.WithCancelCause(s.ctx)
	s.http = &http.Server{
		BaseContext:       func(net.Listener) context.Context { return requests },
		Handler:           http.HandlerFunc(s.route),
		ReadHeaderTimeout: handshakeTimeout,
		ConnContext:       withConn,
		ConnState:         noteState,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxHTTPHeaderBytes,
		ErrorLog:          slog.NewLogLogger(config.Logger.Handler(), slog.LevelError),
	}
	return s
}

// Serve accepts connections until the server is closed, and then returns nil.
func (s *Server) Serve(listener net.Listener) error {
	s.handshakes.guard(listener)
	listener = countingListener{listener, s}
	if s.config.Other != nil {
		listener = s.diverting(listener)
	}
	web := &webListener{Listener: listener, server: s}
	if config := s.config.Security.ListenTLS; config != nil {
		web.tls = s.handshakes.inTurns(config)
	}
	if err := s.http.Serve(web); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Drain stops listening and waits for HTTP requests. Peers and clients keep their connections.
func (s *Server) Drain(ctx context.Context) error { return s.http.Shutdown(ctx) }

// Interrupt cancels the HTTP requests that are running, which can then still write how they ended.
func (s *Server) Interrupt(cause error) { s.interrupt(cause) }

// Finish lets HTTP requests finish, and gives those that do not the time to say that they were cut short. It then ends the sessions.
func (s *Server) Finish(ctx context.Context, cause error) error {
	defer s.endSessions(ctx)
	for _, patience := range []time.Duration{finishPatience, endingPatience} {
		within, cancel := context.WithTimeout(ctx, patience)
		err := s.Drain(within)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		s.Interrupt(cause)
	}
	return nil
}

// endSessions leaves it to the clients to hang up. If the server did, a write that was on its way would go unanswered, and so be in doubt.
func (s *Server) endSessions(ctx context.Context) {
	const pollEvery = 2 * time.Millisecond
	s.refuseCalls()
	for end := time.Now().Add(farewellPatience); s.sessions.Load() > 0 && ctx.Err() == nil && time.Now().Before(end); {
		time.Sleep(pollEvery)
	}
}

// Close breaks every connection, cancels running calls, and waits for Calls and Messages to return.
func (s *Server) Close() error {
	s.mu.Lock()
	s.stop()
	s.mu.Unlock()
	err := s.http.Close()
	s.upgraded.Wait()
	return err
}

func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	w = suitedTo(r, w)
	switch path := r.URL.Path; {
	case path == messagesPath && s.config.Messages != nil:
		s.upgrade(w, r)
	case s.connections.Load() > s.connectionsFor(r):
		w.Header().Set("Connection", "close")
		s.putOff(w, r, fmt.Errorf("the node is at its limit of %d connections", s.config.MaxConnections))
	case path == callsPath && s.config.Calls != nil:
		s.upgrade(w, r)
	case s.config.HTTP != nil && s.config.Calls == nil && s.config.Messages == nil && (path == callsPath || path == messagesPath):
		Refuse(w, http.StatusNotFound, notANode)
	case s.config.HTTP != nil:
		if err := s.config.Security.Member.checkNamed(r.Header); err != nil {
			w.Header().Set(CauseHeader, CauseCluster)
			s.putOff(w, r, err)
			return
		}
		s.config.HTTP.ServeHTTP(&gatherer{w, r, s.ctx}, r)
	default:
		Refuse(w, http.StatusNotFound, "nothing is served at "+path)
	}
}

// connectionsFor gives writes half of the room beyond the limit, so that a flood of reads cannot shut them out.
func (s *Server) connectionsFor(r *http.Request) int64 {
	limit := int64(s.config.MaxConnections)
	if r.Method == http.MethodPost && strings.Contains(r.URL.Path, "write") {
		return limit + limit/8
	}
	return limit
}

func (s *Server) upgrade(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Connection", "close") // if refused
	member := s.config.Security.Member
	access, err := s.admit(r)
	offered, asked := member.offer(r.URL.Path), offerIn(r.Header)
	if !asked.Overlaps(offered) {
		if w.Header().Set("Upgrade", protocols(offered)); err == nil {
			member.identity().addTo(w.Header()) // a stranger's version is no concern of the caller's
		}
		Refuse(w, http.StatusUpgradeRequired, fmt.Sprintf("the node speaks %s, not %q; use the same release of Meterline as the cluster does", protocols(offered), r.Header.Get("Upgrade")))
		return
	}
	if err != nil {
		Refuse(w, http.StatusForbidden, err.Error())
		return
	}
	era, err := member.recognize(identityIn(r.Header))
	self := member.identity()
	if err != nil {
		self.addTo(w.Header())
		Refuse(w, http.StatusMisdirectedRequest, err.Error())
		return
	}
	conn, err := acceptUpgrade(w, self, offered, s.config.Address)
	if err != nil {
		return
	}
	// A node that did not yet know its cluster or its lineage has told the caller too little. So has one whose cluster has since been upgraded:
	// a caller must not act on an answer by the earlier version's rules.
	told := offered.Earliest
	if r.URL.Path == messagesPath {
		told = asked.Latest // each envelope has the version
	}
	conn.outdated = func() bool {
		return era.Err() != nil || self.lineage == "" && self != member.identity() || member.Version() > told
	}
	if r.URL.Path == messagesPath {
		s.holders.remove(socketOf(r.Context()))
		s.adopt(conn, access, false, func(ctx context.Context) {
			var ticketed sync.Once
			receiveMessages(conn, s.config.Messages, func(ticket []byte) {
				ticketed.Do(func() { s.upgraded.Go(func() { s.tickets.take(ticket, conn, ctx.Done()) }) })
			})
		})
	} else {
		s.adopt(conn, access, true, func(ctx context.Context) {
			if asked.Latest < offered.Latest {
				conn.socket.noticeVanishing() // or a machine that has lost power would hold up the upgrade for minutes
				defer s.older.add(r.RemoteAddr, asked.Latest)()
			}
			serveCalls(ctx, s, conn, access, asked.Latest >= format.V7{}.Version())
		})
	}
}

func (s *Server) admit(r *http.Request) (Access, error) {
	if s.config.Security.Admit == nil {
		return fullAccess{}, nil
	}
	access, err := s.config.Security.Admit(r)
	if err == nil && r.URL.Path == messagesPath {
		err = access.MaySendMessages()
	}
	return access, err
}

// DropCalls breaks every session, for when the calls that the Intake has taken will never be answered.
func (s *Server) DropCalls() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropCalls()
	s.calls, s.dropCalls = context.WithCancel(s.ctx)
}

// adopt serves conn on a goroutine of its own, where net/http neither swallows
// a handler's panic nor keeps its buffers.
func (s *Server) adopt(conn *wire, access Access, forCalls bool, serve func(context.Context)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		_ = conn.Close()
		return
	}
	parent := s.ctx
	if forCalls {
		parent = s.calls
	}
	s.upgraded.Go(func() {
		ctx, cancel := context.WithCancel(parent)
		if revocable, ok := access.(Revocable); ok {
			defer context.AfterFunc(revocable.Validity(), cancel)()
		}
		// One closer, which Close waits for: a second would return while the first still held the socket open.
		s.upgraded.Go(func() {
			<-ctx.Done()
			_ = conn.Close()
		})
		defer cancel()
		serve(ctx)
	})
}
