package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"meterline/internal/caller/exchange"
	"meterline/internal/caller/read"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/chunk"
	"meterline/internal/points/declared"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

// Aside is points that a node has taken out of use, and keeps since they may be the last copy. No query, delete or retention reaches them.
type Aside struct {
	// Name tells it from all others in the cluster.
	Name string `json:"name"`
	Node Node   `json:"node"`
	// Range is empty for files that the node had no record of. From and To bound the keys, as in a Gap.
	Range string `json:"range"`
	From  string `json:"from"`
	To    string `json:"to"`
	Bytes int64  `json:"bytes"`
	// WrittenOff means that a loss was accepted, so that it stays until it is discarded. Any other goes once its range has three whole copies.
	WrittenOff bool `json:"written_off"`

	id cluster.RangeID
}

// Asides lists by name what the running nodes have set aside. It needs the admin right.
func (c *Client) Asides(ctx context.Context) ([]Aside, error) {
	nodes, err := c.joinedRoster(ctx)
	if err != nil {
		return nil, err
	}
	replies, err := askEach[protocol.AsideReply](ctx, c, nodes, protocol.MethodAside, &protocol.AsideRequest{})
	if err != nil {
		return nil, err
	}
	all := []Aside{}
	for node, reply := range replies {
		for _, st := range reply.Stores {
			aside := Aside{
				Name: fmt.Sprintf("%s/%08x", node.Name, uint32(st.ID)), Node: node, id: st.ID,
				From: st.Span.Start.String(), To: st.Span.End.String(), Bytes: st.Bytes, WrittenOff: st.WrittenOff,
			}
			if st.Range != 0 {
				aside.Range = st.Range.String()
			}
			all = append(all, aside)
		}
	}
	slices.SortFunc(all, func(a, b Aside) int { return cmp.Compare(a.Name, b.Name) })
	return all, nil
}

// DiscardAside deletes, for good, one of [Client.Asides] that is written off.
func (c *Client) DiscardAside(ctx context.Context, aside Aside) error {
	_, err := c.askAside(ctx, &aside, protocol.AsideRequest{Discard: true})
	return err
}

func (c *Client) askAside(ctx context.Context, aside *Aside, request protocol.AsideRequest) (reply protocol.AsideReply, err error) {
	if request.Node, request.ID = aside.Node.Name, aside.id; aside.id == 0 {
		return reply, fmt.Errorf("%w: an Aside must come from Asides", route.ErrInvalid)
	}
	switch err = c.remote.Ask(ctx, aside.Node.Addr, c.remote.Timeout, protocol.MethodAside, &request, &reply); {
	case err != nil || reply.Fault.Code == protocol.OK:
		return reply, err
	case reply.Fault.Code == protocol.Invalid:
		return reply, fmt.Errorf("%w: %s", route.ErrInvalid, reply.Fault.Message)
	}
	return reply, remote.Unavailable(reply.Fault.Message)
}

// AsideRows streams the points of an Aside, sorted by feeder, meter, channel and time. It is used as [Rows] is.
type AsideRows struct {
	fetch     func(from keys.Key) (protocol.AsideReply, error)
	reply     protocol.AsideReply
	records   chunk.Reader
	columns   read.Columns
	exchanges []exchange.Record
	// attributes has the names of those that it has passed, and settings the entries of each.
	attributes map[string]bool
	settings   map[string][]setting.Entry
	err        error
}

// ReadAside reads one of [Client.Asides], leaving out any part that is damaged.
// Its points may since have been corrected or deleted.
func (c *Client) ReadAside(ctx context.Context, aside Aside) *AsideRows {
	return &AsideRows{
		reply: protocol.AsideReply{Next: exchange.Space.Start},
		fetch: func(from keys.Key) (protocol.AsideReply, error) {
			return c.askAside(ctx, &aside, protocol.AsideRequest{From: from})
		},
	}
}

// Next moves to the next batch of points.
func (r *AsideRows) Next() bool {
	for r.nextBlock() {
		// The directory and the index of attributes are made again from the rest.
		switch c, space := &r.columns, r.records.Series()[0]; {
		case space == keys.SpacePoints && !keys.IsExchangeChannel(c.Channel):
			return true
		case space == keys.SpacePoints || space == keys.SpaceExchanges:
			for i, at := range c.Times {
				r.exchanges = exchange.AppendPoint(r.exchanges, r.series(), at, c.Values[i])
			}
		case space == keys.SpaceAttributes:
			r.noteAttributes()
		case space == keys.SpaceSettings:
			r.noteSetting()
		}
	}
	return false
}

func (r *AsideRows) series() keys.Series {
	return keys.Series{Feeder: r.columns.Feeder, Meter: r.columns.Meter, Channel: r.columns.Channel}
}

// Exchanges returns those that were declared among the points so far.
func (r *AsideRows) Exchanges() (list []declared.Exchange) {
	for _, record := range r.exchanges {
		if record.Listed() {
			list = append(list, record.Declared())
		}
	}
	return list
}

func (r *AsideRows) nextBlock() bool {
	for r.err == nil && !r.records.Next() {
		if r.err = r.records.Err(); r.err != nil || r.reply.Last {
			return false
		}
		r.reply, r.err = r.fetch(r.reply.Next)
		r.records = chunk.NewReader(r.reply.Chunk)
	}
	if r.err == nil {
		r.err = r.decode()
	}
	return r.err == nil
}

func (r *AsideRows) decode() error {
	series, err := keys.ParseSeries(r.records.Series())
	if err = cmp.Or(err, r.records.Block().Verify()); err != nil {
		return err
	}
	c := &r.columns
	c.Feeder, c.Meter, c.Channel = series.Feeder, series.Meter, series.Channel
	c.Times, c.Values, err = r.records.Block().Decode(c.Times[:0], c.Values[:0])
	return err
}

// Columns returns the batch, which is valid until the next call of Next.
func (r *AsideRows) Columns() *read.Columns { return &r.columns }

// Err says why Next returned false, and is nil at the end.
func (r *AsideRows) Err() error { return r.err }

// Close ends the rows.
func (r *AsideRows) Close() { r.reply.Last, r.records = true, chunk.Reader{} }
