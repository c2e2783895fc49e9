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

// departure is when a task is to send what others are adding to it. A lock of theirs guards it.
type departure struct {
	leaveAt time.Duration
	// closed means that it takes no more.
	closed bool
	wakeUp func()
}

func (d *departure) leaveBy(at time.Duration) {
	if at >= d.leaveAt {
		return
	}
	if d.leaveAt = at; d.wakeUp != nil {
		d.wakeUp()
	}
}

// leaves is for the task's Step. It reports whether the time has come, and if so closes.
func (d *departure) leaves(e *route.Env) bool {
	if d.wakeUp = e.Net.Wake; !e.Due(d.leaveAt) {
		return false
	}
	d.closed, d.wakeUp = true, nil
	return true
}

// traffic counts what has come in this beat and the last.
type traffic struct {
	beat       time.Duration
	this, last int
}

func (t *traffic) add(now, pace time.Duration, count int) (most int) {
	switch beat := now / pace; beat - t.beat {
	case 0:
	case 1:
		*t = traffic{beat: beat, last: t.this}
	default:
		*t = traffic{beat: beat}
	}
	t.this += count
	return max(t.this, t.last)
}
