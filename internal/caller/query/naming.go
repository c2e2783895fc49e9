package query

import (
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
