package route

import (
	"context"
	"errors"
	"fmt"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// Find looks up the range that holds a key, and has one of its seats confirm it.
type Find struct {
	env
	key keys.Key
	// onward says that the ranges after it are wanted too.
	onward bool
	search *search
	found  Found
	done   bool
	err    error
}

// Found is the outcome of a Find.
type Found struct {
	Route cluster.Route
	// Confirmed is false if no seat answered, and Route is only what other nodes remember.
	Confirmed bool
}

// Find starts a search for the range that holds key.
func (r *Router) Find(net Network, key keys.Key) *Find {
	return &Find{env: env{router: r, net: net}, key: key}
}

// Step advances the search.
func (f *Find) Step(now time.Duration) {
	if f.done {
		return
	}
	f.begin(now)
	if f.search == nil {
		f.search = newSearch(&f.env, f.key)
	}
	if err := f.search.collect(); err != nil {
		f.Close(err)
		return
	}
	at, owner := f.router.lookup(f.key), f.search.owner
	confirmed := at.route != nil && owner != nil && owner.ID == at.route.ID && owner.Generation() == at.route.Generation()
	if !confirmed && !f.impatient(0) {
		if f.onward && at.route == nil {
			f.search.until = at.span.End
		}
		f.search.ask()
		return
	}
	f.search.giveUp()
	if at.route == nil {
		f.Close(fmt.Errorf("%w: %s", ErrUnavailable, f.search.describe()))
		return
	}
	f.found = Found{Route: *at.route, Confirmed: confirmed}
	if confirmed {
		f.found.Route = *owner
	}
	f.found.Route.Span = at.span
	f.Close(nil)
}

// Done reports whether the search has ended.
func (f *Find) Done() bool { return f.done }

// Found returns the range, once the search has ended without an error.
func (f *Find) Found() Found { return f.found }

// Err says why the search failed.
func (f *Find) Err() error { return f.err }

// Close ends the search.
func (f *Find) Close(cause error) {
	if !f.done {
		if errors.Is(cause, context.DeadlineExceeded) && f.search != nil {
			cause = fmt.Errorf("%w: %s", cause, f.search.describe())
		}
		f.done, f.err = true, cause
		f.search.close()
	}
}
