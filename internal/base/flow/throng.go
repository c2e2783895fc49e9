package flow

import "time"

const (
	// thronging clients can fill a node even with their narrowest windows.
	thronging = Few / 2
	// A machine with less than leastIdle of its cores to spare keeps writes waiting.
	leastIdle = 0.15
	// Each gauge that finds it so cuts the rate of scans to this share. Any other raises it by half of the idle share, or by leastRise.
	rateCut, leastRise = 0.85, 0.05
)

// Throng bounds the scans that reach a node from many clients. Their excess would wait in the network, where writes cannot
// pass it, and each refusal would cost two messages and be repeated. So every answer says when its client may send another.
// A C tells clients apart. The zero value is ready.
type Throng[C comparable] struct {
	// clients have called since countedAt. There were many until about a second before manyUntil.
	clients              map[C]struct{}
	countedAt, manyUntil time.Duration
	// These are of the scans since gaugedAt.
	scans            int
	waited, gaugedAt time.Duration
	// rate is the scans allowed in a second, or zero for any number.
	rate float64
	pace Pace
}

// Meet notes a client's read, and reports whether clients are many.
func (t *Throng[C]) Meet(now time.Duration, client C) bool {
	if now > t.countedAt+Memory {
		t.clients, t.countedAt = nil, now
	}
	if t.clients == nil {
		t.clients = map[C]struct{}{}
	}
	if len(t.clients) < thronging {
		t.clients[client] = struct{}{}
	} else {
		t.manyUntil = now + 2*Memory
	}
	return now < t.manyUntil
}

// Book notes a scan, and returns how long its client should wait before the next.
func (t *Throng[C]) Book(now time.Duration) (pause time.Duration) {
	if t.scans++; t.rate == 0 {
		return 0
	}
	return t.pace.book(now, time.Duration(float64(time.Second)/t.rate))
}

// Checked notes how long a scan's read check took. That shows the queues in the machine's network, which it has passed twice.
func (t *Throng[C]) Checked(took time.Duration) { t.waited += took }

// Gauge is called a few times a second, with the share of the cores that is idle, and whether reads wait for one.
// It reports whether scans are being spaced out.
func (t *Throng[C]) Gauge(now time.Duration, cores int, idle float64, congested bool) bool {
	came := float64(t.scans) / max(now-t.gaugedAt, 1).Seconds()
	least := float64(leastCalls * cores)
	switch {
	case now >= t.manyUntil:
		t.rate = 0
	case idle < leastIdle && (congested || t.waited > time.Duration(t.scans)*QueueTarget):
		if t.rate == 0 || came < t.rate {
			t.rate = came
		}
		t.rate = max(t.rate*rateCut, came/3, least) // until clients have heard, a deeper cut changes nothing
	case t.rate > 4*max(came, least):
		t.rate = 0
	default:
		t.rate *= 1 + max(idle/2, leastRise)
	}
	t.scans, t.waited, t.gaugedAt = 0, 0, now
	return t.rate > 0
}
