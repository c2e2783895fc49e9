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
	Env
	key keys.Key
	// onward says that the ranges after it are wanted too.
	onward bool
	search *Search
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
	return &Find{Env: Env{Router: r, Net: net}, key: key}
}

// Step advances the search.
func (f *Find) Step(now time.Duration) {
	if f.done {
		return
	}
	f.Begin(now)
	if f.search == nil {
		f.search = NewSearch(&f.Env, f.key)
	}
	if err := f.search.Collect(); err != nil {
		f.Close(err)
		return
	}
	at, owner := f.Router.Lookup(f.key), f.search.owner
	confirmed := at.Route != nil && owner != nil && owner.ID == at.Route.ID && owner.Generation() == at.Route.Generation()
	if !confirmed && !f.Impatient(0) {
		if f.onward && at.Route == nil {
			f.search.Until = at.Span.End
		}
		f.search.Ask()
		return
	}
	f.search.GiveUp()
	if at.Route == nil {
		f.Close(fmt.Errorf("%w: %s", ErrUnavailable, f.search.Describe()))
		return
	}
	f.found = Found{Route: *at.Route, Confirmed: confirmed}
	if confirmed {
		f.found.Route = *owner
	}
	f.found.Route.Span = at.Span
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
			cause = fmt.Errorf("%w: %s", cause, f.search.Describe())
		}
		f.done, f.err = true, cause
		f.search.Close()
	}
}
