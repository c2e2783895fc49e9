package cluster

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Fork
//msgp:limit arrays:65536

// epochStride is how far a fork moves the epoch on. A salvage moves it by one, so
// the epoch that a fork begins is also above those of salvages that its survivors missed.
const epochStride = 16

// ForkEpoch returns the epoch that a fork begins, given the latest that is known.
func ForkEpoch(known uint64) uint64 { return (known/epochStride + 1) * epochStride }

// missedForks is how many a range may have made without the rest of the cluster's knowledge. An epoch has only 16 bits.
const missedForks = 8

// RefoundEpoch is ForkEpoch for a range that has no seat left to say what its epoch was.
func RefoundEpoch(known uint64) uint64 { return ForkEpoch(known + missedForks*epochStride) }

// FirstTerm returns the term of the fork that begins an epoch. It is above all terms of the
// history that is written off, so that a position still names one entry, and the new log is the best.
func FirstTerm(epoch uint64) uint64 { return epoch << 32 }

// Fork returns the epoch of the latest fork before a position.
func (p Position) Fork() uint64 { return p.Term >> 32 }

// SameFork reports whether no fork lies between two positions.
func (p Position) SameFork(other Position) bool { return p.Fork() == other.Fork() }

// Overrules reports whether other comes from a split that an accepted loss has written off.
// Within one history, a range that begins inside d split off after it, and so has at least its epoch.
func (d *Descriptor) Overrules(other *Descriptor) bool {
	return d.Epoch > other.Epoch && d.ID != other.ID && d.Span.Contains(other.Span.Start)
}

// Fork is an accepted loss that took a range's log back. Its entry, at Index,
// begins Epoch. All that the history before it had from Index on is written off.
type Fork struct {
	Epoch, Index uint64
}

// Forks are those of one history, oldest first. They are never changed in place.
type Forks []Fork

// EpochAt returns the epoch of the last fork up to an index, or zero.
func (f Forks) EpochAt(index uint64) (epoch uint64) {
	for _, fork := range f {
		if fork.Index <= index {
			epoch = fork.Epoch
		}
	}
	return epoch
}

// WriteOff reports whether a log through an index, whose last fork began the given epoch, has entries that this history does not.
func (f Forks) WriteOff(epoch, through uint64) bool {
	next := slices.IndexFunc(f, func(fork Fork) bool { return fork.Epoch > epoch })
	return next >= 0 && (through >= f[next].Index || epoch != f.EpochAt(f[next].Index-1))
}

// PartsAt returns the index of the fork that ended an epoch of this history, or zero if there is none.
func (f Forks) PartsAt(epoch uint64) uint64 {
	for _, fork := range f {
		if f.EpochAt(fork.Index-1) == epoch {
			return fork.Index
		}
	}
	return 0
}
