package node

import (
	"time"

	"meterline/internal/wire/protocol"
)

// holdLasts outlasts one round of calls to all nodes. If the command is interrupted, the cluster then goes on as before.
const holdLasts = 10 * time.Second

// Shutdown takes a step of the whole cluster's. The driver ends the process.
func (n *Node) Shutdown(now time.Duration, request *protocol.ShutdownRequest) protocol.ShutdownReply {
	n.now = now
	switch {
	case request.Start != n.start():
		return protocol.ShutdownReply{Fault: n.fault(protocol.Unavailable, "has restarted since the shutdown began")}
	case request.Step == protocol.ShutdownHold:
		n.heldUntil = now + holdLasts
		return protocol.ShutdownReply{Done: n.Seats.Unsteady() == 0}
	case request.Step == protocol.ShutdownPart || request.Step == protocol.ShutdownExit:
		return protocol.ShutdownReply{Done: n.Seats.PartWithAll(now), Held: n.Seats.FarewellsHeld()}
	}
	return protocol.ShutdownReply{Fault: n.fault(protocol.Invalid, "knows no such step of a shutdown")}
}
