// Package history is the record of a fault run: what clients sent, what they
// got back, and what was done to the cluster meanwhile. It is all that the
// checker sees, and it shares no code with the store.
package history

import (
	"fmt"
	"time"
)

// Series names one channel of one meter under one feeder.
type Series struct {
	Feeder, Meter, Channel string
}

func (s Series) String() string {
	return fmt.Sprintf("feeder %q meter %q channel %q", s.Feeder, s.Meter, s.Channel)
}

// Run is consecutive points of one series, exactly as sent or received.
type Run struct {
	Series
	Times  []int64
	Values []float64
}

// Outcome is what a call told its caller.
type Outcome string

// The outcomes of a write, then those of a read.
const (
	Acknowledged Outcome = "acknowledged"
	Refused      Outcome = "refused"
	Unknown      Outcome = "unknown"

	Complete Outcome = "complete"
	Partial  Outcome = "partial"
	Failed   Outcome = "failed"
)

// Call is what writes and reads have in common.
type Call struct {
	ID int64
	// Start is taken before the call and End after it, on one monotonic clock.
	Start, End time.Duration
	// Gateway is the node that took an HTTP request. It is empty for the Go client.
	Gateway string
	// Seatless marks a Gateway that is a process of its own. Like the Go client, it reaches every side of a partition.
	Seatless bool
	// Hasty marks a deadline that was too short on purpose, so no service was owed.
	Hasty   bool
	Outcome Outcome
	Error   string
}

func (c Call) String() string {
	via := "the Go client"
	if c.Gateway != "" {
		via = "HTTP at " + c.Gateway
	}
	return fmt.Sprintf("#%d (%.3fs to %.3fs, %s, %s)", c.ID, c.Start.Seconds(), c.End.Seconds(), via, c.Outcome)
}

// Write is one write call. It holds no key twice.
type Write struct {
	Call
	Runs []Run
	// TooOld means that the store named some of its points as older than the retention.
	TooOld bool
}

// Erasure is one delete of what Query selects, or else one setting of the retention to Period, of which zero is off.
type Erasure struct {
	Call
	Query         Query
	SetsRetention bool
	Period        time.Duration
}

// Query selects From <= time < To, of some meters, of a span of feeders, of both at once, or of all.
type Query struct {
	All    bool
	Meters []string
	// FirstFeeder and LastFeeder are inclusive, and empty if any feeder will do.
	FirstFeeder, LastFeeder string
	// Channel is empty for all channels.
	Channel      string
	From, To     int64
	AllowPartial bool
	// Every, if set, asks for summaries in place of points. It divides a day, and buckets follow UTC.
	Every time.Duration
	// Total, ByFeeder and Increase go with Every, and Latest without. Each means what the flag of that name does.
	Total, ByFeeder, Increase, Latest bool
}

// Integrates reports whether the query is for a total or an increase.
func (q Query) Integrates() bool { return q.Total || q.ByFeeder || q.Increase }

// Summary describes one series in the bucket that begins at Time.
type Summary struct {
	Series
	Time, Count, Estimated              int64
	Min, Max, Sum, First, Last, Covered float64
}

func (s Summary) String() string {
	return fmt.Sprintf("%s at %d: count %d, min %v, max %v, sum %v, first %v, last %v, estimated %d, covered %v",
		s.Series, s.Time, s.Count, s.Min, s.Max, s.Sum, s.First, s.Last, s.Estimated, s.Covered)
}

// Interval is the keys From <= key < To, in the words that the store uses.
type Interval struct {
	From, To string
}

// Read is one query and all that came back, also if it then failed.
type Read struct {
	Call
	Query     Query
	Runs      []Run
	Summaries []Summary
	Gaps      []Interval
	// Garbled marks an HTTP answer that ended as a whole one does, and could not be read.
	Garbled bool
	// Followed marks an answer that a Go client gave from its own copy.
	Followed bool
	// SQL is the statement that was run for the query, if any. Its summaries have no First or Last.
	SQL string
}

// Range is one range and the addresses of its seats.
type Range struct {
	Interval
	ID    string
	Seats []string
}

// Layout is every range, as the cluster listed them between Start and End.
type Layout struct {
	Start, End time.Duration
	Ranges     []Range
}

// Fault is something done to the cluster. Nodes go by their addresses.
type Fault struct {
	Kind string `json:"kind"`
	// Down lists the nodes that it harms.
	Down []string `json:"down,omitempty"`
	// Sides, if given, holds every running node. No side can reach another.
	Sides [][]string `json:"sides,omitempty"`
	// Planned marks a clean stop, which ends once the node is ready. Overload marks more load than the nodes can serve.
	Planned  bool `json:"planned,omitempty"`
	Overload bool `json:"overload,omitempty"`
	// Upgrades is the version that the steps of an upgrade begin from. Finishes marks the one that takes the cluster to the next.
	Upgrades int  `json:"upgrades,omitempty"`
	Finishes bool `json:"finishes,omitempty"`
	// The fault begins between Start and From, and is undone between Until and End.
	Start time.Time `json:"start"`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
	End   time.Time `json:"end"`
	// Problem says that a node died by itself or that the cluster did not heal.
	Problem string `json:"problem,omitempty"`
}

// History is a whole record. Calls come in any order, and can be gone through more than once.
type History struct {
	// Epoch is the wall time at which the calls' clock read zero.
	Epoch    time.Time
	Faults   []Fault
	Layouts  []Layout
	Erasures []Erasure
	// Billing is empty unless the load was that of a billing run.
	Billing   IDs
	Exchanges []Exchange
	Writes    func(each func(*Write)) error
	Reads     func(each func(*Read)) error
}
