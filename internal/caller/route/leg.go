package route

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// queryBytes is about the most that a query has asked for or holds unread. Its legs share that.
	queryBytes = 4 << 20
	// A query that has made more than bulkAfter calls gives way to shorter ones.
	bulkAfter = 16
	// maxOpenScans bounds the silent calls of one leg.
	maxOpenScans = 8
	// A client that hears nobody waits on only while a keeper has no more of its calls than this. They would all be due at once.
	maxScansInSilence = 128
	// In one of witnessEvery rounds in which all keepers have failed, the witnesses are asked too.
	// If the keepers are gone, only they can say what an operator should do.
	witnessEvery = 8
	// shunTime is how long a keeper that could not serve a range is asked last for it.
	shunTime = time.Second
	// denialPatience is how long the last keeper is waited for, in case those that refuse the credentials are strangers.
	denialPatience = 2 * time.Second
	// outageMemory is how long a partial query passes over a range that it has given up, before it waits for it again.
	outageMemory = 30 * time.Second
)

// leg fetches one stretch of a scan, as far as the cache knows from one range.
//
// All of its open calls are due to send a frame that starts at span.Start. The
// first to do so wins and the others are closed, so accepted frames tile the
// leg exactly, whichever keepers they came from.
type leg struct {
	env *env
	// selection.Span is the keys not yet accepted.
	selection keys.Selection
	digest    *digest.Spec
	// brief says that the rest is likely to fit one small frame.
	brief bool
	// long says that a reply of the usual size has not been enough.
	long bool
	// slight says that it took one small frame, or a digest's frames that are small together, for which the node's window had room at once.
	slight bool
	bytes  int
	// follows is set for the directory.
	follows bool
	// unchecked is set for a peek.
	unchecked bool
	// word, if set, takes what the range can say of the meter's other feeders.
	word *word
	// start is where the leg began.
	start  keys.Key
	frames []frame
	calls  []scanCall
	// gap is set if the rest of the leg could not be fetched.
	gap *Gap
	trouble
}

// trouble is what a leg has been through since it last made progress.
type trouble struct {
	// suited means that the newest call went to a keeper for its order.
	suited bool
	begun  bool
	// served means that the range has given it a frame.
	served bool
	// since is the reading of env.waited then.
	since time.Duration
	// quiet is when the leg last had a frame, or an excuse for having none.
	quiet time.Duration
	// held means that the reader was behind at the last step, which excuses silence.
	held   bool
	route  *cluster.Route
	tried  []string
	rounds int
	// slow are the keepers that have kept it waiting and then failed it. Whatever the route, they are asked last.
	slow []string
	// diverted means that a keeper has answered Behind. It will serve if it is asked again.
	diverted bool
	// crowded counts the keepers that had no room for it.
	crowded    int
	retryAt    time.Duration
	search     *search
	complaints complaints
}

type scanCall struct {
	*Call
	route *cluster.Route
	asked keys.Span
	used  bool
}

// Outages are the ranges, and the holes in the cache, that a query has waited for in vain.
// A list of meters would otherwise wait for the same one again and again.
type Outages map[keys.Span]outage

type outage struct {
	route  *cluster.Route
	reason string
	until  time.Duration
}

// Gap is keys that a query could not read.
type Gap struct {
	Span keys.Span
	// Reason names the range, the nodes that were asked and what they said.
	Reason string
	// Lost means that the keys were read, but may lack points since a loss was accepted.
	Lost bool
	// Unfilled is set if a restore has yet to write some of them, between its two times. timed means that nothing else is amiss.
	Unfilled *keys.Selection
	timed    bool
	loss     lossID
}

func (l *leg) fetched() bool { return l.gap != nil || l.selection.Span.Empty() }

