package lineage

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536

// maxPast is eleven years of daily restarts. Each takes about 16 bytes in a snapshot.
const maxPast = 4096

// Past is the branches that a line has had no more room for, oldest first. Only cursors are judged by them. It is never changed in place.
type Past []Branch

// Keeping returns it with the branch that Extend is about to leave out, if there is one.
func (p Past) Keeping(branches []Branch) Past {
	if len(branches) < maxBranches {
		return p
	}
	return append(slices.Clone(p[max(0, len(p)+1-maxPast):]), branches[0])
}

// BackTo returns a line's branches, after as many of the past ones as it takes to reach an entry.
func (p Past) BackTo(index uint64, branches []Branch) []Branch {
	if len(p) == 0 || branches[0].From <= index {
		return branches
	}
	first := len(p) - 1
	for first > 0 && p[first].From > index {
		first--
	}
	return slices.Concat(p[first:], branches)
}
