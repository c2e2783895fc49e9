package rangestate

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/presplit"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Command
//msgp:vartuple Change Write
//msgp:replace whereabouts.Kind with:uint8
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:16777216

// Command is the content of one log entry: point writes, or one Change.
type Command struct {
	// Proposal lets the leader that made the entry find who waits for it.
	Proposal uint64
	Writes   []Write
	Change   *Change
	// ShutsOut stands for pieces of the kind ShutOut, whose keys are not logged.
	ShutsOut format.Field[format.V7, Flag]
}

// Write is one piece of a client's write. See protocol.WriteRequest.
type Write struct {
	Writer, Sequence, Since uint64
	Batch                   []byte `msg:",zerocopy"`
	// Kind and Checked are absent in format 1.
	Kind whereabouts.Kind
	// Checked, unless zero, is when the points' meters were found to be stored, or their registration was asked for.
	Checked whereabouts.Stamp
	// Restore, unless zero, is the run of a restore that sends it. It is absent before format 3.
	Restore uint64
	// Registered says that Checked is a registration's. Joined are the ascending pairs for which that found joined feeders.
	// Both are absent before format 4.
	Registered bool
	Joined     []string
	// Tickets are those of the offers whose points a gatherer sends, or the one that is recalled. They too are absent before format 4.
	Tickets *receipts.Tickets
	// Outline is the changes.Outline of Batch. If it is absent, as before format 4, each seat makes it.
	Outline []byte `msg:",zerocopy"`
	// Onsets go with Joined.
	Onsets format.Field[format.V6, turns.Onsets]
	// Adder is set if the points change no value.
	Adder format.Field[format.V7, Adder]
	// Listed is set through Carry, if any of the meters were registered or vouched for.
	Listed format.Field[format.V7, Carried]
}

// Action is the kind of a Change. The numbers are stored.
type Action uint8

// The actions, with the fields of Change that each uses.
const (
	// Checkpoint makes all keepers flush at this entry.
	Checkpoint Action = iota + 1
	// RaiseFloor records that three whole keepers have flushed through Number.
	RaiseFloor
	// Split gives the keys from At on to a new range, with id Number and Level, and the orders in Seats if any.
	Split
	// AddLearner begins a move: Seat is to replace the seat whose id is Number.
	AddLearner
	// DropLearner gives up a move.
	DropLearner
	// EnterJoint lets learner Seat vote beside the seat that it replaces.
	EnterJoint
	// LeaveJoint ends a move.
	LeaveJoint
	// SetRole makes Seat a keeper or a witness, and gives it its Order.
	SetRole
	// Rejoin records the address of Seat, and names a start of it by the nonce in Number, if any.
	Rejoin
	// Salvage accepts that history is lost in Span: what keeper Seat offered at index Number becomes the whole.
	Salvage
	// Reseat accepts that a majority is lost, and with it any write in Span: Seats take the place of all seats.
	Reseat
	// Rewind accepts the same of seats that have come back empty, and keeps the seats.
	Rewind
	// Resent lifts all marks, if the last was made at index Number. With a Span, which must end the range, it lifts a loss's from that alone.
	Resent
	// Branch starts the branch with id Number, after a recovery with no leader. So do Reseat and Rewind.
	Branch
	// Prove completes the record of whereabouts in Span, by a search that began at the stamp in Number.
	Prove
	// Delete removes the points in Selections, unless there has been another delete since index Number.
	Delete
	// Retain adopts a later Retention, and removes the points before its horizon.
	Retain
	// BeginRestore marks the spans of Selections as incomplete, and EndRestore lifts such marks.
	// Neither does anything if there has been another since index Number. Only logs of format 2 have them.
	BeginRestore
	EndRestore
	// StepRestore carries out Order, unless there has been another since index Number.
	StepRestore
	// Refound accepts the loss of all seats of another range: a new one, with id Number, Level, Epoch and Branches, takes its Span.
	Refound
	// Turn makes the change in Turns.
	Turn
	// Drop is a Delete of copies on the empty feeder that named feeders have replaced. No restore holds it up.
	Drop
	// Release takes the node of Seat off the list of those that have left, as its disk has none of the range's points.
	Release
	// SetVersion raises the range's version to Number.
	SetVersion
	// Unname takes the ids of meters, and from version 7 the channels, out of the deletes in the record of changes. Since version 5.
	Unname
	// Presplit gives the range a Plan, or ends the one that it has. Since version 6.
	Presplit
	// RaiseEra changes nothing. In the first range, its stamp is a new era. Since version 7.
	RaiseEra
	// Open brings the range an Opening. Since version 7.
	Open
	// CloseListing closes the directory's fence. Since version 7.
	CloseListing
	// CopySetting keeps the copy in Setting, unless the range has a later one. Since version 7.
	CopySetting

	endOfActions
)

// addedIn has the version of each action that came after the first. No leader proposes one sooner.
var addedIn = map[Action]format.Version{Unname: 5, Presplit: 6, RaiseEra: 7, Open: 7, CloseListing: 7, CopySetting: 7}

// Since returns the version that a range must have logged before it takes the action.
func (a Action) Since() format.Version { return max(addedIn[a], format.First) }

// Known reports whether this program can apply the action.
func (a Action) Known() bool { return a >= Checkpoint && a < endOfActions }

// KeepsFormer is the Level of a Reseat that keeps the former keepers, which may hold the last copy. Older entries dropped them.
const KeepsFormer = 1

// TakesWrittenOff is the Level of a Salvage that also takes the points of entries which the latest forks wrote off.
const TakesWrittenOff = 1

// Change is any entry other than point writes.
type Change struct {
	Action Action
	// Generation is that of the descriptor which the change was planned on. If
	// it is not zero and the descriptor has changed since, nothing happens.
	Generation uint64
	Number     uint64
	Seat       cluster.Seat
	Seats      []cluster.Seat
	At         keys.Key
	Level      uint8
	// These are absent in format 1.
	Span       keys.Span
	Selections []keys.Selection
	Retention  *Retention
	// Epoch is the one that a Reseat or a Rewind begins, and is also on a Split that comes with one. It is absent before format 3.
	// With it, a Reseat or a Rewind narrows the range to Span.
	Epoch uint64
	// Order is absent before format 3.
	Order *restoring.Order
	// Branches is absent before format 3. On a Reseat or a Rewind, it names those that were not known to be committed before it.
	Branches []lineage.Branch
	// Unused keeps the place of a field that stored entries may have.
	Unused uint64
	// Turns is absent before format 4.
	Turns   *turns.Change
	Plan    format.Field[format.V6, presplit.Plan]
	Opening format.Field[format.V7, Opening]
	Setting format.Field[format.V7, cluster.SettingCopy]
}

// Raises returns the version that a SetVersion names, and zero for any other command.
func (c *Command) Raises() format.Version {
	if c.Change == nil || c.Change.Action != SetVersion {
		return 0
	}
	return format.Version(c.Change.Number)
}

// AltersVoters reports whether Raft must treat the change as one of configuration.
func (c *Change) AltersVoters() bool {
	return c.Action >= AddLearner && c.Action <= LeaveJoint
}

// StartsBranch reports whether the change extends the range's lineage.
func (c *Change) StartsBranch() bool {
	return (c.Action == Branch || c.Action == Reseat || c.Action == Rewind) && c.Number != 0
}
