package admin

import (
	"context"

	"meterline/internal/base/flow"
	"meterline/internal/points/declared"
)

// Status is the cluster's health. It lags by a few seconds.
type Status struct {
	Cluster               string `json:"cluster"`
	Nodes                 int    `json:"nodes"`
	Ranges                int    `json:"ranges"`
	TreeHeight            int    `json:"tree_height"`
	RangesUnderReplicated int    `json:"ranges_under_replicated"`
	RangesUnavailable     int    `json:"ranges_unavailable"`
	// RangesPartial counts those that give only partial answers, after an accepted loss.
	RangesPartial int `json:"ranges_partial"`
	// Bytes is the size of one copy.
	Bytes             int64   `json:"bytes"`
	PointsWrittenRate float64 `json:"points_written_per_second"`
	// PointsReadRate counts the points that queries return. Summaries and listings add nothing to it.
	PointsReadRate float64 `json:"points_read_per_second"`
	// SilentNodes and Problems are bounded samples. Each problem says what to do.
	SilentNodes []string `json:"silent_nodes"`
	Problems    []string `json:"problems"`
	// Warnings are what the cluster cannot mend, and serves on with: an accepted loss, or zones that it cannot spare.
	Warnings []string `json:"warnings"`
	// BalancePaused means that an operator is holding all splits and moves but repairs.
	BalancePaused bool `json:"balance_paused"`
	// RangesUnchecked have all their seats and copies, but a keeper has yet to read its files since its start.
	RangesUnchecked int `json:"ranges_unchecked"`
	// OnlyChecking means that there are such ranges, and no other problem.
	OnlyChecking bool `json:"only_checking"`
	// Version is the cluster's. NodesUpgraded run a program that speaks a later one, and RangesUpgrading have yet to log this one.
	Version         int `json:"version"`
	NodesUpgraded   int `json:"nodes_upgraded"`
	RangesUpgrading int `json:"ranges_upgrading"`
}

// Status returns the cluster's health, from the first node that knows it.
func (c *Client) Status(ctx context.Context) (Status, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	reply, err := c.remote.Status(ctx)
	if err != nil {
		return Status{}, err
	}
	status := Status(reply.Status)
	// Scripts that read the JSON should find lists, and never null.
	status.SilentNodes = append([]string{}, status.SilentNodes...)
	status.Problems = append([]string{}, status.Problems...)
	status.Warnings = append([]string{}, status.Warnings...)
	if status.RangesUnavailable == 0 && c.exchangesAreMoving(ctx) {
		status.Warnings = append(status.Warnings, exchangesMoving+"; `meterline upgrade finish` waits for that")
	}
	if status.RangesUnavailable == 0 {
		status.Warnings = append(status.Warnings, c.doubts(ctx)...)
	}
	return status, nil
}

// doubts says what an accepted loss has left for an admin to give again. It is silent if it cannot soon tell.
func (c *Client) doubts(ctx context.Context) (warnings []string) {
	ctx, cancel := context.WithTimeout(ctx, flow.Silence)
	defer cancel()
	facts, _ := c.markedDeclarations(ctx)
	if facts.Unsure {
		warnings = append(warnings, "an accepted loss may have taken declarations, exchanges or attributes, so figures are estimated, and backups and answers with attributes are partial; "+
			"give those that are missing, and then run `meterline declare confirm`")
	}
	if facts.TagsLost {
		warnings = append(warnings, declared.ErrLostTags.Error())
	}
	if retention, _ := c.RetentionInForce(ctx); retention.Lost {
		warnings = append(warnings, "an accepted loss may have taken the retention, so no point expires and backups are partial; set it again with `meterline retention`")
	}
	return warnings
}

// Node is one machine of the cluster.
type Node struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Zone string `json:"zone"`
}

// Info introduces a node and its cluster.
type Info struct {
	Node    Node   `json:"node"`
	Version string `json:"version"`
	// Cluster is the cluster's id. It is empty until the node belongs to one.
	Cluster string `json:"cluster"`
	// Unjoined then says why not, and what to do.
	Unjoined string `json:"unjoined,omitempty"`
	// Separated says that the cluster was made from a copy of another.
	Separated bool `json:"separated,omitempty"`
	// FeederTag and MeterTag name the line-protocol tags that hold the two ids.
	FeederTag string `json:"feeder_tag"`
	MeterTag  string `json:"meter_tag"`
}

// Info asks the first node that answers, and one with no cluster only if no other does.
func (c *Client) Info(ctx context.Context) (Info, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	hello, err := c.remote.HelloOfMember(ctx)
	if err != nil && hello.Node.Name == "" {
		return Info{}, err
	}
	settings := hello.Settings
	return Info{Node: Node(hello.Node), Version: hello.Version, Cluster: settings.ID, Unjoined: hello.Unjoined, Separated: settings.SeparatedAs != "", FeederTag: settings.FeederTag, MeterTag: settings.MeterTag}, nil
}
