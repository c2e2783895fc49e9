package presplit

import (
	"maps"
	"slices"
	"sort"
	"time"

	"meterline/internal/points/batch"
	"meterline/internal/points/keys"
)

const (
	// Ranges never merge, so each must be shown to have keysPerRange sampled meters: about a thousand real ones. Its size is then known to a fifth.
	keysPerRange = 32
	// Senders that are kept waiting bring no more, so after heldTooLong a quarter of that will do.
	leastKeysPerRange, heldTooLong = keysPerRange / 4, 2 * time.Second
	// A sample with under leastKeys in a range says little of the range's share.
	leastKeys = 4
	// maxRanges bounds a plan, and so a pool's memory.
	maxRanges = 1 << 14
	// Five machines take a new meter in meterTime with ease. Writes that bring them faster, for longer than burst, are held.
	meterTime, burst = 20 * time.Microsecond, time.Second
	// A full pool becomes a plan within dealtIn, most of which is for calling the roll of a large cluster.
	dealtIn = 5 * time.Second
	// A pool that has had nothing new for poolLife is out of date.
	poolLife = 30 * time.Second
)

// Pool is the samples that one range has had. The zero value is empty.
type Pool struct {
	series map[string]struct{}
	// So many samples have added to it, and their weights in the range have this sum.
	samples int
	weights float64
	// last is the latest sample, whether or not it was taken.
	last    extent
	addedAt time.Duration
	// The meters that it stands for would keep the range busy from heldFrom until heldUntil.
	heldFrom, heldUntil time.Duration
}

// extent is where a sample lies.
type extent struct{ first, middle, last string }

func (e extent) surrounds(other extent) bool { return e.first < other.middle && other.middle < e.last }

// Add takes the part of a Sample that is in the range. It counts only if it is interleaved with the one before,
// which batches of neighbours are not, nor those of a fleet that is sent in order.
func (p *Pool) Add(now time.Duration, sample batch.Batch, weight float64) {
	var series []string
	for reader := sample.Reader(); reader.Next(); {
		series = append(series, string(reader.Series()))
	}
	ranges := weight * float64(len(series))
	if len(series) < leastKeys || !(ranges >= 2 && ranges <= maxRanges) {
		return
	}
	previous, had := p.last, len(p.series)
	p.last = extent{series[0], series[len(series)/2], series[len(series)-1]}
	if !p.last.surrounds(previous) || !previous.surrounds(p.last) || p.has(keysPerRange) {
		return
	}
	if p.series == nil {
		p.series = map[string]struct{}{}
	}
	for _, s := range series {
		p.series[s] = struct{}{}
	}
	if len(p.series) == had {
		return
	}
	if p.samples, p.weights, p.addedAt = p.samples+1, p.weights+ranges, now; !p.Holds(now) {
		p.heldFrom = now
	}
	p.heldUntil = min(max(p.heldUntil, now-burst)+time.Duration(len(p.series)-had)*thinning*meterTime, now+burst)
}

// Holds reports whether the writes that bring samples are to wait, since the pool is filling fast, or has just filled.
func (p *Pool) Holds(now time.Duration) bool {
	return now < p.heldUntil || p.has(keysPerRange) && now < p.addedAt+dealtIn
}

// Expire empties a pool that has stopped filling.
func (p *Pool) Expire(now time.Duration) {
	if p.samples > 0 && now > p.addedAt+poolLife {
		*p = Pool{}
	}
}

// ranges is how many the range should become.
func (p *Pool) ranges() int { return int(p.weights/float64(p.samples) + 0.5) }

func (p *Pool) has(keysEach int) bool { return p.samples > 0 && len(p.series) >= keysEach*p.ranges() }

// IsFull reports whether it takes no more.
func (p *Pool) IsFull() bool { return p.has(keysPerRange) }

// Promising reports whether it may soon be ripe.
func (p *Pool) Promising(now time.Duration) bool { return p.Holds(now) || p.has(leastKeysPerRange) }

// Ripe reports whether there is enough for a plan. lastCall says that no more will come, since the writes wait for other ranges.
func (p *Pool) Ripe(now time.Duration, lastCall bool) bool {
	return p.has(keysPerRange) || p.has(leastKeysPerRange) && (lastCall || p.Holds(now) && now > p.heldFrom+heldTooLong)
}

// Cuts parts a ripe pool equally, but into no more ranges than so many nodes should have.
func (p *Pool) Cuts(nodes int) (cuts []string) {
	all, parts := slices.Sorted(maps.Keys(p.series)), min(p.ranges(), int(float64(nodes)*pointRanges))
	for i := 1; i < parts; i++ {
		if cut := cutNear(all, i*len(all)/parts, len(all)/parts); cut > all[0] && (len(cuts) == 0 || cut > cuts[len(cuts)-1]) {
			cuts = append(cuts, cut)
		}
	}
	return cuts
}

// cutNear returns a place beside all[at] that parts no meter. A cut in a feeder adds a piece to its collectors' batches
// and a scan to its queries, so it parts only one that is worth over two ranges.
func cutNear(all []string, at, keysEach int) string {
	first := keys.FirstID(all[at])
	from := sort.SearchStrings(all, first)
	to := at + sort.Search(len(all)-at, func(i int) bool { return keys.FirstID(all[at+i]) != first })
	switch _, _, channel, _ := keys.Cut(all[at]); {
	case first[0] == keys.SpacePoints && to-from > 2*keysEach:
		return all[at][:len(all[at])-len(channel)]
	case to < len(all) && to-at < at-from:
		return keys.FirstID(all[to])
	}
	return first
}
