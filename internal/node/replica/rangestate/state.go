// Package rangestate is the state that a range's log replicates, apart from the
// points: its descriptor, its floor and its retry table. Applying an entry is a
// pure function, so every seat reaches the same state and the same verdicts.
package rangestate

import (
	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/changes"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/presplit"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple State
//msgp:replace whereabouts.Stamp with:uint64
//msgp:replace format.Version with:uint8
//msgp:limit arrays:1048576

// State is a range's replicated state after the entry at Applied.
type State struct {
	Applied    cluster.Position
	Descriptor cluster.Descriptor
	// Floor is the index through which three whole keepers hold the points in
	// synced files. No seat drops an entry above it.
	Floor uint64
	// Checkpoint is the latest entry at which the keepers flush.
	Checkpoint uint64
	// LastSplit is the latest split that made or narrowed this range. Sibling is
	// its right half, if this is the left. Until Floor reaches LastSplit, the
	// left half's log is what guards the right half's earlier points.
	LastSplit uint64
	Sibling   cluster.RangeID
	// Replaces is the seat that the learner is to replace.
	Replaces cluster.SeatID
	// KeeperLeft is the latest entry that ended a keeper's role.
	KeeperLeft uint64
	// LossAccepted is the latest entry at which an operator accepted a loss.
	// Salvager is the keeper whose holes were given up then, if any.
	LossAccepted uint64
	Salvager     cluster.SeatID
	Retries      Retries
	// Lost covers the keys that may lack acknowledged points, until an operator says that those have been sent again.
	Lost keys.Span
	// Branches tells this history of the range from that of a copy. The right half of a split inherits it.
	Branches []lineage.Branch
	// Whereabouts lists the other feeders of the meters that have moved. It is nil unless the cluster skips the directory.
	Whereabouts *whereabouts.Record
	Erased      Erased
	// Unrestored are the keys that a restore could not fill. RestoreMarked is the latest entry that was a restore's step.
	Unrestored    []keys.Span
	RestoreMarked uint64
	// Forks are the accepted losses that took the log back. The right half of a split inherits them.
	Forks cluster.Forks
	// Doubted is the latest entry that said that the directory has lost entries. No earlier registration of a meter counts.
	Doubted whereabouts.Stamp
	// Restores are those that are under way.
	Restores restoring.Marks
	// Claims has one for each setting that has been changed.
	Claims []Claim
	// Departed are the nodes that have lost a seat, and whose disks may still hold the range's points.
	// Nothing else names them. It is never changed in place.
	Departed []cluster.Node
	// Unused keeps the place of a field that stored snapshots may have.
	Unused msgp.Raw
	// Lifted are the latest runs that have ended their restores here, oldest first. It is never changed in place.
	Lifted []uint64
	// Salvaged is the latest Salvage entry, and Offered the index at which its keeper had offered its store.
	Salvaged, Offered uint64
	// Turns is absent before format 4, and never nil once decoded.
	Turns *turns.Record
	// Receipts is absent before format 4.
	Receipts receipts.Record
	// Raised is that of the latest SetVersion, or zero.
	Raised format.Version
	// Changes is absent before format 4, and never nil once decoded.
	Changes *changes.Record
	// Past has the branches before Branches.
	Past format.Field[format.V5, lineage.Past]
	// Presplit is set while the range is being cut and placed ahead of its points.
	Presplit format.Field[format.V6, presplit.Plan]
	// Fencing is read through Fences.
	Fencing format.Field[format.V7, Fences]
	// Settings are for nodes that cannot read the first range.
	Settings format.Field[format.V7, cluster.SettingCopies]
	// BeforeClaims is what RestoreMarked was before the latest steps, if those only claimed or withdrew. It is read through Restored.
	BeforeClaims format.Field[format.V7, turns.Index]
}

// Genesis returns the first state of a founding range.
func Genesis(descriptor cluster.Descriptor) *State {
	at := descriptor.Changed
	return &State{Applied: at, Descriptor: descriptor, Floor: at.Index, Checkpoint: at.Index, Turns: new(turns.Record), Changes: changes.New(at.Index)}
}

// Version is the cluster's as far as the range has logged it. A rule of Apply that changes must go by this, and never by the program.
func (s *State) Version() format.Version { return max(s.Raised, format.First) }

// Settled reports whether no move, split or change of keepers is still under way.
func (s *State) Settled() bool {
	return !s.Descriptor.Moving() && s.Floor >= s.LastSplit && len(s.Descriptor.Former) == 0
}
