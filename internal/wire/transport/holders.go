package transport

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// holders lists each address's connections, the oldest first. Those of peers are left out.
// No address has a limit of its own, since behind a proxy all callers share one.
type holders struct {
	mu      sync.Mutex
	sockets map[netip.Addr]*list.List
}

// holding is a socket's part in that.
type holding struct {
	addr  netip.Addr
	place *list.Element
}

func (h *holders) add(sock *socket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var addr netip.Addr
	if remote, ok := sock.RemoteAddr().(*net.TCPAddr); ok {
		addr = remote.AddrPort().Addr()
	}
	if h.sockets[addr] == nil {
		h.sockets[addr] = list.New()
	}
	sock.holding = holding{addr, h.sockets[addr].PushBack(sock)}
}

// remove may be repeated.
func (h *holders) remove(sock *socket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if sock.holding.place == nil {
		return
	}
	held := h.sockets[sock.holding.addr]
	if held.Remove(sock.holding.place); held.Len() == 0 {
		delete(h.sockets, sock.holding.addr)
	}
	sock.holding.place = nil
}

// yielder returns the oldest connection of the largest holder, or nil unless that has over twice as many as the newcomer's address.
// The margin keeps callers that are about equal from breaking each other's requests in turn.
func (h *holders) yielder(newcomer *socket) (oldest *socket) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if newcomer.holding.place == nil {
		return nil
	}
	most := 2 * h.sockets[newcomer.holding.addr].Len()
	for _, held := range h.sockets {
		if held.Len() > most {
			most, oldest = held.Len(), held.Front().Value.(*socket)
		}
	}
	return oldest
}
