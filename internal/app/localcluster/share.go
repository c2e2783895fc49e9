package localcluster

import "time"

const (
	// Up to manyNodes run with the settings of a real cluster.
	manyNodes = 100
	// heartbeatCost is the interval that each node on a core adds, and keeps heartbeats to about a quarter of the machine.
	heartbeatCost = 32 * time.Millisecond
	leastSlowed   = 250 * time.Millisecond
)

// Share is what one node may use of a machine that it shares with the rest of its cluster.
type Share struct {
	// Cores is its GOMAXPROCS. If each node assumed that it had every core, their
	// idle threads would cost more than their work.
	Cores int
	// Heartbeat is zero for the node's default.
	Heartbeat time.Duration
}

// ShareOf divides a machine's cores among nodes.
func ShareOf(cores, nodes int) Share {
	if nodes <= manyNodes {
		return Share{Cores: max(2, cores/nodes)}
	}
	heartbeat := heartbeatCost * time.Duration(nodes) / time.Duration(cores)
	return Share{Cores: max(1, cores/nodes), Heartbeat: max(heartbeat.Round(leastSlowed), leastSlowed)}
}
