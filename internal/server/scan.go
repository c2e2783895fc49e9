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

const (
	// maxScans bounds the scans in progress, and so the memory that they hold.
	maxScans = 2048
	// With up to idleScans in progress, a node spends CPU to save time.
	idleScans = 2
	// A scan that takes longer than noPause over a frame may have had its pages dropped from memory.
	noPause = 2 * time.Millisecond
)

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
	checked := begin(r, func(now time.Duration, deliver func(replica.ReadGrant)) {
		r.node.Seats.Read(now, request.Range, request.Selection.Span.Start, func(grant replica.ReadGrant) {
			ready.Store(int64(r.clock()))
			deliver(grant)
		})
	})
	frames := r.node.NewFrames()
	defer frames.Close()
	made := r.clock()
	if len(r.scans) <= idleScans {
		frames.HeadStart(&request)
	}
	grant, err := collect(ctx, r, checked)
	if r.shedder.started(time.Duration(ready.Load()), r.clock()); err != nil {
		return err
	}
	frames.Open(&request, &grant)
	err = r.stream(frames, made, reply)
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
	frames := r.node.OpenCopy(&request)
	defer frames.Close()
	return r.stream(frames, r.clock(), reply)
}

// stream sends the frames, of which the first was begun no sooner than made.
func (r *runner) stream(frames *node.Frames, made time.Duration, reply *transport.Reply) error {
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
		now := r.clock()
		if now-made < noPause {
			frames.Unpaused()
		}
		made = now
	}
}
