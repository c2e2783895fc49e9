// Package protocol defines the calls that clients make to nodes. Each is one
// request and a stream of reply frames, encoded as MessagePack.
package protocol

import (
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Fault LocateRequest LocateReply
//msgp:limit arrays:65536

// Method names a call. Those with "..." below may have many reply frames, and the rest have one.
type Method = uint8

// The calls, with their requests and replies.
const (
	MethodHello        Method = iota + 1 // nothing: HelloReply
	MethodLocate                         // LocateRequest: LocateReply
	MethodWrite                          // WriteRequest: WriteReply
	MethodScan                           // ScanRequest: ScanFrame, ...
	MethodCopy                           // CopyRequest: ScanFrame, ...
	MethodStatus                         // nothing: StatusReply
	MethodInit                           // InitRequest: Fault
	MethodLeave                          // LeaveRequest: LeaveReply
	MethodForget                         // ForgetRequest: Fault
	MethodInspect                        // InspectRequest: InspectReply
	MethodRoster                         // RosterRequest: RosterReply
	MethodResent                         // ResentRequest: Fault
	MethodHolders                        // HoldersRequest: HoldersReply
	MethodFollow                         // FollowRequest: FollowReply
	MethodLookUp                         // ScanRequest for digest.Entries, which the write right allows: ScanFrame, ...
	MethodDelete                         // EraseRequest: WriteResult
	MethodRetain                         // EraseRequest: WriteResult
	MethodPurge                          // nothing: PurgeReply
	MethodBackup                         // backup.Task: backup.Moving or Waiting, ..., an outcome
	MethodRestore                        // the same
	MethodMark                           // EraseRequest: WriteResult
	MethodTicket                         // EraseRequest: WriteResult
	MethodYield                          // EraseRequest: WriteResult
	MethodJoin                           // the same
	MethodAside                          // AsideRequest: AsideReply
	MethodScrap                          // ScrapRequest: ScrapReply
	MethodWave                           // GatherRequest that begins a write, and asks for a ticket: GatherReply
	MethodGather                         // any later GatherRequest: GatherReply
	MethodUpgrade                        // UpgradeRequest: Fault
	MethodParcel                         // Parcel: ParcelReply, ...
	MethodPin                            // PinRequest: PinReply. Since version 6.
	MethodShutdown                       // ShutdownRequest: ShutdownReply. Since version 6.
	MethodTags                           // nothing: TagsReply. Since version 6.
	MethodRaiseEra                       // EraseRequest: WriteResult. Since version 7.
	MethodCloseListing                   // EraseRequest: WriteResult. Since version 7.
	MethodCopySetting                    // EraseRequest: WriteResult. Since version 7.
	MethodSettings                       // nothing: SettingsReply. Since version 7. It is asked during the upgrade too, and 0.6.0 refuses it.
)

// Code says how a request ended. For a write, every code but OK and Unknown
// means that this attempt saved nothing and never will.
type Code uint8

// The codes.
const (
	OK Code = iota
	// Moved: the node has no such seat, or the keys are outside the range. Follow Routes.
	Moved
	// NotLeader: send the write to the leader in Routes[0], or wait for an election.
	NotLeader
	// Unavailable: this node cannot serve the range now. Another may.
	Unavailable
	// Overloaded: refused for lack of memory, disk or time. Try again later.
	Overloaded
	// Invalid: the request is wrong, and sending it again will not help.
	Invalid
	// Unregistered: write the directory entries first. See WritePiece.Registered.
	Unregistered
	// Forgotten: the range cannot tell a first attempt from a repeat. See WritePiece.Since.
	Forgotten
	// Unknown: the write was proposed, and may or may not take effect.
	Unknown
	// Outdated: there has been a delete since. No attempt was saved before WriteResult.Index, so send it again with that as Since.
	Outdated
	// Overtaken: it might undo a later write. A sender that is still there sends it again. See WritePiece.Seen and EraseRequest.Ticket.
	Overtaken
	// Restoring: a restore holds some of the points, until it has finished or is given up.
	Restoring
	// Fenced: the restore, or the change of a setting, that sent it may not go on.
	Fenced
	// Undecided: a wave may have saved the points, and the range has forgotten its receipts.
	Undecided
	// Behind: the scan would wait for this keeper's slow disk. See ScanRequest.Elsewhere.
	Behind
	// OldEra: the range has been closed to adds of that era. See Added.Era. Since version 7.
	OldEra
	// Differs: a sender's add would change a value. Since version 7.
	Differs
)

// Fault is the outcome of a request. The zero value is success.
type Fault struct {
	Code Code
	// Message is for people. It names the range and the nodes involved.
	Message string
	// Routes holds what the node knows of the ranges near the keys.
	Routes []cluster.Route
}

// HelloReply introduces a node.
type HelloReply struct {
	Node     cluster.Node
	Settings cluster.Settings
	Version  string
	// Unjoined says why the node has no cluster, and what to do.
	Unjoined string
	// Time is the node's clock, in nanoseconds since 1970.
	Time int64
}

// LocateRequest is one hop of a search for the range that holds Key.
type LocateRequest struct {
	Key keys.Key
	// Until, if it is past Key, is as far as the caller will read on.
	Until keys.Key
	// Plan asks for the reply's.
	Plan bool
}

// LocateReply brings a search closer.
type LocateReply struct {
	// Owner says that this node has a seat in Routes[0], which holds the key.
	Owner bool
	// Routes are the ranges to ask next, best first, then others worth caching.
	Routes []cluster.Route
	// Peers are addresses to ask when the node knows no range yet.
	Peers []string
	// Between are the first ranges that the node knows to begin between Key and Until.
	Between []cluster.Route
	// Plan has no spans if the node has yet to hear of the whole cluster.
	Plan *GatherPlan
}
