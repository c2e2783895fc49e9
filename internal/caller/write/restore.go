package write

import (
	"meterline/internal/caller/route"
	"meterline/internal/cluster/restoring"
	"meterline/internal/wire/protocol"
)

// RestoreError is a range's refusal on account of a restore. It matches ErrUnavailable.
type RestoreError struct {
	// Fenced means that the restore itself, or an overtaken change of a setting, was refused, and not another's write or delete.
	Fenced bool
	text   string
}

func refusalByRestore(fault protocol.Fault) error {
	return &RestoreError{Fenced: fault.Code == protocol.Fenced, text: route.FaultText(fault)}
}

func (e *RestoreError) Error() string { return e.text }
func (e *RestoreError) Unwrap() error { return route.ErrUnavailable }

// AsRestore makes the write one of a restore's run. With unique ids, a piece whose meters have been on other feeders then waits for a Check. It is for before the first Step.
func (w *Write) AsRestore(run uint64) { w.rounds.restore = run }

// Restores is what the ranges have said in answer to a restore's step.
type Restores struct {
	// Marks has those of every range, after the step.
	Marks restoring.Marks
	// Horizon, if any range has a retention, is the latest time before which one keeps nothing.
	Horizon *int64
}

func (r *Restores) add(result *protocol.WriteResult) {
	if r.Marks = append(r.Marks, result.Restores...); result.Horizon != nil && (r.Horizon == nil || *r.Horizon < *result.Horizon) {
		r.Horizon = result.Horizon
	}
}

// Restores returns the answers so far.
func (e *Erase) Restores() Restores { return e.found }
