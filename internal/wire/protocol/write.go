package protocol

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/receipts"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/turns"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple WriteRequest WritePiece Vouched Adds Listing WriteReply WriteResult Added Fence
//msgp:replace whereabouts.Kind with:uint8
//msgp:replace whereabouts.Stamp with:uint64
//msgp:replace Ticket with:uint64
//msgp:replace declared.IDs with:uint8
//msgp:limit arrays:4194304

// Limits on one write call, in bytes of encoded batches.
const (
	MaxPieceBytes   = 1 << 20
	MaxRequestBytes = 8 << 20
)

// MaxPieces bounds those of one write call.
const MaxPieces = 8192

// WideNodes is how many nodes a write must be waiting on to count as wide.
const WideNodes = 8

// WriteRequest carries the pieces of one write that one node is thought to lead.
//
// A writer is a random id with one write outstanding. Each range remembers the
// writer's last Sequence and applies it at most once, so all pieces of a write
// share the Sequence, at most one piece goes to a range, and a piece that meets
// a split is cut at the new boundary and keeps its Sequence.
type WriteRequest struct {
	Writer, Sequence uint64
	// Nodes is how many nodes the whole write is waiting on.
	Nodes uint32
	// Tries is how often the write has been sent to register its meters, or to take their turns.
	Tries uint32
	// Relay asks a seat that does not lead to pass its pieces to the leader, which the sender cannot reach.
	Relay  bool
	Pieces []WritePiece
}

// WritePiece is the part of a write that falls in one range. It is saved whole or not at all.
type WritePiece struct {
	Range cluster.RangeID
	// Generation is that of the sender's route. If it is old, even an OK brings a new one.
	Generation uint64
	// End is where the sender believes that the range ends. A range that reaches further refuses
	// the piece, or the next piece of the write would look to it like a repeat of this one.
	End keys.Key
	// Since is a committed entry of the range (a WriteResult.Index or a route's generation)
	// learnt before the piece was first sent. If the range has evicted writers since then it
	// answers Forgotten. The piece may then go again with a newer Since, unless
	// an earlier attempt may have been saved: that outcome stays unknown.
	Since whereabouts.Stamp
	// Seen is a committed entry that the sender knew of when it last wanted the piece saved. The piece changes
	// no point that was written after that: it is Overtaken, or else it saves the values that are there.
	Seen whereabouts.Stamp
	// BeganBy, unless zero, came with an Overtaken answer to this write. So every later entry committed after the write began.
	BeganBy whereabouts.Stamp
	// Asks means that the piece has no Batch, and wants only an Index and IDs. The leader answers Forgotten.
	// With the Kind Amend, the sender sets values by those IDs, so the leader makes a read check first.
	Asks bool
	// Registered vouches that the meters which the leader asked for, at this stamp, have been
	// registered. With zero, the leader answers Unregistered if the piece has
	// a (feeder, meter) pair that it does not already store.
	Registered whereabouts.Stamp
	// Joined are the ascending pairs whose joined feeders that registration found, and had yield.
	Joined []string
	Kind   whereabouts.Kind
	Batch  []byte
	// Restore, unless zero, is the run of a restore that sends it.
	Restore uint64
	// Tickets are those of a wave's offers, of which the piece has every point in the range. A Recall has those that it settles.
	Tickets *receipts.Tickets
	// SampleWeight comes with the Kind Sample.
	SampleWeight format.Field[format.V6, Weight]
	// Onsets has a time for each of Joined, from which the others have yielded. Without it they have yielded all.
	Onsets format.Field[format.V6, turns.Onsets]
	// Vouched may come in place of Registered.
	Vouched format.Field[format.V6, Vouched]
	// Adds means that the piece changes no value. The leader compares it with its store, so it needs no Seen.
	Adds format.Field[format.V7, Adds]
	// Listed goes with Registered or Vouched. Without it, the piece closes its range to earlier adds.
	Listed format.Field[format.V7, Listing]
}

// Adds are points that anyone may send, late or twice.
//
// A gatherer's have no writer and no Since, and are judged afresh each time, series by series: see Added.
// A sender's are saved whole or not at all, like any piece, and may be refused with Differs or OldEra.
type Adds struct {
	// Era is the least of those in which the points were offered.
	Era whereabouts.Stamp
	// InDoubt says that they are a sender's, which a gatherer may have saved.
	InDoubt bool
}

// Listing is what the registrations of a piece's meters found in the directory.
type Listing struct {
	// Fence is the greatest that they met, or zero.
	Fence whereabouts.Stamp
	// Familiar says that one of the meters has another entry.
	Familiar bool
}

// Vouched names series of a piece whose meters were registered for earlier writes, before its senders last wanted it saved.
// The leader takes them for stored, so it still asks for any other new meter, and for any that needs a turn.
type Vouched struct {
	// Positions ascend, and are among the batch's series.
	Positions []uint32
	// AskedAt is the earliest stamp at which a leader asked for one of them.
	AskedAt whereabouts.Stamp
}

// Weight is that of a presplit.Sample.
type Weight float64

// WriteReply has one result for each piece, in order.
type WriteReply struct {
	Results []WriteResult
}

// WriteResult is the outcome of one piece.
type WriteResult struct {
	Fault Fault
	// Index is a committed entry of the range, with OK, Unregistered, Forgotten, Outdated and Overtaken, and perhaps NotLeader.
	Index whereabouts.Stamp
	// Unregistered lists the series that need a directory entry or a turn, by their
	// position among the batch's series. With a gatherer's adds it comes with OK, and those series were left out.
	Unregistered []uint32
	// Notify says that the entries are not enough: the meters' other feeders must be told.
	Notify bool
	// IDs comes with Unregistered, and says which of those feeders must yield. It also answers Asks.
	IDs declared.IDs
	// Sifted says that each directory entry in the piece was its meter's first, but perhaps for those at the positions in Familiar.
	Sifted   bool
	Familiar []uint32
	// Relayed says that this is the leader's answer, and that the node which gave it does not lead.
	Relayed bool
	// Horizon is set with OK if there is a retention. The points from before it were left out.
	Horizon *int64
	// Ticket answers MethodTicket.
	Ticket Ticket
	// Restores are the range's marks after a step of MethodMark.
	Restores restoring.Marks
	// BeganBy comes with Overtaken. No seat had committed a later entry.
	BeganBy whereabouts.Stamp
	// Contended may come with a wave's Overtaken. It has the positions of the series that later writes share.
	Contended []uint32
	// Receipts answer a Recall. A ticket's wave has saved its points, or never will. They lack any that the range has forgotten.
	Receipts []receipts.Page
	// Rule answers a call that brings one, with the one that the range then holds.
	Rule format.Field[format.V5, turns.Rule]
	// ReachesBack may come with Unregistered. The piece is earlier than its feeder's turn, as the next may be, so it should ask for all times.
	ReachesBack format.Field[format.V6, Flag]
	// Added answers adds, with OK or OldEra.
	Added format.Field[format.V7, Added]
	// Listed comes with saved entries of the directory, and is its fence.
	Listed format.Field[format.V7, Fence]
}

// Added is what became of adds. With OK, all of a gatherer's series are saved but those in Back and Unregistered, which may be all.
type Added struct {
	// Back has the ascending positions of the series that only their senders may write. With Unknown, it has all that this attempt has surely not saved.
	Back []uint32
	// Era is, with OldEra, the least that would pass. With OK it is the range's fence.
	Era whereabouts.Stamp
}

// Fence is an era before which no add may pass, or zero.
type Fence struct{ Era whereabouts.Stamp }
