package query

import (
	"meterline/internal/caller/route"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// maxNamedBytes bounds the names that an increase keeps from its first read. Past it, its meters are listed again.
const maxNamedBytes = 2 << 20

// naming gathers the meters that have points in an increase's margins, unless it is nil.
type naming struct {
	// among, if set, has the meters that are on several feeders, and no others are kept.
	among *digest.SeriesSet
	keys  []string
	last  keys.Series
	bytes int
}

func (n *naming) isWhole() bool { return n != nil && (n.among != nil || n.bytes <= maxNamedBytes) }

// add takes series in key order.
func (n *naming) add(series keys.Series) {
	meter := keys.Series{Feeder: series.Feeder, Meter: series.Meter}
	if !n.isWhole() || meter == n.last || keys.IsExchangeChannel(series.Channel) {
		return
	}
	key := meter.Key()
	if n.last = meter; n.among == nil || n.among.Has(key) {
		n.keys, n.bytes = append(n.keys, key), n.bytes+outageNameBytes+len(key)
	}
}

// known leaves to the keepers each meter that has points on only one of its feeders, as most do that have moved.
func (n *naming) known() *route.Known {
	if n.among == nil {
		return &route.Known{Meters: n.keys}
	}
	meterOf := func(key string) string { return key[len(keys.FirstID(key)):] }
	known, feeders := &route.Known{OnlyShared: true}, map[string]int{}
	for _, key := range n.keys {
		feeders[meterOf(key)]++
	}
	active := n.keys
	for _, key := range n.among.Keys {
		if len(active) == 0 || active[0] != key {
			known.Idle = append(known.Idle, key)
			continue
		}
		if active = active[1:]; feeders[meterOf(key)] > 1 {
			known.Meters = append(known.Meters, key)
		}
	}
	return known
}
