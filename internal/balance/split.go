package balance

import (
	"time"

	"meterline/internal/replica"
	"meterline/internal/tree"
)

const (
	// rangesPerMachine is how finely a machine's bytes are cut, so that they can be evened out.
	rangesPerMachine = 12
	// maxSeats stops splits made for balance alone. Ranges never merge.
	maxSeats = 200
	// hotLoad is the cores above which a range splits by load.
	hotLoad = 0.25
	// loadSettles is how long a range is measured before it splits by load.
	loadSettles = 3 * time.Second
)

func (b *Balancer) split(r *replica.LedRange) bool {
	self := b.around.Self
	share := max(self.Bytes, int64(b.around.MeanFill*float64(self.Capacity))) / rangesPerMachine
	roomy := b.around.MeanSeats < maxSeats
	large := r.Stats.Bytes > b.policy.SplitBytes || roomy && r.Stats.Bytes > max(share, b.policy.MinSplitBytes)
	hot := roomy && r.Stats.Load > hotLoad && r.Unchanged > loadSettles
	if !r.Settled || !large && !hot || !r.Split(!large, tree.DrawLevel(b.rand)) {
		return false
	}
	b.logger.Info("splitting", "range", r.Descriptor.ID.String(), "bytes", r.Stats.Bytes, "load", r.Stats.Load)
	return true
}