// step returns the keys that turned out to lie in later ranges, which the leg has given up.
func (l *leg) step() (rest keys.Span, err error) {
	if l.fetched() {
		return rest, nil
	}
	if l.env.legs++; !l.begun {
		l.begun, l.since = true, l.env.waited
	}
	if err := errors.Join(l.receive(), l.search.collect()); err != nil || l.fetched() {
		return rest, err
	}
	if l.held || len(l.frames) > 0 {
		l.held, l.quiet, l.since = len(l.frames) > 0, l.env.now, l.env.waited
		if l.held && len(l.calls) > 0 || 2*l.heldBytes() > l.replyBytes() {
			return rest, nil
		}
	}
	if l.skipUnwanted(); l.fetched() {
		return rest, nil
	}
	span := &l.selection.Span
	at := l.env.router.lookup(span.Start)
	if at.span.End.Less(span.End) {
		rest = keys.Span{Start: at.span.End, End: span.End}
		span.End = at.span.End
		// Blocks can be clipped to the shorter leg, but a digest cannot, so it is asked for again.
		for l.digest != nil && len(l.calls) > 0 {
			l.drop(0)
			l.tried = nil
		}
	}
	// A long series may be cut into ranges by time, and those outside the window need not even be up.
	if l.selection.Empty() {
		span.Start = span.End
		l.hangUp()
		return rest, nil
	}
	if !sameVersion(at.route, l.route) {
		l.tried, l.retryAt = nil, 0
		for _, call := range l.calls { // or the best keeper would be raced against itself
			l.tried = append(l.tried, call.Addr)
		}
	}
	l.route = at.route
	grace := l.grace()
	switch known, ok := l.env.outages[at.span]; {
	case ok && !l.served && sameVersion(known.route, at.route) && l.env.now < known.until:
		l.gap = &Gap{Span: *span, Reason: known.reason}
		l.hangUp()
	case l.env.impatient(l.since+grace) || grace == 0 && l.mustGiveWay():
		if l.giveUp(); l.env.outages != nil {
			l.env.outages[at.span] = outage{route: at.route, reason: l.gap.Reason, until: l.env.now + outageMemory}
		}
	// A query that has returned points waits on, so that they were not read for nothing.
	case l.crowded >= cluster.Copies && len(l.calls) == 0 && l.env.trace.Points == 0:
		l.giveUp()
	default:
		l.call(at)
	}
	// A silent keeper never ends its round, and must not hide that the others turn the credentials down.
	if l.gap != nil || l.retryAt > 0 && (len(l.calls) == 0 || l.env.waited-l.since >= denialPatience) {
		heard := slices.Clone(l.complaints)
		for _, call := range l.calls {
			heard.silent(call.Addr)
		}
		err = heard.denial()
	}
	return rest, err
}

// grace returns the time to wait beyond the patience. There is some while a keeper is only slow: it has a call, has found no fault but that it is behind, and answers others.
// Its silence tells nothing while no node answers, since this client's link may be what is slow.
func (l *leg) grace() time.Duration {
	r := l.env.router
	if r.grace == 0 || l.env.waited-l.since < r.patience/3 {
		return 0
	}
	for _, call := range l.calls {
		sentAt, _ := r.progress(call.Call)
		if sentAt == 0 || l.env.now < sentAt || l.complaints.ruleOut(call.Addr) {
			continue
		}
		aliveAt := r.aliveAt(call.Call)
		if l.env.now >= aliveAt+r.patience/3 {
			r.probe(l.env.now, call.Call)
		}
		if aliveAt > sentAt && l.env.now < aliveAt+r.patience || l.hearsNobody() && r.openScans(call.Call) <= maxScansInSilence {
			return r.grace
		}
	}
	return 0
}

// hearsNobody reports whether the client has long had no word at all, nor this leg a failure. It sees that the witnesses are asked for one.
func (l *leg) hearsNobody() bool {
	r := l.env.router
	if len(l.complaints) > 0 || l.env.now < r.lastWord()+r.patience/3 {
		return false
	}
	r.probeSeats(l.env.now, l.calls[0].route)
	return l.env.now >= r.lastWord()+r.patience*2/3
}

