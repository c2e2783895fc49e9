package replica

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Message Report Count Lack Farewell Standing Condition Holding Excerpt Entry Rank SeatRank
//msgp:ignore Outgoing Pace
//msgp:limit arrays:16777216

// Kind says what a Message is.
type Kind uint8

// The kinds, with the fields that each uses.
const (
	// KindRaft and KindAppend carry a Raft message in Data.
	KindRaft Kind = iota + 1
	KindAppend
	// KindReadAsk asks for the last log position, for round Nonce of a read
	// check. KindReadAnswer gives Position.
	KindReadAsk
	KindReadAnswer
	// KindReport tells the leader how the seat stands.
	KindReport
	// KindNoSeat says that the sender has no such seat, and asks for KindNews.
	KindNoSeat
	// KindNews gives the sender's Route for the range. Position may have the last term that its Leader stands for.
	KindNews
	// KindRejoin asks the leader to commit an entry that names Nonce, and says in Data what holds up the sender's survey.
	// KindAdmitted gives that entry's Position.
	KindRejoin
	KindAdmitted
	// KindSurvey asks what the node holds of Route's range, in round Nonce, and
	// gives the Forgotten seats. From version 7, Data may have the asker's seatMeta.Uncleared. KindHolding answers it.
	KindSurvey
	KindHolding
	// KindFetch asks for the log from index Nonce on, as far as Position.
	// KindExcerpt answers it. With Nonce zero, it is a leader's snapshot for a
	// follower that is behind the floor.
	KindFetch
	KindExcerpt
	// KindFenced tells a running seat that an operator has declared it gone.
	// KindChallenge asks whether that still stands; if so, KindFenced returns its Challenge.
	// KindStopped returns the fence's Nonce once the seat is in recovery.
	KindFenced
	KindChallenge
	KindStopped
	// KindCensus asks how far the seat has synced in that entry's term. KindCounted gives that Position.
	KindCensus
	KindCounted
	// KindAwaiting tells the leader that reads wait on the sender, which therefore wants word of each commit at once.
	KindAwaiting
	// KindStopping asks whether the seat runs. One that does answers KindStaying or KindAlsoStopping.
	KindStopping
	KindStaying
	KindAlsoStopping
	// KindFarewell says that the sender has stopped for good, and how its disk stands.
	KindFarewell
	// KindHurry asks a witness to sync and acknowledge the unhurried appends, through index Nonce.
	KindHurry
	// KindInquiry asks what a node has for the protocol.CopyRequests in Data. KindSupplies gives a cluster.Position for each, and the Nonce.
	KindInquiry
	KindSupplies
	// KindCopiesAsk asks whether the range has three whole copies now. If so, its leader's KindCopies gives its Route, and the Nonce.
	KindCopiesAsk
	KindCopies
	// KindCleanAsk asks a node that has left whether its disk has none of Route's keys. KindClean returns the Nonce.
	// That of KindUnclean is unhurried if the node expects no change soon.
	KindCleanAsk
	KindClean
	KindUnclean
	// KindRecordAsk asks a seat that has granted the sender's rank whether it is on its disk yet. KindRecorded says so, and returns the Nonce.
	KindRecordAsk
	KindRecorded
	// KindOffer says that the sender has Nonce bytes of the range's history, fed through Position's index, in the epoch
	// that its term gives. KindOfferDeclined says that they are of no use.
	KindOffer
	KindOfferDeclined
)

// Message goes from one seat to another seat of the same range.
type Message struct {
	Kind     Kind
	Range    cluster.RangeID
	From, To cluster.SeatID
	// Version is the entry that made the sender's applied descriptor.
	Version  cluster.Position
	Lineage  lineage.Mark
	Nonce    uint64
	Position cluster.Position
	Data     []byte `msg:",zerocopy"`

	Route     *cluster.Route
	Report    *Report
	Holding   *Holding
	Excerpt   *Excerpt
	Forgotten []cluster.SeatID
	// Lossy, in a survey, says that the asker may start only from a log in which the loss is marked, which the one that ends at Position is not.
	Lossy bool
	// Rejoin, in a survey, is the nonce with which the asker asks to rejoin.
	// From a running seat that owes no branch, or whose own log has its address, it is its last index when it was cleared. Bulk messages go without.
	Rejoin uint64
	// Farewell, beside a Holding, is the asker's own, for which the sender vouches.
	Farewell  *Farewell
	Challenge uint64
	// Consent is how much longer an operator's acceptance of a loss lasts.
	Consent time.Duration
	// Spared, with Consent, is the keys of other ranges, which split off without the survivors' knowledge.
	Spared *keys.Span
	// Ranks are the highest that the sender knows. Ranked means that it runs with, or has claimed, that of its own seat.
	Ranks  []SeatRank
	Ranked bool
}

// Rank orders the starts of one seat. A founder's is zero. See ranks.go.
type Rank struct {
	// Fork and Commit say how far the range had committed when it was claimed. Step parts claims that are alike in those.
	Fork, Commit, Step uint64
}

