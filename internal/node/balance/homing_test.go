package balance

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meterline/internal/cluster"
	"meterline/internal/cluster/presplit"
	"meterline/internal/node/replica"
)

// traveller is a range whose every change is done at once. It declines to lose a third keeper, as package replica would.
type traveller struct {
	replica.LedRange
	moves, roles int
}

func newTraveller(from [cluster.Voters]cluster.Node, plan presplit.Plan) *traveller {
	r := &traveller{LedRange: replica.LedRange{Plan: &plan, Leader: 1, Settled: true}}
	for i, node := range from {
		r.Members = append(r.Members, replica.Member{Seat: cluster.Seat{ID: cluster.SeatID(i + 1)}})
		r.put(i, node, i < cluster.Copies)
	}
	return r
}

func (r *traveller) put(i int, node cluster.Node, keeper bool) bool {
	m := &r.Members[i]
	if m.Keeper && !keeper && len(r.nodes(true)) <= cluster.Copies {
		return false
	}
	m.Node, m.Machine, m.Keeper, m.Whole, m.Running = node, cluster.Machine{Node: node}, keeper, keeper, true
	r.Descriptor.Seats = nil
	for _, m := range r.Members {
		r.Descriptor.Seats = append(r.Descriptor.Seats, m.Seat)
	}
	if i := slices.IndexFunc(r.Members, func(m replica.Member) bool { return m.Keeper }); m.ID == r.Leader && !keeper {
		r.Leader = r.Members[i].ID
	}
	return true
}

func (r *traveller) Replace(id cluster.SeatID, to cluster.Node, keeper bool) bool {
	r.moves++
	return (!r.Members[id-1].Keeper || len(r.nodes(true)) > cluster.Copies) && r.put(int(id-1), to, keeper)
}

func (r *traveller) SetKeeper(id cluster.SeatID, keeper bool) bool {
	r.roles++
	return r.put(int(id-1), r.Members[id-1].Node, keeper)
}

func (r *traveller) Transfer(id cluster.SeatID) bool { r.Leader = id; return true }
func (r *traveller) EndPresplit() bool               { r.Plan = nil; return true }

