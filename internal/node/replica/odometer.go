package replica

import (
	"maps"
	"math"
	"slices"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/wal"
)

// MachineGroup is the log's group for what belongs to the whole disk. No range has its id, and having no metadata it is no seat.
const MachineGroup cluster.RangeID = math.MaxUint64

// The odometer counts the appends of all seats on a disk, and is stored with them. So a disk that reads lower
// than a partner has seen it has been rolled back or cloned, and may lack entries that its node acknowledged.
// It stands still while the seats recover, so an old disk cannot make up the difference by starting again.
type odometer struct {
	group *wal.Group
	// shown is the reading that no crash can take back. The next one is shown once its ticket is synced.
	shown, next, ticket uint64
	// old means that a partner has seen a higher reading than this start found.
	old bool
	// blank means that this start found no trace of a seat, and that none has appended since.
	blank bool
}

func openOdometer(log *wal.Log) odometer {
	group := log.Group(MachineGroup)
	blank := !slices.ContainsFunc(log.Groups(), func(g *wal.Group) bool { return len(g.Meta()) > 0 })
	return odometer{group: group, shown: group.HardState().Commit, blank: blank}
}

// advance counts an append. A blank disk begins at the time of day in microseconds, which no earlier disk of its node has counted up to.
// Its partners may have forgotten those, while a machine that is away still has a reading of one.
func (o *odometer) advance(wallClock func() int64) {
	next := o.reading() + 1
	if o.blank {
		next, o.blank = max(next, uint64(max(0, wallClock()/int64(time.Microsecond)))), false
	}
	o.set(next)
}

func (o *odometer) reading() uint64 { return o.group.HardState().Commit }

func (o *odometer) set(reading uint64) { o.group.SetHardState(wal.HardState{Commit: reading}) }

// note takes the tickets of the latest Seal, with no change since, and of the latest sync.
func (o *odometer) note(sealed, synced uint64) {
	if o.ticket <= synced {
		o.shown = max(o.shown, o.next)
		if reading := o.reading(); reading > o.shown {
			o.next, o.ticket = reading, sealed
		}
	}
}

// Odometer returns the reading to show to other nodes.
func (h *Host) Odometer() uint64 { return h.odometer.shown }

// Lacks reports whether the disk is older than one on which this node had a reading.
func (h *Host) Lacks(seen uint64) bool { return seen > h.odometer.reading() }

// WriteOffUncleared has the disk count as lost for each seat that has not run in this start. That
// makes up for whatever it lacks of a reading, so it takes that reading, and no partner need tell it again.
func (h *Host) WriteOffUncleared(seen uint64) {
	for _, s := range h.ordered {
		if s.clearedAt != 0 || s.meta.Intact.Empty() && len(s.meta.Earlier) == 0 {
			continue
		}
		h.odometer.old = true
		s.meta.disown()
		if s.saveMeta(); s.recovery != nil && s.recovery.goal != nil {
			s.abandonGoal() // its survey may have counted this disk
		}
	}
	h.disownTombstones()
	h.odometer.set(seen)
	h.odometer.shown, h.syncSoon = seen, true // a crash before the sync only has it told again
}

func (h *Host) disownTombstones() {
	for _, id := range slices.Sorted(maps.Keys(h.tombstones)) {
		tombstone := h.tombstones[id]
		tombstone.disown()
		h.tombstones[id] = tombstone
		h.Log.Group(id).SetMeta(tombstone.encode())
	}
}

// IsOld reports whether the disk has proved to be old in this start, and still counts as lost for some seat.
func (h *Host) IsOld() bool {
	return h.odometer.old && slices.ContainsFunc(h.ordered, func(s *seat) bool { return s.meta.Intact.Empty() })
}

// Untried reports whether the node has seats, none of which has run in this start.
func (h *Host) Untried() bool {
	return len(h.ordered) > 0 && !slices.ContainsFunc(h.ordered, func(s *seat) bool { return s.clearedAt != 0 })
}
