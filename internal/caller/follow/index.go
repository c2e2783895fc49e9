package follow

import "github.com/cespare/xxhash/v2"

// index finds the feeder whose copy has a meter. It is only a hint, since the directory or the meter's range must
// confirm it for each query. So it goes by a short hash, and has no pointer for the collector to read.
type index struct {
	meters  map[uint32]uint32
	feeders map[uint32]*feeder
	// last is the latest number that a feeder was given. None is zero.
	last uint32
}

func hashOf(meter string) uint32 { return uint32(xxhash.Sum64String(meter)) }

func (x *index) find(meter string) *feeder { return x.feeders[x.meters[hashOf(meter)]] }

func (x *index) add(meter string, f *feeder) { x.meters[hashOf(meter)] = f.number }

func (x *index) remove(meter string, f *feeder) {
	if hash := hashOf(meter); x.meters[hash] == f.number {
		delete(x.meters, hash)
	}
}

// replace lists the meters of a feeder's next table in place of its last one's. Either may be nil.
func (x *index) replace(f *feeder, last, next *Table) {
	if last != nil && next != nil && last.names.String() == next.names.String() {
		return
	}
	if last != nil {
		for i := range last.series {
			x.remove(last.series[i].meter(last.names.String()), f)
		}
		delete(x.feeders, f.number)
	}
	if next != nil {
		x.last = max(x.last+1, 1)
		f.number, x.feeders[x.last] = x.last, f
		for i := range next.series {
			x.add(next.series[i].meter(next.names.String()), f)
		}
	}
}
