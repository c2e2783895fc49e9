package server

import (
	"slices"
	"time"

	"meterline/internal/protocol"
	"meterline/internal/replica"
	"meterline/internal/transport"
)

const (
	// maxBriefs bounds the brief scans in progress, which hold no more than their requests.
	maxBriefs = 4096
	// briefsInTurn is how many brief scans one goroutine answers, one after another.
	briefsInTurn = 32
)

// briefScan is a scan whose reply is one small frame. Those that arrive together
// go to the loop together, and those that pass their read checks together are
// answered by one goroutine, with one write to each client.
type briefScan struct {
	request protocol.ScanRequest
	reply   transport.BriefReply
	grant   replica.ReadGrant
	ready   time.Duration
}

func (s *server) handleBriefs(calls []transport.BriefCall) {
	r := s.current.Load()
	scans := make([]briefScan, 0, len(calls))
	for _, call := range calls {
		scan := briefScan{reply: call.Reply}
		if r == nil || call.Method != protocol.MethodScan || !scan.decode(call.Request) {
			call.Reply.Decline()
		} else if why := r.admitBrief(); why != "" {
			frame, _ := r.refusal(why).MarshalMsg(nil) // cannot fail: all fields are plain
			call.Reply.Answer(frame)
		} else {
			scans = append(scans, scan)
		}
	}
	if len(scans) < len(calls) {
		calls[0].Reply.Flush()
	}
	if len(scans) > 0 {
		r.post(func(now time.Duration) { r.checkBriefs(now, scans) })
	}
}

// decode reports whether data asks for blocks. A digest, however small, may take long to make.
func (b *briefScan) decode(data []byte) bool {
	_, err := b.request.UnmarshalMsg(data)
	return err == nil && b.request.Digest == nil
}

// admitBrief returns why a scan may not start, if it may not.
func (r *runner) admitBrief() (why string) {
	switch {
	case r.briefs.Add(1) > maxBriefs:
		why = tooManyScans
	case !r.shedder.admit(r.clock()):
		why = noCPU
	default:
		return ""
	}
	r.briefs.Add(-1)
	return why
}

// checkBriefs runs on the loop.
func (r *runner) checkBriefs(now time.Duration, scans []briefScan) {
	for i := range scans {
		scan := &scans[i]
		r.node.Seats.Read(now, scan.request.Range, scan.request.Selection.Span.Start, func(grant replica.ReadGrant) {
			scan.grant, scan.ready = grant, r.clock()
			r.granted = append(r.granted, scan)
		})
	}
}

// startBriefs follows a turn of the loop. Whoever took that may be reading a
// peer's messages, and must not wait for a scan that has to read the disk.
func (r *runner) startBriefs(granted []*briefScan) {
	for scans := range slices.Chunk(granted, briefsInTurn) {
		go r.answerBriefs(scans)
	}
}

func (r *runner) answerBriefs(scans []*briefScan) {
	running := r.calls.TryRLock()
	if running {
		defer r.calls.RUnlock()
	}
	frames, points := r.node.NewFrames(), 0
	for _, scan := range scans {
		if r.shedder.started(scan.ready, r.clock()); !running {
			scan.reply.Decline()
			continue
		}
		frames.Open(&scan.request, &scan.grant)
		scan.reply.Answer(frames.Brief()...)
		points += frames.Points()
		frames.Close()
	}
	for _, scan := range scans {
		scan.reply.Flush()
	}
	r.briefs.Add(-int64(len(scans)))
	r.metrics.scans.Add(float64(len(scans)))
	r.metrics.pointsRead.Add(float64(points))
}
