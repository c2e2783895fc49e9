package admission

import (
	"context"

	"meterline/internal/base/flow"
)

type (
	turnKey struct{}
	passKey struct{}
)

// WithTurn lets the client that is given ctx set the turn aside whenever it waits. Only the turn's own goroutine may use it so.
func WithTurn(ctx context.Context, t *Turn) context.Context {
	if t != nil && t.pass != nil {
		ctx = context.WithValue(ctx, passKey{}, t.pass) // it also serves goroutines that have no turn
	}
	return context.WithValue(ctx, turnKey{}, t)
}

// TurnOf returns nil if ctx has no turn.
func TurnOf(ctx context.Context) *Turn {
	t, _ := ctx.Value(turnKey{}).(*Turn)
	return t
}

// PassOf returns nil unless ctx is that of a request which has been let in.
func PassOf(ctx context.Context) flow.Pass {
	pass, _ := ctx.Value(passKey{}).(flow.Pass)
	return pass
}
