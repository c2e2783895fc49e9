// Package cluster holds the nouns that every layer shares: nodes, ranges,
// seats and log positions.
package cluster

import (
	"fmt"
	"slices"

	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Seat
//msgp:tuple Position Node Descriptor Route
//msgp:limit arrays:65536

const (
	// Voters is the number of voting seats of every range.
	Voters = 5
	// Quorum is how many of them make a majority.
	Quorum = 3
	// Copies is the least number of keepers of every range.
	Copies = 3
	// RootLevel is the level of the leftmost range, above any that is drawn.
	RootLevel = 15
)

// RangeID names a range for good. The left half of a split keeps it.
type RangeID uint64

// RootRange is the leftmost range. All other ids are random.
const RootRange RangeID = 1

func (id RangeID) String() string { return fmt.Sprintf("r%x", uint64(id)) }

// SeatID is a seat's Raft id. It is random, and is never used again in a range.
type SeatID uint64

// Position is a place in a range's log. The right half of a split goes on
// counting from the split entry, so for any one key, indexes only ever rise.
type Position struct {
	Term, Index uint64
}

// Less orders positions term first, as an election does.
func (p Position) Less(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// Node is a machine. Name is its identity; Addr is where it was last heard.
type Node struct {
	Name, Addr, Zone string
}

// Is reports whether another has the node's name and address.
func (n Node) Is(other Node) bool { return n.Name == other.Name && n.Addr == other.Addr }

// Standing is a seat's part in votes.
type Standing uint8

// A seat move adds a Learner, turns it Incoming and the old seat Outgoing for
// the joint phase, and ends with five of Voter again.
const (
	Voter Standing = iota
	Learner
	Incoming
	Outgoing
)

// Known reports whether this program knows how a seat of the standing votes.
func (s Standing) Known() bool { return s <= Outgoing }

// Order is how a keeper lays out its old history. A meter's months and a feeder's hour want opposite
// orders, so a range's three keepers have one each, and a query goes to the one that suits it.
// It affects only speed. The numbers are stored.
type Order uint8

// The orders. See journal/old-data.md.
const (
	// AnyOrder is for a fourth keeper, which leaves its files as they come until an order falls vacant.
	AnyOrder Order = iota
	BySeries
	ByTime
	// InTiles is second best for both kinds of query, and serves them while the best is away.
	InTiles
)

// Seat is one node's place in a range. A keeper stores the points; any other
// seat is a witness and stores only the log.
type Seat struct {
	ID       SeatID
	Node     Node
	Standing Standing
	Keeper   bool
	Order    Order
}

// Descriptor says what a range is. Only the range's own log changes it. It is
// never modified in place, so copies may share their slices.
type Descriptor struct {
	ID RangeID
	// Span.Start and Level never change; Span.End moves left with each split.
	Span  keys.Span
	Level uint8
	// Changed is the entry that made this version.
	Changed Position
	// Epoch rises with each loss that an operator accepts, which may have taken the log back. See Fork.
	Epoch uint64
	Seats []Seat
	// Former lists past keepers whose files may still be needed for repair.
	Former []Node
}

// Generation orders versions: of two descriptors whose spans overlap, the
// greater generation is the newer.
func (d *Descriptor) Generation() uint64 { return d.Epoch<<48 | d.Changed.Index }

// Seat finds a seat by its id.
func (d *Descriptor) Seat(id SeatID) (Seat, bool) {
	return d.find(func(s Seat) bool { return s.ID == id })
}

// SeatOn finds a seat by its node's name.
func (d *Descriptor) SeatOn(name string) (Seat, bool) {
	return d.find(func(s Seat) bool { return s.Node.Name == name })
}

// InStanding finds the first seat of the given standing.
func (d *Descriptor) InStanding(standing Standing) (Seat, bool) {
	return d.find(func(s Seat) bool { return s.Standing == standing })
}

func (d *Descriptor) find(match func(Seat) bool) (Seat, bool) {
	if i := slices.IndexFunc(d.Seats, match); i >= 0 {
		return d.Seats[i], true
	}
	return Seat{}, false
}

// Vacancy returns a keeper with no order, given one that no keeper has.
func (d *Descriptor) Vacancy() (Seat, bool) {
	// Ranges that begin on the same machines should not all give each the same work.
	for i := range Copies {
		order := BySeries + Order((uint64(d.ID)+uint64(i))%Copies)
		if !slices.ContainsFunc(d.Seats, func(s Seat) bool { return s.Order == order }) {
			seat, ok := d.find(func(s Seat) bool { return s.Keeper && s.Order == AnyOrder })
			seat.Order = order
			return seat, ok
		}
	}
	return Seat{}, false
}

// Turned returns the seats with each order moved on by some steps.
func (d *Descriptor) Turned(steps uint64) []Seat {
	seats := slices.Clone(d.Seats)
	for i, s := range seats {
		if s.Order != AnyOrder {
			seats[i].Order = BySeries + (s.Order+Order(steps%Copies))%Copies
		}
	}
	return seats
}

// Moving reports whether a seat move is under way.
func (d *Descriptor) Moving() bool { return len(d.Seats) != Voters }

// Majority reports whether the seats that agree are a majority of the voters,
// and of both sets of voters during a move's joint phase.
func (d *Descriptor) Majority(agrees func(Seat) bool) bool {
	var count [Outgoing + 1]int
	for _, s := range d.Seats {
		if s.Standing <= Outgoing && agrees(s) {
			count[s.Standing]++
		}
	}
	return count[Voter]+min(count[Incoming], count[Outgoing]) >= Quorum
}

// DecisiveZone returns the zone, if any, that holds a majority of the voters, and so cannot be lost.
func (d *Descriptor) DecisiveZone() (zone string, found bool) {
	for _, s := range d.Seats {
		if zone = s.Node.Zone; zone != "" && d.Majority(func(other Seat) bool { return other.Node.Zone == zone }) {
			return zone, true
		}
	}
	return "", false
}

// SharesZone reports whether two voters are in one zone. A seat that is on its way out does not count.
func (d *Descriptor) SharesZone() bool {
	votes := func(s Seat) bool { return s.Standing == Voter || s.Standing == Incoming }
	for i, s := range d.Seats {
		if s.Node.Zone != "" && votes(s) && slices.ContainsFunc(d.Seats[:i], func(other Seat) bool { return other.Node.Zone == s.Node.Zone && votes(other) }) {
			return true
		}
	}
	return false
}

// Route is a hint on how to reach a range. It may be out of date.
type Route struct {
	Descriptor
	// Leader is zero when unknown.
	Leader SeatID
	// Floor is the log index through which three keepers hold the range's
	// points in synced files. It only rises, but for a Fork.
	Floor uint64
}
