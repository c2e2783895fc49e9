package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/turns"
	"meterline/internal/node/peers"
	"meterline/internal/node/replica/expiry"
	"meterline/internal/node/replica/hold"
	"meterline/internal/node/replica/ordering"
	"meterline/internal/node/replica/pacing"
	"meterline/internal/node/replica/readcheck"
	"meterline/internal/points/keys"
	"meterline/internal/storage/store"
	"meterline/internal/storage/wal"
	"meterline/internal/wire/protocol"
)

// Config is what a Host is built from.
type Config struct {
	Self   cluster.Node
	Rand   *rand.Rand
	Log    *wal.Log
	Stores *store.Engine
	Peers  *peers.Table
	Index  Index
	Tuning Tuning
	Logger *slog.Logger
	// Copy is zero unless the folder is a copy, and then tells it from any other. See copied.go.
	Copy uint64
	// Spoken is the program's versions.
	Spoken format.Span
	// WallClock is the time of day in nanoseconds. Only retention reads it, and a blank disk's odometer.
	WallClock func() int64
}

// Index is the Host's link to the tree of ranges.
type Index interface {
	// Changed says that a seat's descriptor, leader or floor is new.
	Changed(id cluster.RangeID)
	Split(left, right cluster.Route)
	// MissedSplit says that a seat has passed a split without applying it, and so knows nothing of the ranges in lost. generation is of the descriptor that showed it.
	MissedSplit(lost keys.Span, generation uint64)
	Released(id cluster.RangeID, successor cluster.Route)
	// Find starts a search for the range that holds key. The answer, if one
	// comes, goes to Host.Learn.
	Find(key keys.Key)
	// Spares returns live nodes that could take a seat.
	Spares() []cluster.Node
	// Lineage returns the root range's, as this node has heard it.
	Lineage() lineage.Line
	// KeptApart returns the nodes that call, but are not dealt with.
	KeptApart() []protocol.KeptApart
}

// DiskError is the value of a panic: the log could not be read in a place where
// Raft allows no error. The Host must be dropped, and the node started afresh.
type DiskError struct{ Err error }

func (e DiskError) Error() string { return "reading the log: " + e.Err.Error() }
func (e DiskError) Unwrap() error { return e.Err }

// Host is all of one machine's seats.
type Host struct {
	Config
	Clock   *expiry.Clock
	now     time.Duration
	version format.Version

	seats      map[cluster.RangeID]*seat
	ordered    []*seat // by range id, so that map order decides nothing
	tombstones map[cluster.RangeID]seatMeta
	orphans    map[cluster.RangeID]*orphanAudit
	orphanIDs  []cluster.RangeID // ascending; some may have gone since
	// offersUntil is when each store that is on offer stops waiting for a seat.
	offersUntil map[cluster.RangeID]time.Duration
	// behindAt is when an append last showed a seat to be far behind its leader.
	behindAt time.Duration
	// ordersUntil is when each order to forget a node, by its name, stops reaching further seats.
	ordersUntil map[string]time.Duration

	dirty    []*seat // have input that Flush must process
	syncing  []*seat // hold messages until a sync
	synced   uint64  // the log's latest durable ticket
	needed   uint64  // the latest ticket that must be synced without delay
	syncSoon bool    // the next Flush is to be synced, though no message waits for it

	readWave *readcheck.Wave
	pacer    pacing.Pacer

	pinHolds hold.Table
	hurries  []hurry
	jobs     []turns.Job // have yet to be taken
	raising  raising

	early  []earlyMessage
	outbox []Outgoing
	// raftBytes holds the encoded Raft messages in outbox.
	raftBytes []byte

	turn      turn
	trails    ordering.Memory
	logReads  logReads
	expunging expunging
	cleaning  cleaning
	odometer  odometer

	knownMeters knownMeters

	sleepers

	maintainAt time.Duration
	counts     Counts
	diskFull   bool
	draining   bool
	stop       *stopping // nil unless the machine is stopping
	// rooted means that the root range is known to have run since this start.
	rooted bool
	// adopted means that nothing is left to clear in a copied folder, once adoptedTicket is synced.
	adopted       bool
	adoptedTicket uint64
	// jammedUntil keeps every lead away from a machine whose entries did not get through.
	jammedUntil time.Duration
}

// Counts are of what has happened since the Host was opened.
type Counts struct {
	// WritesRefused came faster than they could be taken.
	WritesRefused int64
	// LeadersLost counts the times that a seat gave up on its leader, or resigned. A lead that is passed on is not lost.
	LeadersLost int64
}

