package client

import "meterline/internal/points/keys"

// Lane returns a number that queries share if they are thought to begin in the same range, or zero. It asks no node.
// A program that keeps others' queries in line can so keep a flood of one range from holding up the rest.
func (c *Client) Lane(q *Query) uint64 {
	var spans []keys.Span
	if len(q.Feeders) > 0 {
		spans = []keys.Span{keys.Feeders(q.Feeders[0].First, q.Feeders[0].First)}
	}
	return c.remote.Router().LaneOf(spans, q.Meters)
}