// leaveTimeForOthers is for when a call has failed. If no other keeper was asked while it was awaited, they get a third of the patience.
// So they do if its keeper has just sent the leg to them, since that one would have served.
func (l *leg) leaveTimeForOthers(failed *Call, diverted bool) {
	if l.env.now-failed.started > flow.Silence && !slices.Contains(l.slow, failed.Addr) {
		l.slow = append(l.slow, failed.Addr)
	}
	if r := l.env.router; r.grace > 0 && diverted {
		l.since = max(l.since, l.env.waited+l.env.spent-r.patience*2/3)
	} else if r.grace > 0 && l.rounds == 0 && len(l.calls) == 1 && len(l.complaints) == 1 {
		l.since = max(l.since, l.env.waited-r.patience*2/3)
	}
}

// mustGiveWay cuts short the wait for a range that seems to be down, if that keeps memory from queries of sound ones.
func (l *leg) mustGiveWay() bool {
	return l.rounds > 0 && l.crowded == 0 && l.env.waited-l.since > defaultPatience/3 && l.env.inTheWay()
}

func (l *leg) heldBytes() (bytes int) {
	for i := range l.frames {
		bytes += len(l.frames[i].raw)
	}
	return bytes
}

func (l *leg) replyBytes() int {
	if l.brief {
		return protocol.SmallReplyBytes
	}
	return min(max(queryBytes/max(l.env.legs, l.env.legsBefore), protocol.SmallReplyBytes), protocol.MaxReplyBytes)
}

func (l *leg) class() flow.Class {
	switch {
	case l.long || l.env.background || l.env.trace.Scans-l.env.trace.Hedges-l.env.trace.Retries > bulkAfter:
		return flow.Bulk
	case l.brief:
		return flow.Small
	}
	return flow.Scan
}

func sameVersion(a, b *cluster.Route) bool {
	return a == b || a != nil && b != nil && a.ID == b.ID && a.Generation() == b.Generation()
}

// call asks a keeper, or one more keeper, if that is due.
func (l *leg) call(at place) {
	if at.route == nil {
		l.locate()
		return
	}
	if l.retryAt > 0 && l.env.due(l.retryAt) {
		l.tried, l.retryAt = nil, 0
	}
	var buffer [cluster.Voters + 1]string
	keepers := l.untried(at, buffer[:0])
	if len(keepers) == 0 {
		// The route may be stale, so look for a better one while waiting.
		if len(l.calls) == 0 || l.env.due(l.owedSince()+l.env.router.silence()/2) && l.unheard() {
			l.locate()
		}
		if l.retryAt == 0 {
			l.retryAt = l.env.now + l.env.pause(l.rounds, flow.MaxPause)
			l.rounds++
			l.env.due(l.retryAt)
		}
		return
	}
	if len(l.calls) == 0 && l.crowded > 0 && l.env.trace.Points == 0 && !l.diverted {
		if keepers = l.spare(keepers); len(keepers) == 0 {
			l.giveUp()
			return
		}
	}
	if len(l.calls) > 0 {
		if !l.hedgeDue() {
			if keepers = l.relief(keepers); len(keepers) == 0 {
				return
			}
		}
		l.env.trace.Hedges++
		if len(l.calls) == maxOpenScans {
			l.makeRoom()
		}
	} else if len(l.complaints) > 0 {
		l.env.trace.Retries++
	}
	elsewhere := len(keepers) > 1 && l.rounds == 0 && !l.diverted
	addr := l.choose(at.route, keepers)
	l.env.trace.Scans++
	l.tried = append(l.tried, addr)
	request := &protocol.ScanRequest{
		Range: at.route.ID, Generation: at.route.Generation(), Selection: l.selection, Digest: l.digest.Within(l.selection.Span).WithExtras(l.env.router), Bytes: uint32(l.replyBytes()),
		Whereabouts: l.word.wanted(), Popular: l.env.forCopy, View: l.env.view, Elsewhere: elsewhere, Unchecked: l.unchecked,
		ChangesSince: l.env.inquiry.since(l.selection.Span.Start), AheadOf: l.env.aheadOf,
	}
	if l.env.passesSurvey && l.selection.Span.Overlaps(keys.EmptyFeeder) {
		_ = request.PassesSurvey.Set(l.env.router, true) // until then, it waits
	}
	call := l.env.send(&Call{Addr: addr, Method: l.method(), Class: l.class(), forRange: at.route.ID}, request)
	l.calls = append(l.calls, scanCall{Call: call, route: at.route, asked: l.selection.Span})
	l.env.due(l.env.now + l.hedgeDelay())
}

