package query

import (
	"hash/fnv"
	"slices"

	"meterline/internal/caller/read"
	"meterline/internal/caller/scan"
	"meterline/internal/points/keys"
)

// An increase of some feeders is held to the meters whose exchanges it has sought. Each after the first freeSought is charged soughtBytes, which allows for its list's growth.
const freeSought, soughtBytes = 1 << 22, 10

// newcomers tells the meters that come to an increase's feeders after its search from those that it has met.
type newcomers struct {
	// sought has the hashes of those, unless the increase is Unsure.
	sought []uint64
}

// note marks the whole increase if there is no memory for that.
func (c *newcomers) note(r *run, increase *read.Request, meter keys.Series) {
	spec, hash, n := increase.Digest, hashOf(increase, meter), len(c.sought)
	if spec.Unsure || n > 0 && c.sought[n-1] == hash {
		return
	}
	if (n-freeSought)*soughtBytes >= r.soughtCharged {
		if spec.Unsure = r.host.Charge(r.ctx, DefaultHeldBytes) != nil; spec.Unsure {
			return
		}
		r.soughtCharged += DefaultHeldBytes
	}
	c.sought = append(c.sought, hash)
}

// hashOf takes no feeder for an increase by meter, which follows each to any.
func hashOf(increase *read.Request, meter keys.Series) uint64 {
	if len(increase.Meters) > 0 {
		meter.Feeder = ""
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(keyOfMeter(meter))) // it cannot fail
	return hash.Sum64()
}

// shutOutNewcomers is for the meters that come to the increase's feeders from now on. It takes the gaps of the read that met the rest.
func (s *exchangeSearch) shutOutNewcomers(gaps []scan.Gap) {
	increase := s.increase
	if !s.looksOutside() || increase.Digest.Unsure {
		return
	}
	for _, gap := range gaps {
		if gap.Lost && len(increase.Meters) > 0 { // the sum may not read that meter, and so not meet its mark
			increase.Doubted = scan.AddGap(slices.Clip(increase.Doubted), gap, true)
		}
	}
	sought := s.sought
	slices.Sort(sought)
	increase.Newcomer = func(meter keys.Series) bool {
		_, met := slices.BinarySearch(sought, hashOf(increase, meter))
		return !met
	}
}
