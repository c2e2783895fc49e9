package main

import (
	"bytes"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/base/flow"
	"meterline/internal/base/format"
	"meterline/internal/caller"
	"meterline/internal/caller/gather"
	"meterline/internal/caller/route"
	"meterline/internal/caller/route/routetest"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
	queryplan "meterline/internal/points/plan"
	"meterline/internal/wire/protocol"
)

// machine has a real router and gatherer. Its ranges are stand-ins that store nothing.
type machine struct {
	addr                     string
	router                   *caller.Caller
	gatherer                 *gather.Gatherer
	links                    map[*machine]*link
	slowness, spare          float64
	dead, flooded, throttled bool

	freeAt, paidAt, paid, used, diedAt time.Duration
	packets                            int
	onDeath                            []orphan
}

// orphan is a write that came through a machine, and what its collector does if that dies.
type orphan struct {
	op     route.Operation
	resend func()
}

func (m *machine) die() {
	m.dead, m.diedAt = true, now
	for _, o := range m.onDeath {
		if !o.op.Done() {
			after(time.Second, o.resend)
		}
	}
}

func (m *machine) steal() {
	length := upTo(*stopLength)
	m.freeAt = max(m.freeAt, now) + length
	after(m.freeAt-now+length*3/2, m.steal)
}

func newMachine(addr string) *machine {
	m := &machine{addr: addr, links: map[*machine]*link{}, slowness: 1 + dice.Float64()/2, spare: *spare}
	m.router = caller.New(route.Config{
		Seeds: []string{addr}, Rand: rand.New(rand.NewPCG(dice.Uint64(), 0)), IndexLife: 2 * time.Minute,
		Cluster: version(), TimeOfDay: func() int64 { return int64(now) },
	})
	m.gatherer = m.router.NewGatherer(func() time.Duration { return now }, 160<<20, func(task gather.Task) {
		d := &driver{machine: m, op: task, ended: func() {}}
		task.Over(d)
		d.Wake()
	})
	return m
}

// gauge tells the gatherer of its core, as a node does. A machine that has spent what its host allows has none idle.
func (m *machine) gauge(paid time.Duration) {
	idle := m.spare - float64(m.paid-paid)/float64(gather.GaugeEvery)
	if m.paidAt > now+grace {
		idle = 0
	}
	m.gatherer.Gauge(max(idle, 0), m.freeAt-now)
	paid = m.paid
	after(gather.GaugeEvery, func() { m.gauge(paid) })
}

func version() format.Speaker {
	if *tickets {
		return format.V6{}
	}
	return format.V7{}
}

// behind is the wait by which it refuses writes.
func (m *machine) behind() time.Duration {
	switch {
	case m.throttled:
		return max(m.freeAt-now, gather.CarriedQueueLimit)
	case m.flooded && !*refuse:
		return 0
	case m.flooded && dice.IntN(2) == 0:
		return 2 * flow.Late // as such machines really did, for about half of the calls
	}
	return m.freeAt - now
}

func (m *machine) flood() {
	length := 100*time.Millisecond + upTo(400*time.Millisecond)
	m.flooded, m.freeAt = true, max(m.freeAt, now)+length
	after(m.freeAt-now+length, m.flood)
}

func (m *machine) serve(call *route.Call, send func([]byte)) {
	switch call.Method {
	case protocol.MethodLocate:
		tally["searches"]++
		request := routetest.Decode[protocol.LocateRequest](call.Request)
		at := rangeAt(request.Key)
		reply := protocol.LocateReply{Routes: []cluster.Route{*elect(&ranges[at])}}
		reply.Between = ranges[at/siblings*siblings : min((at/siblings+1)*siblings, len(ranges))]
		if request.Plan {
			reply.Plan = planNow()
		}
		send(routetest.Encode(&reply))
	case protocol.MethodWrite:
		m.lead(routetest.Decode[protocol.WriteRequest](call.Request), send)
	case protocol.MethodLookUp:
		tally["look-ups"]++
		request := routetest.Decode[protocol.ScanRequest](call.Request)
		r := &ranges[request.Range-1]
		m.involve(r.Seats[:3])
		after(5*time.Millisecond+upTo(10*time.Millisecond), func() { send(noEntries(request, r)) })
	case protocol.MethodParcel:
		parcel := routetest.Decode[protocol.Parcel](call.Request)
		m.gatherer.Meet(m.gatherer.Strangers(parcel))
		m.charge(time.Duration(len(parcel.Items)) * *itemCost)
		busy := m.gatherer.TurnsAway(m.behind())
		m.gatherer.Open(parcel, func(item *protocol.ParcelItem, answer func(*protocol.GatherReply)) {
			if busy && !item.Begun {
				tally["busy"]++
				answer(&protocol.GatherReply{Fault: protocol.Fault{Code: protocol.Overloaded}})
			} else if item.To == "" {
				m.gatherer.Take(item, m.counted(&item.Request, gather.CarriedQueueLimit, answer))
			} else {
				m.gatherer.Take(item, answer)
			}
		}, func(frame *protocol.ParcelReply, _ bool) { send(routetest.Encode(frame)) })
	default:
		request := routetest.Decode[protocol.GatherRequest](call.Request)
		answer := m.counted(request, flow.QueueTarget, func(reply *protocol.GatherReply) { send(routetest.Encode(reply)) })
		m.gatherer.Take(&protocol.ParcelItem{Begun: call.Method == protocol.MethodGather, Request: *request}, answer)
	}
}

