package server

import (
	"context"
	"time"

	"meterline/internal/node/replica"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// DefaultStopWait lets a peer that has just been restarted be cleared, and is well within a service manager's patience.
const DefaultStopWait = 15 * time.Second

// handOver makes a planned stop cost no election, and no range its majority.
func (r *runner) handOver() {
	seats, began, said := r.node.Seats, r.clock(), false
	spared := r.within(r.StopWait, func() bool {
		seats.BeginStop(r.clock())
		id, needed := seats.Needed()
		if needed && !said && r.clock()-began > time.Second {
			said = true
			r.Logger.Warn("waiting to stop, since a range would have under three cleared seats", "range", id.String(), "at most", r.StopWait.String())
		}
		return !needed
	})
	if !spared && r.StopWait > 0 {
		r.Logger.Warn("stopping, though a range is left under three cleared seats")
	}
	r.within(shutdownPatience, func() bool { return r.gatherer.Stop() && len(seats.Led(r.clock())) == 0 })
}

// part lets the next start resume with no leader. It comes last, since parted seats know no leader and would say so to clients.
func (r *runner) part() {
	r.within(shutdownPatience, func() bool { return r.node.Seats.Part(r.clock()) })
	ctx, cancel := context.WithTimeout(context.Background(), shutdownPatience)
	defer cancel()
	r.saveHints(ctx, nil)
	sleep(ctx, replica.TickInterval) // for the farewells to get out
}

// partedLasts ends a node whose shutdown was interrupted after its seats had stopped for good.
const partedLasts = 30 * time.Second

// shutDown runs on the loop.
func (r *runner) shutDown(now time.Duration, request *protocol.ShutdownRequest) *protocol.ShutdownReply {
	reply := r.node.Shutdown(now, request)
	switch {
	case reply.Fault.Code != protocol.OK:
	case request.Step == protocol.ShutdownPart:
		time.AfterFunc(partedLasts, r.exit)
	case request.Step == protocol.ShutdownExit:
		r.exitWithCluster()
	}
	return &reply
}

// shutDownWithoutDisk is for a node whose folder cannot be opened. It has no seats to part, and no start for the request to name.
func (s *server) shutDownWithoutDisk(data []byte, reply *transport.Reply) error {
	var request protocol.ShutdownRequest
	if _, err := request.UnmarshalMsg(data); err != nil {
		return err
	}
	if request.Step != protocol.ShutdownExit {
		return errStopped
	}
	defer s.exitWithCluster()
	return finish(reply, &protocol.ShutdownReply{Done: true})
}

func (s *server) exitWithCluster() {
	s.Logger.Info("stopping, as the cluster is shut down")
	s.exit()
}

// within asks a question on the loop, at least once, until the answer is yes or the time is up.
func (r *runner) within(limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit+time.Second)
	defer cancel()
	for end := r.clock() + limit; ; {
		if yes, err := ask(ctx, r, done); yes || err != nil || r.clock() >= end || !sleep(ctx, replica.TickInterval/5) {
			return yes
		}
	}
}
