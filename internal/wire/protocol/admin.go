package protocol

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// InitRequest founds a cluster on the nodes that the receiver has met. It is
// Unavailable until there are five, and Invalid if one belongs to a cluster.
type InitRequest struct {
	FeederTag, MeterTag string
	SkipsDirectory      bool
	IDSuffix            format.Field[format.V5, IDSuffix]
}

// IDSuffix ends a new cluster's id.
type IDSuffix string

// StatusReply is the cluster's health as one node knows it.
type StatusReply struct {
	Fault  Fault
	Status Status
}

// Status is the summary at the root of the tree. It lags by a few seconds.
type Status struct {
	Cluster               string  `json:"cluster"`
	Nodes                 int     `json:"nodes"`
	Ranges                int     `json:"ranges"`
	TreeHeight            int     `json:"tree_height"`
	RangesUnderReplicated int     `json:"ranges_under_replicated"`
	RangesUnavailable     int     `json:"ranges_unavailable"`
	RangesPartial         int     `json:"ranges_partial"`
	Bytes                 int64   `json:"bytes"` // of one copy
	PointsWrittenRate     float64 `json:"points_written_per_second"`
	PointsReadRate        float64 `json:"points_read_per_second"`
	// SilentNodes and Problems are bounded samples. Each problem says what to do.
	SilentNodes []string `json:"silent_nodes"`
	Problems    []string `json:"problems"`
	// Warnings are what the cluster cannot mend, and serves on with.
	Warnings []string `json:"warnings"`
	// BalancePaused means that an operator is holding all splits and moves but repairs.
	BalancePaused bool `json:"balance_paused"`
	// RangesUnchecked have all their seats and copies, but a keeper has yet to read its files since its start.
	RangesUnchecked int `json:"ranges_unchecked"`
	// OnlyChecking means that there are such ranges, and no other problem.
	OnlyChecking bool `json:"only_checking"`
	// Version is the cluster's. NodesUpgraded run a program that speaks a later one, and RangesUpgrading have yet to log this one.
	Version         int `json:"version"`
	NodesUpgraded   int `json:"nodes_upgraded"`
	RangesUpgrading int `json:"ranges_upgrading"`
}

// LeaveRequest names the node that is to leave, since another may have come to its address between two calls.
type LeaveRequest struct {
	Name string
	// Cancel has it stay after all.
	Cancel bool
	// Cancels, if set, is from the caller's last reply. A later cancel ends its watch, which would otherwise begin the leave again.
	Cancels *int
}

// LeaveReply is the progress of a node that has been told to leave. The call
// is repeated until Done, when the machine can be switched off.
type LeaveReply struct {
	Fault Fault
	// Seats it still holds, and stores that are not yet safe to delete.
	Seats, Stores int
	Bytes         int64
	Done          bool
	// Cancels counts those since the node started.
	Cancels int
}

// ForgetRequest tells a node that seats of its ranges are gone for good.
type ForgetRequest struct {
	Seats []ForgottenSeat
	// Nodes are those whose seats they are. The order also holds for their seats that the receiver is about to learn of.
	Nodes []string
	// AcceptLoss lets those ranges restart from what is left, even if more
	// than two of their seats are gone or empty.
	AcceptLoss bool
	// Living are the ranges that some seat of another has yet to see split off, in key order. See Nested.
	Living []Extent
	// Refound accepts the loss of a range that has no log left.
	Refound *Refounding
	// Seen is a reading of the receiver's odometer that a partner has stored. A disk that is below it counts as lost.
	Seen uint64
}

// Refounding has the Sponsor make an empty range, unless its own descriptor has changed.
type Refounding struct {
	Sponsor Extent
	Span    keys.Span
	Level   uint8
	Epoch   uint64
	// Seats are the root range's if no range is left to be its Sponsor. The receiver then makes it, unless it has restarted since Start.
	Seats []cluster.Seat
	Start uint64
}

// Extent is a range's keys, by the descriptor that one of its voters has applied.
type Extent struct {
	Range cluster.RangeID
	Span  keys.Span
	// Epoch and Changed, an index, are the descriptor's.
	Epoch, Changed uint64
	// Led means that the voter leads a majority, and has applied all that earlier leaders committed.
	Led bool
}

// ForgottenSeat names one seat of a lost node.
type ForgottenSeat struct {
	Range cluster.RangeID
	Seat  cluster.SeatID
}

