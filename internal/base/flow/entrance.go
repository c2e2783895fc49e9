package flow

import "time"

// A request is let in once, whole, by the Window that Entrance returns: an HTTP request before its body is
// read, and a Go client's operation before its first call. What is let in is finished, and the excess costs nothing.

// Entrance returns the window for whole requests of a class.
func Entrance(c Class) Window {
	switch c {
	case Write:
		// Writes put up with more, so that where both are late it is the reads that give way. Deeper queues also share more syncs.
		return Window{Elastic: true, Least: minWidth / 2, First: Few / 4, Late: 3 * Late, Patient: true}
	case Bulk:
		// These are always late, and memory bounds them.
		return Window{Elastic: true, Least: Few / 2}
	default:
		return Window{Elastic: true}
	}
}

// Ended notes the end of a request, whatever its outcome. If it took nearly too long, and so
// did those after it, no more are let in than have lately ended in a third of the time allowed, however few that is.
func (w *Window) Ended(now, took, allowed time.Duration) {
	const span = 2 * Memory
	w.ended, w.endedAt = w.ended*float64(span)/float64(span+now-w.endedAt)+1, now
	tooLong := allowed / 3 * 2
	if w.Patient {
		tooLong = allowed / 8 * 7
	}
	if took > max(tooLong, Memory) && w.overtakenFrom < now-took/2 {
		w.width = min(w.width, max(w.ended*float64(allowed/3)/float64(span), minWidth/2))
		w.Sound(now, true)
	}
}

// Pass is the place of a request that was let in elsewhere, as its operations see it.
type Pass interface {
	// Age is the time since it was let in.
	Age() time.Duration
	// Delayed says that a round of calls was held up for so long in lines.
	Delayed(time.Duration)
	// Renew says that it is waiting for a node that is busy, and not for one that is dead.
	Renew()
	// StandAside gives up the place, since the wait is for something that others do not need.
	StandAside()
}
