// Package query is the query engine: it runs a plan. It turns the plan into reads, makes the searches that some
// need first, and merges what the keepers send. Time and the network come from a Host, so the simulator runs it unchanged.
package query

import (
	"context"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/points/declared"
	"meterline/internal/points/plan"
)

// Host is what queries take from outside.
type Host interface {
	Router() *caller.Caller
	// Drive returns the driver of one read.
	Drive(context.Context) Driver
	// Beside runs an operation by itself, until it is done or the context has ended.
	Beside(context.Context, func(route.Network) route.Operation)
	// Now is the router's clock, and TimeOfDay is this machine's, in nanoseconds since 1970.
	Now() time.Duration
	TimeOfDay() int64
	// Present is the time of day that most nodes agree on. latest is what it may be, if too few have answered to outvote two slow clocks.
	Present(context.Context) (now, latest int64, err error)
	// Dissent is how many nanoseconds later it is by two nodes that were outvoted.
	Dissent() int64
	// HeldBytes is how much of an answer may be held back, so that it can still be read again. Only tests give other than DefaultHeldBytes.
	HeldBytes() int
	// Charge takes memory from the budget of whoever asks, if there is one, until the answer has been given.
	Charge(ctx context.Context, bytes int) error
	// OnBehalfOf returns the name of the token that a gateway is asking for, and otherwise nothing.
	OnBehalfOf(context.Context) string
	// Declarations returns all that were acknowledged before the call, or else some as Unsure, and what it took to read them.
	Declarations(context.Context) (declared.Facts, Explanation)
	// AwaitDeclarations is a last and patient try for those that were acknowledged before a time of Now.
	AwaitDeclarations(ctx context.Context, since time.Duration) (declared.Facts, Explanation)
}

// Driver carries the calls of one read, and does its waiting.
type Driver interface {
	route.Network
	// Advance waits until the operation has something to do, and steps it. Once Stopped, it closes it instead.
	Advance(route.Operation)
	// Stopped returns why nobody wants the answer any more, if so.
	Stopped() error
	// Yield lets other work have the core. Vast reports whether the query has already had much of it.
	Yield()
	Vast() bool
	// End follows the end of the operation, once.
	End()
}

// Run starts a plan, which must not change until the answer has ended. The answer takes in every point that
// was acknowledged before the call. Errors come from Answer.Err. Close the answer, or read it to the end.
func Run(ctx context.Context, host Host, p *plan.Plan) *Answer {
	request, err := compile(p)
	if err != nil {
		return Failed(err)
	} else if p.HasAttributes() {
		return runAttributed(ctx, host, p, request)
	}
	return start(ctx, host, p, request)
}

// Failed returns an answer that has only an error.
func Failed(err error) *Answer { return &Answer{source: source{err: err}, closed: true} }

func start(ctx context.Context, host Host, p *plan.Plan, request read.Request) *Answer {
	a := &Answer{plan: p, run: run{host: host, ctx: ctx}, began: host.Now()}
	if (p.Source == plan.Loads || p.Source == plan.Increases) && len(request.Meters) != 1 {
		if err := a.run.enter(&request); err != nil {
			a.run.leave()
			return Failed(err)
		}
	}
	a.begin(request, nil)
	return a
}

// begin gives the answer a new source, which reads the declarations if it needs them and is given none.
func (a *Answer) begin(request read.Request, facts *declared.Facts) {
	p := a.plan
	rest, err := p.Steps()
	if err != nil {
		a.run.leave()
		*a = *Failed(route.Invalid(err))
		return
	}
	request.Summand = a.summand
	addHints(&request, time.Unix(0, a.run.host.TimeOfDay()))
	a.source = source{run: &a.run, request: request, near: p.Select.Near, enough: enoughOf(p), charged: a.source.charged, listsCharged: a.source.listsCharged}
	a.source.namesShared = p.NamesShared
	if rest != nil {
		a.source.steps = &steps{plan: p, steps: rest, source: &a.source}
	}
	if err := a.source.prepare(p, facts); err != nil {
		a.source.lackAll(err)
		return
	}
	if feeders := districtOf(p); feeders != nil && request.Recent && a.run.host.Router().Follows() {
		a.source.beginFromCopies(feeders)
		return
	}
	a.source.undeclared = a.source.undeclared && a.run.whole == nil // it keeps to the declarations that it was given
	if search := a.source.search; a.label != nil {
		a.source.search = func(total *read.Request) error {
			if err := a.label(&a.run, total); err != nil {
				return err
			}
			return search(total)
		}
	}
	a.source.begin()
}

// redeclare is for an answer that has given nothing yet, and would be estimated throughout for want of the declarations.
// Their range may have come back with those of its points. It reports whether the answer has begun anew with them.
func (a *Answer) redeclare() bool {
	facts, spent := a.run.host.AwaitDeclarations(a.run.ctx, a.began)
	request, err := compile(a.plan)
	if facts.Unsure || err != nil {
		return false
	}
	a.source.stop(nil)
	a.run.shared = spent
	a.begin(request, &facts)
	return true
}

// Count returns how many readings a selection has. The keepers do the counting.
func Count(ctx context.Context, host Host, of plan.Select) (points int64, err error) {
	p := &plan.Plan{Select: of, Source: plan.Summaries, Bucket: plan.Bucket{Months: 12}}
	request, err := compile(p)
	if err != nil {
		return 0, err
	}
	request.EveryValue = true
	years := start(ctx, host, p, request)
	for years.Next() {
		for _, year := range years.Digested().Rows {
			points += int64(year.Count)
		}
	}
	return points, years.Err()
}
