package transport

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A host name can lag behind its node, and lead to another of the same cluster, as when pods restart on each other's addresses.
// A busy connection is never dialled again, so it would stay with the wrong node for good.
//
// So a node gives its own address in the handshake. One that gives another than was dialled may still be the right one, reached
// by an alias or through a proxy. Such a connection is used, but only while its name leads where it did.

const (
	addressHeader = "Meterline-Address"
	// A name is looked up again after firstLookUp, and then ever less often, down to lastLookUp.
	firstLookUp, lastLookUp = 500 * time.Millisecond, 10 * time.Second
)

// followName calls moved once the host of addr no longer leads to the other end of w. It ends when w is closed.
func (s Security) followName(ctx context.Context, w *wire, addr string, moved func()) {
	host, _, _ := net.SplitHostPort(addr)
	reached, err := netip.ParseAddrPort(w.RemoteAddr().String())
	if _, notIP := netip.ParseAddr(host); err != nil || notIP == nil || host == "" {
		return
	}
	lookUp := net.DefaultResolver.LookupNetIP
	if s.lookUp != nil {
		lookUp = s.lookUp
	}
	isReached := func(ip netip.Addr) bool { return ip.Unmap().WithZone("") == reached.Addr().Unmap().WithZone("") }
	ctx, w.stopFollowing = context.WithCancel(ctx)
	go func() {
		for pause := firstLookUp; ; pause = min(2*pause, lastLookUp) {
			select {
			case <-ctx.Done():
				return
			case <-time.After(pause):
			}
			// A name server that is down says nothing about the node.
			if ips, err := lookUp(ctx, "ip", host); err == nil && !slices.ContainsFunc(ips, isReached) {
				moved()
				return
			}
		}
	}()
}
