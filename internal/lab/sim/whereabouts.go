package sim

import (
	"bytes"
	"math"
	"slices"
	"strconv"
	"time"

	"meterline/internal/caller/read"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const (
	proofTimeout = 5 * time.Second
	// A new meter appears this often, which all clients write, each under feeders of its own choice.
	roamerEvery = time.Second
)

// roamer returns one of the latest of those meters, and a feeder for it.
func (w *world) roamer(r random) (meter, feeder string) {
	number := 5000 + int(w.now/roamerEvery) - pick(r, 0, 0, 1, r.rand.IntN(10))
	return strconv.Itoa(number), strconv.Itoa((number + pick(r, 0, 0, 0, 3, 3, 1)) % feeders)
}

// askWhereabouts puts to a machine the question of a client that guesses the given feeder,
// whatever its reason. It reads the store when open is called, and checks the answer.
func (m *machine) askWhereabouts(feeder, meter string, granted func(open func() (vouched bool))) {
	w, n, span := m.w, m.node, keys.Meter(feeder, meter)
	owed := w.ledger.owed(&read.Request{Meters: []string{meter}, From: keys.MinTime, To: keys.MaxTime})
	request := protocol.ScanRequest{Selection: keys.Selection{Span: span, To: pick[int64](m, 1, keys.MaxTime)}, Whereabouts: true}
	for _, id := range n.Seats.Ranges() {
		if held, _ := n.Seats.Route(id); held.Span.Contains(span.Start) {
			request.Range = id
		}
	}
	n.Seats.ReadFor(m.clock(), &request, func(grant replica.ReadGrant) {
		granted(func() bool {
			var frame protocol.ScanFrame
			frames := n.NewFrames()
			defer frames.Close()
			frames.Open(&request, &grant)
			parts, _ := frames.Next(true)
			_, err := frame.UnmarshalMsg(bytes.Join(parts, nil))
			if w.complain(err); !frame.Vouched {
				return false
			}
			w.counts["whereabouts vouched for"]++
			for _, r := range owed {
				if r.Feeder != feeder && !slices.Contains(frame.Others, r.Feeder) {
					w.failf("%s says that meter %s is only on feeder %s and %v, but %v was acknowledged or seen", m, meter, feeder, frame.Others, r)
				}
			}
			return true
		})
	})
}

// checkWhereabouts asks about some meter, since few of the clients' guesses are wrong.
func (m *machine) checkWhereabouts() {
	w := m.w
	meter, feeder := w.roamer(m.random)
	if len(w.ledger.ordered) > 0 && m.chance(0.3) {
		meter = pick(m, w.ledger.ordered...).Meter
	}
	m.askWhereabouts(feeder, meter, func(open func() bool) {
		m.after(m.upTo(pick(m, time.Millisecond, 300*time.Millisecond)), func() { open() })
	})
}

// doubtRecords has the ranges that a machine leads prove their records again, as they must after a loss.
func (m *machine) doubtRecords() {
	request := protocol.WriteRequest{Writer: 1, Sequence: uint64(m.w.now)}
	for _, id := range m.node.Seats.Ranges() {
		route, _ := m.node.Seats.Route(id)
		latest := whereabouts.StampAt(route.Epoch, math.MaxUint32)
		request.Pieces = append(request.Pieces, protocol.WritePiece{Range: id, End: keys.Everything.End, Since: latest, Kind: whereabouts.Doubt})
	}
	m.node.PrepareWrite(&request, m.clock()+time.Second).Submit(m.clock(), func(*protocol.WriteReply) {})
}

// prove does what package server does for the records of whereabouts, with a pause in which the proof can go stale.
func (m *machine) prove() {
	w, p := m.w, m.process
	due := m.node.Seats.DueProofs()
	if len(due) == 0 || w.unproving || p.prover != nil && p.prover.busy {
		return
	}
	if p.prover == nil {
		p.prover = w.newClientOf(m.random)
	}
	proof := pick(m, due...)
	op := p.prover.router.Prove(p.prover, proof.Span, pick(m, 2, 1000), proofTimeout)
	p.prover.run(op, proofTimeout, func() {}, func() {
		w.logf("%s has looked up %s of range %s: %v", m, op.Proven(), proof.Range, op.Err())
		if proof.Span = op.Proven(); op.Err() == nil && m.process == p {
			w.counts["proofs"]++
			m.after(m.upTo(pick(m, time.Millisecond, time.Second)), func() { m.node.Seats.Prove(m.clock(), proof) })
		}
	})
}