// SeatRank is a rank, and the seat that it was claimed in.
type SeatRank struct {
	Seat cluster.SeatID
	Rank Rank
}

// Report is a running seat's account of itself.
type Report struct {
	Condition
	Bytes int64
	// ReadRate is points served a second, and ReadLoad the cores that this takes.
	ReadRate, ReadLoad float64
	// WideShare is the part of ReadLoad that is for scans of many meters.
	WideShare float64
	// Middle halves the recent load of a follower that is being read.
	Middle *keys.Key
	// Lacks covers the holes of a keeper that is not whole.
	Lacks *Lack
	// Clock is the machine's time of day, in nanoseconds.
	Clock int64
}

// Count is an expiry.Count, as envelopes carry it.
type Count struct{ Version, At int64 }

// Lack says that a keeper may be without any write in Span after log index Since.
type Lack struct {
	Span  keys.Span
	Since uint64
}

// Condition is the part of a Report of which the leader must hear every change at once.
type Condition struct {
	// Whole keepers hold all history, and hold it in synced files through Flushed.
	Whole   bool
	Flushed uint64
	// Unverified means that it cannot yet tell whether all its files are sound.
	Unverified bool
	// Offered, unless zero, is on its disk, and lets it be salvaged from. See seatMeta.
	Offered uint64
	// Replaying means that its store has yet to be fed much of the log.
	Replaying bool
	// Pressed asks for a checkpoint, to free old log files.
	Pressed bool
	// Draining means that the seat would rather not lead, as when its machine is leaving or stopping.
	Draining bool
	// Jammed means that its machine's entries have lately failed to get through.
	Jammed bool
	// Hears counts the range's seats that this one has a working link to, itself included.
	Hears int
	// Backlogged means that the machine takes no entries for now, is slow to sync them, or is short of space.
	Backlogged bool
	// Fencing means that the seat still holds another to be forgotten.
	Fencing bool
}

// Holding is what a node has of a range's log.
type Holding struct {
	Term, Commit uint64
	Last         cluster.Position
	// Filed is the last entry that its store has been given, in the first term of that entry's fork.
	Filed cluster.Position
	// Voters are those of the applied descriptor and of all unapplied seat changes.
	Voters []cluster.Seat
	// Route is the applied descriptor. It is nil if the node has no log.
	Route *cluster.Route
	// Tombstone means that the seat was given up at Last, and no entries are held.
	Tombstone bool
	// Suspect means that the disk is known to have lost what it once held.
	Suspect bool
	// Excused are the starts of nodes whose loss of a disk this log marks.
	Excused []uint64
	// Copied means that the log came with a copied folder, and has not been cleared since. It is Suspect too.
	Copied bool
	// Recorded means that the rank which the asker has claimed is on this disk.
	Recorded bool
	// ReplacesRoot passes on the order that ends the wait for the root range.
	ReplacesRoot bool
}

// Farewell is a seat's last word at a clean stop. See farewell.go.
type Farewell struct {
	// Start is the incarnation that stopped, and Rank what it ran with.
	Start    uint64
	Rank     Rank
	Standing Standing
	// Applied is how far the seat had applied, and Epoch and Voters are what that gave. Voters is empty if they were changing.
	Applied, Epoch uint64
	// Holders are the voters that may vouch for it.
	Voters, Holders []cluster.SeatID
	// Stored means that its holder has it from its disk, where its own log ended at that position. See shutdown.go.
	Stored format.Field[format.V6, cluster.Position]
}

// Standing is what a seat has promised: its term and vote, its log, and its fences.
type Standing struct {
	Term, Vote uint64
	Last       cluster.Position
	Fenced     []cluster.SeatID
}

// Excerpt is a part of a log.
type Excerpt struct {
	// Missing means that the log no longer holds the position asked for.
	Missing bool
	// Snapshot is set if the entries asked for have been trimmed.
	Snapshot []byte
	Entries  []Entry
}

// Entry is a log entry on the wire.
type Entry struct {
	Term, Index uint64
	Kind        uint8
	Data        []byte
}

// Bulk reports whether the message may be large, and so must not delay the others.
// Appends are bulk whatever their size, so that none overtakes another.
func (m *Message) Bulk() bool { return m.Kind == KindExcerpt || m.Kind == KindAppend }

// Outgoing is a message to send.
type Outgoing struct {
	To      cluster.Node
	Message Message
	Pace    Pace
}

// Pace says how soon a message must go.
type Pace uint8

const (
	// AtOnce is in an envelope of this turn.
	AtOnce Pace = iota
	// Riding is in the next envelope that goes to the node anyway, and within about RideWait.
	Riding
	// Hasten is no message. It sends off those that are Riding to the node.
	Hasten
)

// RideWait is the usual time between heartbeats.
const RideWait = 200 * time.Millisecond