// makeRoom closes the oldest call that only repeats another. A slow keeper answers the first that it got.
func (l *leg) makeRoom() {
	for i, call := range l.calls {
		if slices.ContainsFunc(l.calls[:i], func(older scanCall) bool { return older.Addr == call.Addr }) {
			l.drop(i)
			return
		}
	}
	l.dismiss(0, "no answer")
}

// owedSince returns when the newest open call began to owe a frame.
func (l *leg) owedSince() time.Duration {
	newest := l.calls[len(l.calls)-1]
	return max(l.quiet, newest.started, newest.turnAt.get())
}

// choose picks a keeper. A directory scan follows the brief scan before it if
// it can, so that the two share their messages and their node's wave of read checks.
func (l *leg) choose(route *cluster.Route, keepers []string) string {
	if slices.Contains(keepers, l.env.near) {
		return l.env.near
	}
	if l.follows && l.env.briefAt == l.env.now && slices.Contains(keepers, l.env.briefTo) {
		return l.env.briefTo
	}
	r := l.env.router
	costs := costsOf(&l.selection, l.digest, r.timeOfDay())
	l.suited = costs != nil && !l.follows && slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return s.Order != cluster.AnyOrder })
	if l.suited {
		keepers = r.suited(route, keepers, costs)
	}
	addr, _ := r.pick(l.env.now, keepers)
	if l.brief && !l.follows {
		l.env.briefTo, l.env.briefAt = addr, l.env.now
	}
	return addr
}

func (l *leg) untried(at place, keepers []string) []string {
	// A repeat only adds to the work of a keeper that is slow, so they come ever more seldom.
	reask := max(reaskAfter, 2*l.env.router.silence(), min((l.env.waited-l.since)/3, defaultPatience))
	for _, seat := range at.route.Seats {
		addr := seat.Node.Addr
		open := slices.ContainsFunc(l.calls, func(c scanCall) bool { return c.awaited(addr, l.env.now, reask) })
		if (seat.Keeper || l.rounds%witnessEvery == witnessEvery/2) && !open && !slices.Contains(l.tried, addr) {
			keepers = append(keepers, addr)
		}
	}
	isSlow := func(addr string) bool { return slices.Contains(l.slow, addr) }
	if slices.ContainsFunc(keepers, func(addr string) bool { return !isSlow(addr) }) {
		keepers = slices.DeleteFunc(keepers, isSlow)
	}
	if len(keepers) > 1 && l.env.now < at.shunnedUntil {
		return slices.DeleteFunc(keepers, func(addr string) bool { return addr == at.shunned })
	}
	return keepers
}

// hedgeDelay is when to look at a silent call. One that is suited is then probed, with time for the answer before a race.
func (l *leg) hedgeDelay() time.Duration {
	if l.suited {
		return l.env.router.stillness(l.env.now, l.calls[len(l.calls)-1].Call) / 2
	}
	return min(l.env.router.hedgeDelay()<<min(len(l.calls)-1, 8), l.env.router.silence())
}

// hedgeDue races no call that is only in line, which would multiply the lines, unless its node has fallen silent.
func (l *leg) hedgeDue() bool {
	r, since := l.env.router, l.owedSince()
	if !l.env.due(since + l.hedgeDelay()) {
		return false
	}
	call := l.calls[len(l.calls)-1].Call
	sentAt, heardAt := r.progress(call)
	if l.suited { // A race would cost another keeper several times the disk, and spread an overload. So a quiet keeper is probed first.
		quietFrom := max(since, r.aliveAt(call))
		if l.env.due(quietFrom + l.hedgeDelay()) {
			r.probe(l.env.now, call)
		}
		return l.env.due(quietFrom+r.silence()) || l.env.due(quietFrom+2*l.hedgeDelay()) && r.afford()
	}
	return l.env.due(max(since, heardAt)+r.silence()) || sentAt > 0 && (l.env.due(max(since, sentAt)+r.silence()) || r.afford())
}

