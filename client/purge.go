package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

// Unpurged is a node whose disk may still hold the bytes of deleted points.
type Unpurged struct {
	Node
	// Where says in words what holds them.
	Where string `json:"where"`
}

// Unpurged lists by name the nodes that may still hold the bytes of points that were deleted before
// the call, and has them hurry. A node that is silent is listed for as long as it has a seat. It needs the admin right.
func (c *Client) Unpurged(ctx context.Context) ([]Unpurged, error) {
	left, _, err := c.unpurged(ctx)
	return left, err
}

// AwaitPurge returns nil once no node holds such bytes. progress, if not nil, hears of each change.
func (c *Client) AwaitPurge(ctx context.Context, progress func([]Unpurged)) error {
	var last []Unpurged
	for settled := false; ; {
		left, spreading, err := c.unpurged(ctx)
		if err == nil {
			// Moves leave new remnants all the time. Once no range has the points, those cannot hold any.
			if settled {
				left = slices.DeleteFunc(left, func(u Unpurged) bool {
					return !slices.ContainsFunc(last, func(was Unpurged) bool { return was.Name == u.Name })
				})
			}
			if len(left) == 0 {
				return nil
			}
			if progress != nil && !slices.Equal(left, last) {
				progress(left)
			}
			last, settled = left, settled || !spreading
		} else if !errors.Is(err, ErrUnavailable) && ctx.Err() == nil {
			return err
		}
		// A round that the end of the wait cut short says less than the one before it.
		if len(last) > 0 && (err == nil || ctx.Err() != nil) {
			err = fmt.Errorf("%d nodes may still hold deleted points, such as %s (%s)", len(last), last[0].Name, last[0].Where)
		}
		if err := pause(ctx, err); err != nil {
			return err
		}
	}
}

// unpurged also reports whether some range's log or store, which a move could copy, may hold the points.
func (c *Client) unpurged(ctx context.Context) (left []Unpurged, spreading bool, err error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, false, err
	}
	replies := map[Node]*protocol.PurgeReply{}
	if err := c.askToPurge(ctx, nodes, replies, false); err != nil {
		return nil, false, err
	}
	// One that was replaced and does not run is beyond reach, and is left out. A stranger may have its address by now.
	replaced := replacedNodes(nodes, replies)
	if err := c.askToPurge(ctx, replaced, replies, true); err != nil {
		return nil, false, err
	}
	nodes = append(nodes, slices.DeleteFunc(replaced, func(node NodeStatus) bool { return replies[node.Node] == nil })...)
	slices.SortFunc(nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	deletes := protocol.LatestDeletes(slices.Collect(maps.Values(replies)))
	left = []Unpurged{}
	for _, node := range nodes {
		where := []string{"it does not answer"}
		if reply := replies[node.Node]; reply != nil {
			where = deletes.HeldBy(reply)
			if spreading = spreading || len(where) > 0; len(deletes) > 0 {
				where = append(where, reply.Remnants...)
			}
		} else {
			spreading = true
		}
		if len(where) > 0 {
			left = append(left, Unpurged{node.Node, strings.Join(where, "; ")})
		}
	}
	// Nodes are found by way of each other's seats, so those of such a range may not even have been asked.
	if key, unheard := protocol.FirstUnheard(slices.Collect(maps.Values(replies))); unheard && len(left) == 0 {
		return nil, false, fmt.Errorf("%w: no node with a seat in the range of %s has answered", ErrUnavailable, key)
	}
	return left, spreading, nil
}

// askToPurge adds the replies of the nodes that answer.
func (c *Client) askToPurge(ctx context.Context, nodes []NodeStatus, replies map[Node]*protocol.PurgeReply, mayBeStrangers bool) error {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	for _, node := range nodes {
		if node.State == NodeSilent {
			continue
		}
		group.Go(func() error {
			reply := new(protocol.PurgeReply)
			err := c.ask(ctx, node.Addr, quickAnswer, protocol.MethodPurge, nil, reply)
			if errors.Is(err, transport.ErrBehind) {
				err, reply.Remnants = nil, []string{"it runs, but is out of touch; if its disk has failed, wipe it, and stop the node"}
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				replies[node.Node] = reply
			} else if stranger := mayBeStrangers && errors.Is(err, ErrDenied); !stranger && !errors.Is(err, ErrUnavailable) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// replacedNodes returns those that the replies name, and whose names and addresses no listed node has.
// One that has moved comes once for each address, since a range knows only where it was when it left.
func replacedNodes(listed []NodeStatus, replies map[Node]*protocol.PurgeReply) (replaced []NodeStatus) {
	names, addrs := map[string]bool{}, map[string]bool{}
	for _, node := range listed {
		names[node.Name], addrs[node.Addr] = true, true
	}
	for _, reply := range replies {
		for _, node := range reply.Replaced {
			if !names[node.Name] && !addrs[node.Addr] {
				addrs[node.Addr], replaced = true, append(replaced, NodeStatus{Node: Node(node)})
			}
		}
	}
	return replaced
}
