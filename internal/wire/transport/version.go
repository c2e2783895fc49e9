package transport

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"meterline/internal/base/format"
	"meterline/internal/wire/protocol"
)

// A connection has no version of its own, since a message has the same bytes in all that know its fields.
// Each side offers the versions that it could go on at, and a handshake needs one in common.

const protocolPrefix = "meterline/"

// protocols returns the value of the header Upgrade.
func protocols(offered format.Span) string {
	var list []string
	for v := int(offered.Earliest); v <= int(offered.Latest); v++ {
		list = append(list, protocolPrefix+strconv.Itoa(v))
	}
	return strings.Join(list, ", ")
}

// offerIn returns the zero span if the header names no version.
func offerIn(h http.Header) (offered format.Span) {
	for name := range strings.SplitSeq(h.Get("Upgrade"), ",") {
		number, ours := strings.CutPrefix(strings.TrimSpace(name), protocolPrefix)
		if n, err := strconv.ParseUint(number, 10, 8); ours && err == nil {
			v := format.Version(n)
			offered = format.Span{Earliest: min(cmp.Or(offered.Earliest, v), v), Latest: max(offered.Latest, v)}
		}
	}
	return offered
}

// Version is the cluster's as far as this side has heard, which a client does before a node that knows it answers any call.
func (m *Member) Version() format.Version {
	if m == nil {
		return format.Earliest
	}
	return max(format.Version(m.reached.Load()), m.spoken.Earliest)
}

func (m *Member) span() format.Span {
	if m == nil {
		return format.Spoken()
	}
	return m.spoken
}

// RaiseVersion takes the news that the cluster has reached a version. The sessions that it serves go stale.
func (m *Member) RaiseVersion(reached format.Version) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reached.Store(uint32(max(m.Version(), reached)))
}

// offer lets the messages of an outdated node pass, so that its peers can say what is wrong with it.
func (m *Member) offer(path string) format.Span {
	switch {
	case m == nil:
		return format.Spoken()
	case path == messagesPath && m.Cluster() != "":
		return format.Span{Earliest: format.First, Latest: m.spoken.Latest}
	case path == messagesPath:
		return m.spoken
	}
	return format.Span{Earliest: m.Version(), Latest: m.spoken.Latest}
}

// follow takes the version that a node has given. One with no lineage may not know its cluster's yet, and one with no cluster gives the earliest that it speaks.
func (m *Member) follow(node identity, reached format.Version) error {
	if node.cluster != "" && reached < m.span().Earliest {
		return fmt.Errorf("%w: %w", ErrOtherRelease, m.span().TooEarly(reached))
	}
	switch {
	case m == nil || node.lineage == "":
	case m.isClient():
		m.RaiseVersion(reached)
	default:
		m.mu.Lock()
		defer m.mu.Unlock()
		m.told.Store(max(m.told.Load(), uint32(reached)))
	}
	return nil
}

// Version is that of the pool's Member, or a later one that a node has given to its calls.
func (p *Pool) Version() format.Version {
	m := p.security.Member
	if m == nil {
		return m.Version()
	}
	return max(m.Version(), format.Version(m.told.Load()))
}

// RaiseVersion is that of the pool's Member, if that is a client's.
func (p *Pool) RaiseVersion(reached format.Version) {
	if m := p.security.Member; m != nil && m.isClient() {
		m.RaiseVersion(reached)
	}
}

// olderClients counts the sessions of programs that speak less than this one.
type olderClients struct {
	mu       sync.Mutex
	sessions map[protocol.OlderProgram]int
}

func (o *olderClients) add(remoteAddr string, latest format.Version) (remove func()) {
	host, _, _ := net.SplitHostPort(remoteAddr)
	client := protocol.OlderProgram{Addr: host, Latest: latest}
	o.count(client, 1)
	return func() { o.count(client, -1) }
}

func (o *olderClients) count(client protocol.OlderProgram, change int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sessions == nil {
		o.sessions = map[protocol.OlderProgram]int{}
	}
	if o.sessions[client] += change; o.sessions[client] == 0 {
		delete(o.sessions, client)
	}
}

// OlderClients returns the first few machines that have a session from a program which speaks less than this one.
func (s *Server) OlderClients() []protocol.OlderProgram {
	const most = 16
	s.older.mu.Lock()
	defer s.older.mu.Unlock()
	clients := slices.SortedFunc(maps.Keys(s.older.sessions), func(a, b protocol.OlderProgram) int { return cmp.Compare(a.Addr, b.Addr) })
	return clients[:min(len(clients), most)]
}
