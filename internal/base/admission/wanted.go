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
