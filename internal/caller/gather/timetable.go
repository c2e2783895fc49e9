package gather

import (
	"maps"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

const (
	// PaidPiece points for each range cost as much as a flight's entries, so one that has them need not wait for the beat.
	PaidPiece = 1024
	// FullWavePiece points for each range leave even though they then share no sync.
	FullWavePiece = 8192
	// RangeBeat of the beat for each of its ranges lets a carried gatherer call them on a tenth of a core.
	RangeBeat = 2500 * time.Microsecond
	// SenderMemory is how long a sender that came before is waited for.
	SenderMemory = 2 * time.Second
	// WarmUp is how long the first calls of a large cluster may take.
	WarmUp = 5 * time.Second
)

// timetable says when a relay's flights leave.
type timetable struct {
	Tempo
	// carried means that the latest offer came by a courier. Only then does credit count.
	carried bool
	credit  Credit
	// out counts the flights that have left, and are not yet half answered. took is how long that has lately taken. The last left at leftAt.
	out          int
	took, leftAt time.Duration
	// ranges is how many the last flight met.
	ranges int
	// senders says when each last called, if that was lately before prunedAt. boarded counts the offers since the last flight.
	senders  map[uint64]time.Duration
	prunedAt time.Duration
	boarded  int
	// entryTraffic counts the entries that it is offered, or else those that it needs.
	entryTraffic Traffic
	// Until warmAt the gatherer may still be dialling the span's leaders, which its senders would all have to do too.
	warmAt time.Duration
}

func newTimetable(now time.Duration, item *protocol.ParcelItem) timetable {
	t := timetable{Tempo: TempoOf(&item.Request), senders: map[uint64]time.Duration{}}
	if t.isLarge() {
		t.warmAt = now + WarmUp
	}
	if item.Carried { // until one is answered, each flight would search for the same ranges
		t.credit = LastCredit(now, t.Beat)
	}
	return t
}

func (t *timetable) isLarge() bool { return t.Pace == protocol.MaxWavePace }

func (t *timetable) hear(now time.Duration, item *protocol.ParcelItem) {
	if t.Tempo, t.carried = TempoOf(&item.Request), item.Carried; !t.carried {
		t.senders[item.Request.Sender] = now
	}
	if now >= t.prunedAt+flow.Late {
		t.prunedAt = now
		maps.DeleteFunc(t.senders, func(_ uint64, calledAt time.Duration) bool { return now > calledAt+SenderMemory })
	}
}

// period is the time between flights. Without couriers they thin out when the ranges are slow to answer, as they are when cores are full.
func (t *timetable) period() time.Duration {
	period := t.Beat
	for 2*period <= LongestBeat && (!t.carried && 2*period <= 3*t.took || t.carried && period < time.Duration(t.ranges)*RangeBeat) {
		period *= 2
	}
	return period
}

// jamAfter is how long a range may leave a piece unanswered, and still get more.
func (t *timetable) jamAfter() time.Duration { return max(2*t.period()-flow.Late/10, 2*flow.Late) }

// skipsBeat reports whether a carried flight is to wait, since the last is mostly unanswered. That is so of a gatherer that is short of time,
// or has yet to find and dial its ranges, as one that succeeds another has. A flight costs it as much however few its points.
func (t *timetable) skipsBeat(now time.Duration) bool {
	return t.carried && t.out > 0 && now < t.leftAt+2*t.period()
}

// noteDeparture is for a flight that leaves now.
func (t *timetable) noteDeparture(now time.Duration) {
	t.credit.Spend(now, t.period())
	t.out, t.boarded, t.leftAt = t.out+1, 0, now
}

// noteHalfAnswered follows a rise by halves and a fall at once, so that one failover slows few flights.
func (t *timetable) noteHalfAnswered(took time.Duration) {
	t.out, t.took = t.out-1, min(took, (t.took+took)/2)
}

// departure returns when ready points are to leave. How soon its ranges answer is a relay's only word of other machines' cores.
func (r *relay) departure(now time.Duration, prompt bool) time.Duration {
	period := r.period()
	hasRoom := !r.carried && r.out == 0 && r.gatherer.HasIdleCores() && 2*r.took <= r.Beat
	if prompt && (hasRoom || r.carried && r.credit.Allows(now, period)) {
		return now
	}
	return now + r.gatherer.sender.Until(period, 0)
}

// earlyDeparture reports whether, with a new load, a wait for the beat would gain little.
func (r *relay) earlyDeparture(now time.Duration, l *load) (at time.Duration, early bool) {
	sender, ranges := r.gatherer.sender, max(r.ranges, 4)
	r.boarded++
	switch {
	case r.readyPoints >= FullWavePiece*ranges:
		return now, true
	case r.entries: // so few would meet no others in their ranges
		return now, r.entryTraffic.Add(now, r.Beat, l.ready) < ManyPieces
	// Each sender waits for its answer before it writes again. Writes that never overlap look the same, so now and then they are let overlap.
	case !r.carried && r.boarded >= len(r.senders) && sender.Until(SenderMemory, 0) > 2*r.Beat:
		return now, true
	}
	return now + sender.Until(protocol.MinWavePace, 0), r.readyPoints >= PaidPiece*ranges
}
