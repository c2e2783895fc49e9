package gather

import (
	"math"
	"sync"
	"time"

	"meterline/internal/wire/protocol"
)

const (
	// BeatsNeeded is the most that a carried write takes in a cluster that keeps up, if some of its meters are new.
	BeatsNeeded = 5
	// A throttle lets leastCarried writes through at once. It opens fully when it has had no work for throttleMemory.
	leastCarried   = 2
	throttleMemory = 5 * time.Second
	// A backlog begins with so many at once, which doubles each time that they are saved.
	firstOfBacklog = 4
)

// throttle bounds a client's carried writes while the cluster is behind with them.
//
// Such a write needs every gatherer, often twice. If too many begin, each saves most of its points and then runs out of time, and their repeats keep that up.
// A flow.Window cannot see it: it goes by the delay of single calls, and these wait on purpose.
type throttle struct {
	mu  sync.Mutex
	out int
	// width counts until openAt.
	width              float64
	narrowedAt, openAt time.Duration
	// calm is a fading count of the writes that have ended promptly with the throttle open, as it stood at the last of them.
	calm   float64
	calmAt time.Duration
}

// enter reports whether a write may begin. It must then leave.
func (t *throttle) enter(now time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now < t.openAt && float64(t.out) >= t.width {
		t.openAt = now + throttleMemory
		return false
	}
	t.out++
	return true
}

// expectBacklog is for while writes are kept waiting, and so pile up with their senders.
func (t *throttle) expectBacklog(now time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.width, t.openAt = firstOfBacklog, now+throttleMemory
}

func (t *throttle) inUse() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.out > 0
}

// Passage is how a write that entered has fared.
type Passage struct {
	EnteredAt time.Duration
	// Refused means that a node has shown that it is short of room.
	Refused bool
	// TimedOut means that it has, for whatever reason.
	TimedOut bool
	// These count only the shares that have met load. Any other waits for a range, and must hold up no other write.
	Slow, Failed bool
}

func (t *throttle) leave(now time.Duration, p Passage) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now >= t.openAt {
		t.width = float64(t.out)
		if !p.Refused && now-p.EnteredAt <= BeatsNeeded*protocol.MaxWavePace {
			t.calm, t.calmAt = fade(t.calm, now-t.calmAt, throttleMemory)+1, now
		}
	}
	switch t.out--; {
	case p.TimedOut && !p.Failed && !p.Slow: // that is no sign of room
	case !p.Slow && !p.Failed && !p.Refused:
		t.width++
	case !p.Slow && !p.Failed:
		t.width += max(0.5/t.width, 0.02)
	case p.EnteredAt >= t.narrowedAt:
		share := 0.75
		if p.Failed {
			share = 0.25
		}
		t.width, t.narrowedAt, t.openAt = max(share*min(t.width, float64(t.out+1)), t.least(now)), now, now+throttleMemory
	}
}

// least leaves room for the rate that the cluster has lately borne with ease. If that is now slow, it is for reads, and those are to give way.
func (t *throttle) least(now time.Duration) float64 {
	rate := fade(t.calm, now-t.calmAt, 2*time.Minute) / throttleMemory.Seconds()
	return max(rate*(BeatsNeeded*protocol.MaxWavePace).Seconds(), leastCarried)
}

func fade(count float64, age, memory time.Duration) float64 {
	return count * math.Exp(-age.Seconds()/memory.Seconds())
}
