package tree

import (
	"time"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Leaver Note Rank Peer Sighting Problem Heavy Landmark TopBucket Query Answer Totals Presplitting Exposure
//msgp:vartuple TopEntry
//msgp:limit arrays:65536

// Message is what one machine's tree sends to another's. Any message may be
// lost, repeated or late. Nothing it points to is modified once it is sent.
type Message struct {
	Notes  []Note           `msg:"n,omitempty"`
	Report *Report          `msg:"u,omitempty"`
	Reply  *Reply           `msg:"d,omitempty"`
	Query  *Query           `msg:"q,omitempty"`
	Answer *Answer          `msg:"a,omitempty"`
	Offer  *cluster.Machine `msg:"o,omitempty"`
}

// NoteKind says what a Note is for.
type NoteKind uint8

// The first two pass between linked ranges, the rest between seats of one range.
const (
	// Announce tells a linked range where the sender is.
	Announce NoteKind = iota + 1
	// Acknowledge answers it, with the links that the announcer lacks. Route is
	// nil if the machine has no seat in the range that was addressed.
	Acknowledge
	// Ask requests the links that the sender lacks, and Supply gives them.
	Ask
	Supply
	// Share gives a fellow seat news of links, and Receipt confirms it.
	Share
	Receipt
	// Doubt tells a fellow that has not confirmed a Share to Ask.
	Doubt
	// Claim says that the sender, having no leader, means to speak for the range.
	Claim
	// Hush answers a Claim: the sender has the better right.
	Hush
)

// Note goes from a seat of one range to a seat of the same or another range.
type Note struct {
	Kind     NoteKind
	From, To cluster.RangeID
	// Route and Depth are those of range From. Depth is 0 when unknown.
	Route *cluster.Route
	Depth uint8
	// Speaker is whether the sender speaks for range From.
	Speaker bool
	// Known has a fingerprint of each link that the sender holds.
	Known []uint32
	Links []*cluster.Route
}

// Rank orders machines. A machine reports only to one of higher rank.
type Rank struct {
	// Level is one more than the highest level among its seats, or 0 with no seat.
	Level uint8
	Tie   uint64
}

// Peer is a machine with its rank as last heard.
type Peer struct {
	Node cluster.Node
	Rank Rank
}

// Report goes up, once a beat. With no Summary it only asks whether the
// receiver would take the sender's reports.
type Report struct {
	Rank    Rank          `msg:"r"`
	Beat    time.Duration `msg:"b,omitempty"`
	Summary *Summary      `msg:"s,omitempty"`
	Light   []Sighting    `msg:"l,omitempty"`
	// TopHeld is the digest of each bucket of a copy of the top that may be stale.
	TopHeld []uint32 `msg:"t,omitempty"`
	// Goodbye says that the sender now reports elsewhere.
	Goodbye bool `msg:"g,omitempty"`
	// Roll has the sender and all below it.
	Roll format.Field[format.V6, Roll]
}

// Reply goes down, once a beat, and in answer to a newcomer's Report.
type Reply struct {
	Rank    Rank `msg:"r"`
	Welcome bool `msg:"w,omitempty"`
	// Wave is set when it goes to all who report to the sender, and not in answer to one.
	Wave bool `msg:"v,omitempty"`
	// Path is the machines above the sender, nearest first.
	Path []Peer `msg:"p,omitempty"`
	// Instead is where to report: now if not Welcome, else should the sender fail.
	Instead   *cluster.Node `msg:"i,omitempty"`
	Overview  *Overview     `msg:"o,omitempty"`
	Light     []Sighting    `msg:"l,omitempty"`
	TopDigest uint32        `msg:"d,omitempty"`
	Top       []TopBucket   `msg:"t,omitempty"`
	Roll      format.Field[format.V6, Roll]
}

// Totals are the parts of a summary that are plain sums or maxima.
type Totals struct {
	Nodes, Leavers, Seats                int
	Fill, Load                           float64
	Ranges, UnderReplicated, Unavailable int
	// Partial ranges have accepted a loss. ZoneBound ones have a majority of their seats in one zone.
	Partial, ZoneBound int
	// Unchecked ranges lack nothing but the check of some files, and are not among UnderReplicated.
	Unchecked           int
	Bytes               int64
	ReadRate, WriteRate float64
	// Upgraded nodes speak a later version than the cluster's. Behind ranges have yet to log the cluster's.
	Upgraded, Behind int
	// Height is that of the tree of ranges; Relays, of the tree of machines.
	Height, Relays uint8
	Presplitting   format.Field[format.V6, Presplitting]
}

// Presplitting is set in Totals only while a young cluster is cut and placed.
type Presplitting struct {
	// Ranges, born or not, are yet to reach their places.
	Ranges int
	// Callers are the machines that want the Roll, to deal a plan over it.
	Callers int
}

// Roll has the nodes that take seats. It is the one list that grows with the cluster, so it travels only while it is called for, and only to the callers.
type Roll []cluster.Node

// Summary describes a machine, all that report through it, and the ranges
// they speak for. Its lists are bounded samples.
type Summary struct {
	Totals   Totals    `msg:"t"`
	Seams    Seams     `msg:"m"`
	Silent   []string  `msg:"s,omitempty"`
	Problems []Problem `msg:"p,omitempty"`
	// Zones are those that hold a majority of some range's seats.
	Zones   []string `msg:"z,omitempty"`
	Leavers []Leaver `msg:"v,omitempty"`
	// Lost are linked ranges of which no seat answers.
	Lost     []Problem  `msg:"l,omitempty"`
	Heavy    []Heavy    `msg:"h,omitempty"`
	Nominees []TopEntry `msg:"n,omitempty"`
	Exposure format.Field[format.V7, Exposure]
}

// Exposure says which ranges are open to the loss of a zone. Its lists are bounded samples.
type Exposure struct {
	// Zones have live machines.
	Zones []string
	// Bound ranges have a majority of their seats in one zone. Sharing ones, of which there are SharingCount, have two.
	Bound, Sharing []cluster.RangeID
	SharingCount   int
}

// Seams is a checksum that shows whether a set of ranges tiles the key space.
type Seams [32]uint32

// Overview is the summary of the whole cluster, on its way down.
type Overview struct {
	Totals Totals `msg:"t"`
	// Census is the most ranges that are known to exist.
	Census int `msg:"c"`
	// Torn has a bit for each bucket of Seams that has stayed open.
	Torn     uint32    `msg:"m,omitempty"`
	Silent   []string  `msg:"s,omitempty"`
	Problems []Problem `msg:"p,omitempty"`
	Zones    []string  `msg:"z,omitempty"`
	Leavers  []Leaver  `msg:"v,omitempty"`
	Heavy    []Heavy   `msg:"h,omitempty"`
	Exposure format.Field[format.V7, Exposure]
}

// Severity orders problems, since only the worst few are listed.
type Severity uint8

// The severities, least first.
const (
	Unchecked Severity = iota
	Degraded
	Unavailable
	// Lost means that no seat answers at all.
	Lost
)

// Problem is a sentence for the operator about one range.
type Problem struct {
	Range    cluster.RangeID
	Severity Severity
	Text     string
}

// Leaver is a machine that is leaving, or has only asked to.
type Leaver struct {
	Name  string
	Begun bool
}

// Heavy names a range whose leader would gladly give work away.
type Heavy struct {
	Start  keys.Key
	Burden float32
}

// Sighting is what a machine said of itself, Age ago.
type Sighting struct {
	Machine cluster.Machine
	Age     time.Duration
}

// TopEntry is one range of the top of the tree.
type TopEntry struct {
	Route *cluster.Route
	// Reach is where its subtree ends, and Weight estimates the ranges in it.
	Reach  keys.Key
	Weight uint32
	// Landmarks ascend. The hints of earlier releases have none.
	Landmarks []Landmark
}

// Landmark is a child of a range of the top, at which a gatherer's span may begin. It is not kept current, since an old one does as well.
type Landmark struct {
	Start keys.Key
	// Before is the part of the Weight that lies before it, and Addr that of one of its nodes.
	Before uint32
	Addr   string
}

// TopBucket replaces all entries of the top whose ids fall in one bucket.
type TopBucket struct {
	Index   uint8
	Entries []TopEntry
}

// Query is one hop of a machine's own search.
type Query struct {
	Key keys.Key
}

// Answer answers a Query, as Locate would.
type Answer struct {
	Key            keys.Key
	Owner, Leading bool
	Routes         []*cluster.Route
	Peers          []string
}
