package scan

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// QueryBytes is about the most that a query has asked for or holds unread. Its legs share that.
	QueryBytes = 4 << 20
	// LegBytes is the memory of a leg beside its frames.
	LegBytes = 4 << 10
	// A query that has made more than bulkAfter calls gives way to shorter ones.
	bulkAfter = 16
	// maxOpenScans bounds the silent calls of one leg.
	maxOpenScans = 8
	// A client that hears nobody waits on only while a keeper has no more of its calls than this. They would all be due at once.
	maxScansInSilence = 128
	// In one of witnessEvery rounds in which all keepers have failed, the witnesses are asked too.
	// If the keepers are gone, only they can say what an operator should do.
	witnessEvery = 8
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
	env *Group
	// selection.Span is the keys not yet accepted.
	selection keys.Selection
	digest    *digest.Spec
	flanks    *digest.Flanks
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
	// pinned says that its calls name pins.
	pinned bool
	// word, if set, takes what the range can say of the meter's other feeders.
	word *Word
	// start is where the leg began.
	start  keys.Key
	frames []Frame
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
	search     *route.Search
	complaints route.Complaints
}

type scanCall struct {
	*route.Call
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

// Cover reports whether some keys lie in one of them.
func (o Outages) Cover(r *route.Router, now time.Duration, span keys.Span) bool {
	at := r.Lookup(span.Start)
	return now < o[at.Span].until && at.Span.Covers(span)
}

func (l *leg) fetched() bool { return l.gap != nil || l.selection.Span.Empty() }

// step returns the keys that turned out to lie in later ranges, which the leg has given up.
func (l *leg) step() (rest keys.Span, err error) {
	if l.fetched() {
		return rest, nil
	}
	if l.env.legs++; !l.begun {
		l.begun, l.since = true, l.env.Waited
	}
	if err := errors.Join(l.receive(), l.search.Collect()); err != nil || l.fetched() {
		return rest, err
	}
	if l.held || len(l.frames) > 0 {
		l.held, l.quiet, l.since = len(l.frames) > 0, l.env.Now, l.env.Waited
		if l.held && len(l.calls) > 0 || 2*l.heldBytes() > l.replyBytes() {
			return rest, nil
		}
	}
	if l.skipUnwanted(); l.fetched() {
		l.hangUp()
		return rest, nil
	}
	span := &l.selection.Span
	if err := l.skipUnpinned(); err != nil || l.fetched() {
		return rest, err
	}
	at, unpinned := l.place()
	if at.Span.End.Less(span.End) {
		rest = keys.Span{Start: at.Span.End, End: span.End}
		span.End = at.Span.End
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
	if !route.SameVersion(at.Route, l.route) {
		l.tried, l.retryAt = nil, 0
		for _, call := range l.calls { // or the best keeper would be raced against itself
			l.tried = append(l.tried, call.Addr)
		}
	}
	l.route = at.Route
	grace := l.grace()
	switch known, ok := l.env.Outages[at.Span]; {
	case unpinned != "":
		l.gap = &Gap{Span: *span, Reason: unpinned}
	case ok && !l.served && route.SameVersion(known.route, at.Route) && l.env.Now < known.until:
		l.gap = &Gap{Span: *span, Reason: known.reason}
		l.hangUp()
	case l.env.Impatient(l.since+grace) || grace == 0 && l.mustGiveWay():
		if l.giveUp(); l.pinned && l.env.Pins.Forgo(l.gap.Reason) {
			l.gap = nil
			l.env.StepAgain()
		} else if l.env.Outages != nil {
			l.env.Outages[at.Span] = outage{route: at.Route, reason: l.gap.Reason, until: l.env.Now + outageMemory}
		}
	// A query that has returned points waits on, so that they were not read for nothing.
	case l.crowded >= cluster.Copies && len(l.calls) == 0 && l.env.Tally.Points == 0:
		l.giveUp()
	default:
		l.call(at)
	}
	// A silent keeper never ends its round, and must not hide that the others turn the credentials down.
	if l.gap != nil || l.retryAt > 0 && (len(l.calls) == 0 || l.env.Waited-l.since >= denialPatience) {
		heard := slices.Clone(l.complaints)
		for _, call := range l.calls {
			heard.Silent(call.Addr)
		}
		err = heard.Denial()
	}
	return rest, err
}

// place returns where the leg's next key is, or why it has no pin.
func (l *leg) place() (at route.Place, unpinned string) {
	span, pins := &l.selection.Span, l.env.Pins
	if !pins.Governs(span.Start) {
		l.pinned = false
		return l.env.Router.Lookup(span.Start), ""
	}
	next, unpinned := pins.Next(*span)
	if pins.Forgone() == "" {
		l.pinned = true
		return route.PlaceOf(next), unpinned
	}
	if l.pinned {
		l.pinned, l.since, l.rounds, l.retryAt, l.tried, l.complaints = false, l.env.Waited, 0, 0, nil, nil
	}
	at = l.env.Router.Lookup(span.Start)
	at.Span = at.Span.Intersect(next.Span)
	return at, unpinned
}

// grace returns the time to wait beyond the patience. There is some while a keeper is only slow: it has a call, has found no fault but that it is behind, and answers others.
// Its silence tells nothing while no node answers, since this client's link may be what is slow.
func (l *leg) grace() time.Duration {
	r := l.env.Router
	if r.Grace == 0 || l.env.Waited-l.since < r.Patience()/3 {
		return 0
	}
	for _, call := range l.calls {
		sentAt, _ := r.Progress(call.Call)
		if sentAt == 0 || l.env.Now < sentAt || l.complaints.RuleOut(call.Addr) {
			continue
		}
		aliveAt := r.AliveAt(call.Call)
		if l.env.Now >= aliveAt+r.Patience()/3 {
			r.Probe(l.env.Now, call.Call)
		}
		if aliveAt > sentAt && l.env.Now < aliveAt+r.Patience() || l.hearsNobody() && r.OpenScans(call.Call) <= maxScansInSilence {
			return r.Grace
		}
	}
	return 0
}

// hearsNobody reports whether the client has long had no word at all, nor this leg a failure. It sees that the witnesses are asked for one.
func (l *leg) hearsNobody() bool {
	r := l.env.Router
	if len(l.complaints) > 0 || l.env.Now < r.LastWord()+r.Patience()/3 {
		return false
	}
	r.ProbeSeats(l.env.Now, l.calls[0].route)
	return l.env.Now >= r.LastWord()+r.Patience()*2/3
}

// leaveTimeForOthers is for when a call has failed. If no other keeper was asked while it was awaited, they get a third of the patience.
// So they do if its keeper has just sent the leg to them, since that one would have served.
func (l *leg) leaveTimeForOthers(failed *route.Call, diverted bool) {
	if l.env.Now-failed.Started > flow.Silence && !slices.Contains(l.slow, failed.Addr) {
		l.slow = append(l.slow, failed.Addr)
	}
	if r := l.env.Router; r.Grace > 0 && diverted {
		l.since = max(l.since, l.env.Waited+l.env.Spent-r.Patience()*2/3)
	} else if r.Grace > 0 && l.rounds == 0 && len(l.calls) == 1 && len(l.complaints) == 1 {
		l.since = max(l.since, l.env.Waited-r.Patience()*2/3)
	}
}

// mustGiveWay cuts short the wait for a range that seems to be down, if that keeps memory from queries of sound ones.
func (l *leg) mustGiveWay() bool {
	return l.rounds > 0 && l.crowded == 0 && l.env.Waited-l.since > route.DefaultPatience/3 && l.env.InTheWay()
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
	return min(max(QueryBytes/max(l.env.legs, l.env.legsBefore), protocol.SmallReplyBytes), protocol.MaxReplyBytes)
}

func (l *leg) class() flow.Class {
	switch {
	case l.long || l.env.Background || l.env.Tally.Scans-l.env.Tally.Hedges-l.env.Tally.Retries > bulkAfter:
		return flow.Bulk
	case l.brief:
		return flow.Small
	}
	return flow.Scan
}

// call asks a keeper, or one more keeper, if that is due.
func (l *leg) call(at route.Place) {
	if at.Route == nil {
		l.locate()
		return
	}
	if l.retryAt > 0 && l.env.Due(l.retryAt) {
		l.tried, l.retryAt = nil, 0
	}
	var buffer [cluster.Voters + 1]string
	keepers := l.untried(at, buffer[:0])
	if len(keepers) == 0 {
		// The route may be stale, so look for a better one while waiting.
		if len(l.calls) == 0 || l.env.Due(l.owedSince()+l.env.Router.Silence()/2) && l.unheard() {
			l.locate()
		}
		if l.retryAt == 0 {
			l.retryAt = l.env.Now + l.env.Pause(l.rounds, flow.MaxPause)
			l.rounds++
			l.env.Due(l.retryAt)
		}
		return
	}
	if len(l.calls) == 0 && l.crowded > 0 && l.env.Tally.Points == 0 && !l.diverted {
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
		l.env.Tally.Hedges++
		if len(l.calls) == maxOpenScans {
			l.makeRoom()
		}
	} else if len(l.complaints) > 0 {
		l.env.Tally.Retries++
	}
	elsewhere := len(keepers) > 1 && l.rounds == 0 && !l.diverted
	addr := l.choose(at.Route, keepers)
	l.env.Tally.Scans++
	l.tried = append(l.tried, addr)
	request := &protocol.ScanRequest{
		Range: at.Route.ID, Generation: at.Route.Generation(), Selection: l.selection, Digest: l.digest.Within(l.selection.Span), Bytes: uint32(l.replyBytes()),
		Whereabouts: l.word.wanted(), View: l.env.View, Elsewhere: elsewhere, Unchecked: l.unchecked,
		ChangesSince: l.env.Inquiry.since(l.selection.Span.Start), AheadOf: l.env.AheadOf,
	}
	if l.env.PassesSurvey && l.selection.Span.Overlaps(keys.EmptyFeeder) {
		format.Put(&request.PassesSurvey, true)
	}
	if l.pinned {
		format.Put(&request.Pins, l.env.Pins.On(addr))
	}
	if l.flanks != nil {
		format.Put(&request.Flanks, *l.flanks)
	}
	call := l.env.Send(&route.Call{Addr: addr, Method: l.method(), Class: l.class(), ForRange: at.Route.ID, ForMany: l.env.ForCopy}, request)
	l.calls = append(l.calls, scanCall{Call: call, route: at.Route, asked: l.selection.Span})
	l.env.Due(l.env.Now + l.hedgeDelay())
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
	return max(l.quiet, newest.Started, newest.TurnAt.Get())
}

// choose picks a keeper. A directory scan follows the brief scan before it if
// it can, so that the two share their messages and their node's wave of read checks.
func (l *leg) choose(route *cluster.Route, keepers []string) string {
	if slices.Contains(keepers, l.env.Near) {
		return l.env.Near
	}
	if l.follows && l.env.briefAt == l.env.Now && slices.Contains(keepers, l.env.briefTo) {
		return l.env.briefTo
	}
	r := l.env.Router
	costs := costsOf(&l.selection, l.digest, r.TimeOfDay())
	l.suited = costs != nil && !l.follows && slices.ContainsFunc(route.Seats, func(s cluster.Seat) bool { return s.Order != cluster.AnyOrder })
	if l.suited {
		keepers = r.Suited(route, keepers, costs)
	}
	addr, _ := r.Pick(l.env.Now, keepers)
	if l.brief && !l.follows {
		l.env.briefTo, l.env.briefAt = addr, l.env.Now
	}
	return addr
}

func (l *leg) untried(at route.Place, keepers []string) []string {
	// A repeat only adds to the work of a keeper that is slow, so they come ever more seldom.
	reask := max(route.ReaskAfter, 2*l.env.Router.Silence(), min((l.env.Waited-l.since)/3, route.DefaultPatience))
	for _, seat := range at.Route.Seats {
		addr := seat.Node.Addr
		open := slices.ContainsFunc(l.calls, func(c scanCall) bool { return c.Awaited(addr, l.env.Now, reask) })
		if (seat.Keeper || l.rounds%witnessEvery == witnessEvery/2) && !open && !slices.Contains(l.tried, addr) {
			keepers = append(keepers, addr)
		}
	}
	isSlow := func(addr string) bool { return slices.Contains(l.slow, addr) }
	if slices.ContainsFunc(keepers, func(addr string) bool { return !isSlow(addr) }) {
		keepers = slices.DeleteFunc(keepers, isSlow)
	}
	if len(keepers) > 1 && at.Shuns(l.env.Now) {
		return slices.DeleteFunc(keepers, func(addr string) bool { return addr == at.Shunned })
	}
	return keepers
}

// isDearToRace reports whether a race would spread an overload. It would cost a keeper that is not suited several times the disk,
// and any keeper many times the CPU if the scan is for a copy.
func (l *leg) isDearToRace() bool { return l.suited || l.env.ForCopy }

// hedgeDelay is when to look at a silent call. One that is dear to race is then probed, with time for the answer before a race.
func (l *leg) hedgeDelay() time.Duration {
	if l.isDearToRace() {
		return l.env.Router.Stillness(l.env.Now, l.calls[len(l.calls)-1].Call) / 2
	}
	return min(l.env.Router.HedgeDelay()<<min(len(l.calls)-1, 8), l.env.Router.Silence())
}

// hedgeDue races no call that is only in line, which would multiply the lines, unless its node has fallen silent.
func (l *leg) hedgeDue() bool {
	r, since := l.env.Router, l.owedSince()
	if !l.env.Due(since + l.hedgeDelay()) {
		return false
	}
	call := l.calls[len(l.calls)-1].Call
	sentAt, heardAt := r.Progress(call)
	if l.isDearToRace() {
		quietFrom := max(since, r.AliveAt(call))
		if l.env.Due(quietFrom + l.hedgeDelay()) {
			r.Probe(l.env.Now, call)
		}
		return l.env.Due(quietFrom+r.Silence()) || l.env.Due(quietFrom+2*l.hedgeDelay()) && r.Afford()
	}
	return l.env.Due(max(since, heardAt)+r.Silence()) || sentAt > 0 && (l.env.Due(max(since, sentAt)+r.Silence()) || r.Afford())
}

// relief returns the keepers to turn to when one busy node would otherwise use up the query's patience.
// Only those with no line count, so an overload of all is not multiplied.
func (l *leg) relief(keepers []string) []string {
	r := l.env.Router
	if !l.env.Due(l.owedSince() + min(r.Patience(), route.DefaultPatience)/3) {
		return nil
	}
	return l.spare(r.WithRoom(keepers, l.class()))
}

// spare cuts keepers down to those that may take a busy one's work. If that is dear, they must be keeping up with their own.
func (l *leg) spare(keepers []string) []string {
	if !l.isDearToRace() {
		return keepers
	}
	return l.env.Router.KeepingUp(l.env.Now, keepers, l.class())
}

// unheard reports whether the newest call's node has said nothing since it was made.
func (l *leg) unheard() bool {
	_, heardAt := l.env.Router.Progress(l.calls[len(l.calls)-1].Call)
	return heardAt <= l.owedSince()
}

func (l *leg) locate() {
	if l.pinned {
		return // no other node has them
	}
	if l.search == nil {
		if l.search = route.NewSearch(&l.env.Env, l.selection.Span.Start); l.route == nil {
			l.search.Until = l.selection.Span.End
		}
	}
	l.search.Ask()
}

// receive takes in what the calls have delivered. It fails only if no other keeper could do better.
func (l *leg) receive() error {
	for i := 0; i < len(l.calls); {
		call := &l.calls[i]
		raw, ok := call.Take()
		if !ok {
			if call.Err == nil {
				i++
			} else {
				if l.complaints.Failed(call.Call); call.Failure == route.Busy {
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
			if err = l.accept(i, &head, Frame{stream: call.Stream, raw: raw, body: body, At: head.At, Moved: head.Moved, In: call.route.ID}); err == nil {
				i = 0
				continue
			}
		}
		call.Stream.Release(raw)
		if err != nil {
			call.Failure, call.Err = route.Broken, err
			l.dismiss(i, "bad reply: "+err.Error())
		} else if err := l.refused(i, head.Fault); err != nil {
			return err
		}
	}
	return nil
}

// accept keeps a frame of calls[i] if it is sound, and makes that call the only one.
func (l *leg) accept(i int, head *protocol.ScanFrame, f Frame) error {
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
		f.Selection = l.selection
		f.Selection.Span = covered.Intersect(span)
		if l.env.Inquiry != nil {
			if err := f.readReport(); err != nil {
				return err
			}
		} else if !l.env.Draining {
			if err := f.check(l.digest); err != nil {
				return err
			}
		}
		f.expiry, _ = head.Expiry.Get()
		disputed, _ := head.Disputed.Get()
		if l.env.DisputedKeys = l.env.DisputedKeys.Hull(disputed); l.env.Lists {
			disputed = keys.Span{}
		}
		f.noteLoss(head, disputed, call.route)
		l.env.FoundAhead = l.env.FoundAhead || head.Ahead
		if l.word.hear(head); ruled.Overlaps(f.Selection.Span) {
			if l.env.IDRule.hear(head.IDs); l.env.View == protocol.AsStored {
				l.env.Said.Add(Standing{head.IDs, head.Oldest, head.Debts, true})
			}
		}
		l.frames = append(l.frames, f)
		l.selection.Span.Start = f.Selection.Span.End
		if head.Last && head.Route == nil { // any keys that are left did not fit
			l.brief, l.long = false, !l.brief
		}
		l.env.Tally.Bytes += int64(len(f.raw))
		l.win(i)
		i = 0
		first := span.Start == l.start
		if l.bytes += len(f.raw); first {
			l.bytes = len(f.raw)
		}
		l.slight = (first || l.digest != nil) && l.bytes <= protocol.SmallReplyBytes && !l.env.Router.HeldBack(l.calls[0].Call)
	}
	if head.Route != nil {
		l.env.Router.Learn(l.calls[i].Addr, *head.Route)
	}
	if head.Last || l.fetched() {
		l.calls[i].Err = nil
		l.drop(i)
	}
	return nil
}

func (l *leg) win(winner int) {
	for i, call := range l.calls {
		if i < winner {
			l.env.Router.Overtaken(l.env.Now, call.Call)
		}
		if i != winner {
			l.env.End(call.Call)
		}
	}
	call := l.calls[winner]
	if !call.used {
		call.used = true
		l.env.Router.Served(l.env.Now, call.Call)
		l.env.Succeeded(call.Call)
		if trace := &l.env.Tally; len(trace.Visits) < route.MaxVisits {
			seat, _ := route.SeatAt(call.route, call.Addr)
			trace.Visits = append(trace.Visits, route.Visit{Range: call.route.ID, Node: seat.Node.Name, Asked: call.asked, For: digest.KindOf(l.digest), Wait: call.AnsweredAt - call.Started})
		}
	}
	l.calls = append(l.calls[:0], call)
	l.search.Close()
	l.trouble = trouble{begun: true, served: true, since: l.env.Waited, quiet: l.env.Now}
}

func (l *leg) refused(i int, fault protocol.Fault) error {
	call := l.calls[i]
	if fault.Code == protocol.Invalid {
		return fmt.Errorf("%w: %s", route.ErrInvalid, route.FaultText(fault))
	}
	l.env.Router.Learn(call.Addr, fault.Routes...)
	if fault.Code == protocol.Behind { // it is still the best for old points in its order
		l.diverted = true
		l.env.Router.Lagged(l.env.Now, call.Call)
	} else {
		l.env.Router.ShunKeeper(l.env.Now, call.route, call.Addr)
	}
	call.Err = nil
	first := !l.complaints.Has(call.Addr)
	l.complaints.Refused(call.Addr, fault)
	l.leaveTimeForOthers(call.Call, first && fault.Code == protocol.Behind)
	l.drop(i)
	return nil
}

func (l *leg) dismiss(i int, why string) {
	l.complaints.Note(l.calls[i].Addr, why)
	l.drop(i)
}

func (l *leg) drop(i int) {
	l.env.End(l.calls[i].Call)
	l.calls = slices.Delete(l.calls, i, i+1)
}

func (l *leg) giveUp() {
	for _, call := range l.calls {
		l.complaints.Silent(call.Addr)
	}
	l.gap = &Gap{Span: l.selection.Span}
	if l.route == nil && l.search != nil {
		l.gap.Reason = l.search.Describe()
	} else {
		l.gap.Reason = route.DescribeRange(l.route, l.complaints)
	}
	l.search.GiveUp()
	l.hangUp()
}

func (l *leg) hangUp() {
	for len(l.calls) > 0 {
		l.drop(0)
	}
	l.search.Close()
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

func (l *leg) method() protocol.Method {
	if l.env.LooksUp {
		return protocol.MethodLookUp
	}
	return protocol.MethodScan
}

// skipUnwanted moves the leg of a digest that picks meters or probes on to the next that it is for, so that ranges with none need not even be up.
func (l *leg) skipUnwanted() {
	if l.digest == nil || !l.digest.Picks() && l.digest.Kind != digest.Probed || len(l.calls) > 0 {
		return
	}
	span := &l.selection.Span
	first := span.End
	if within := l.digest.Within(*span); len(within.Probes) > 0 {
		first = within.Probes[0].Start
	} else if len(within.Meters) > 0 {
		first = keys.First(within.Meters[0])
	}
	if span.Start.Less(first) {
		span.Start = first
	}
}
