package cluster

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Machine RangeStats
//msgp:limit arrays:65536

// Machine is what a node says of itself, for placement and for status.
type Machine struct {
	Node Node
	// Bytes is the size of the points it keeps; Capacity is that and its free space.
	Bytes, Capacity int64
	// Load is the recent share of its cores in use, from 0 to 1.
	Load                          float64
	Seats, Keeps, Leads, Partners int
	// Leaving and Full machines give up their seats.
	Leaving, Full bool
	// WouldLeave means that it waits to hear whether enough nodes would remain.
	WouldLeave bool
	// Work is the cores that its seats should keep busy, going by what they count.
	Work  float64
	Cores int
	// Copying counts the keepers that still lack some history.
	Copying int
	Ties    Ties
	// Pressure is how full it is just now. It is quicker than Load, and far less steady.
	Pressure float64
	// Stopping machines keep their seats, since they will probably be back.
	Stopping bool
}

// TakesMore reports whether the machine may be given a seat, a copy or a lead.
func (m *Machine) TakesMore() bool { return !m.Leaving && !m.Full && !m.Stopping }

// Ties says how many ranges a machine shares with each of its partners. It is
// three bytes a partner, sorted: a 16-bit hash of the name, then the count.
// Names may collide, which costs only a poorer choice of partner.
type Ties string

// RangeStats is a range's size, load and health, as one of its seats sees them.
type RangeStats struct {
	// Bytes is the size of one copy.
	Bytes int64
	// Points a second, recently. Reads are summed over the keepers.
	ReadRate, WriteRate float64
	// Load estimates the cores that the range keeps busy, over all its seats.
	Load float64
	// UnderReplicated means fewer than five live voters or three live, whole keepers whose files are verified.
	UnderReplicated bool
	// Unchecked means that it is so only because a keeper has yet to verify its files.
	Unchecked bool
	// Unavailable means no majority, no leader for a while, or no whole keeper.
	Unavailable bool
	// Partial means that it may lack acknowledged points, after an accepted loss.
	Partial bool
	// Silent names the nodes of its seats that do not answer.
	Silent []string
	// Problem says what is wrong and what to do about it. It is empty when all is well.
	Problem string
}

// SharedSuffix ends the id of a cluster that was founded with another's credentials.
// It is part of the id because gateways know no more than that when they check a token.
const SharedSuffix = "-shared"

// Settings are fixed when a cluster is founded.
type Settings struct {
	// ID is random, and tells clusters apart. It is empty on a node that belongs to none.
	ID string
	// FeederTag and MeterTag name the line-protocol tags that hold the two ids.
	FeederTag, MeterTag string
	// GuardsBuckets is false if 0.1.0 founded the cluster, which then accepts every bucket until it is given a list.
	GuardsBuckets bool
	// GuardsOrgs is false if a release up to 0.2.0 did. Then every org passes, and so does a write with no name.
	GuardsOrgs bool
	// SkipsDirectory has ranges say which other feeders their meters have been on, which spares most queries by
	// meter one of their two scans. It is off because a meter's first write under a new feeder then fails while a range
	// of an earlier feeder is down. Turn it on where meters seldom move, or collectors buffer their readings
	// through that. See journal/skipping-the-directory.md.
	SkipsDirectory bool
	// SeparatedAs is the label under which the cluster was made from a copy of another, if it was.
	SeparatedAs string `msg:",omitempty"`
}
