package routetest

import (
	"meterline/internal/base/format"
	"meterline/internal/cluster/lineage"
	"meterline/internal/wire/transport"
)

// Member is that of a node which tells its clients that the cluster has reached a version.
func Member(reached format.Version) *transport.Member {
	m := transport.NewMember(func(error) {})
	m.Set("fake", lineage.Line{At: 1})
	m.RaiseVersion(reached)
	return m
}
