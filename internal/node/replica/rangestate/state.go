// Package rangestate is the state that a range's log replicates, apart from the
// points: its descriptor, its floor and its retry table. Applying an entry is a
// pure function, so every seat reaches the same state and the same verdicts.
package rangestate

import (
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/cluster/restoring"
	"meterline/internal/cluster/whereabouts"
	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple State
//msgp:replace whereabouts.Stamp with:uint64
//msgp:limit arrays:1048576

// formatVersion is the first byte of every snapshot and command. Each format has only added fields at the ends of tuples, so one decoder reads all.
const formatVersion = 3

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
	// Departed are the latest nodes to have lost a seat, oldest first. One may run on a failed
	// disk that holds deleted points, and nothing else names it. It is never changed in place.
	Departed []cluster.Node
	// Unused keeps the place of a field that stored snapshots may have.
	Unused msgp.Raw
	// Lifted are the latest runs that have ended their restores here, oldest first. It is never changed in place.
	Lifted []uint64
	// Salvaged is the latest Salvage entry, and Offered the index at which its keeper had offered its store.
	Salvaged, Offered uint64
}

// Genesis returns the first state of a founding range.
func Genesis(descriptor cluster.Descriptor) *State {
	at := descriptor.Changed
	return &State{Applied: at, Descriptor: descriptor, Floor: at.Index, Checkpoint: at.Index}
}

// Settled reports whether no move, split or change of keepers is still under way.
func (s *State) Settled() bool {
	return !s.Descriptor.Moving() && s.Floor >= s.LastSplit && len(s.Descriptor.Former) == 0
}

// Snapshot encodes the state.
func (s *State) Snapshot() []byte {
	encoded, _ := s.MarshalMsg([]byte{formatVersion}) // cannot fail: all fields are plain
	return encoded
}

// Restore decodes a Snapshot.
func Restore(snapshot []byte) (*State, error) {
	s := new(State)
	if err := decode("a range's snapshot", snapshot, s.UnmarshalMsg); err != nil {
		return nil, err
	}
	return s, nil
}

// Encode returns the data of a log entry.
func (c *Command) Encode() []byte {
	encoded, _ := c.MarshalMsg(append(make([]byte, 0, 1+c.Msgsize()), formatVersion)) // cannot fail
	return encoded
}

// DecodeCommand decodes an entry's data. Batches alias data. A new leader's
// empty entry is an empty command.
func DecodeCommand(data []byte) (c Command, err error) {
	if len(data) == 0 {
		return c, nil
	}
	err = decode("a log entry", data, c.UnmarshalMsg)
	for i := 0; err == nil && i < len(c.Writes); i++ {
		err = batch.Batch(c.Writes[i].Batch).CheckVersion()
	}
	return c, err
}

func decode(what string, data []byte, unmarshal func([]byte) ([]byte, error)) error {
	if len(data) == 0 {
		return errors.New(what + " is empty")
	}
	if err := format.CheckUpTo(what, data[0], formatVersion); err != nil {
		return err
	}
	if _, err := unmarshal(data[1:]); err != nil {
		return fmt.Errorf("%s: %w", what, err)
	}
	return nil
}