func planNow() *protocol.GatherPlan {
	told := plan
	_ = told.Era.Set(version(), era) // version 6 has none
	if now < began+*presplit {
		format.Put(&told.Youth, protocol.Youth{Presplitting: true})
	}
	return &told
}

func (m *machine) counted(request *protocol.GatherRequest, limit time.Duration, answer func(*protocol.GatherReply)) func(*protocol.GatherReply) {
	if len(request.Batch) == 0 {
		tally["leaves"]++
		return answer
	}
	m.work(time.Duration(batch.Batch(request.Batch).Len()*fullBatch / *batchPoints)*pointCost, func() {})
	return func(reply *protocol.GatherReply) {
		if request.Doubted.Gatherer != 0 {
			tally["recalled-"+reply.Outcome()]++
		} else if keys.DirectorySpace.Covers(request.Span) {
			tally["entries-"+reply.Outcome()]++
		} else if tally[reply.Outcome()]++; m.behind() >= limit {
			reply.Spare = receipts.Ticket{}
		}
		answer(reply)
	}
}

// elect gives a range its next live seat as leader, once the last has been dead for long enough.
func elect(r *cluster.Route) *cluster.Route {
	if m := byAddr[r.Seats[r.Leader-1].Node.Addr]; m.dead && now > m.diedAt+failover {
		r.Leader = r.Leader%cluster.Voters + 1
	}
	return r
}

func (m *machine) lead(request *protocol.WriteRequest, send func([]byte)) {
	if request.Pieces[0].Kind == whereabouts.Recall {
		tally["recalls"]++
	} else if request.Nodes > 0 {
		tally["direct"]++
	} else {
		tally["pieces"] += len(request.Pieces)
	}
	var reply protocol.WriteReply
	logs := false
	for _, piece := range request.Pieces {
		r := elect(&ranges[piece.Range-1])
		if len(piece.Batch) > 0 {
			m.charge(time.Duration(batch.Batch(piece.Batch).Len()*fullBatch / *batchPoints) * *storeCost)
		}
		result, saves := protocol.WriteResult{Index: stamp()}, true
		switch leader := byAddr[r.Seats[r.Leader-1].Node.Addr]; {
		case int(r.ID) == len(ranges)-1 && now >= began+*kill && now < began+*kill+*halt:
			tally["halted"]++
			result.Fault.Code = protocol.NotLeader
		case leader != m && (!request.Relay || leader.dead):
			tally["not-leader"]++
			result.Fault = protocol.Fault{Code: protocol.NotLeader, Routes: []cluster.Route{*r}}
		case piece.Kind == whereabouts.Recall:
			for _, word := range piece.Tickets.Words {
				result.Receipts = append(result.Receipts, receipts.Page{Index: word.Index, Recalled: word.Bits})
			}
		case piece.Asks:
			result.Fault.Code = protocol.Forgotten
		case piece.Kind == whereabouts.Points && batch.Batch(piece.Batch).Within(keys.Space(keys.SpaceDirectory)):
			result.Sifted, result.Familiar = list(r.ID, piece.Batch)
			_ = result.Listed.Set(version(), protocol.Fence{})
		case isGatherers(&piece):
			saves = add(&piece, &result)
		case piece.Kind == whereabouts.Points:
			if result.Unregistered, result.Contended = newMeters(&piece); len(result.Unregistered) > 0 {
				result.Fault.Code = protocol.Unregistered
			} else if len(result.Contended) > 0 {
				tally["turned-back"]++
				result.Fault.Code, result.BeganBy = protocol.Overtaken, result.Index
			}
		}
		saves = saves && result.Fault.Code == protocol.OK
		if logs = logs || saves; saves && (now%protocol.MaxWavePace > protocol.MaxWavePace*3/8 || request.Nodes > 0 || now < enteredAt[r.ID]+protocol.MaxWavePace/2) {
			m.involve(r.Seats)
		} else if saves {
			enteredAt[r.ID] = now
		}
		result.Relayed = request.Relay
		reply.Results = append(reply.Results, result)
	}
	var wait time.Duration
	if logs {
		wait = 30*time.Millisecond + time.Duration(dice.ExpFloat64()*float64(20*time.Millisecond))
	}
	after(wait, func() { send(routetest.Encode(&reply)) })
}

