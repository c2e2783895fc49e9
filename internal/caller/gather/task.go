package gather

import (
	"time"

	"meterline/internal/caller/route"
)

// Task is an Operation that a Gatherer has begun.
type Task interface {
	route.Operation
	// Over gives it its network. It is for before the first Step.
	Over(route.Network)
	// Life bounds the time that it and its calls may take.
	Life() time.Duration
}

// Departure is when a task is to send what others are adding to it. A lock of theirs guards it.
type Departure struct {
	LeaveAt time.Duration
	// Closed means that it takes no more.
	Closed bool
	wakeUp func()
}

// LeaveBy brings it forward, if it is later.
func (d *Departure) LeaveBy(at time.Duration) {
	if at >= d.LeaveAt {
		return
	}
	if d.LeaveAt = at; d.wakeUp != nil {
		d.wakeUp()
	}
}

// Leaves is for the task's Step. It reports whether the time has come, and if so closes.
func (d *Departure) Leaves(e *route.Env) bool {
	if d.wakeUp = e.Net.Wake; !e.Due(d.LeaveAt) {
		return false
	}
	d.Closed, d.wakeUp = true, nil
	return true
}

// Traffic counts what has come in this beat and the last.
type Traffic struct {
	beat       time.Duration
	this, last int
}

// Add returns the greater of the two counts.
func (t *Traffic) Add(now, pace time.Duration, count int) (most int) {
	switch beat := now / pace; beat - t.beat {
	case 0:
	case 1:
		*t = Traffic{beat: beat, last: t.this}
	default:
		*t = Traffic{beat: beat}
	}
	t.this += count
	return max(t.this, t.last)
}
