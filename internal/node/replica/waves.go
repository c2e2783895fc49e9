package replica

import (
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster"
)

// A message or a sync costs far more than what it carries, so a busy machine
// starts the read checks of all its ranges together. An idle one starts each at
// once. Waves only ever delay a start.
const (
	// wavePatience is how long one wave holds up the next, and the least wait before a hedge.
	wavePatience = 2 * time.Millisecond
	// slowMemory is how long a node that kept a round waiting is asked last.
	slowMemory = 100 * time.Millisecond
)

// readWave is the read checks that are out. The next wave goes when it is answered.
type readWave struct {
	asking, next []*seat
	asked        []string
	nextAt       time.Duration
	// behind has the seats whose reads wait for the log, in order of chaseAt.
	behind []*seat

	// A round that is slower than 19 in 20 is hedged, while the budget lasts. With a fixed
	// wait, a slow network or a busy one would have every round asked of every seat.
	usual    flow.Percentile
	budget   flow.Budget
	unhedged []hedge
}

type hedge struct {
	seat  *seat
	round *readRound
	at    time.Duration
}

func newReadWave() readWave {
	return readWave{usual: flow.Percentile{Value: wavePatience, Least: wavePatience, Most: TickInterval, OneIn: 20}}
}

// chaseAfter is how long reads wait for word of a commit before they look for it themselves.
func (w *readWave) chaseAfter() time.Duration { return 4 * w.usual.Value }

func (h *Host) advanceReadWave() {
	w := &h.readWave
	for len(w.behind) > 0 && (w.behind[0].reads.chaseAt <= h.now || len(w.behind[0].reads.decided) == 0) {
		s := w.behind[0]
		if w.behind, s.reads.chaseAt = w.behind[1:], 0; !s.retired {
			s.chaseLog()
			s.watchLog()
		}
	}
	w.unhedged = slices.DeleteFunc(w.unhedged, func(next hedge) bool {
		open := next.seat.reads.asking == next.round
		if open && next.at <= h.now {
			next.seat.hedge()
		}
		return !open || next.at <= h.now
	})
	w.asking = slices.DeleteFunc(w.asking, func(s *seat) bool { return s.reads.asking == nil })
	if len(w.asking) > 0 && h.now < w.nextAt {
		return
	}
	w.asking, w.asked, w.nextAt = w.asking[:0], w.asked[:0], h.now+wavePatience
	for _, s := range w.next {
		if !s.beginRound() {
			continue
		}
		if w.asking = append(w.asking, s); s.state.Descriptor.Moving() {
			s.askAll(s.reads.asking)
		} else {
			w.budget.Earn()
			s.askBest(cluster.Quorum - 1)
			w.unhedged = append(w.unhedged, hedge{s, s.reads.asking, h.now + w.usual.Value})
		}
	}
	w.next = w.next[:0]
}

// wakeAt returns the sooner of at and the wave's next timer.
func (w *readWave) wakeAt(at time.Duration) time.Duration {
	if len(w.behind) > 0 {
		at = min(at, w.behind[0].reads.chaseAt)
	}
	if len(w.unhedged) > 0 {
		at = min(at, w.unhedged[0].at)
	}
	if len(w.next) > 0 {
		at = min(at, w.nextAt)
	}
	return at
}

// watchLog covers the start of a wait for the log, which ticks are too coarse for.
func (s *seat) watchLog() {
	h, r := s.host, &s.reads
	if r.chaseAt == 0 && len(r.decided) > 0 && h.now-r.decided[0].began < TickInterval/2 {
		r.chaseAt, h.readWave.behind = h.now+h.readWave.chaseAfter(), append(h.readWave.behind, s)
	}
}

func (w *readWave) asks(node string) bool { return slices.Contains(w.asked, node) }

// askBest asks some of the seats that have not been asked: prompt ones, and among those
// the nodes that this wave writes to anyway, then witnesses, which serve no scans.
func (s *seat) askBest(count int) {
	w, d, round := &s.host.readWave, &s.state.Descriptor, s.reads.asking
	var merits [cluster.Voters]time.Duration
	for i, other := range d.Seats {
		if other.ID != s.id && round.first[0].ID != other.ID && round.first[1].ID != other.ID {
			merits[i] = 1 + 4*min(s.host.Peers.SlowAgo(other.Node.Name), slowMemory)
			if w.asks(other.Node.Name) {
				merits[i] += 2
			}
			if !other.Keeper {
				merits[i]++
			}
		}
	}
	for i := range count {
		best := slices.Index(merits[:], slices.Max(merits[:]))
		other := d.Seats[best]
		merits[best] = 0
		s.sendTo(other, Message{Kind: KindReadAsk, Nonce: round.nonce})
		if round.first[i] = other; !w.asks(other.Node.Name) {
			w.asked = append(w.asked, other.Node.Name)
		}
	}
}

// hedge asks one more seat for each that has not answered. Without budget, that waits for a tick.
func (s *seat) hedge() {
	round, late := s.reads.asking, 0
	for _, other := range round.first {
		if round.lacks(other) {
			s.host.Peers.NoteSlow(other.Node.Name)
			late++
		}
	}
	if round.generation == s.state.Descriptor.Generation() && s.host.readWave.budget.Spend() {
		s.askBest(late)
	}
}
