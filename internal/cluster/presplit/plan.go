package presplit

import (
	"slices"
	"sort"

	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Plan Part
//msgp:limit arrays:65536

// Plan is what a range has yet to become. It is never changed in place.
type Plan struct {
	// Parts ascend, and there is at least one. The first starts where the range does.
	Parts []Part
	// Nodes are those that they name.
	Nodes []cluster.Node
	// Dealt is how many parts it had before any split.
	Dealt int
}

// Part is one range to be.
type Part struct {
	// Start is a series.
	Start string
	// Seats are positions in the plan's Nodes: the leader, the other keepers, and then the witnesses.
	Seats [5]uint16
}

// Middle returns the cut to make next, of a plan with several parts.
func (p Plan) Middle() keys.Key { return keys.First(p.Parts[len(p.Parts)/2].Start) }

// Home returns the nodes of the first part.
func (p Plan) Home() (nodes [cluster.Voters]cluster.Node) {
	for i, at := range p.Parts[0].Seats {
		nodes[i] = p.Nodes[at]
	}
	return nodes
}

// Within returns the plan of a range that covers some of its keys.
func (p Plan) Within(span keys.Span) (within Plan) {
	rest := p.Parts[1:]
	from := sort.Search(len(rest), func(i int) bool { return span.Start.Less(keys.First(rest[i].Start)) })
	to := sort.Search(len(rest), func(i int) bool { return !keys.First(rest[i].Start).Less(span.End) })
	within.Parts, within.Dealt = slices.Clone(p.Parts[from:max(from, to)+1]), p.Dealt
	renamed := map[uint16]uint16{}
	for i := range within.Parts {
		for j, at := range within.Parts[i].Seats {
			if _, named := renamed[at]; !named {
				renamed[at], within.Nodes = uint16(len(within.Nodes)), append(within.Nodes, p.Nodes[at])
			}
			within.Parts[i].Seats[j] = renamed[at]
		}
	}
	return within
}
