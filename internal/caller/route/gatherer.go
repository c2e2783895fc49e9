package route

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/cluster/receipts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// maxWaves and maxGatheredBytes bound what a node holds for others. A point counts as gatheredPointBytes, besides its key.
	maxWaves           = 1024
	maxGatheredBytes   = 128 << 20
	maxWaveBytes       = maxGatheredBytes / 8
	gatheredPointBytes = 96
	// senderMemory is how long a wave is kept open for a sender that came before.
	senderMemory = 2 * time.Second
	// maxTickets bounds the span of one wave's numbers, among which are those of other spans' waves.
	maxTickets = 64 * (receipts.MaxWords - 1)
)

// Gatherer is a node's part in other clients' scattered writes. It gives out tickets, and collects each wave's offers.
// It stores nothing that outlasts a wave. Any goroutine may use it.
type Gatherer struct {
	router *Router
	clock  func() time.Duration
	run    func(*Wave)

	mu    sync.Mutex
	spans map[keys.Span]*gathering
	// waves has those that have not ended, by their dates.
	waves map[int64]*Wave
	bytes int
	// last has the latest ticket's number, and the latest wave's date.
	last     receipts.Ticket
	stopping bool
}

// gathering is what a Gatherer knows of one span.
type gathering struct {
	span keys.Span
	// open is the latest wave to give out tickets.
	open *Wave
	// senders says when each last asked for one.
	senders map[uint64]time.Duration
	askedAt time.Duration
	// behind counts the waves that are mostly unsaved, though their ranges have had time.
	behind int
}

// boarding is the part of a Wave that Gatherer.mu guards, until the wave has left.
type boarding struct {
	// It gives out tickets until sealAt, and then waits up to lead for the awaited holders.
	sealAt, lead time.Duration
	awaited      int
	// Its tickets' numbers lie between these.
	firstNumber, lastNumber uint64
	// absent has the span's recent senders that have no ticket for it. If none is left, nobody is likely to come.
	absent        map[uint64]time.Duration
	members       []*member
	points, bytes int
	left          bool
	wakeUp        func()
}

// NewGatherer returns one that passes each new wave to run. That must neither block nor step it, and must see that it is driven to its end.
func (r *Router) NewGatherer(clock func() time.Duration, run func(*Wave)) *Gatherer {
	return &Gatherer{
		router: r, clock: clock, run: run, spans: map[keys.Span]*gathering{}, waves: map[int64]*Wave{},
		last: receipts.Ticket{Gatherer: r.newID()},
	}
}

// Take calls answer once, at once or from a wave's Step. begun is false for MethodWave.
func (g *Gatherer) Take(request *protocol.GatherRequest, begun bool, answer func(*protocol.GatherReply)) {
	if request.Ticket.Gatherer == 0 {
		answer(g.giveTicket(g.clock(), request, begun))
	} else if refusal := g.board(request, answer); refusal != nil {
		answer(refusal)
	}
}

func refuseToGather(code protocol.Code, why string) *protocol.GatherReply {
	return &protocol.GatherReply{Fault: protocol.Fault{Code: code, Message: why}}
}

const gathererBehind = "scattered writes are arriving faster than their ranges take them"

func (g *Gatherer) giveTicket(now time.Duration, request *protocol.GatherRequest, begun bool) *protocol.GatherReply {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := g.spans[request.Span]
	if at == nil {
		maps.DeleteFunc(g.spans, func(_ keys.Span, old *gathering) bool { return now > old.askedAt+WaveLife })
		at = &gathering{span: request.Span, senders: map[uint64]time.Duration{}}
	}
	switch {
	case g.stopping:
		return refuseToGather(protocol.Unavailable, "it is stopping")
	case max(len(g.waves), len(g.spans)) >= maxWaves, !begun && (at.behind > 0 || g.bytes > maxGatheredBytes/2):
		return refuseToGather(protocol.Overloaded, gathererBehind)
	}
	if g.spans[at.span] = at; at.open == nil || at.open.left || now >= at.open.sealAt || g.last.Number >= at.open.firstNumber+maxTickets {
		maps.DeleteFunc(at.senders, func(_ uint64, askedAt time.Duration) bool { return now > askedAt+senderMemory })
		at.open = g.newWave(now, at, boarding{sealAt: now + g.untilBeat(request.Pace), lead: flow.Late, absent: maps.Clone(at.senders)})
	}
	w := at.open
	at.askedAt, at.senders[request.Sender] = now, now
	w.lead = max(w.lead, min(request.Lead, protocol.MaxWaveLead))
	if delete(w.absent, request.Sender); len(w.absent) == 0 {
		w.seal(now)
	}
	return &protocol.GatherReply{Ticket: g.ticketFor(w)}
}

