package admission

import "context"

type turnKey struct{}

// WithTurn lets the client that is given ctx set the turn aside whenever it waits. Only the turn's own goroutine may use it so.
func WithTurn(ctx context.Context, t *Turn) context.Context {
	return context.WithValue(ctx, turnKey{}, t)
}

// TurnOf returns nil if ctx has no turn.
func TurnOf(ctx context.Context) *Turn {
	t, _ := ctx.Value(turnKey{}).(*Turn)
	return t
}
