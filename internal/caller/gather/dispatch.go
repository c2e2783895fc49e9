package gather

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// A write's first offers wait so long for the leave of a gatherer that has not said that it is busy.
const leavePatience = flow.Late / 2

// Dispatch makes the calls of one write's shares, each to its gatherer or by way of a courier. What they ask, and what the answers mean, is its Taker's business.
type Dispatch struct {
	*write.Job
	Rounds *write.Rounds
	// Shares are those that have not ended. Fates has one for each point, and Again for those that are yet to have an outcome.
	Shares []*Share
	Fates  []protocol.Fate
	Pace   time.Duration
	// Carried means that the plan has couriers. Passage is set once the throttle has let such a write in.
	Carried bool
	Passage *Passage
	// Begun means that no gatherer is to refuse the write for being busy.
	Begun bool

	sender  *Sender
	taker   Taker
	beat    format.Field[format.V6, protocol.Beat]
	timeout time.Duration
	// throttled means that the write has been kept waiting, by the throttle or for a new cluster's ranges, and has not been let in.
	throttled bool
	// couriersAreShort means that one has said so which the write took for want of a better.
	couriersAreShort bool
	// parcels are those that have not ended.
	parcels []*consignment
	// retryAt is when the shares that were refused go to the courier again, in one parcel.
	retryAt time.Duration
}

// Taker acts on the answer to a share's request, or on one that stands for the failure of its call.
type Taker interface {
	Take(*Share, *protocol.GatherReply, Path)
}

// Path is the way by which an answer has come.
type Path uint8

// The paths.
const (
	Directly Path = iota
	ByCourier
	// CourierLost: the courier has failed or refused, which says nothing of the gatherer. The share's next request goes by another.
	CourierLost
)

// Share is the points of a write that lie in one span.
type Share struct {
	// Number is its position among all of the write's.
	Number   int
	From, To int
	Span     keys.Span
	// Gatherers are those that have not failed it. The first has it now, and has refused it for load so many times.
	Gatherers []string
	Refusals  int
	// HungUp means that its last lost courier was its gatherer too, and that only the connection may have failed.
	HungUp bool
	Ended  bool

	// position is that of its span in the plan. crew is nil unless the write is carried.
	position int
	crew     *crew
	// unreached means that an answer by a courier has ruled a gatherer out.
	unreached bool
	// call may be a parcel's. If it is not, hasBatch and mayBeSaved are of its request.
	call                 *route.Call
	hasBatch, mayBeSaved bool
	nextAt               time.Duration
	complaints           route.Complaints
}

// IsOut reports whether it has a request that is not yet answered.
func (sh *Share) IsOut() bool { return sh.call != nil }

func (sh *Share) callsItself() bool { return sh.call != nil && sh.call.Method != protocol.MethodParcel }

func (s *scatter) newDispatch(plan *protocol.GatherPlan, shares []*Share) *Dispatch {
	points := s.rounds.Points.Len()
	crews := s.sender.crewsFor(s.Now, plan, points)
	for _, sh := range shares {
		if len(crews) > 0 {
			sh.crew = &crews[sh.position*len(crews)/len(plan.Spans)]
		}
	}
	return &Dispatch{
		Job: s.Job, Rounds: s.rounds, Shares: shares, Fates: slices.Repeat([]protocol.Fate{protocol.Again}, points), Pace: plan.Pace, Carried: len(crews) > 0,
		sender: s.sender, beat: plan.Beat, timeout: s.timeout, throttled: s.wasHeld,
	}
}

// Listen begins a step. It hands the answers that have come to a taker.
func (d *Dispatch) Listen(taker Taker, maySend bool) {
	d.taker = taker
	d.parcels = slices.DeleteFunc(d.parcels, func(c *consignment) bool { return c.listen(&d.Env, tripLife, maySend) })
	for _, sh := range d.Shares {
		d.listen(sh, maySend)
	}
}

// listen acts on the end of a share's own call.
func (d *Dispatch) listen(sh *Share, maySend bool) {
	call := sh.call
	switch {
	case !sh.callsItself():
		return
	case call.HasOutcome():
	case !maySend && call.Withdraw():
	case maySend && d.silent(sh):
		call.FailAsSilent()
	default:
		return
	}
	reply := new(protocol.GatherReply)
	if !call.Decode(reply) {
		reply = replyFor(call, sh.mayBeSaved)
	}
	d.End(call)
	sh.call = nil
	d.taker.Take(sh, reply, Directly)
}

