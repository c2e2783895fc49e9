// Package auth makes a cluster's credentials, and decides who may do what.
// Peers prove themselves by mutual TLS, and clients by tokens over TLS.
package auth

import (
	"errors"
	"fmt"

	"meterline/internal/wire/protocol"
)

// Right is what a request needs, or what a caller holds.
type Right uint8

// The rights. Read and Write do not include each other.
const (
	// None is for requests that need no token.
	None Right = iota
	// Any is met by every valid token.
	Any
	Read
	Write
	// Gateway is Admin without the calls that found a cluster, change its nodes or its version, or deal with a loss. The HTTP API makes none of those.
	Gateway
	// Admin includes all of the above.
	Admin
	// Peer includes everything. No token has it.
	Peer
)

var tokenRights = []Right{Read, Write, Gateway, Admin}

func (r Right) String() string {
	return [...]string{"no", "any", "read", "write", "gateway", "admin", "peer"}[r]
}

func (r Right) check(needed Right) error {
	switch {
	case r == needed, r == Peer, r >= Gateway && needed != Peer, needed == Any:
		return nil
	case needed == Peer:
		return errors.New("only a node of the cluster may do this")
	}
	return fmt.Errorf("this needs the %s right, and the token has the %s right", needed, r)
}

// MayCall implements transport.Access. A method that is not listed is for peers only.
func (r Right) MayCall(method uint8) error {
	switch method {
	case protocol.MethodHello, protocol.MethodLocate:
		return r.check(Any)
	case protocol.MethodScan, protocol.MethodPin, protocol.MethodFollow, protocol.MethodStatus, protocol.MethodInspect, protocol.MethodRoster:
		return r.check(Read)
	case protocol.MethodWrite, protocol.MethodWave, protocol.MethodGather, protocol.MethodParcel, protocol.MethodHolders, protocol.MethodTags, protocol.MethodSettings, protocol.MethodLookUp, protocol.MethodYield:
		return r.check(Write)
	case protocol.MethodInit, protocol.MethodLeave, protocol.MethodForget, protocol.MethodResent, protocol.MethodAside, protocol.MethodScrap, protocol.MethodUpgrade, protocol.MethodShutdown:
		if r == Gateway {
			return errors.New("this needs the admin right, and the token is a gateway's")
		}
		return r.check(Admin)
	case protocol.MethodTicket, protocol.MethodDelete, protocol.MethodRetain, protocol.MethodPurge, protocol.MethodBackup, protocol.MethodRestore, protocol.MethodMark, protocol.MethodJoin,
		protocol.MethodCloseListing, protocol.MethodCopySetting:
		return r.check(Admin)
	}
	return r.check(Peer)
}

// MaySendMessages implements transport.Access.
func (r Right) MaySendMessages() error { return r.check(Peer) }
