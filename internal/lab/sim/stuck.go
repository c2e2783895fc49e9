package sim

import (
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
)

// stepOperation fails the run if a query or a write waits for nothing. Its caller could take the error that follows for an outage.
func (w *world) stepOperation(op route.Operation) {
	op.Step(w.now)
	stuck := false
	switch op := op.(type) {
	case *read.Query:
		stuck = op.Stuck()
	case *write.Write:
		stuck = op.Stuck()
	case *write.Erase:
		stuck = op.Stuck()
	}
	if stuck {
		w.complain(route.ErrStuck)
	}
}