// silent reports whether a gatherer is to be given up. That costs nothing if it has only been asked for leave, and is then done sooner.
func (d *Dispatch) silent(sh *Share) bool {
	expected, patience, life := time.Duration(0), d.Router.LeaderPatience(), time.Duration(0)
	if sh.hasBatch {
		expected, patience, life = d.Pace, flow.Memory, WaveLife
	}
	if d.Pace == protocol.MaxWavePace {
		patience = d.FirstOr(sh.call, patience)
	}
	return d.HasFallenSilent(sh.call, expected, patience, life)
}

// IsDue reports whether a share is to make its next request.
func (d *Dispatch) IsDue(sh *Share) bool {
	return d.Rounds.Failure == nil && !sh.Ended && sh.call == nil && d.Due(sh.nextAt)
}

// AwaitsLeave reports whether a share that has not had its gatherer's leave still holds up the write's first offers.
func (d *Dispatch) AwaitsLeave(sh *Share) bool {
	// By way of a courier, the refusals of an overload would come too late for any patience.
	return !sh.Ended && (!sh.callsItself() || sh.Refusals > 0 || !d.Due(sh.call.Started+leavePatience) || d.Router.HeldBack(sh.call))
}

// PassSuspects takes from a share the first gatherers that are likely to fail it, and reports whether any is left.
func (d *Dispatch) PassSuspects(sh *Share) bool {
	for len(sh.Gatherers) > 0 && (d.Router.AvoidsGatherer(d.Now, sh.Gatherers[0], d.Pace) || d.shuns(sh)) {
		sh.Gatherers = sh.Gatherers[1:]
	}
	return len(sh.Gatherers) > 0
}

// shuns always leaves a share some gatherers, or a courier that reaches none would send the next writes to the ranges.
func (d *Dispatch) shuns(sh *Share) bool {
	least := 1
	if d.Carried {
		least = cluster.Voters
	}
	return len(sh.Gatherers) > least && d.sender.standings.passesOver(d.Now, sh.Gatherers[0])
}

// NewRequest returns one that has only what the plan says.
func (d *Dispatch) NewRequest(sh *Share) *protocol.GatherRequest {
	return &protocol.GatherRequest{Span: sh.Span, Pace: d.Pace, Beat: d.beat, Sender: d.Rounds.Identity.ID}
}

// Load gives a request those of a share's points that have some fate, and reports whether it may be sent.
// If they do not fit, the share has ended. It is the last thing before Ask, since an offer says that the write was still wanted.
func (d *Dispatch) Load(request *protocol.GatherRequest, sh *Share, fate protocol.Fate) bool {
	points, from, to := d.Rounds.Points, sh.From, sh.To
	if slices.ContainsFunc(d.Fates[from:to], func(other protocol.Fate) bool { return other != fate }) {
		points = points.Subset(func(i int) bool { return sh.From <= i && i < sh.To && d.Fates[i] == fate })
		from, to = 0, points.Len()
	}
	var next int
	if request.Batch, next = points.Encode(nil, from, to, protocol.MaxPieceBytes); next < to {
		sh.Ended = true
		return false
	}
	if d.Wanted != nil {
		d.Rounds.Fail(d.Wanted())
	}
	return d.Rounds.Failure == nil
}

// Ask sends a share's request to its first gatherer. first is as in a ParcelItem.
func (d *Dispatch) Ask(sh *Share, request *protocol.GatherRequest, first bool) {
	if sh.HasCourier() {
		d.consign(sh, request, first)
		return
	}
	call := &route.Call{Addr: sh.Gatherers[0], Method: protocol.MethodWave, Class: flow.Write}
	if d.Begun {
		call.Method = protocol.MethodGather
	}
	sh.call, sh.hasBatch, sh.mayBeSaved = d.Send(call, request), len(request.Batch) > 0, offersReadings(request)
}

// TakeRefusal has a share ask again later, ask another gatherer, or end.
func (d *Dispatch) TakeRefusal(sh *Share, fault protocol.Fault) {
	switch sh.complaints.Note(sh.Gatherers[0], route.FaultText(fault)); fault.Code {
	case protocol.Overloaded:
		d.backOff(sh)
	case protocol.Unavailable:
		sh.PassOver()
	default:
		sh.Ended = true
	}
}

