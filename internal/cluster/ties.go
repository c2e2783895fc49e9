package cluster

import (
	"slices"
	"sort"
)

const (
	tieBytes = 3
	// maxTies bounds the size of a Machine on the wire.
	maxTies = 256
)

func tieHash(name string) uint16 {
	var hash uint32
	for i := range len(name) {
		hash = (hash ^ hash>>15 ^ uint32(name[i])) * 0x9e3779b1
	}
	return uint16(hash >> 16)
}

// TiesTo counts names, given once for each range that is shared.
func TiesTo(names []string) Ties {
	hashes := make([]uint16, len(names))
	for i, name := range names {
		hashes[i] = tieHash(name)
	}
	slices.Sort(hashes)
	ties := make([]byte, 0, 64*tieBytes)
	for i, hash := range hashes {
		if last := len(ties) - 1; i > 0 && hash == hashes[i-1] {
			ties[last] = min(ties[last], 254) + 1
		} else if len(ties) < maxTies*tieBytes {
			ties = append(ties, byte(hash>>8), byte(hash), 1)
		}
	}
	return Ties(ties)
}

// Len returns the number of partners, live or not.
func (t Ties) Len() int { return len(t) / tieBytes }

// Shared returns how many ranges are shared with a node.
func (t Ties) Shared(name string) int {
	hash := tieHash(name)
	hashAt := func(i int) uint16 { return uint16(t[i*tieBytes])<<8 | uint16(t[i*tieBytes+1]) }
	if i := sort.Search(t.Len(), func(i int) bool { return hashAt(i) >= hash }); i < t.Len() && hashAt(i) == hash {
		return int(t[i*tieBytes+2])
	}
	return 0
}