// relief returns the keepers to turn to when one busy node would otherwise use up the query's patience.
// Only those with no line count, so an overload of all is not multiplied.
func (l *leg) relief(keepers []string) []string {
	r := l.env.router
	if !l.env.due(l.owedSince() + min(r.patience, defaultPatience)/3) {
		return nil
	}
	return l.spare(r.withRoom(keepers, l.class()))
}

// spare cuts keepers down to those that may take a busy one's work. In a dearer order it takes several times the disk, so they must be idle.
func (l *leg) spare(keepers []string) []string {
	if !l.suited {
		return keepers
	}
	return l.env.router.uncongested(l.env.now, keepers, l.class())
}

// unheard reports whether the newest call's node has said nothing since it was made.
func (l *leg) unheard() bool {
	_, heardAt := l.env.router.progress(l.calls[len(l.calls)-1].Call)
	return heardAt <= l.owedSince()
}

func (l *leg) locate() {
	if l.search == nil {
		if l.search = newSearch(l.env, l.selection.Span.Start); l.route == nil {
			l.search.until = l.selection.Span.End
		}
	}
	l.search.ask()
}

// receive takes in what the calls have delivered. It fails only if no other keeper could do better.
func (l *leg) receive() error {
	for i := 0; i < len(l.calls); {
		call := &l.calls[i]
		raw, ok := call.take()
		if !ok {
			if call.err == nil {
				i++
			} else {
				if l.complaints.failed(call.Call); call.failure == Busy {
					l.crowded++
				} else {
					l.leaveTimeForOthers(call.Call, false)
				}
				l.drop(i)
			}
			continue
		}
		var head protocol.ScanFrame
		body, err := head.UnmarshalMsg(raw)
		if err == nil && head.Fault.Code == protocol.OK {
			if err = l.accept(i, &head, frame{stream: call.stream, raw: raw, body: body, at: head.At, moved: head.Moved, in: call.route.ID}); err == nil {
				i = 0
				continue
			}
		}
		call.stream.Release(raw)
		if err != nil {
			call.failure, call.err = Broken, err
			l.dismiss(i, "bad reply: "+err.Error())
		} else if err := l.refused(i, head.Fault); err != nil {
			return err
		}
	}
	return nil
}

// accept keeps a frame of calls[i] if it is sound, and makes that call the only one.
func (l *leg) accept(i int, head *protocol.ScanFrame, f frame) error {
	call, span, covered := &l.calls[i], l.selection.Span, head.Covered
	if covered.Start != span.Start || covered.End.Less(covered.Start) || call.asked.End.Less(covered.End) {
		return fmt.Errorf("it covers %s when %s was due", covered, span)
	}
	if l.digest != nil && span.End.Less(covered.End) {
		return fmt.Errorf("its digest runs past %s", span.End)
	}
	if covered.Empty() {
		if head.Last && !call.used {
			return errors.New("it covers nothing")
		}
		f.stream.Release(f.raw)
	} else {
		f.selection = l.selection
		f.selection.Span = covered.Intersect(span)
		if l.env.inquiry != nil {
			if err := f.readReport(); err != nil {
				return err
			}
		} else if !l.env.draining {
			if err := f.check(l.digest); err != nil {
				return err
			}
		}
		f.expiry, _ = head.Expiry.Get()
		disputed, _ := head.Disputed.Get()
		if l.env.disputed = l.env.disputed.Hull(disputed); l.env.view == protocol.Listed {
			disputed = keys.Span{}
		}
		f.noteLoss(head, disputed, call.route)
		l.env.ahead = l.env.ahead || head.Ahead
		if l.word.hear(head); ruled.Overlaps(f.selection.Span) {
			if l.env.idRule.hear(head.IDs); l.env.view == protocol.AsStored {
				l.env.standing.Add(Standing{head.IDs, head.Oldest, head.Debts, true})
			}
		}
		l.frames = append(l.frames, f)
		l.selection.Span.Start = f.selection.Span.End
		if head.Last && head.Route == nil { // any keys that are left did not fit
			l.brief, l.long = false, !l.brief
		}
		l.env.trace.Bytes += int64(len(f.raw))
		l.win(i)
		i = 0
		first := span.Start == l.start
		if l.bytes += len(f.raw); first {
			l.bytes = len(f.raw)
		}
		l.slight = (first || l.digest != nil) && l.bytes <= protocol.SmallReplyBytes && !l.env.router.heldBack(l.calls[0].Call)
	}
	if head.Route != nil {
		l.env.router.learn(l.calls[i].Addr, *head.Route)
	}
	if head.Last || l.fetched() {
		l.calls[i].err = nil
		l.drop(i)
	}
	return nil
}

