package server

import (
	"time"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/node"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// scan makes its read check first, since many share one at little cost, and then waits for a core.
type scan struct {
	runner  *runner
	reply   *transport.Reply
	request protocol.ScanRequest
	grant   replica.ReadGrant
}

func newScan(r *runner, reply *transport.Reply) (*scan, error) {
	s := &scan{runner: r, reply: reply}
	_, err := s.request.UnmarshalMsg(reply.Request)
	if err == nil && reply.Method == protocol.MethodLookUp {
		err = s.request.CheckLookUp()
	}
	if reply.Class == flow.Small && (s.request.Digest != nil || s.request.Bytes > protocol.SmallReplyBytes) {
		reply.Class = flow.Scan
	}
	return s, err
}

func (s *scan) begin(now time.Duration) {
	r := s.runner
	r.throng.Meet(now, s.reply.Host())
	s.reply.Pause = r.throng.Book(now)
	r.node.ReadFor(now, &s.request, func(grant replica.ReadGrant) {
		r.throng.Checked(r.clock() - now)
		if s.grant = grant; s.isSlight() {
			r.followUps.slight = append(r.followUps.slight, s)
		} else {
			r.followUps.run(s.reply.Class, s)
		}
	})
}

func (s *scan) isSlight() bool {
	return s.reply.Class == flow.Small && keys.OneMeter(s.request.Selection.Span) && s.grant.Store != nil && !s.grant.Store.HasBacklog()
}

// Run implements admission.Job.
func (s *scan) Run(turn *admission.Turn) {
	r := s.runner
	yield := turn.Yield
	if s.request.Digest != nil {
		yield = turn.YieldOften
	}
	r.stream(turn, yield, s, s.reply, func(frames *node.Frames) error {
		frames.Open(&s.request, &s.grant)
		return nil
	})
}

// copying answers another keeper's request for history.
type copying struct {
	runner *runner
	reply  *transport.Reply
}

// Run implements admission.Job.
func (c *copying) Run(turn *admission.Turn) {
	c.runner.stream(turn, turn.Yield, c, c.reply, func(frames *node.Frames) error {
		var request protocol.CopyRequest
		_, err := request.UnmarshalMsg(c.reply.Request)
		if err == nil {
			frames.OpenCopy(&request)
		}
		return err
	})
}

// stream sends the frames that open prepares. If the client is behind with earlier replies, job is run again later.
func (r *runner) stream(turn *admission.Turn, yield func(), job admission.Job, reply *transport.Reply, open func(*node.Frames) error) {
	if reply.DeferIfFull(func() { r.gate.Go(reply.Class, job) }) {
		return
	}
	defer turn.FlushSoon(reply.Flusher())
	if reply.DropIfExpired() {
		return
	}
	if !r.calls.TryRLock() {
		reply.End(errStopped)
		return
	}
	defer r.calls.RUnlock()
	reply.Congested = r.gate.Load(reply.Class).Congested
	frames := r.node.NewFrames()
	defer frames.Close()
	err := open(frames)
	disk := r.diskGate.Use(turn)
	defer disk.End()
	frames.SetWaiter(disk.Wait)
	frames.SetYield(yield, turn.Aside)
	// A caller may vanish without a word, so a reply is bounded in time as well as in size.
	for began, last := r.clock(), false; err == nil && !last; {
		made := r.clock()
		if frames.Hold() != nil {
			disk.End() // a payer may need it
			turn.Aside(func() { awaitPayment(frames.Hold, replica.DebtPatience, reply) })
		}
		var parts [][]byte
		parts, last = frames.Next(made-began > flow.Silence || reply.GivenUp())
		reply.Congested = reply.Congested || disk.Congested()
		if err = reply.Queue(last, parts...); !last {
			reply.Flusher().Flush()
			// After a pause, the scan's pages may have been dropped from memory.
			const noPause = 2 * time.Millisecond
			if turn.Yield(); r.clock()-made < noPause {
				frames.Unpaused()
			}
		}
	}
	if reply.End(err); reply.Method == protocol.MethodScan {
		r.metrics.scans.Inc()
		r.metrics.scanPauses.Add(reply.Pause.Seconds())
		r.metrics.pointsRead.Add(float64(frames.Points()))
	}
}

func awaitPayment(hold func() (news <-chan struct{}), longest time.Duration, reply *transport.Reply) {
	patience := time.NewTimer(longest)
	defer patience.Stop()
	for news := hold(); news != nil && !reply.GivenUp(); news = hold() {
		select {
		case <-news:
		case <-patience.C:
			return
		}
	}
}
