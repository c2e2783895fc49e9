package admin

import (
	"context"
	"maps"
	"slices"

	"meterline/internal/base/format"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// Load is where a cluster's work has lately been.
type Load struct {
	// Nodes are all of them, by name.
	Nodes []NodeLoad `json:"nodes"`
	// Busiest are the ten ranges with most work, of those whose leaders answered.
	Busiest []BusyRange `json:"busiest"`
}

// NodeLoad has no cores if the node did not tell its load.
type NodeLoad struct {
	NodeStatus
	// Busy is the share of its Cores that it uses, from 0 to 1.
	Busy  float64 `json:"busy"`
	Cores int     `json:"cores"`
	Leads int     `json:"leads"`
}

// BusyRange has the fields of a RangeReport that say where a range is, and its load.
type BusyRange struct {
	ID     string    `json:"id"`
	From   string    `json:"from"`
	To     string    `json:"to"`
	Start  Place     `json:"start"`
	Leader string    `json:"leader"`
	Load   RangeLoad `json:"load"`
}

// Load makes a call to each node.
func (c *Client) Load(ctx context.Context) (Load, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	request := protocol.RosterRequest{Silent: true}
	format.Put(&request.Load, true)
	replies, err := c.roster(ctx, request)
	if err != nil {
		return Load{}, err
	}
	told, ranges := map[string]protocol.Load{}, map[cluster.RangeID]protocol.BusyRange{}
	for _, reply := range replies {
		own, _ := reply.Load.Get()
		told[reply.Node.Name] = own
		for _, r := range own.Busiest {
			ranges[r.Range] = r // two nodes name it if the lead has passed meanwhile
		}
	}
	load := Load{Busiest: []BusyRange{}}
	for _, node := range replies.statuses() {
		own := told[node.Name]
		load.Nodes = append(load.Nodes, NodeLoad{node, own.Share, own.Cores, own.Leads})
	}
	for _, r := range protocol.Busiest(slices.Collect(maps.Values(ranges))) {
		load.Busiest = append(load.Busiest, BusyRange{
			ID: r.Range.String(), From: r.Span.Start.String(), To: r.Span.End.String(), Start: placeOf(r.Span.Start), Leader: r.Leader,
			Load: RangeLoad{Bytes: r.Bytes, PointsWrittenRate: r.WriteRate, PointsReadRate: r.ReadRate, Cores: r.Cores},
		})
	}
	return load, nil
}