// Counts returns the counts so far.
func (h *Host) Counts() Counts { return h.counts }

// Open loads the seats in the log and replays what is committed into the
// stores. No seat votes or answers until it has been cleared.
func Open(config Config, now time.Duration) (*Host, error) {
	h := &Host{
		Config: config, now: now, Clock: expiry.NewClock(now, config.WallClock, config.Tuning.Clocks),
		seats:       map[cluster.RangeID]*seat{},
		tombstones:  map[cluster.RangeID]seatMeta{},
		trails:      ordering.Memory{MaxSeries: config.Tuning.RecentSeries, MaxBytes: int(config.Tuning.MaxUnsyncedBytes / 4)},
		readWave:    readcheck.NewWave(config.Peers, config.Rand),
		logReads:    logReads{open: map[logPlace]bool{}},
		orphans:     map[cluster.RangeID]*orphanAudit{},
		cleaning:    cleaning{logThrough: map[cluster.RangeID]int64{}},
		offersUntil: map[cluster.RangeID]time.Duration{},
		ordersUntil: map[string]time.Duration{},
		odometer:    openOdometer(config.Log),
	}
	for _, group := range h.Log.Groups() {
		if len(group.Meta()) == 0 {
			continue
		}
		if err := h.load(group); err != nil {
			return nil, fmt.Errorf("range %s: %w", group.ID(), err)
		}
	}
	// A range that split comes before its right half, whose store it makes.
	byAge := slices.Clone(h.ordered)
	slices.SortStableFunc(byAge, func(a, b *seat) int { return cmp.Compare(a.log.Base().Index, b.log.Base().Index) })
	for _, s := range byAge {
		s.applyCommitted()
		s.feedAll(whileRoom)
		s.checkUnapplied()
		s.noteDropped(0, false)
	}
	h.expungeWithin(expungeAfterMove) // an earlier start may have owed one
	return h, nil
}

// checkUnapplied meets any entry of a newer format now, before the disk has been changed.
func (s *seat) checkUnapplied() {
	if s.state == nil || s.retired {
		return
	}
	for next, last := s.state.Applied.Index+1, s.log.Last().Index; next <= last; {
		for _, e := range s.entries(next, last+1, s.host.Tuning.MessageBytes) {
			command, _ := decodeEntry(e)
			s.host.mustSpeak(command.Raises())
			next++
		}
	}
}

func (h *Host) load(group *wal.Group) error {
	meta, err := decodeMeta(group.Meta())
	if err != nil {
		return err
	}
	if h.Log.Damaged() {
		meta.disown()
		group.SetMeta(meta.encode())
	}
	if meta.Tombstone {
		h.tombstones[group.ID()] = meta
		return nil
	}
	// Seats know each other by id, so two processes would share this one.
	if own, _ := meta.Known.Seat(meta.ID); own.Node.Name != h.Self.Name && own.ID != 0 {
		return fmt.Errorf("the log is that of node %q, not %q; put back this folder's own identity.json, or empty it", own.Node.Name, h.Self.Name)
	}
	s := h.addSeat(meta)
	s.farewells.uncleared = true
	if len(group.Snapshot()) > 0 {
		return s.restore(group.Snapshot())
	}
	return nil
}

// Step takes a message from the current incarnation of another node.
func (h *Host) Step(now time.Duration, from cluster.Node, m *Message) {
	h.now = now
	if s := h.seats[m.Range]; h.hasParted() && !h.takesFarewell(s, m) || h.stepAboutFiles(from, m) || s != nil && !s.isKin(from, m) {
		return
	}
	if m.Route != nil {
		h.learn(m.Route)
	}
	s := h.seats[m.Range]
	if sender := (cluster.Seat{ID: m.From, Node: from}); s != nil && (!s.hearRanks(sender, m) || !s.countsWith(sender, m.Kind)) {
		return
	}
	if s != nil && (m.Kind == KindNews || m.Kind == KindRejoin) && m.Route != nil && m.Route.Leader != m.From && !s.predatesTerm(m) {
		s.leadsNoLonger(m.From)
	}
	switch {
	case m.Kind == KindSurvey:
		h.answerSurvey(from, m)
	case m.Kind == KindNews: // its route was all
	case s != nil && s.id == m.To:
		s.step(from, m)
	default:
		h.stepWithoutSeat(from, m)
	}
}

