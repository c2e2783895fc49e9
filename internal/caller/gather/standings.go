package gather

import (
	"maps"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/wire/protocol"
)

// Nearly every write needs every gatherer, and a range on every node. So one node that lives but is short of time would hold up them all.
// Its frames say so. A sender then turns to another courier, and a courier gives such a gatherer a rest, so that its span goes to its successor.
// If many gatherers lag, it is the load. Their successors would lag as well, and have all their ranges to find and dial besides, so none gets a rest.
// See journal/slow-gatherers.md.

const (
	// A gatherer gets a rest when it has lagged for lagPatience, unless over one in fewLagging of them do, or over half are busy.
	lagPatience, fewLagging = flow.Memory / 2, 3
	// A rest doubles each time that the gatherer lags again just after it.
	firstRest, longestRest = 10 * time.Second, 80 * time.Second
	// A gatherer that has been found unable is left alone for shunTime.
	shunTime = 4 * time.Second
	// One that has not been heard of for standingLife is forgotten.
	standingLife = 5 * time.Second
)

// standings has how gatherers and couriers have lately served one caller. Any goroutine may use it.
type standings struct {
	mu      sync.Mutex
	byAddr  map[string]*standing
	sweptAt time.Duration
}

type standing struct {
	// lagsSince is when it began to say that it is short of time, or zero. It was last heard of at heardAt.
	lagsSince, heardAt time.Duration
	// busy means that it last said that it has no time to spare.
	busy bool
	// Its latest rest was so long, and ends at restedAt.
	rest, restedAt time.Duration
	shunnedUntil   time.Duration
}

// sweep needs mu.
func (s *standings) sweep(now time.Duration) {
	if now >= s.sweptAt+flow.Memory {
		maps.DeleteFunc(s.byAddr, func(_ string, old *standing) bool {
			return now > max(old.heardAt+standingLife, old.restedAt+old.rest, old.shunnedUntil)
		})
		s.sweptAt = now
	}
}

// of needs mu.
func (s *standings) of(now time.Duration, addr string) *standing {
	if s.sweep(now); s.byAddr == nil {
		s.byAddr = map[string]*standing{}
	}
	if s.byAddr[addr] == nil {
		s.byAddr[addr] = new(standing)
	}
	own := s.byAddr[addr]
	own.heardAt = now
	return own
}

// note takes what a frame of a gatherer says.
func (s *standings) note(now time.Duration, addr string, shortage protocol.Shortage) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.of(now, addr)
	switch own.busy = shortage != 0; {
	case now < own.restedAt: // of a call from before its rest
		return
	case !shortage.IsDire():
		own.lagsSince = 0
		return
	case own.lagsSince == 0:
		own.lagsSince = now
	}
	relapses := now < own.restedAt+own.rest
	if !relapses && now < own.lagsSince+lagPatience || !s.fewLag(now) {
		return
	}
	if own.rest = min(2*own.rest, longestRest); !relapses {
		own.rest = firstRest
	}
	own.restedAt, own.lagsSince = now+own.rest, 0
}

// haveRoom reports whether most of the gatherers have time to spare, or none has lately been called.
func (s *standings) haveRoom(now time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sweep(now)
	return s.fewLag(now)
}

// fewLag counts those that rest too. It needs mu.
func (s *standings) fewLag(now time.Duration) bool {
	lagging, busy := 0, 0
	for _, each := range s.byAddr {
		if each.lagsSince != 0 || now < each.restedAt {
			lagging++
		} else if each.busy {
			busy++
		}
	}
	return lagging*fewLagging <= len(s.byAddr) && 2*(lagging+busy) <= len(s.byAddr)
}

// shun is a sender's, for a courier that is short of time, or a gatherer that does not reach some range or that a courier has ruled out.
func (s *standings) shun(now time.Duration, addr string, length time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.of(now, addr)
	own.shunnedUntil = max(own.shunnedUntil, now+length)
}

// passesOver reports whether a node rests or is shunned.
func (s *standings) passesOver(now time.Duration, addr string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.byAddr[addr]
	return own != nil && now < max(own.restedAt, own.shunnedUntil)
}
