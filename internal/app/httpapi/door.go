package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"time"

	"github.com/cespare/xxhash/v2"

	"meterline/internal/base/admission"
	"meterline/internal/base/flow"
	"meterline/internal/wire/auth"
	"meterline/internal/wire/transport"
)

// ErrBusy marks a request that was turned away for lack of room, and may be sent again.
var ErrBusy = admission.ErrBusy

var errBusy = fmt.Errorf("%w; try again, or try another node", ErrBusy)

// longestWait is a query's at the door. From there on it runs for as long as it makes progress.
const longestWait = 3 * time.Second

// A visit is what a request asks for at the door.
type visit struct {
	class flow.Class
	// part is its flow.Lane's.
	part uint64
	// deadline is zero for a query.
	deadline time.Time
	memory   int
	// request, if set, may get its sender shunned.
	request *http.Request
}

// admit gives the lease a place and memory, or else answers the request before anything is spent on it.
func (a *API) admit(ctx context.Context, w http.ResponseWriter, l *lease, v visit) bool {
	err := a.enter(ctx, l, v)
	if err != nil {
		unavailable(w, err)
	}
	return err == nil
}

func (a *API) enter(ctx context.Context, l *lease, v visit) (err error) {
	if v.deadline.IsZero() {
		v.deadline = time.Now().Add(longestWait)
	}
	door := a.doors[v.class]
	l.pass.StandAside() // a long request has had a place for its parsing
	l.class = v.class
	from := admission.Origin{Sender: auth.NameIn(ctx), Addr: transport.AddrOf(ctx), ByMeter: v.request != nil && transport.NamesMeters(v.request)}
	// Each request that waits costs its sender a connection, and this process a handshake. Those may be all of readers, so they cost a write nothing.
	hurried := v.class != flow.Write && transport.HandshakesPileUp(ctx)
	if l.pass, err = door.Enter(ctx, admission.Visit{Lane: flow.Lane{Sender: from.Sender, Part: v.part}, From: from, Hurried: hurried}, v.deadline); err == nil {
		if l.growSoon(v.memory) == nil {
			return nil
		}
		l.pass.StandAside()
		err = errors.New("its memory for requests is in use")
	}
	// A refusal that is held back costs a sender who does not wait another connection, so the port's brake comes first.
	if v.request == nil || !errors.Is(err, admission.ErrNoTurn) || !transport.Shun(v.request, v.class == flow.Write, a.hasEnough(from, v.class)) {
		door.PaceRefusal(ctx, v.deadline)
	}
	transport.AwaitRefusalsTurn(ctx)
	return fmt.Errorf("%w: %w; try again, or try another node", ErrBusy, err)
}

// allot comes before the door, so that a query that waits for its token's limit holds no place there.
func allot(ctx context.Context, l *lease) (auth.Allotment, error) {
	l.pass.StandAside()
	return auth.Allot(ctx, longestWait)
}

// Query passes work that reads the cluster through the same door as the API's own queries, as the token that ctx came with.
// The work has a core, which it must set aside while it waits for anything but the client: see admission.TurnOf.
func (a *API) Query(ctx context.Context, statement string, work func(context.Context) error) error {
	lease := a.queries.lease()
	defer lease.release()
	allotted, err := allot(ctx, lease)
	if err != nil {
		return err
	}
	defer allotted.Return()
	if err = a.enter(ctx, lease, visit{class: flow.Scan, memory: firstMemory}); err == nil {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer a.running.end(a.running.begin(ctx, subject{statement: statement}, allotted.Time, cancel))
		a.inTurn(ctx, lease, func(ctx context.Context, _ *admission.Turn) {
			err = work(admission.WithAccount(ctx, lease))
		})
		if err != nil && wasStopped(context.Cause(ctx)) {
			err = context.Cause(ctx)
		}
	}
	return err
}

// inTurn runs work that needs a core. It must wait for nothing but the client, unless it sets the turn aside.
func (a *API) inTurn(ctx context.Context, l *lease, work func(context.Context, *admission.Turn)) {
	l.turn = a.config.Gate.EnterWith(l.class, l.pass)
	defer func() { l.turn.Leave(); l.turn = nil }()
	work(admission.WithTurn(ctx, l.turn), l.turn)
}

// hasEnough returns a test of whether so many of an origin's requests wait that no place will stand empty.
// A read's first bytes do not tell its class, so it counts those at the other doors too.
func (a *API) hasEnough(from admission.Origin, refused flow.Class) func() bool {
	doors := a.doors[flow.Small : max(flow.Scan, refused)+1]
	if refused == flow.Write {
		doors = a.doors[flow.Write : flow.Write+1]
	}
	count := func() (waiting int) {
		for _, door := range doors {
			waiting += door.Waiting(from)
		}
		return waiting
	}
	// The door has just had no room for more than these, so more are tried only by degrees.
	taken, since := count(), time.Now()
	// A full line is two seconds of work. An eighth of it bridges the sender's pauses, and is soon gone after the flood.
	plenty := max(taken/8, flow.ShortLine*(1+runtime.GOMAXPROCS(0)))
	return func() bool {
		waiting := count()
		return waiting >= plenty || waiting >= taken+int(time.Since(since)/flow.QueueTarget)
	}
}

// collectorOf stands in for a write's ranges, which are not known before its body is parsed.
func collectorOf(r *http.Request) uint64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return xxhash.Sum64String(host)
}

// inLine keeps a crowd of requests parked where no door does. Each route has its own line, so a flood of one holds up no other.
func inLine(hasDoor bool, handler http.Handler) func(*statusRecorder, *http.Request) {
	line := admission.NewLine()
	return func(w *statusRecorder, r *http.Request) {
		if !hasDoor {
			line.Pass()
		}
		if handler.ServeHTTP(w, r); hasDoor && w.status >= http.StatusBadRequest && w.status != http.StatusServiceUnavailable {
			line.Pass()
		}
	}
}
