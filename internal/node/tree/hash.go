package tree

import (
	"meterline/internal/cluster"
	"meterline/internal/points/keys"
)

// These hashes are compared between machines, so they are part of the protocol.

func mix(h, word uint64) uint64 {
	h = (h ^ word) * 0x9e3779b97f4a7c15
	h = (h ^ h>>32) * 0xd6e8feb86659fd93
	return h ^ h>>32
}

func hashString(s string) uint64 {
	h := uint64(len(s))
	for i := range len(s) {
		h = mix(h, uint64(s[i]))
	}
	return h
}

func hashKey(k keys.Key) uint64 { return mix(hashString(k.Series), uint64(k.Time)) }

// fingerprint tells versions of ranges apart.
func fingerprint(r *cluster.Route) uint32 { return uint32(mix(mix(0, uint64(r.ID)), r.Generation())) }
