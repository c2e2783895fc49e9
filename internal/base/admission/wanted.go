package admission

import "context"

type wantedKey struct{}

// WhileWanted marks work that is done for someone else. wanted returns an error once they no longer wait for it.
func WhileWanted(ctx context.Context, wanted func() error) context.Context {
	return context.WithValue(ctx, wantedKey{}, wanted)
}

// WantedOf returns the check that WhileWanted was given, or nil.
func WantedOf(ctx context.Context) func() error {
	wanted, _ := ctx.Value(wantedKey{}).(func() error)
	return wanted
}

type partsKey struct{}

// InParts marks work whose time limit is for each part, so that size alone never fails it. next returns the context of another part.
func InParts(ctx context.Context, next func() context.Context) context.Context {
	return context.WithValue(ctx, partsKey{}, next)
}

// NextPart ends a part. It returns ctx itself unless that came from InParts.
func NextPart(ctx context.Context) context.Context {
	if next, ok := ctx.Value(partsKey{}).(func() context.Context); ok {
		return InParts(next(), next)
	}
	return ctx
}