// RosterRequest asks one node what an operator needs of the whole cluster. The
// client puts it to every node, since there are far fewer nodes than ranges.
type RosterRequest struct {
	// Names, and with Silent all nodes that do not answer this one, are those whose seats to list.
	Names  []string
	Silent bool
	// Extents, Settings and Disk ask for those.
	Extents, Settings, Disk bool
	// BalanceVersion, unless zero, asks for Balancing. A node that has not read that version of the setting `balance` does so next.
	BalanceVersion int64
	// Load asks for that.
	Load format.Field[format.V6, Flag]
	// LeadsTo asks for Leads to whoever may hold those keys.
	LeadsTo format.Field[format.V7, keys.Span]
}

// RosterReply is one node's part.
type RosterReply struct {
	Node cluster.Node
	// Heard are its live partners. They and Linked, its neighbours in the tree of machines, lead to all other nodes.
	Heard, Linked []cluster.Node
	Seats         []NamedSeat
	Losses        []Loss
	Extents       []Extent
	// Replaced are those of the named nodes that have had a seat in one of its ranges, and have not been heard to be rid of it.
	Replaced []string
	// Settings are as the node last read them, and Retention is the latest that its ranges hold.
	Settings  []Setting
	Retention Retention
	Condition Condition
	Balancing Balancing
	Upgrade   UpgradeProgress
	KeptApart []KeptApart
	// Start is drawn anew each time that the node opens its folder.
	Start uint64
	// Lineage is the root range's as the node has heard it, if Extents were asked for.
	Lineage lineage.Mark
	// CopyProblem is empty unless the node runs on a copied folder that has yet to be cleared. It follows the node's name.
	CopyProblem string
	Disk        DiskState
	Load        format.Field[format.V6, Load]
	Leads       format.Field[format.V7, Leads]
}

// Leads are a node's word of others that outlasts a blackout, as its routes may not.
type Leads struct {
	// Seeds are the addresses in its --join.
	Seeds []string
	// Left are the ranges in which it has given up a seat, as they were then.
	Left []cluster.Descriptor
}

// DiskState is what a node knows of how far its own disk has got, and its partners' disks.
type DiskState struct {
	// Odometer only rises, unless the disk is rolled back.
	Odometer uint64
	// Old means that it was, and that the disk still counts as lost.
	Old bool
	// Partners counts the nodes that share a range with this one, whether they answer or not.
	Partners int
	Seen     []Sighting
	Logs     format.Field[format.V5, Logs]
}

// Logs lists the ranges whose seats on a node are still recovering.
type Logs struct {
	// Lost count as lost disks. Trusted count as current, though no peer has confirmed that since the node started.
	Lost, Trusted []cluster.RangeID
}

// Sighting is the highest reading that a partner's odometer has shown.
type Sighting struct {
	Name     string
	Odometer uint64
}

// KeptApart is a node that runs, but seems silent to another, since one of the two may be a clone. Problem says what to do.
type KeptApart struct{ Name, Problem string }

// KeptApartLasts is how long after its last call a node is still reported so. It outlasts the pauses between a partner's calls.
const KeptApartLasts = 4 * time.Second

// Balancing is how far a node has followed a pause or a resumption.
type Balancing struct {
	// Version is that of the setting, as the node last read it.
	Version int64
	// Still and Moving are the ranges that it leads.
	Still, Moving []keys.Span
}

// Setting is one of the cluster's. Version is zero if it has no value.
type Setting struct {
	Name, Value string
	Version     int64
}

// Condition is a node's account of itself.
type Condition struct {
	Version              string
	Ready, Leaving, Full bool
	Seats                int
	// Stored is the bytes of its points. Free and Total are those of its disk.
	Stored, Free, Total int64
	// Unsound says why its disk cannot be counted on yet. It is empty once it can.
	Unsound string
}

// Copying is the Unsound of a node that lacks some history which it is to keep.
const Copying = "it is copying history"

// NamedSeat is a node's seat in a range. Seat is zero if the node is only a former keeper.
type NamedSeat struct {
	Range cluster.RangeID
	Seat  cluster.SeatID
	Node  cluster.Node
}

// Loss is keys that may lack acknowledged points, by the entry at index Accepted of a range's log.
type Loss struct {
	Range    cluster.RangeID
	Span     keys.Span
	Accepted uint64
	// Epoch is the range's, to which that index belongs.
	Epoch uint64
}

// ResentRequest says that what was lost has been sent again.
type ResentRequest struct {
	Losses []Loss
	// OnlySettings lifts the marks from the settings alone, which have been mended.
	OnlySettings bool
}
