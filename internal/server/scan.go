package server

import (
	"context"
	"sync/atomic"
	"time"

	"meterline/internal/node"
	"meterline/internal/protocol"
	"meterline/internal/replica"
	"meterline/internal/transport"
)

// maxScans bounds the scans in progress, and so the memory that they hold.
const maxScans = 2048

func (r *runner) scan(ctx context.Context, data []byte, reply *transport.Reply) error {
	var request protocol.ScanRequest
	if _, err := request.UnmarshalMsg(data); err != nil {
		return err
	}
	select {
	case r.scans <- struct{}{}:
		defer func() { <-r.scans }()
	default:
		return finish(reply, r.refusal(tooManyScans))
	}
	if !r.shedder.admit(r.clock()) {
		return finish(reply, r.refusal(noCPU))
	}
	var ready atomic.Int64
	grant, err := await(ctx, r, func(now time.Duration, deliver func(replica.ReadGrant)) {
		r.node.Seats.Read(now, request.Range, request.Selection.Span.Start, func(grant replica.ReadGrant) {
			ready.Store(int64(r.clock()))
			deliver(grant)
		})
	})
	if r.shedder.started(time.Duration(ready.Load()), r.clock()); err != nil {
		return err
	}
	frames := r.node.OpenScan(&request, &grant)
	err = r.stream(frames, reply)
	r.metrics.scans.Inc()
	r.metrics.pointsRead.Add(float64(frames.Points()))
	return err
}

// The reasons to refuse a scan.
const (
	tooManyScans = "is running too many scans"
	noCPU        = "is overloaded: it has no CPU for more queries"
)

func (r *runner) refusal(why string) *protocol.ScanFrame {
	r.metrics.scansRefused.Inc()
	fault := protocol.Fault{Code: protocol.Overloaded, Message: "node " + r.node.Self.Name + " " + why}
	return &protocol.ScanFrame{Last: true, Fault: fault}
}

func (r *runner) copy(data []byte, reply *transport.Reply) error {
	var request protocol.CopyRequest
	if _, err := request.UnmarshalMsg(data); err != nil {
		return err
	}
	return r.stream(r.node.OpenCopy(&request), reply)
}

func (r *runner) stream(frames *node.Frames, reply *transport.Reply) error {
	defer frames.Close()
	for {
		parts, last := frames.Next()
		if last {
			return reply.Finish(parts...)
		}
		if err := reply.Send(parts...); err != nil {
			return err
		}
		select {
		case <-r.stopped:
			return errStopped
		default:
		}
	}
}