func (l *leg) win(winner int) {
	for i, call := range l.calls {
		if i < winner {
			l.env.router.overtaken(l.env.now, call.Call)
		}
		if i != winner {
			l.env.end(call.Call)
		}
	}
	call := l.calls[winner]
	if !call.used {
		call.used = true
		l.env.router.served(l.env.now, call.Call)
		l.env.succeeded(call.Call)
		if trace := &l.env.trace; len(trace.Visits) < MaxVisits {
			seat, _ := seatAt(call.route, call.Addr)
			trace.Visits = append(trace.Visits, Visit{Range: call.route.ID, Node: seat.Node.Name, Asked: call.asked, For: digest.KindOf(l.digest), Wait: call.answeredAt - call.started})
		}
	}
	l.calls = append(l.calls[:0], call)
	l.search.close()
	l.trouble = trouble{begun: true, served: true, since: l.env.waited, quiet: l.env.now}
}

func (l *leg) refused(i int, fault protocol.Fault) error {
	call := l.calls[i]
	if fault.Code == protocol.Invalid {
		return fmt.Errorf("%w: %s", ErrInvalid, FaultText(fault))
	}
	l.env.router.learn(call.Addr, fault.Routes...)
	if fault.Code == protocol.Behind { // it is still the best for old points in its order
		l.diverted = true
		l.env.router.lagged(l.env.now, call.Call)
	} else {
		l.env.router.update(call.route, func(e *entry) { e.shunned, e.shunnedUntil = call.Addr, l.env.now+shunTime })
	}
	call.err = nil
	first := !l.complaints.has(call.Addr)
	l.complaints.refused(call.Addr, fault)
	l.leaveTimeForOthers(call.Call, first && fault.Code == protocol.Behind)
	l.drop(i)
	return nil
}

func (l *leg) dismiss(i int, why string) {
	l.complaints.note(l.calls[i].Addr, why)
	l.drop(i)
}

func (l *leg) drop(i int) {
	l.env.end(l.calls[i].Call)
	l.calls = slices.Delete(l.calls, i, i+1)
}

func (l *leg) giveUp() {
	for _, call := range l.calls {
		l.complaints.silent(call.Addr)
	}
	l.gap = &Gap{Span: l.selection.Span}
	if l.route == nil && l.search != nil {
		l.gap.Reason = l.search.describe()
	} else {
		l.gap.Reason = describeRange(l.route, l.complaints)
	}
	l.search.giveUp()
	l.hangUp()
}

func describeRange(route *cluster.Route, c complaints) string {
	if route == nil {
		return c.describe(nil)
	}
	return fmt.Sprintf("range %s: %s", route.ID, c.describe(route))
}

func (l *leg) hangUp() {
	for len(l.calls) > 0 {
		l.drop(0)
	}
	l.search.close()
}

// reset gives up all that the leg holds. If none of it was read, the leg can start again.
func (l *leg) reset() {
	l.hangUp()
	for _, f := range l.frames {
		f.stream.Release(f.raw)
	}
	l.selection.Span.Start = l.start
	l.frames, l.gap, l.trouble = nil, nil, trouble{}
}
