package gather

import (
	"maps"
	"sync"
	"time"

	"meterline/internal/wire/protocol"
)

// A permit proves nothing. It only says that a gatherer has room, and so does a prompt answer to an offer.
// Each such answer therefore stands for the permit of one later write, within permitPaces. That halves a steady client's calls.
const permitPaces, maxPermits = 8, 64

// permits keeps those by their gatherers' addresses.
type permits struct {
	mu      sync.Mutex
	kept    map[string]permit
	sweptAt time.Duration
}

// permit is so many, of which the latest came at a time.
type permit struct {
	count int
	at    time.Duration
}

func (p *permits) keep(now time.Duration, addr string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if longest := permitPaces * protocol.MaxWavePace; p.kept == nil {
		p.kept = map[string]permit{}
	} else if now > p.sweptAt+longest {
		maps.DeleteFunc(p.kept, func(_ string, old permit) bool { return now > old.at+longest })
		p.sweptAt = now
	}
	p.kept[addr] = permit{min(p.kept[addr].count+1, maxPermits), now}
}

// take reports whether there was one.
func (p *permits) take(now time.Duration, addr string, pace time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	kept := p.kept[addr]
	if kept.count == 0 || now > kept.at+permitPaces*pace {
		delete(p.kept, addr)
		return false
	}
	p.kept[addr] = permit{kept.count - 1, kept.at}
	return true
}
