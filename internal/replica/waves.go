package replica

import (
	"slices"
	"time"

	"meterline/internal/cluster"
)

// A message or a sync costs far more than what it carries, so a busy machine
// starts the read checks of all its ranges together. An idle one starts each at
// once. Waves only ever delay a start.
const (
	// hedgeAfter is how long a wave waits for the seats that it asked first.
	hedgeAfter = 2 * time.Millisecond
	// slowMemory is how long a node that kept a wave waiting is asked last.
	slowMemory = 100 * time.Millisecond
	// chaseAfter is how long reads wait for word of a commit before they look for it themselves.
	chaseAfter = 8 * time.Millisecond
)

// readWave is the read checks that are out. The next wave goes when it is answered.
type readWave struct {
	asking, next []*seat
	asked        []string
	hedgeAt      time.Duration
	// behind has the seats whose reads wait for the log, in order of chaseAt.
	behind []*seat
}

func (h *Host) advanceReadWave() {
	w := &h.readWave
	for len(w.behind) > 0 && w.behind[0].reads.chaseAt <= h.now {
		s := w.behind[0]
		if w.behind, s.reads.chaseAt = w.behind[1:], 0; !s.retired {
			s.chaseLog()
			s.watchLog()
		}
	}
	w.asking = slices.DeleteFunc(w.asking, func(s *seat) bool { return s.reads.asking == nil })
	if len(w.asking) > 0 {
		if h.now < w.hedgeAt {
			return
		}
		for _, s := range w.asking {
			s.hedge()
		}
		w.asking = w.asking[:0]
	}
	w.asked, w.hedgeAt = w.asked[:0], h.now+hedgeAfter
	for _, s := range w.next {
		if s.beginRound() {
			s.askFewest()
			w.asking = append(w.asking, s)
		}
	}
	w.next = w.next[:0]
}

// watchLog covers the start of a wait for the log, which ticks are too coarse for.
func (s *seat) watchLog() {
	h, r := s.host, &s.reads
	if r.chaseAt == 0 && len(r.decided) > 0 && h.now-r.decided[0].began < TickInterval/2 {
		r.chaseAt, h.readWave.behind = h.now+chaseAfter, append(h.readWave.behind, s)
	}
}

func (w *readWave) asks(node string) bool { return slices.Contains(w.asked, node) }

// askFewest asks just enough seats for a majority: prompt ones, and among those
// the nodes that this wave writes to anyway, then witnesses, which serve no scans.
func (s *seat) askFewest() {
	w, d := &s.host.readWave, &s.state.Descriptor
	if d.Moving() {
		s.askAll(s.reads.asking)
		return
	}
	var merits [cluster.Voters]time.Duration
	for i, other := range d.Seats {
		if other.ID != s.id {
			merits[i] = 1 + 4*min(s.host.Peers.SlowAgo(other.Node.Name), slowMemory)
			if w.asks(other.Node.Name) {
				merits[i] += 2
			}
			if !other.Keeper {
				merits[i]++
			}
		}
	}
	for i := range s.reads.asking.first {
		best := slices.Index(merits[:], slices.Max(merits[:]))
		other := d.Seats[best]
		merits[best] = 0
		s.sendTo(other, Message{Kind: KindReadAsk, Nonce: s.reads.asking.nonce})
		if s.reads.asking.first[i] = other; !w.asks(other.Node.Name) {
			w.asked = append(w.asked, other.Node.Name)
		}
	}
}

func (s *seat) hedge() {
	for _, other := range s.reads.asking.first {
		if s.reads.asking.lacks(other) {
			s.host.Peers.NoteSlow(other.Node.Name)
		}
	}
	s.askAll(s.reads.asking)
}
