package balance

import (
	"time"

	"meterline/internal/cluster"
)

// A machine that reboots leaves its reads and leads to a few partners, and they
// then feed it what it missed. That looks like imbalance, but ends by itself. So
// seats are held where they are for a while, unless a move is needed for a reason
// that an absence cannot have made up. A high level of load is no such reason.

const (
	// A partner that has been silent for blip to shortAbsence may be rebooting.
	// Seats are held until shakenFor after that.
	blip, shortAbsence = 1500 * time.Millisecond, 45 * time.Second
	shakenFor          = 30 * time.Second
	// No one absence explains a hold of longHold, and a flapping link must not end all balancing.
	longHold = 2 * (shortAbsence + shakenFor)

	// A source is in a grave state above graveLevel. Since the mean may be off while
	// the tree mends, one that is heavy must also have graveRatio times what the target has.
	graveLevel, graveRatio = 2, 3
)

// rule says what let a seat move for balance.
type rule string

const (
	onHold rule = ""
	// byGain is the usual rule. The others override a hold.
	byGain          rule = "gain"
	sourceSaturated rule = "source-saturated"
	sourceHeavy     rule = "source-heavy"
	targetEmpty     rule = "target-empty"
	heldTooLong     rule = "held-too-long"
)

// hold is what a leader remembers of recent absences.
type hold struct {
	// Seats have been held without a break since shakenFrom.
	shakenFrom, shakenUntil time.Duration
	// Leads from before leadsHeldFrom are not passed on until leadsHeldUntil.
	leadsHeldFrom, leadsHeldUntil time.Duration
}

func (h *hold) extend(now, by time.Duration) {
	if now >= h.shakenUntil {
		h.shakenFrom = now
	}
	h.shakenUntil = max(h.shakenUntil, now+by)
}

func (b *Balancer) noteSilences() {
	for _, absent := range b.around.Absent {
		silence := absent.Silence
		if silence == 0 || silence >= shortAbsence {
			continue
		}
		if b.now >= b.leadsHeldUntil {
			b.leadsHeldFrom = b.now - silence - maxGap
		}
		if b.leadsHeldUntil = b.now + shakenFor; silence > blip {
			b.extend(b.now, shakenFor)
		} else {
			// Its leads have already fallen to others, so the loads are distorted before it counts as absent.
			b.extend(b.now, blip)
		}
	}
}

// NoteRestart tells the balancer that its own machine has just been stopped.
// Its partners hold back their copies after that, and it must too.
func (b *Balancer) NoteRestart(now time.Duration) {
	b.extend(now, shakenFor)
	b.share.doubt(now)
}

// NotePause does the same for a pause, if it was long enough for them to notice.
func (b *Balancer) NotePause(now, lasted time.Duration) {
	if lasted > blip {
		b.NoteRestart(now)
	}
}

// permit returns the rule by which a seat may now move between two machines.
func (b *Balancer) permit(from, to *cluster.Machine) rule {
	heavy := func(k measure) bool { return b.level(from, k) > max(graveLevel, graveRatio*b.level(to, k)) }
	switch {
	case b.now >= b.shakenUntil:
		return byGain
	case heavy(bytesHeld) || heavy(seatsHeld):
		return sourceHeavy
	case b.load(from) > busyLoad && b.level(from, coresBusy) > graveLevel:
		return sourceSaturated
	case to.Keeps == 0:
		return targetEmpty
	case b.now-b.shakenFrom > longHold:
		return heldTooLong
	}
	return onHold
}
