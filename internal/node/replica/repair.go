package replica

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/storage/store"
	"meterline/internal/wire/protocol"
)

// Repair is a hole in a keeper's history, and the nodes that may be able to fill it.
type Repair struct {
	Range cluster.RangeID
	Store *store.Store
	// Need may be Partly. Parts leave more and smaller holes, so every source is first asked without that.
	Need store.Need
	// Sources are the nodes to ask, best first.
	Sources []cluster.Node
	urgency urgency
	// Scraped, if not nil, is set to Need.Scraps once those are taken, by any goroutine.
	Scraped *atomic.Uint64
	// GivenUp, if any, takes the place of Need: no node has points for these holes, and an operator has accepted that.
	GivenUp []store.Hole
	// Wait, if not zero, takes its place too: the nodes have just been asked, and the next step should be known by then.
	Wait time.Duration
}

// urgency orders repairs by what is left of a range's history.
type urgency uint8

const (
	oneCopy urgency = iota
	// perhapsOneCopy means that another keeper's machine is copying too. Only the leader hears which ranges.
	perhapsOneCopy
	twoCopies
)

// Repairs returns a hole of each keeper that has one, the urgent first.
func (h *Host) Repairs() (repairs []Repair) {
	for _, s := range h.ordered {
		// A seat that has yet to apply a fork could not tell which files it wrote off.
		if s.store == nil || !s.known().Changed.SameFork(s.state.Applied) {
			continue
		}
		holes := s.store.Status().Holes
		if len(holes) == 0 {
			continue
		}
		if doomed := s.doomedHoles(); len(doomed) > 0 {
			if step := s.gleaned(doomed); len(step.Sources)+len(step.GivenUp) > 0 || step.Wait > 0 {
				repairs = append(repairs, step)
			}
			continue
		}
		// Another keeper may be waiting for any of them, before it can fill the rest.
		if len(holes) > 1 {
			holes = holes[h.Rand.IntN(len(holes)):]
		}
		repairs = append(repairs, s.repair(holes[0]))
	}
	slices.SortStableFunc(repairs, func(a, b Repair) int { return cmp.Compare(a.urgency, b.urgency) })
	return repairs
}

func (s *seat) repair(hole store.Hole) Repair {
	h, d := s.host, s.known()
	nodes := h.whereHeard(d.Former)
	seats := slices.Clone(d.Seats)
	h.Rand.Shuffle(len(seats), func(i, j int) { seats[i], seats[j] = seats[j], seats[i] })
	// The keeper by time has the smallest blocks, so it is the slowest source, and is tried after the others.
	if at := slices.IndexFunc(seats, func(other cluster.Seat) bool { return other.Order == cluster.ByTime }); at > 0 {
		seats[0], seats[at] = seats[at], seats[0]
	}
	left := twoCopies
	for _, other := range seats {
		if other.Keeper && other.ID != s.id && h.Peers.Alive(other.Node.Name) {
			nodes = append(nodes, other.Node)
			if machine, known := h.Peers.Machine(other.Node.Name); !known || machine.Copying > 0 || machine.Keeps == 0 {
				left = perhapsOneCopy
			}
		}
	}
	if len(nodes)-len(d.Former) < 2 || len(d.Former) >= 2 {
		left = oneCopy
	}
	slices.Reverse(nodes) // former keepers are probably down
	return Repair{Range: s.rangeID, Store: s.store, Need: s.need(hole), Sources: nodes, urgency: left}
}

// whereHeard is for nodes with no seat, whose new addresses no entry records.
func (h *Host) whereHeard(nodes []cluster.Node) []cluster.Node {
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		if heard, ok := h.Peers.Heard(node.Name); ok {
			nodes[i] = heard
		}
	}
	return nodes
}

func (s *seat) need(hole store.Hole) store.Need {
	need := s.store.Need(hole)
	need.Forks, need.Passed = s.state.Forks, max(s.state.Salvaged, s.writtenOffBefore())
	need.Partly = s.state.Salvager == 0 // which will soon be whole
	return need
}

// AppendNeed encodes a need as a protocol.CopyRequest.
func AppendNeed(to []byte, need *store.Need) []byte {
	request := protocol.CopyRequest{
		Hole: protocol.Hole(need.Hole), Retired: need.Retired, Applied: need.Applied,
		Forks: need.Forks, Passed: need.Passed, Partly: need.Partly, Salvage: need.Salvage, Scraps: need.Scraps,
	}
	to, _ = request.MarshalMsg(to) // cannot fail: all fields are plain
	return to
}

// NeedOf undoes AppendNeed.
func NeedOf(request *protocol.CopyRequest) store.Need {
	return store.Need{
		Hole: store.Hole(request.Hole), Retired: request.Retired, Applied: request.Applied,
		Forks: request.Forks, Passed: request.Passed, Partly: request.Partly, Salvage: request.Salvage, Scraps: request.Scraps,
	}
}