func (r *traveller) nodes(onlyKeepers bool) (nodes []cluster.Node) {
	for _, m := range r.Members {
		if m.Keeper || !onlyKeepers {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// travel carries out the plan, and calls look after each step.
func (r *traveller) travel(t *testing.T, founding Founding, around *Surroundings, look func()) {
	t.Helper()
	b := New(DefaultPolicy(), rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
	b.around = around
	for step := 0; r.Plan != nil; step++ {
		if step > 20 {
			t.Fatalf("the plan does not end, at %v", r.Descriptor.Seats)
		}
		b.Presplit(time.Second, []Range{{LedRange: &r.LedRange, Do: r, Presplit: r}}, founding)
		look()
	}
}

// eachJourney visits the way from the founders to each part of a plan, and from each part to the next.
func eachJourney(zoneSizes []int, visit func(r *traveller, home [cluster.Voters]cluster.Node)) {
	var nodes []cluster.Node
	for zone, size := range zoneSizes {
		for range size {
			nodes = append(nodes, cluster.Node{Name: fmt.Sprint("n", len(nodes)), Zone: fmt.Sprint("z", zone)})
		}
	}
	plan := presplit.Deal(make([]string, 4*len(nodes)), nodes)
	founders := [cluster.Voters]cluster.Node(Founders(nodes))
	previous := founders
	for i := range plan.Parts {
		part := presplit.Plan{Parts: plan.Parts[i : i+1], Nodes: plan.Nodes, Dealt: plan.Dealt}
		visit(newTraveller(founders, part), part.Home())
		visit(newTraveller(previous, part), part.Home())
		previous = part.Home()
	}
}

func perZone(nodes []cluster.Node) (zones, most int) {
	seats := map[string]int{}
	for _, node := range nodes {
		seats[node.Zone]++
		most = max(most, seats[node.Zone])
	}
	return len(seats), most
}

func TestARangeIsAsSafeAtEachStepOfItsPlanAsItsZonesAllow(t *testing.T) {
	t.Parallel()
	for _, sizes := range [][]int{{4, 4, 4}, {5, 4, 2}, {3, 3, 3, 3}, {2, 2, 2, 2, 2}, {3, 3, 3, 3, 3}, {4, 3, 3, 3, 3}, {3, 3, 3, 3, 2}, {3, 3, 3, 3, 3, 3}, {2, 2, 2, 2, 2, 2, 2, 2, 2}} {
		t.Run(fmt.Sprint(sizes), func(t *testing.T) {
			journeys, moves, roles := 0, 0, 0
			eachJourney(sizes, func(r *traveller, home [cluster.Voters]cluster.Node) {
				r.travel(t, Founding{}, nil, func() {
					zones, most := perZone(r.nodes(false))
					if keeping, _ := perZone(r.nodes(true)); most >= cluster.Quorum || keeping < cluster.Copies || len(sizes) >= cluster.Voters && zones < cluster.Voters {
						t.Fatalf("on its way to %v, a range has %v", home, r.Descriptor.Seats)
					}
				})
				for rank, node := range home {
					if seat, seated := r.Descriptor.SeatOn(node.Name); !seated || seat.Keeper != (rank < cluster.Copies) || (seat.ID == r.Leader) != (rank == 0) {
						t.Fatalf("on its way to %v, a range stops at %v", home, r.Descriptor.Seats)
					}
				}
				journeys, moves, roles = journeys+1, moves+r.moves, roles+r.roles
			})
			t.Logf("a range takes %.2f moves and %.2f changes of role", float64(moves)/float64(journeys), float64(roles)/float64(journeys))
		})
	}
}

func TestAPlanGivesNothingToANodeThatTakesNoMore(t *testing.T) {
	t.Parallel()
	for rank := range cluster.Voters {
		for _, word := range []string{"the tree's", "its own"} {
			eachJourney([]int{4, 4, 4}, func(r *traveller, home [cluster.Voters]cluster.Node) {
				gone, founding, around := home[rank], Founding{}, new(Surroundings)
				if _, seated := r.Descriptor.SeatOn(gone.Name); seated {
					return
				} else if word == "its own" {
					around.Partners = []cluster.Machine{{Node: gone, Full: true}}
				} else {
					founding.Leavers = []string{gone.Name}
				}
				r.travel(t, founding, around, func() {
					if _, most := perZone(r.nodes(false)); most >= cluster.Quorum || slices.Contains(r.nodes(false), gone) {
						t.Fatalf("with %s word of %s, a range has %v", word, gone.Name, r.Descriptor.Seats)
					}
				})
			})
		}
	}
}

func TestAPlanWaitsWhileRepairTakesASeatOffALeavingNode(t *testing.T) {
	t.Parallel()
	eachJourney([]int{4, 4, 4}, func(r *traveller, _ [cluster.Voters]cluster.Node) {
		r.Members[4].Machine.Leaving = true
		b := New(DefaultPolicy(), rand.New(rand.NewPCG(1, 1)), slog.New(slog.DiscardHandler))
		if b.Presplit(time.Second, []Range{{LedRange: &r.LedRange, Do: r, Presplit: r}}, Founding{}); r.moves+r.roles > 0 {
			t.Fatalf("the plan has gone on to %v", r.Descriptor.Seats)
		}
	})
}

func TestZonesAreMendedInAPause(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := settled(seed, 15, 5)
		setDown(w.zone("z0"), w.now-w.policy.RepairZoneAfter)
		w.run(30 * time.Second)
		w.require(t, w.shareUsing(5) == 0, "the zone is given up")
		w.follow(func() (int64, bool) { return 2, true })
		setDown(w.zone("z0"), 0)
		w.run(time.Minute)
		w.require(t, w.shareUsing(5) == 1, "every range uses it again")
		clear(w.changes)
		w.run(time.Minute)
		w.require(t, len(w.changes) == 0, "nothing else moves")
	})
}