func noEntries(request *protocol.ScanRequest, r *cluster.Route) []byte {
	head := protocol.ScanFrame{Covered: request.Selection.Span.Intersect(r.Span), Last: true, Route: r}
	b, err := queryplan.NewBuilder(request.Digest, request.Selection)
	if err != nil {
		panic(err)
	}
	defer b.Close()
	b.Begin(head.Covered.Start)
	body, _ := b.End(head.Covered.End)
	return append(routetest.Encode(&head), body...)
}

// involve charges for an exchange with other seats. Those of one wave a beat are part of what -spare leaves out.
func (m *machine) involve(seats []cluster.Seat) {
	for _, seat := range seats {
		if other := byAddr[seat.Node.Addr]; other != m {
			m.work(2**packet, func() {})
			other.work(2**packet, func() {})
		}
	}
}

var (
	// stored says when each series that was new came, and each directory entry, by their hashes.
	stored    = map[uint64]whereabouts.Stamp{}
	salt      = maphash.MakeSeed()
	enteredAt = map[cluster.RangeID]time.Duration{}
	listed    = map[cluster.RangeID]int{}
)

// A range cannot tell which entries are their meters' first until it has had so many.
const entriesToSift = 160

func list(id cluster.RangeID, entries batch.Batch) (sifted bool, familiar []uint32) {
	reader := entries.Reader()
	for at := uint32(0); reader.Next(); at++ {
		hash := maphash.Bytes(salt, reader.Series())
		if stored[hash] != 0 {
			familiar = append(familiar, at)
		}
		stored[hash] = stamp()
	}
	listed[id] += entries.Len() * fullBatch / *batchPoints
	return listed[id] > entriesToSift, familiar
}

// era is every range's fence.
const era = 1

func isGatherers(piece *protocol.WritePiece) bool {
	adds, isSet := piece.Adds.Get()
	return isSet && !adds.InDoubt
}

// add takes a gatherer's piece, but for its unlisted meters, and reports whether that leaves anything to log.
func add(piece *protocol.WritePiece, result *protocol.WriteResult) (saves bool) {
	_ = result.Added.Set(version(), protocol.Added{Era: era})
	if adds, _ := piece.Adds.Get(); adds.Era < era {
		result.Fault.Code = protocol.OldEra
		return false
	}
	result.Unregistered, _ = newMeters(piece)
	return len(result.Unregistered) < batch.Batch(piece.Batch).Len()
}

// newMeters stores those of a piece, unless some are unregistered, or have come since the entry that its senders had seen.
func newMeters(piece *protocol.WritePiece) (unregistered, late []uint32) {
	vouched, _ := piece.Vouched.Get()
	var brought []uint64
	reader := batch.Batch(piece.Batch).Reader()
	for at := uint32(0); reader.Next(); at++ {
		if !bytes.Contains(reader.Series(), []byte(newChannel)) {
			continue
		}
		hash := maphash.Bytes(salt, reader.Series())
		_, listed := slices.BinarySearch(vouched.Positions, at)
		switch since := stored[hash]; {
		case since == 0 && (listed || piece.Registered != 0):
			brought = append(brought, hash)
		case since == 0:
			unregistered = append(unregistered, at)
		case since > piece.Seen && piece.Registered == 0 && piece.BeganBy == 0 && piece.Adds.IsZero():
			late = append(late, at)
		}
	}
	if len(unregistered) > 0 && !isGatherers(piece) {
		return unregistered, nil
	}
	for i := 0; len(late) == 0 && i < len(brought); i++ {
		stored[brought[i]] = stamp()
	}
	return unregistered, late
}

func stamp() whereabouts.Stamp { return whereabouts.Stamp(now / time.Microsecond) }
