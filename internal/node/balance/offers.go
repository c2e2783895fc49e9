package balance

import (
	"slices"

	"meterline/internal/cluster"
	"meterline/internal/node/replica"
)

// takeOffer makes a keeper of a machine that is back with the range's files. It had its share before it was
// away, and would otherwise be filled from nothing, so balance has no say until the spare keeper is chosen.
func (b *Balancer) takeOffer(r *Range) bool {
	var best choice
	for i := range r.Offers {
		b.considerOffer(r, &r.Offers[i], &best)
	}
	return b.begin(r, &best, "a node is back with its files")
}

func (b *Balancer) considerOffer(r *Range, offer *replica.Offer, best *choice) {
	to, present := &offer.Machine, b.surviving(r)
	seated := slices.IndexFunc(r.Members, func(m replica.Member) bool { return m.Node.Name == to.Node.Name })
	if seated >= 0 {
		to = &r.Members[seated].Machine
	}
	if _, asked := b.asked[attempt{r.Descriptor.ID, to.Node.Name}]; !to.TakesMore() || seated < 0 && asked || seated >= 0 && r.Members[seated].Keeper {
		return
	}
	consider := func(seat int, goal layout, saving float64) {
		if b.allows(r, optional, seat, &goal) {
			best.consider(seat, goal, b.placementCost(r, &goal)-saving)
		}
	}
	for i := range r.Members {
		m := &r.Members[i]
		goal := present.withSeat(i, to, true)
		switch {
		case seated >= 0 && i != seated, m.Silence > 0 && !b.lost(r, m):
		case present[i].keeper:
			if m.Running && !m.Whole && m.Bytes < offer.Bytes {
				consider(i, goal, doubtfulCost) // which ends the copy that is under way
			}
		case goal.keepers() <= cluster.Copies:
			consider(i, goal, 0)
		default:
			for spare, p := range present {
				if p.keeper {
					consider(i, goal.withKeeper(spare, false), 0)
				}
			}
		}
	}
}