// ticketFor needs mu.
func (g *Gatherer) ticketFor(w *Wave) receipts.Ticket {
	g.last.Number++
	w.awaited, w.lastNumber = w.awaited+1, g.last.Number
	return receipts.Ticket{Gatherer: g.last.Gatherer, Number: g.last.Number, Date: w.date}
}

// untilBeat has the waves of all gatherers leave together, so that their entries share envelopes and syncs.
func (g *Gatherer) untilBeat(pace time.Duration) time.Duration {
	pace = min(max(pace, time.Millisecond), protocol.MaxWavePace)
	return pace - (time.Duration(g.router.timeOfDay()) % pace).Abs()
}

func (b *boarding) seal(now time.Duration) {
	if b.sealAt = min(b.sealAt, now); b.wakeUp != nil {
		b.wakeUp()
	}
}

// newWave needs mu.
func (g *Gatherer) newWave(now time.Duration, at *gathering, b boarding) *Wave {
	w := &Wave{env: env{router: g.router}, gatherer: g, gathering: at, boarding: b, known: g.router.indexes(now, at.span)}
	g.last.Date = max(g.last.Date+1, min(g.router.timeOfDay(), keys.MaxTime/2))
	w.date, w.firstNumber = g.last.Date, g.last.Number+1
	g.waves[w.date] = w
	g.run(w)
	return w
}

func (g *Gatherer) board(request *protocol.GatherRequest, answer func(*protocol.GatherReply)) (refusal *protocol.GatherReply) {
	points := batch.Batch(request.Batch)
	bytes, err := weighOffer(points)
	if err != nil {
		return refuseToGather(protocol.Invalid, err.Error())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	ticket := request.Ticket
	w, now := g.waves[ticket.Date], g.clock()
	if w == nil || w.left || ticket.Gatherer != g.last.Gatherer || ticket.Number < w.firstNumber || ticket.Number > w.lastNumber {
		return refuseToGather(protocol.Overtaken, "the wave has left")
	}
	if w.awaited--; g.bytes+bytes > maxGatheredBytes {
		refusal = refuseToGather(protocol.Overloaded, gathererBehind)
	} else {
		w.members = append(w.members, &member{ticket: ticket, points: points, answer: answer})
		w.points, w.bytes, g.bytes = w.points+points.Len(), w.bytes+bytes, g.bytes+bytes
	}
	if w.bytes >= maxWaveBytes || w.points >= fullPiece*max(len(w.known), defaultScattered) || w.awaited <= 0 && now >= w.sealAt {
		w.seal(now)
	}
	return refusal
}

// weighOffer returns the memory that an offer will take. It refuses all but readings, since the gatherer writes with a node's rights.
func weighOffer(points batch.Batch) (bytes int, err error) {
	found, err := points.Inspect()
	if err != nil {
		return 0, err
	}
	if found.Exchanges || !points.Within(pointSpace) {
		return 0, errors.New("only readings are gathered")
	}
	if bytes = 8*found.Weight + gatheredPointBytes*points.Len(); bytes > maxWaveBytes {
		return 0, errors.New("so many points are not gathered")
	}
	return bytes, nil
}

// depart reports whether a wave is to leave, and if so closes it to offers.
func (g *Gatherer) depart(w *Wave) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	w.wakeUp = w.net.Wake
	w.left = w.due(w.sealAt) && (w.awaited <= 0 || w.due(w.sealAt+w.lead))
	return w.left
}

// sequel returns tickets for a wave of the points that so many members of w are to offer again.
func (g *Gatherer) sequel(w *Wave, members int) []receipts.Ticket {
	tickets := make([]receipts.Ticket, members)
	g.mu.Lock()
	defer g.mu.Unlock()
	if members == 0 || len(g.waves) >= maxWaves {
		return tickets
	}
	next := g.newWave(w.now, w.gathering, boarding{sealAt: w.now, lead: min(2*w.lead, protocol.MaxWaveLead)})
	next.vouched = slices.Clone(w.vouching)
	for i := range tickets {
		tickets[i] = g.ticketFor(next)
	}
	return tickets
}

func (g *Gatherer) setBehind(w *Wave, behind bool) {
	if behind == w.behind {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if w.behind = behind; behind {
		w.gathering.behind++
	} else {
		w.gathering.behind--
	}
}

func (g *Gatherer) end(w *Wave) {
	g.setBehind(w, false)
	g.mu.Lock()
	defer g.mu.Unlock()
	if delete(g.waves, w.date); w.gathering.open == w {
		w.gathering.open = nil
	}
	w.left, g.bytes = true, g.bytes-w.bytes
}

// Stop gives out no more tickets, and reports whether all waves have ended.
func (g *Gatherer) Stop() (idle bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.stopping = true
	return len(g.waves) == 0
}
