package syntax

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/sql/sqlerr"
	"meterline/internal/wire/auth"
)

// lane is a child, and the line for it.
type lane struct {
	limits
	// free has the child, or nil if there is none, while nobody uses it.
	free chan *process
	// senders has a *sender for each token's name.
	senders sync.Map
}

type sender struct {
	// place lets one of a token's texts stand in line at a time, so that tokens take turns.
	place chan struct{}
	// overranAt is when one of them last cost the lane its child.
	overranAt atomic.Pointer[time.Time]
}

// Short, shallow texts have a lane of their own. So they wait for no costly one, and their child never
// grows a deep stack, which the library would copy at every later call.
var (
	quick   = newLane(limits{Chain: 80, CPU: time.Second, Bytes: 64 << 20, TreeBytes: 256 << 10})
	general = newLane(limits{Chain: MaxChain, CPU: 3 * time.Second, Bytes: 192 << 20, TreeBytes: 16 << 20})
)

const (
	quickBytes = 4 << 10
	// banTime is how long a token that has overrun the quick lane is kept from it.
	banTime = 10 * time.Minute
)

func newLane(of limits) *lane {
	l := &lane{limits: of, free: make(chan *process, 1)}
	l.free <- nil
	return l
}

// Load starts the parser for short texts. That takes over a second, so a process that sees no SQL never does it.
var Load = sync.OnceFunc(func() { parseApart(context.Background(), "") })

func parseApart(ctx context.Context, text string) reply {
	if at := quick.senderOf(ctx).overranAt.Load(); len(text) <= quickBytes && (at == nil || time.Since(*at) > banTime) {
		if parsed := quick.parse(ctx, text); parsed.Failure == nil || parsed.Failure.Code != sqlerr.TooComplex {
			return parsed
		}
	}
	return general.parse(ctx, text)
}

func (l *lane) senderOf(ctx context.Context) *sender {
	found, _ := l.senders.LoadOrStore(auth.NameIn(ctx), &sender{place: make(chan struct{}, 1)})
	return found.(*sender)
}

// parse leaves the line if ctx ends. A child that has begun goes on, since a new one would cost others more.
func (l *lane) parse(ctx context.Context, text string) reply {
	from := l.senderOf(ctx)
	select {
	case from.place <- struct{}{}:
		defer func() { <-from.place }()
	case <-ctx.Done():
		return reply{Failure: sqlerr.From(sqlerr.Canceled, context.Cause(ctx))}
	}
	child := <-l.free
	defer func() { l.free <- child }()
	var err error
	for range 2 { // something else may have killed the first child
		if child != nil && child.worn {
			_, child = child.end(nil), nil
		}
		if child == nil {
			if child, err = start(); err != nil {
				continue
			}
		}
		var parsed reply
		if parsed, err = child.ask(request{text, l.limits}); err == nil {
			return parsed
		}
		if child = nil; sqlerr.From(sqlerr.Busy, err).Code == sqlerr.TooComplex {
			from.overranAt.Store(new(time.Now()))
			return reply{Failure: l.passed()}
		}
	}
	return reply{Failure: sqlerr.New(sqlerr.Busy, "the process that parses SQL has failed: %v", err)}
}
