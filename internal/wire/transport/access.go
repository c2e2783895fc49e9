package transport

import "context"

// Revocable is an Access that can be withdrawn. Its connection is closed when the context ends.
type Revocable interface {
	Validity() context.Context
}

// Access returns what Security.Admit gave the call's connection.
func (r *Reply) Access() Access { return r.session.access }
