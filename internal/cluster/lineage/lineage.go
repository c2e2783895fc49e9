// Package lineage tells the histories of a copied cluster apart.
//
// A copy has the same cluster id, node names and seats as its original, and
// neither can know that the other exists. But no copy of a range gets going
// without recovering from a blackout, so each such recovery starts a branch with
// a random id. Two logs are of one history if the shorter ends on the line of
// branches that leads to the longer.
package lineage

import "slices"

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Branch Mark
//msgp:ignore Line Verdict
//msgp:limit arrays:256

// Advice ends every message about a copied folder.
const Advice = "to run a copy beside its original, stop it and run `meterline node separate` on each of its folders"

// maxBranches is how many branches a line remembers. A log that ends before them all is believed.
const maxBranches = 32

// Branch is a stretch of a range's log between two recoveries.
type Branch struct {
	ID uint64
	// From is the index of its first entry.
	From uint64
	// Rewound means that only an accepted loss committed its first entry, and so wrote off all that went on from the branch before.
	Rewound bool
}

// Line is the way to an entry of a log. Branches is never changed in place.
type Line struct {
	// Branches is oldest first. The log before the first has the id zero.
	Branches []Branch
	// At is the entry's index. It is zero where nothing is known.
	At uint64
}

// Extend returns branches with one more.
func Extend(branches []Branch, next Branch) []Branch {
	return append(slices.Clone(branches[max(0, len(branches)+1-maxBranches):]), next)
}

// Rewind returns branches in which the given ones are Rewound.
func Rewind(branches, these []Branch) []Branch {
	branches = slices.Clone(branches)
	for i, b := range branches {
		branches[i].Rewound = b.Rewound || slices.ContainsFunc(these, func(other Branch) bool { return other.ID == b.ID })
	}
	return branches
}

// Head returns the id of the line's last branch.
func (l Line) Head() uint64 {
	if len(l.Branches) == 0 {
		return 0
	}
	return l.Branches[len(l.Branches)-1].ID
}

// Mark is a Line as others are told it. Those on the same branch need no Branches.
type Mark struct {
	Head, At uint64
	Branches []Branch
}

// Mark returns the line in full.
func (l Line) Mark() Mark { return Mark{Head: l.Head(), At: l.At, Branches: l.Branches} }

// Line returns the line of a mark that has its Branches.
func (m Mark) Line() Line { return Line{m.Branches, m.At} }

// Verdict is how another's mark stands to a line.
type Verdict uint8

// The verdicts.
const (
	// Kin is on the same branch, on the way to it, or on one that it has written off.
	Kin Verdict = iota
	// Newer is on a later branch of the same history.
	Newer
	// Unknown cannot be judged without its Branches.
	Unknown
	// Diverged has entries that the line will never have, and the other way round.
	Diverged
)

// Judge says how a mark stands to the line.
func (l Line) Judge(m Mark) Verdict {
	switch {
	case l.leadsThrough(m.Head, m.At) || l.WritesOff(m):
		return Kin
	case len(m.Branches) > 0 && (m.Line().leadsThrough(l.Head(), l.At) || m.Line().WritesOff(l.Mark())):
		return Newer
	case len(m.Branches) > 0 || m.Head == 0:
		return Diverged
	case l.At == 0:
		return Kin
	}
	return Unknown
}

func (l Line) leadsThrough(branch, at uint64) bool {
	if branch == l.Head() || at == 0 {
		return true
	}
	next := 1 + slices.IndexFunc(l.Branches, func(b Branch) bool { return b.ID == branch })
	if next == 0 && branch != 0 {
		return l.HasForgotten(at)
	}
	return at < l.Branches[next].From
}

// HasForgotten reports whether an entry is from before all the branches that there was room for.
func (l Line) HasForgotten(index uint64) bool {
	return len(l.Branches) >= maxBranches && index < l.Branches[0].From
}

// WritesOff reports whether the line left a mark's history by accepting a loss, and the mark has accepted none since.
// The survivors of a loss may have missed any number of entries and branches. A line that left by a
// recovery is a copy, whatever it accepts later: no other entry of its own history was committed there.
func (l Line) WritesOff(m Mark) bool {
	if l.leadsThrough(m.Head, m.At) {
		return false
	}
	theirs := m.Branches
	if len(theirs) == 0 {
		theirs = []Branch{{ID: m.Head}}
	}
	for _, branch := range slices.Backward(theirs) {
		if shared := slices.IndexFunc(l.Branches, func(b Branch) bool { return b.ID == branch.ID }); shared >= 0 || branch.ID == 0 {
			return shared+1 < len(l.Branches) && l.Branches[shared+1].Rewound
		}
		if branch.Rewound {
			break
		}
	}
	return false
}

// Advance returns the further of the line and a mark. A mark of another history changes nothing.
func (l Line) Advance(m Mark) Line {
	if m.Head == l.Head() {
		return Line{l.Branches, max(l.At, m.At)}
	}
	if l.Judge(m) == Newer {
		return m.Line()
	}
	return l
}