// PassOver gives up the share's first gatherer.
func (sh *Share) PassOver() { sh.Gatherers, sh.Refusals = sh.Gatherers[1:], 0 }

func (d *Dispatch) backOff(sh *Share) {
	sh.nextAt = d.Now + d.Pause(sh.Refusals+2, flow.MaxPause)
	if sh.Refusals++; sh.HasCourier() {
		if d.retryAt <= d.Now {
			d.retryAt = sh.nextAt + d.Pace
		}
		sh.nextAt = d.retryAt
	}
}

// Judge gives the points that were loaded with some fate those of a reply, and yields the index of each. It notes the saved and the expired ones in the rounds.
func (d *Dispatch) Judge(sh *Share, loaded protocol.Fate, reply *protocol.GatherReply) iter.Seq[int] {
	return func(yield func(int) bool) {
		r, unsaved, position := d.Rounds, reply.Unsaved, uint32(0)
		for i := sh.From; i < sh.To; i++ {
			if d.Fates[i] != loaded {
				continue
			}
			for len(unsaved) > 0 && unsaved[0].To <= position {
				unsaved = unsaved[1:]
			}
			if d.Fates[i] = protocol.Saved; len(unsaved) > 0 && unsaved[0].From <= position {
				d.Fates[i] = unsaved[0].Fate
			}
			if position++; d.Fates[i] == protocol.Saved {
				r.Saved = true
				r.NoteSaved(i, i+1)
			} else if d.Fates[i] == protocol.Expired {
				r.NoteExpired(i, i+1, reply.Horizon)
			}
			if !yield(i) {
				return
			}
		}
	}
}

// Has reports whether some point of a share has a fate.
func (d *Dispatch) Has(sh *Share, fate protocol.Fate) bool {
	return slices.Contains(d.Fates[sh.From:sh.To], fate)
}

// Sweep lets go of the shares that have ended, and reports whether that is all of them.
func (d *Dispatch) Sweep() bool {
	d.Shares = slices.DeleteFunc(d.Shares, func(sh *Share) bool { return sh.Ended })
	return len(d.Shares) == 0
}

// IsLeft reports whether a point is neither saved nor expired.
func (d *Dispatch) IsLeft(i int) bool {
	return d.Fates[i] != protocol.Saved && d.Fates[i] != protocol.Expired
}

var errThrottled = fmt.Errorf("%w: %s", route.ErrUnavailable, Behind)

// PassesThrottle reports whether a write may make calls. One that has waited until it could hardly finish is refused,
// but only at its end. Sooner would only bring its repeat sooner, and to take in repeats can cost the nodes more than all else.
func (d *Dispatch) PassesThrottle() bool {
	if !d.Carried || d.Passage != nil {
		return true
	}
	if d.throttled && d.Due(d.Deadline-min((BeatsNeeded+1)*d.Pace, d.timeout/4*3)) {
		if d.Due(d.Deadline) {
			d.Rounds.Fail(errThrottled)
		}
		return false
	}
	if d.throttled = !d.sender.throttle.enter(d.Now); d.throttled {
		d.Due(d.Now + flow.Late/2)
	} else {
		d.Passage = &Passage{EnteredAt: d.Now}
	}
	return !d.throttled
}

// Explain implements Stage.
func (d *Dispatch) Explain(cause error) error {
	if len(d.Shares) == 0 {
		return cause
	}
	for _, sh := range d.Shares {
		if sh.call != nil {
			sh.complaints.Silent(sh.call.Addr)
		}
	}
	worst := slices.MaxFunc(d.Shares, func(a, b *Share) int { return len(a.complaints) - len(b.complaints) })
	return fmt.Errorf("%w: gathering the points of %s: %s", cause, worst.Span, worst.complaints.Describe(nil))
}

// Close implements Stage.
func (d *Dispatch) Close() {
	if d.Passage != nil {
		d.sender.throttle.leave(d.Now, *d.Passage)
	}
	for _, sh := range d.Shares {
		if sh.callsItself() {
			d.End(sh.call)
		}
	}
	for _, c := range d.parcels {
		d.End(c.call)
	}
}
