package tickets

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/caller/write"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	// These bound what a node holds for others.
	maxWaves, maxIssues = 1024, 4096
	// A ticket is good for ticketLife. One that is staleBy older than a spare may be has a wave apart, or its age would be all members'.
	ticketLife, staleBy = 5 * time.Second, flow.MaxPause
	// maxTickets bounds the span of one wave's numbers, among which are those of other spans' waves.
	maxTickets = 64 * (receipts.MaxWords - 1)
)

// Gatherer gives out tickets, and puts the offers that come with them in waves. Any goroutine may use it.
type Gatherer struct {
	// host has the node's tasks and memory. Its lock comes after mu.
	host   *gather.Gatherer
	router *route.Router
	sender *gather.Sender
	writer *write.Writer
	clock  func() time.Duration
	// stock has the spare tickets of the offers that the node has carried.
	stock spares
	// listings has the meters that its waves have registered, and not yet saved.
	listings listings
	// influxUntil is a time of its clock.
	influxUntil atomic.Int64

	mu    sync.Mutex
	spans map[keys.Span]*gathering
	// issues ascend by date.
	issues []*issue
	// waves counts those that have not ended.
	waves int
	// last has the latest ticket's number, and the latest issue's date.
	last receipts.Ticket
}

// gathering is what a Gatherer knows of one span.
type gathering struct {
	span keys.Span
	gather.Tempo
	// carried means that its latest offer came by a courier. Only then does its credit count.
	carried bool
	credit  gather.Credit
	// out counts its waves that have left, and are not yet half answered.
	out int
	// Until warmAt the gatherer may still be dialling the span's leaders, which its senders would all have to do too.
	warmAt time.Duration
	// current is the issue for new tickets, if it is still fit. open is the latest wave to take fresh ones.
	current *issue
	open    *Wave
	// These are the latest waves to take directory entries, and recalls.
	enrolling, recalling *Wave
	// traffic counts its entries.
	traffic gather.Traffic
	// senders says when each last called.
	senders         map[uint64]time.Duration
	askedAt, leftAt time.Duration
	// took is how long a wave has lately taken to be half answered.
	took time.Duration
	// warm means that all ranges of some wave have answered, so that it knows its ranges.
	warm bool
	// carriedRanges counts its ranges, if it is carried to.
	carriedRanges int
	// Until crowdedUntil its waves are likely to have new meters for a quarter of its ranges or more, whose sequels cost as much again.
	crowdedUntil time.Duration
	// behind counts the waves that are mostly unsaved, though their ranges have had time.
	behind int
}

// issue is the tickets of one date. Their holders still wanted their points after all that it knows.
type issue struct {
	*gathering
	date int64
	at   time.Duration
	// known has a committed entry of each range of which one was known when it began.
	known map[cluster.RangeID]whereabouts.Stamp
	// A sequel's tickets are for points that a wave has given back. vouched are the registrations which that made for them.
	sequel  bool
	vouched []voucher
	// contended means that some of them have had rivals.
	contended bool
	// awaited counts the holders that have not come. apart is the latest wave to take only these.
	awaited int
	apart   *Wave
	// offers has the carried ones, by their tickets' numbers.
	offers map[uint64]*offer
}

// boarding is the part of a Wave that Gatherer.mu guards, until the wave has left.
type boarding struct {
	// oldest is the earliest issue of any member's ticket, or nil for entries and recalls. The tickets' numbers lie from firstNumber to lastNumber.
	oldest                  *issue
	firstNumber, lastNumber uint64
	members                 []*member
	points, bytes           int
	gather.Tempo
	// carried means that some member came by a courier.
	carried bool
	// roll is set if the points are directory entries.
	roll *roll
	gather.Departure
}

// NewGatherer returns the part of a host that serves tickets.
func NewGatherer(host *gather.Gatherer, router *route.Router, sender *gather.Sender, writer *write.Writer, clock func() time.Duration) *Gatherer {
	return &Gatherer{
		host: host, router: router, sender: sender, writer: writer, clock: clock,
		spans: map[keys.Span]*gathering{}, last: receipts.Ticket{Gatherer: router.NewID()},
	}
}

