package admin

import (
	"context"

	"meterline/internal/caller/route"
	"meterline/internal/cluster"
)

// Range is one node of the tree. Its parent is the nearest range to its left with a higher Level.
type Range struct {
	ID string `json:"id"`
	// From and To bound its keys, From <= key < To, in words.
	From  string `json:"from"`
	To    string `json:"to"`
	Level int    `json:"level"`
	Seats []Seat `json:"seats"`
	// Leader is a node's name, or empty if none is known.
	Leader string `json:"leader"`
	// Silent means that none of its seats answered, so this is only what other nodes remember.
	Silent bool `json:"silent"`
}

// Seat is one node's place in a range.
type Seat struct {
	Node Node `json:"node"`
	// Role is "keeper", which stores the points, or "witness", which stores only the log.
	Role string `json:"role"`
	// Standing is "voter", or during a move "learner", "incoming" or "outgoing".
	Standing string `json:"standing"`
}

var standings = map[cluster.Standing]string{
	cluster.Voter: "voter", cluster.Learner: "learner", cluster.Incoming: "incoming", cluster.Outgoing: "outgoing",
}

func rangeOf(r *cluster.Route, silent bool) Range {
	each := Range{ID: r.ID.String(), From: r.Span.Start.String(), To: r.Span.End.String(), Level: int(r.Level), Silent: silent}
	for _, s := range r.Seats {
		seat := Seat{Node: Node(s.Node), Role: "witness", Standing: standings[s.Standing]}
		if s.Keeper {
			seat.Role = "keeper"
		}
		if s.ID == r.Leader {
			each.Leader = s.Node.Name
		}
		each.Seats = append(each.Seats, seat)
	}
	return each
}

// Ranges lists every range in key order. It makes a call for each, so it is for
// operators and tools. With an error it returns the ranges found before it.
func (c *Client) Ranges(ctx context.Context) ([]Range, error) {
	var ranges []Range
	err := c.walk(ctx, func(found route.Found) bool {
		ranges = append(ranges, rangeOf(&found.Route, !found.Confirmed))
		return true
	})
	return ranges, err
}

// walk visits the ranges in key order, until visit returns false.
func (c *Client) walk(ctx context.Context, visit func(route.Found) bool) error {
	d := c.remote.NewDriver(ctx)
	defer d.End()
	walk := c.remote.Router().Walk(d)
	defer walk.Close(nil)
	for !walk.Done() {
		if found, ok := walk.Next(); !ok {
			d.Advance(walk)
		} else if !visit(found) {
			break
		}
	}
	return walk.Err()
}
