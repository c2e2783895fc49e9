package read

import (
	"fmt"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/follow"
	"meterline/internal/caller/route"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

var errBehind = fmt.Errorf("%w: busy: this client is behind with its copies of busy feeders, or their keepers are", route.ErrUnavailable)

// longestCopyWait ends with a refusal, or with gaps. Only a fault sends a query the plain way, which costs far more than the wait.
func longestCopyWait(r *route.Router) time.Duration { return r.Patience() + r.Grace }

// followed is a query's use of a copy.
type followed struct {
	waiter follow.Waiter
	// since is when it began to wait, and zero before that.
	since  time.Duration
	reader *follow.Reader
	// plain means that no copy will answer, and joined that it has had its last chance of one.
	plain, joined bool
	// blocked means that its caller has had to wait for the copy.
	blocked bool
	// scout means that it is for a meter that no copy had, while many were being fetched.
	scout bool
}

// newFollowed returns nil unless the request is for the recent points of one feeder or one meter.
func newFollowed(r *Reader, network route.Network, request *Request) *followed {
	if r.shelf == nil || !request.Recent || request.Digest != nil || request.Pins != nil || keys.Spans(request.Spans).Overlaps(keys.EmptyFeeder) ||
		len(request.Skipped)+len(request.Doubted) > 0 {
		return nil
	}
	f := &followed{waiter: follow.Waiter{From: request.From, Wake: network.Wake}}
	switch {
	case len(request.Meters) == 1 && len(request.Spans) == 0:
		f.waiter.Meter = request.Meters[0]
	case len(request.Meters) == 0 && len(request.Spans) == 1:
		var whole bool
		if f.waiter.Feeder, whole = keys.OneFeeder(request.Spans[0]); !whole {
			return nil
		}
	default:
		return nil
	}
	return f
}

// step reports whether the query is in the hands of a copy.
func (f *followed) step(q *Query) bool {
	if f != nil && f.scout && (q.Admitted && q.Due(q.AdmittedAt()+scoutsLead) || !q.Admitted && f.waiter.Released()) {
		f.scout = false
		if q.Leave(); !q.Admitted && f.rejoin(q) {
			return true
		}
	}
	if f == nil || f.plain || f.reader != nil {
		return f != nil && !f.plain
	}
	if f.since == 0 {
		f.since, f.plain = max(q.Now, 1), !q.reader.shelf.Join(q.Now, &f.waiter)
		f.joined, f.scout = !f.plain, f.plain && f.waiter.Meter != "" && !q.Admitted && q.OuterPass() == nil && q.reader.shelf.Stray(&f.waiter)
	}
	if f.waiter.Refused() {
		q.Close(errBehind)
		return true
	}
	c, decided := f.waiter.Outcome()
	if c != nil {
		if f.blocked {
			q.reader.shelf.Resumed(q.Now, &f.waiter)
		}
		selection := q.selection
		selection.Span = f.waiter.Span()
		f.reader = q.reader.shelf.Read(c, selection)
	}
	switch r := q.Router; {
	case f.reader != nil:
		q.Tally.Followed = true
	case decided || f.plain:
		if f.plain, q.Spent = true, min(q.Now-f.since, r.Patience()/3*2); f.joined {
			f.waiter.Leave()
		}
	case q.Due(f.since + longestCopyWait(r)):
		q.giveUpCopies(f.awaited())
	}
	return !f.plain
}

// awaited returns the keys that the copy was to answer for. Only the directory can tell whether a meter has others.
func (f *followed) awaited() []keys.Span {
	if meter := f.waiter.Meter; meter != "" {
		return []keys.Span{keys.Directory(meter), f.waiter.Span()}
	}
	return []keys.Span{keys.Feeders(f.waiter.Feeder, f.waiter.Feeder)}
}

// giveUpCopies ends a query whose time is up. Their range may be down, which a live keeper takes a while to say, so a partial answer lacks their keys.
func (q *Query) giveUpCopies(awaited []keys.Span) {
	if !q.partial {
		q.Close(errBehind)
		return
	}
	for _, span := range awaited {
		q.gaps = append(q.gaps, scan.Gap{Span: span, Reason: "no keeper confirmed this client's copy in time: the range is down or busy, or this client is behind"})
	}
	q.Close(nil)
}

// When an outage begins, most queries are for meters whose feeders are not yet known. The plain way costs each fourteen messages,
// which would fill the keepers before any copy was made. So only a few go at once, and find the feeders for those in line.
// A slow one gives up its place after scoutsLead. The others leave the line when their meters come or the fills end, so its pace does not say how long they will wait.
// But each takes CPU from the fills, so only linePerScout for each scout are sure of a place.
const scoutsPerCore, scoutsLead, linePerScout = 2, 50 * time.Millisecond, 256

// gate returns what lets a query go the plain way, and how long it may wait there.
func (f *followed) gate(r *Reader) (*flow.Window, time.Duration) {
	if f != nil && f.scout {
		return &r.scoutGate, r.router.Patience() + min(r.router.Grace, flow.Memory)
	}
	return &r.queryGate, r.router.Patience()
}

// rejoin gives a query that has stood in line a second chance, since a copy may have come meanwhile.
func (f *followed) rejoin(q *Query) bool {
	if f != nil && f.scout {
		q.Due(q.Now + scoutsLead)
	}
	if f == nil || f.joined || q.Now == f.since {
		return false
	}
	if f.joined = true; !q.reader.shelf.Rejoin(q.Now, &f.waiter) && !f.waiter.Refused() {
		return false
	}
	q.Leave()
	q.BypassGate()
	f.plain, f.since = false, q.Now
	return f.step(q)
}

func (f *followed) active() bool { return f != nil && f.since > 0 && !f.plain }

func (f *followed) next(q *Query) bool {
	if f.reader == nil {
		_, decided := f.waiter.Outcome()
		f.blocked = f.blocked || !decided
		return false
	}
	if q.Draining || !f.reader.Next((*follow.Run)(&q.columns)) {
		q.Close(f.reader.Err())
		return false
	}
	q.Tally.Points += int64(len(q.columns.Times))
	return true
}

// close must come before the query's columns are cleared.
func (f *followed) close(q *Query) {
	if f == nil {
		return
	}
	switch f.waiter.Leave(); {
	case f.reader != nil:
		f.reader.Close()
		q.reader.shelf.Served(q.Tally.Points)
	case f.waiter.Refused():
	case f.waiter.Meter != "":
		q.reader.shelf.Note(q.Now, q.columns.Feeder, f.waiter.From, q.Tally.Bytes)
	default:
		q.reader.shelf.Note(q.Now, "", f.waiter.From, q.Tally.Bytes)
	}
}