// Tick runs the timers.
func (h *Host) Tick(now time.Duration) {
	h.now = now
	if h.stop != nil {
		h.tickStop()
	}
	if h.hasParted() {
		return
	}
	h.expireEarly()
	h.expireOrders()
	h.tickSeats()
	if now >= h.maintainAt {
		h.maintainAt = now + time.Second
		h.raftBytes = nil // so that one burst does not keep its memory
		h.trails.Age(now)
		h.relievePressure()
		h.expireOffers()
		h.auditOrphans()
		h.pacer.SetPartners(len(h.Peers.Partners()))
		h.syncSoon = true // commit indexes and trims are synced lazily
	}
}

// maxPassesInATurn is far more than a seat needs. A crash is mended by a restart, and an endless turn by nothing.
const maxPassesInATurn = 1 << 16

// Flush acts on all input since the last Flush.
func (h *Host) Flush(now time.Duration) {
	h.now = now
	h.beginTurn()
	h.pacer.Release(now)
	for i := 0; i < len(h.dirty); i++ {
		s := h.dirty[i]
		if i > maxPassesInATurn*len(h.seats) && !s.retired {
			panic("replica: a seat of range " + s.known().ID.String() + " asks to be processed again without end")
		}
		s.isDirty = false
		if !s.retired {
			s.process()
			s.rouse()
		}
	}
	clear(h.dirty)
	h.dirty = h.dirty[:0]
	h.readWave.Advance(now)
	h.hurryWitnesses()
	ticket := h.Log.Seal()
	// Past the bound writes are refused, and so bring no sync of their own.
	if h.odometer.note(ticket, h.synced); h.syncSoon || h.Log.Unsynced() > h.Tuning.MaxUnsyncedBytes {
		h.needed, h.syncSoon = ticket, false
	}
}

// WakeAt returns when to call Flush if no input comes before, or at if that is sooner.
func (h *Host) WakeAt(at time.Duration) time.Duration {
	if len(h.turn.unfinished) > 0 {
		return h.now
	}
	if syncAt := h.pacer.SyncAt(); h.needed > h.synced && h.now < syncAt {
		at = min(at, syncAt)
	}
	for _, next := range h.hurries {
		at = min(at, next.at)
	}
	return h.readWave.WakeAt(h.pacer.WakeAt(at))
}

// NeedsSync returns the log ticket that is waited for, and whether to sync it now.
func (h *Host) NeedsSync() (ticket uint64, needed bool) {
	return h.needed, h.needed > h.synced && h.now >= h.pacer.SyncAt()
}

// Durable reports whether a ticket from NeedsSync has been synced.
func (h *Host) Durable(ticket uint64) bool { return ticket <= h.synced }

// Synced reports that the log is durable through ticket.
func (h *Host) Synced(now time.Duration, ticket uint64) {
	h.now, h.synced = now, max(h.synced, ticket)
	h.syncing = slices.DeleteFunc(h.syncing, func(s *seat) bool {
		s.releaseHeld()
		s.isSyncing = len(s.held) > 0
		return !s.isSyncing
	})
}

// Drain returns the messages to send. They are valid until the next input.
func (h *Host) Drain() []Outgoing {
	out := h.outbox
	h.outbox = h.outbox[:0]
	h.raftBytes = h.raftBytes[:0]
	return out
}

// SetDiskFull makes leaders refuse point writes, or take them again.
func (h *Host) SetDiskFull(full bool) { h.diskFull = full }

// SetDraining makes the machine hand over its leaderships and seek no new ones.
func (h *Host) SetDraining(draining bool) { h.draining = draining || h.stop != nil }

// Close ends every waiting read and write.
func (h *Host) Close() {
	for _, s := range h.ordered {
		s.stop()
	}
}

func (h *Host) send(to cluster.Node, m Message) {
	h.outbox = append(h.outbox, Outgoing{To: to, Message: m})
}

// Partners returns the nodes of all seats' ranges, newest descriptor first, with repeats.
func (h *Host) Partners() []cluster.Node {
	byAge := slices.Clone(h.ordered)
	slices.SortStableFunc(byAge, func(a, b *seat) int { return cmp.Compare(b.changedAt, a.changedAt) })
	nodes := make([]cluster.Node, 0, len(byAge)*(cluster.Voters+1))
	for _, s := range byAge {
		for _, other := range s.known().Seats {
			nodes = append(nodes, other.Node)
		}
		if s.leader != nil && s.consent() > 0 || s.store != nil && !s.reported.Whole {
			nodes = append(nodes, s.state.Descriptor.Former...)
		}
		if leader, known := s.nodeOf(s.lead); known {
			nodes = append(nodes, leader)
		}
	}
	return nodes
}
