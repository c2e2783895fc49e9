package replica

import (
	"cmp"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"

	"meterline/internal/cluster"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/node/replica/expiry"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/pacing"
	"meterline/internal/node/replica/rangestate"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/keys"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// seat is this machine's place in one range. It is either recovering or, once
// cleared, running a Raft node.
type seat struct {
	host    *Host
	rangeID cluster.RangeID
	id      cluster.SeatID
	meta    seatMeta
	log     *wal.Group
	logger  *slog.Logger

	// state is nil until an empty seat has fetched a snapshot.
	state *rangestate.State
	// convertedAt is the entry that ended version 4, if that is in the log.
	convertedAt uint64
	// stirred is the latest stir, or a later entry.
	stirred whereabouts.Stamp
	// checkpoints are all those above the log's base, and bases some of them.
	checkpoints []checkpoint
	bases       []base
	legacy      ordering.Legacy
	// shown is set before the store is fed. debtsSeen has its debts.
	shown     atomic.Pointer[shown]
	debtsSeen []arrival
	changedAt time.Duration
	// presplitOnce means that the range has had a plan, and is to make no other.
	presplitOnce bool
	// contacts are seats that have written to this one and that its descriptor does not list.
	contacts []cluster.Seat

	recovery *recovery // nil when running
	// clearedAt is the last index when the seat was cleared.
	clearedAt uint64
	// splitsSeenTo bounds the splits in whose right halves an earlier start may have counted.
	splitsSeenTo uint64
	// consentUntil is when an operator's acceptance of a loss runs out.
	consentUntil time.Duration
	// spared comes with the consent, and is the keys that it does not let this range take over.
	spared *keys.Span
	// excused are the starts of nodes that had lost their disks before a fork that this seat wrote.
	excused []uint64
	fences
	branching  branching
	farewells  farewells
	admissions map[cluster.SeatID]admission
	records    []record
	granted

	raft *raft.RawNode // nil when recovering
	durability
	follower
	echoes
	leader *leader // nil unless leading
	keeper
	sleep
	reads      *readcheck.Checks
	gained     gain
	census     census
	expiryWait expiry.Wait
	usage      usage
	waiter     pacing.Waiter

	isDirty, retired bool
}

func (h *Host) addSeat(meta seatMeta) *seat {
	id := meta.Known.ID
	s := &seat{
		host: h, rangeID: id, id: meta.ID, meta: meta, log: h.Log.Group(id),
		logger:     h.Logger.With("range", id.String()),
		changedAt:  h.now,
		admissions: map[cluster.SeatID]admission{},
		usage:      usage{Reads: new(ReadCounter), sampledAt: h.now, checkpointedAt: h.now},
	}
	s.ledAt, s.fence = h.now, h.Rand.Uint64()
	s.waiter.Wake = s.touch
	s.reads = readcheck.New(checkedSeat{s}, h.readWave)
	s.beginRecovery()
	s.saveMeta()
	h.seats[id] = s
	delete(h.tombstones, id)
	at, _ := slices.BinarySearchFunc(h.ordered, id, func(s *seat, id cluster.RangeID) int { return cmp.Compare(s.rangeID, id) })
	h.ordered = slices.Insert(h.ordered, at, s)
	h.Index.Changed(id)
	return s
}

func (s *seat) saveMeta() { s.log.SetMeta(s.meta.encode()) }

func (s *seat) touch() {
	if s.rouse(); !s.isDirty {
		s.isDirty = true
		s.host.dirty = append(s.host.dirty, s)
	}
}

// known returns the newest descriptor heard of. It serves to find the other
// seats; only the applied descriptor decides anything.
func (s *seat) known() *cluster.Descriptor {
	if s.state != nil && s.state.Descriptor.Generation() >= s.meta.Known.Generation() {
		return &s.state.Descriptor
	}
	return &s.meta.Known.Descriptor
}

func (s *seat) route() cluster.Route {
	route := cluster.Route{Descriptor: *s.known()}
	if route.Changed.SameFork(s.meta.Known.Changed) {
		route.Floor = s.meta.Known.Floor
	}
	if s.state != nil && route.Changed.SameFork(s.state.Descriptor.Changed) {
		route.Floor = max(route.Floor, s.state.Floor)
	}
	if s.hasLiveLeader() {
		route.Leader = s.lead
	}
	return route
}

func (s *seat) fault(code protocol.Code, message string) protocol.Fault {
	return protocol.Fault{
		Code:    code,
		Message: "range " + s.rangeID.String() + " on node " + s.host.Self.Name + ": " + message,
		Routes:  []cluster.Route{s.route()},
	}
}

func (s *seat) nodeOf(id cluster.SeatID) (cluster.Node, bool) {
	if other, ok := s.known().Seat(id); ok {
		return other.Node, true
	}
	if s.state != nil {
		if other, ok := s.state.Descriptor.Seat(id); ok {
			return other.Node, true
		}
	}
	for _, other := range s.contacts {
		if other.ID == id {
			return other.Node, true
		}
	}
	return cluster.Node{}, false
}

// noteContact lets a seat that is behind answer a leader that joined after it.
func (s *seat) noteContact(id cluster.SeatID, node cluster.Node) {
	if _, listed := s.nodeOf(id); !listed {
		s.contacts = append(s.contacts[max(0, len(s.contacts)+1-cluster.Voters):], cluster.Seat{ID: id, Node: node})
	}
}

func (s *seat) send(to cluster.SeatID, m Message) {
	if node, ok := s.nodeOf(to); ok {
		s.sendTo(cluster.Seat{ID: to, Node: node}, m)
	}
}

func (s *seat) sendTo(to cluster.Seat, m Message) {
	m.Range, m.From, m.To, m.Consent = s.rangeID, s.id, to.ID, s.consent()
	m.Ranks, m.Ranked = s.meta.Ranks, s.isRanked()
	if m.Lineage = s.mark(); m.Consent > 0 {
		m.Spared = s.spared
	}
	if s.state != nil {
		m.Version = s.state.Descriptor.Changed
	}
	if s.recovery == nil && !m.Bulk() && (!s.branching.owed || s.wasAdmittedHere()) {
		m.Rejoin = s.clearedAt
	}
	s.host.send(to.Node, m)
}

func (s *seat) broadcast(m Message) {
	for _, other := range s.known().Seats {
		if other.ID != s.id {
			s.sendTo(other, m)
		}
	}
}

// step takes a message addressed to this seat.
func (s *seat) step(from cluster.Node, m *Message) {
	sender := cluster.Seat{ID: m.From, Node: from}
	if s.isReplaced(sender, m) || !s.admit(sender, m) {
		return
	}
	s.shareConsent(m)
	if s.touch(); !m.routine() {
		s.stir()
	}
	switch m.Kind {
	case KindRaft, KindAppend:
		s.stepRaft(sender, m)
	case KindHurry:
		s.hurried(sender, m.Nonce)
	case KindReadAsk:
		s.answerRead(sender, m.Nonce)
	case KindReadAnswer:
		s.reads.Answered(s.host.now, m.Nonce, readcheck.Answer{From: m.From, Last: m.Position})
	case KindReport:
		s.takeReport(sender, m.Report)
	case KindNoSeat:
		s.sendNews(sender)
	case KindRejoin:
		s.hindrance = string(m.Data)
		s.answerRejoin(sender, m.Nonce)
	case KindAdmitted:
		s.admitted(sender, m.Nonce, m.Position)
	case KindHolding:
		if s.noteGrant(sender, m.Nonce, m.Holding); s.recovery != nil && !s.resume(m.From, m.Nonce, m.Farewell, m.Holding) {
			s.takeHolding(sender, m.Nonce, m.Holding)
		}
	case KindRecordAsk:
		s.answerRecordAsk(sender, m.Nonce)
	case KindRecorded:
		s.noteRecorded(sender, m.Nonce)
	case KindStopping:
		s.answerStopping(sender)
	case KindStaying, KindAlsoStopping:
		s.noteStopAnswer(m)
	case KindFarewell:
		s.keepFarewell(sender, m.Farewell)
	case KindFetch:
		s.answerFetch(sender, m.Nonce, m.Position)
	case KindExcerpt:
		s.takeExcerpt(m)
	case KindCensus:
		s.answerCensus(sender)
	case KindCounted:
		s.counted(m.From, m.Position)
	case KindAwaiting:
		s.promptSeat(sender)
	case KindFenced:
		s.answerFence(sender, m.Nonce, m.Challenge)
	}
}

func (s *seat) tick() {
	if len(s.held) > 0 && s.host.now-s.held[0].since >= TickInterval {
		s.syncHeld()
	}
	s.sampleUsage()
	s.commitOnHearsay()
	switch {
	case s.retired:
		return
	case s.recovery != nil:
		s.tickRecovery()
	case s.leader != nil:
		s.tickLeader()
	default:
		s.tickFollower()
	}
	if s.retired {
		return
	}
	s.dropStoredFarewells()
	s.tickReads()
	s.pressFence()
	s.askForRecords()
	s.audit()
	s.trim()
	s.glean()
	if s.raft != nil {
		s.reportIfDue(idleBeat * 9 / 8)
	}
	if s.behindOnFeed() {
		s.touch()
	}
}

// process does the work that the inputs since the last Flush have made due.
func (s *seat) process() {
	for more := true; more && !s.retired; {
		if s.proposeWrites(); s.raft != nil && s.raft.HasReady() {
			s.handleReady()
		} else {
			more = s.advance()
		}
	}
	if !s.retired && s.state != nil {
		s.retainUnapplied()
		s.reads.Advance(s.host.now)
		s.divertReads()
		s.askForCommits()
	}
}

// stop ends the Raft node and all that waits on it.
func (s *seat) stop() {
	s.dropRaft()
	s.failReads(s.fault(protocol.Unavailable, "the seat has stopped"))
}
