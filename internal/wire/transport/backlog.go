package transport

import (
	"net/netip"
	"slices"
	"time"

	"meterline/internal/base/flow"
)

// A server that accepts no faster than it shakes hands has no long line of its own. The flood then waits in the
// kernel, with every other address behind it. So an address that fills that backlog has its dials ignored too.

// longBacklog takes a core about a quarter of a second. It is looked at once in every backlogSample connections.
const longBacklog, backlogSample = 512, 32

// backlog is guarded by the lock of its handshakes.
type backlog struct {
	// length is that of the kernel's, or zero if it does not say.
	length func() int
	sample []netip.Addr
	// swamping is ignored until the backlog is short.
	swamping []netip.Addr
}

func (h *handshakes) accepted(from netip.Addr) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.sample = append(h.sample, from); len(h.sample) < backlogSample {
		return
	}
	others := len(slices.DeleteFunc(h.sample, func(addr netip.Addr) bool { return addr == from }))
	h.sample = h.sample[:0]
	if others > backlogSample*3/4 || len(h.swamping) == mostIgnored || slices.Contains(h.swamping, from) || h.length() < longBacklog {
		return
	}
	if h.swamping = append(h.swamping, from); len(h.swamping) == 1 {
		time.AfterFunc(flow.QueueTarget, h.liftIfDrained)
	}
	h.tellKernel()
}

func (h *handshakes) liftIfDrained() {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.length() > flow.Few {
		time.AfterFunc(flow.QueueTarget, h.liftIfDrained)
		return
	}
	h.swamping = nil
	h.tellKernel()
}

func (h *handshakes) tellKernel() { h.ignore(slices.Concat(h.ignored, h.swamping)) }