// Take implements gather.FormerGatherer.
func (g *Gatherer) Take(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply {
	switch {
	case item.Request.Ticket.Gatherer != 0:
		return g.board(item, answer)
	case len(item.Request.Batch) > 0:
		return g.boardFreely(item, answer)
	}
	return g.giveTicket(g.clock(), item)
}

// holdsOver reports whether the node holds more than one part in so many of what it may, were it to hold some bytes more.
func (g *Gatherer) holdsOver(parts, more int) bool {
	held, most := g.host.Held()
	return held+more > most/parts
}

// gatheringOf returns a new one, which it does not keep, if it knows nothing of the item's span. It needs mu.
func (g *Gatherer) gatheringOf(now time.Duration, item *protocol.ParcelItem) *gathering {
	request := &item.Request
	at := g.spans[request.Span]
	if at == nil {
		maps.DeleteFunc(g.spans, func(_ keys.Span, old *gathering) bool { return now > old.askedAt+ticketLife+gather.WaveLife })
		at = &gathering{span: request.Span, senders: map[uint64]time.Duration{}}
		if request.Pace == protocol.MaxWavePace {
			at.warmAt = now + gather.WarmUp
		}
		if item.Carried { // until one is answered, each wave would search for the same ranges
			at.took, at.credit = gather.LongestBeat, gather.LastCredit(now, gather.LongestBeat)
		}
	}
	return at
}

func (g *Gatherer) giveTicket(now time.Duration, item *protocol.ParcelItem) *protocol.GatherReply {
	request := &item.Request
	g.mu.Lock()
	defer g.mu.Unlock()
	at := g.gatheringOf(now, item)
	switch {
	case g.host.Stopping():
		return gather.Refuse(protocol.Unavailable, "it is stopping")
	case max(g.waves, len(g.spans)) >= maxWaves, !item.Begun && (at.behind > 0 || g.holdsOver(2, 0)):
		refusal := gather.Refuse(protocol.Overloaded, gather.Behind)
		refusal.Strained = g.inInflux(now)
		return refusal
	}
	g.spans[at.span] = at
	at.hear(now, request)
	reply := &protocol.GatherReply{Ticket: g.freshTicket(now, at)}
	// Its courier has run short. But a spare that knows of no range would send the whole of some later wave round again.
	if item.Carried && !g.holdsOver(4, 0) && at.behind == 0 && at.warm {
		reply.Spare = g.freshTicket(now, at)
	}
	return reply
}

func (at *gathering) hear(now time.Duration, request *protocol.GatherRequest) {
	at.askedAt, at.senders[request.Sender] = now, now
	at.Tempo = gather.TempoOf(request)
}

// freshTicket needs mu.
func (g *Gatherer) freshTicket(now time.Duration, at *gathering) receipts.Ticket {
	if at.current == nil || now >= at.current.at+max(flow.Late, at.Pace) {
		maps.DeleteFunc(at.senders, func(_ uint64, askedAt time.Duration) bool { return now > askedAt+gather.SenderMemory })
		at.current = g.newIssue(now, at)
	}
	return g.ticketOf(at.current)
}

// newIssue needs mu.
func (g *Gatherer) newIssue(now time.Duration, at *gathering) *issue {
	for len(g.issues) >= maxIssues || len(g.issues) > 0 && now > g.issues[0].at+ticketLife {
		g.issues[0], g.issues = nil, g.issues[1:]
	}
	g.last.Date = max(g.last.Date+1, min(g.router.TimeOfDay(), keys.MaxTime/2))
	next := &issue{gathering: at, date: g.last.Date, at: now, known: g.router.Indexes(now, at.span), offers: map[uint64]*offer{}}
	g.issues = append(g.issues, next)
	return next
}

// ticketOf needs mu.
func (g *Gatherer) ticketOf(i *issue) receipts.Ticket {
	g.last.Number++
	i.awaited++
	return receipts.Ticket{Gatherer: g.last.Gatherer, Number: g.last.Number, Date: i.date}
}

// board returns the answer to an offer, unless that is to come from a wave.
func (g *Gatherer) board(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply {
	request := &item.Request
	points, ticket := batch.Batch(request.Batch), request.Ticket
	bytes, err := gather.WeighOffer(points, keys.PointSpace)
	if err != nil {
		return gather.Refuse(protocol.Invalid, err.Error())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	place, found := slices.BinarySearchFunc(g.issues, ticket.Date, func(i *issue, date int64) int { return cmp.Compare(i.date, date) })
	if !found || ticket.Gatherer != g.last.Gatherer || ticket.Number > g.last.Number {
		return gather.Refuse(protocol.Overtaken, "the ticket is too old")
	}
	of, now := g.issues[place], g.clock()
	switch earlier, refusal := of.offers[ticket.Number], g.refuseOffer(bytes); {
	case earlier != nil:
		return earlier.repeat(answer)
	case refusal != nil:
		return refusal
	}
	of.hear(now, request)
	if of.carried, of.carriedRanges = item.Carried, 0; item.Carried {
		of.carriedRanges = len(of.known)
	}
	apart := of.sequel || now > of.at+spareLife(of.Pace)+staleBy
	if apart && !of.sequel && item.Carried {
		return gather.Refuse(protocol.Overtaken, "the ticket is too old") // in a backlog, each such date would have a whole wave
	}
	w := g.waveFor(now, of, apart, ticket.Number)
	if of.awaited--; of.date < w.oldest.date {
		w.oldest = of
	}
	if item.Carried {
		w.carried, answer = true, g.remember(of, ticket.Number, answer)
	}
	g.admit(w, &member{ticket: ticket, early: request.Early, points: points, answer: answer}, bytes)
	switch ranges := max(len(of.known), 4); {
	case w.bytes >= gather.MaxWaveBytes || w.points >= gather.FullWavePiece*ranges:
		w.Closed = true
		fallthrough
	case apart && of.awaited <= 0, !apart && g.hasAllSenders(w):
		w.LeaveBy(now)
	case !apart && w.points >= gather.PaidPiece*ranges:
		w.LeaveBy(now + g.sender.Until(protocol.MinWavePace, 0))
	}
	return nil
}

// boardFreely is board for directory entries and recalls, which need no ticket.
func (g *Gatherer) boardFreely(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) *protocol.GatherReply {
	request, space := &item.Request, keys.DirectorySpace
	if request.Doubted.Gatherer != 0 {
		space = keys.PointSpace
	}
	bytes, err := gather.WeighOffer(request.Batch, space)
	if err != nil {
		return gather.Refuse(protocol.Invalid, err.Error())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	now := g.clock()
	at := g.gatheringOf(now, item)
	if refusal := g.refuseOffer(bytes); refusal != nil {
		return refusal
	}
	g.spans[at.span], at.askedAt, at.Tempo, at.carried = at, now, gather.TempoOf(request), item.Carried
	var w *Wave
	if space == keys.DirectorySpace {
		w = g.rollFor(now, at, request)
	} else {
		w = g.recallFor(now, at, request.Doubted)
	}
	g.admit(w, &member{ticket: request.Doubted, points: request.Batch, answer: answer}, bytes)
	if w.carried, w.Closed = w.carried || item.Carried, w.bytes >= gather.MaxWaveBytes; w.Closed {
		w.LeaveBy(now)
	}
	return nil
}

// refuseOffer returns nil if there is room for one. It needs mu.
func (g *Gatherer) refuseOffer(bytes int) *protocol.GatherReply {
	switch {
	case g.host.Stopping():
		return gather.Refuse(protocol.Unavailable, "it is stopping")
	case g.holdsOver(1, bytes) || g.waves >= maxWaves || len(g.spans) > maxWaves:
		return gather.Refuse(protocol.Overloaded, gather.Behind)
	}
	return nil
}

// admit needs mu.
func (g *Gatherer) admit(w *Wave, m *member, bytes int) {
	w.firstNumber, w.lastNumber = min(w.firstNumber, m.ticket.Number), max(w.lastNumber, m.ticket.Number)
	w.members, w.points = append(w.members, m), w.points+m.points.Len()
	w.bytes += bytes
	g.host.Hold(bytes)
}

// newWave needs mu.
func (g *Gatherer) newWave(at *gathering, b boarding) *Wave {
	w := &Wave{Job: g.writer.NewJob(nil), gatherer: g, gathering: at, boarding: b}
	g.waves++
	g.host.Start(w)
	return w
}

// waveFor returns the wave that a ticket is to join. It needs mu.
func (g *Gatherer) waveFor(now time.Duration, of *issue, apart bool, number uint64) *Wave {
	open := &of.open
	if apart {
		open = &of.apart
	}
	if w := *open; w != nil && w.hasRoomFor(number) {
		return w
	}
	b := boarding{oldest: of, firstNumber: number, Departure: gather.Departure{LeaveAt: now}, Tempo: of.Tempo}
	switch {
	case of.sequel && of.awaited >= gather.ManyPieces:
		if b.LeaveAt += of.Beat; 4*len(of.vouched) > len(of.known) { // each part of so many would call most ranges
			of.crowdedUntil = now + gather.SenderMemory
		}
	case apart:
		b.LeaveAt += min(of.period(), flow.Late)
	default:
		b.LeaveAt = g.departureOf(now, of.gathering)
	}
	*open = g.newWave(of.gathering, b)
	return *open
}

func (b *boarding) hasRoomFor(number uint64) bool {
	return !b.Closed && max(b.lastNumber, number)-min(b.firstNumber, number) < maxTickets
}

// depart reports whether a wave is to leave, and if so closes it to offers.
func (g *Gatherer) depart(w *Wave) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !w.Leaves(&w.Env) {
		return false
	}
	at := w.gathering
	at.leftAt, at.out = w.Now, at.out+1
	at.credit.Spend(w.Now, at.period())
	w.forget()
	return true
}

// forget lets go of a wave that takes no more offers. It needs mu.
func (w *Wave) forget() {
	if w.gathering.open == w {
		w.gathering.open = nil
	}
	if w.gathering.enrolling == w {
		w.gathering.enrolling = nil
	}
	if w.gathering.recalling == w {
		w.gathering.recalling = nil
	}
	if w.oldest != nil && w.oldest.apart == w {
		w.oldest.apart = nil
	}
}

// giveTickets has the replies for some members of w carry the tickets that are due: to a sequel for the points that are to come again, and else spare ones.
func (g *Gatherer) giveTickets(w *Wave, members []*member) {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := w.gathering
	at.current = nil // later tickets are to know of what w has saved
	at.warm = at.warm || w.rounds.Complete()
	hasRoom := at.behind == 0 && !g.holdsOver(4, -w.bytes) && !g.host.Stopping()
	var sequel *issue
	for _, m := range members {
		if m.reply.Strained = at.took > at.Pace; m.returns() {
			if sequel == nil {
				sequel = g.newIssue(w.Now, at)
				sequel.sequel, sequel.vouched = true, slices.Clone(w.vouching)
				sequel.contended = w.contended || len(w.clashes) > 0
			}
			m.reply.Ticket = g.ticketOf(sequel)
		} else if hasRoom && len(m.reply.Unsaved) == 0 {
			m.reply.Spare = g.freshTicket(w.Now, at)
		}
	}
}

// halfAnswered follows a rise by halves and a fall at once, so that one failover slows few waves.
func (g *Gatherer) halfAnswered(w *Wave) {
	g.mu.Lock()
	defer g.mu.Unlock()
	took := w.Now - w.leftAt
	w.gathering.took = min(took, (w.gathering.took+took)/2)
	g.land(w)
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
	if w.forget(); w.rounds.Identity != nil && !w.timed {
		g.land(w)
	}
	w.Closed, g.waves = true, g.waves-1
	g.host.Hold(-w.bytes)
	g.host.End(w)
}
