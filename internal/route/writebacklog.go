package route

import "time"

// A wide write is saved only if every node gets to it in time. Past capacity, writes
// that all queue would all run out of time, each nearly saved. So a write begins only
// when the calls ahead of it should be done in a third of the time that it has left.
// That favours the newest, and those that never begin are refused and cost nothing.
const (
	// minWriteBacklog is how many calls may be out before their rate is known.
	minWriteBacklog = 512
	backlogShare    = 3
	backlogPeriod   = time.Second
)

// writeBacklog counts the calls of wide writes.
type writeBacklog struct {
	out int
	// ended and endedBefore count those that ended in this period and the one before.
	ended, endedBefore int
	period             time.Duration
}

func (b *writeBacklog) age(now time.Duration) {
	if period := now / backlogPeriod; period > b.period {
		if b.endedBefore = 0; period == b.period+1 {
			b.endedBefore = b.ended
		}
		b.ended, b.period = 0, period
	}
}

func (r *Router) writeCallStarted(call *Call) {
	if call.Wide() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.writeBacklog.out++
	}
}

func (r *Router) writeCallEnded(now time.Duration, call *Call) {
	if call.Wide() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.writeBacklog.age(now)
		if r.writeBacklog.out--; call.ended() || call.answered {
			r.writeBacklog.ended++
		}
	}
}

// hasRoomForWrite reports whether a write that must end in the time left should begin.
func (r *Router) hasRoomForWrite(now, left time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	b := &r.writeBacklog
	b.age(now)
	rate := float64(b.ended+b.endedBefore) / (backlogPeriod + now%backlogPeriod).Seconds()
	return b.out < minWriteBacklog || float64(b.out) < rate*left.Seconds()/backlogShare
}
