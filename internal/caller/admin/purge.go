package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"
	"golang.org/x/sync/errgroup"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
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
// the call, and has them hurry. One that is silent is listed if it has a seat, or has had one and
// has neither reported clean nor been declared scrapped. It needs the admin right.
func (c *Client) Unpurged(ctx context.Context) ([]Unpurged, error) {
	wait, deadline := new(purgeWait), time.Now().Add(unnamingPatience)
	for {
		left, err := c.unpurged(ctx, wait)
		// Only asking makes those go, so the first answer always has them.
		onlyNames := slices.ContainsFunc(left, func(u Unpurged) bool { return u.Where == protocol.NamedDeletes })
		if !onlyNames || time.Now().After(deadline) || remote.Pause(ctx, nil) != nil {
			return left, err
		}
	}
}

const unnamingPatience = 3 * time.Second

// purgeWait is what earlier rounds of one wait have found, so that it need not wait for later deletes.
type purgeWait struct {
	// deletes are those of the first round that every node answered, once there has been one.
	deletes protocol.Deletes
	pinned  bool
	// settled means that in some round no range's log or store had the points.
	settled bool
	// first has each node's first reply since any last had them. Only its remnants from then can hold any.
	first map[string]*protocol.PurgeReply
}

// AwaitPurge returns nil once no node holds such bytes. progress, if not nil, hears of each change.
func (c *Client) AwaitPurge(ctx context.Context, progress func([]Unpurged)) error {
	var last []Unpurged
	for wait := new(purgeWait); ; {
		settled := wait.settled
		left, err := c.unpurged(ctx, wait)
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
			last = left
		} else if !errors.Is(err, route.ErrUnavailable) && ctx.Err() == nil {
			return err
		}
		// A round that the end of the wait cut short says less than the one before it.
		if len(last) > 0 && (err == nil || ctx.Err() != nil) {
			err = fmt.Errorf("%d nodes may still hold deleted points, such as %s (%s)", len(last), last[0].Name, last[0].Where)
		}
		if err := remote.Pause(ctx, err); err != nil {
			return err
		}
	}
}

func (c *Client) unpurged(ctx context.Context, wait *purgeWait) (left []Unpurged, err error) {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return nil, err
	}
	replies := map[Node]*protocol.PurgeReply{}
	if err := c.askToPurge(ctx, nodes, replies, false); err != nil {
		return nil, err
	}
	// One that was replaced may run on a failed disk. A stranger may have its address by now.
	replaced := replacedNodes(nodes, replies)
	if err := c.askToPurge(ctx, replaced, replies, true); err != nil {
		return nil, err
	}
	former := map[string]NodeStatus{}
	for _, node := range replaced {
		if replies[former[node.Name].Node] == nil {
			former[node.Name] = node
		}
	}
	nodes = slices.AppendSeq(nodes, maps.Values(former))
	slices.SortFunc(nodes, func(a, b NodeStatus) int { return cmp.Compare(a.Name, b.Name) })
	deletes := protocol.LatestDeletes(slices.Collect(maps.Values(replies)))
	if wait.pinned {
		deletes = deletes.UpTo(wait.deletes)
	}
	left = []Unpurged{}
	// spreading means that some range's log or store, which a move could copy, may hold the points.
	spreading, allHeard, first := false, true, map[string]*protocol.PurgeReply{}
	for _, node := range nodes {
		where := []string{"it does not answer"}
		if reply := replies[node.Node]; reply != nil {
			// One whose disk has failed, or that is out of touch, says nothing of its ranges or its leftovers.
			earlier := cmp.Or(wait.first[node.Name], reply)
			if reply.Leftovers == (protocol.Leftovers{}) {
				allHeard = false
			} else {
				first[node.Name] = earlier
			}
			where = deletes.HeldBy(reply)
			if spreading = spreading || len(where) > 0; len(deletes) > 0 {
				where = append(where, reply.RemnantsOf(earlier)...)
			}
		} else {
			spreading, allHeard = true, false
			if _, seatless := former[node.Name]; seatless {
				where[0] = fmt.Sprintf("it has held points, and does not answer; start it, or wipe its disk and run `meterline node scrap %s`", node.Name)
			}
		}
		if len(where) > 0 {
			left = append(left, Unpurged{node.Node, strings.Join(where, "; ")})
		}
	}
	// Nodes are found by way of each other's seats, so those of such a range may not even have been asked.
	key, unheard := protocol.FirstUnheard(slices.Collect(maps.Values(replies)))
	if unheard && len(left) == 0 {
		return nil, fmt.Errorf("%w: no node with a seat in the range of %s has answered", route.ErrUnavailable, key)
	}
	if !wait.pinned && allHeard && !unheard {
		wait.deletes, wait.pinned = deletes, true
	}
	if wait.first = nil; !spreading {
		wait.settled, wait.first = true, first
	}
	return left, nil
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
			err := c.remote.Ask(ctx, node.Addr, remote.QuickAnswer, protocol.MethodPurge, nil, reply)
			if errors.Is(err, transport.ErrBehind) {
				err, reply.Remnants = nil, []string{"it runs, but is out of touch; if its disk has failed, wipe it, and stop the node"}
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil && cmp.Or(reply.Name, node.Name) == node.Name {
				replies[node.Node] = reply
			} else if stranger := mayBeStrangers && errors.Is(err, route.ErrDenied); !stranger && !errors.Is(err, route.ErrUnavailable) {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

// replacedNodes returns those that the replies name, and that are not listed.
// One that has moved comes once for each address, since a range knows only where it was when it left.
func replacedNodes(listed []NodeStatus, replies map[Node]*protocol.PurgeReply) (replaced []NodeStatus) {
	names, seen := map[string]bool{}, map[Node]bool{}
	for _, node := range listed {
		names[node.Name] = true
	}
	for _, reply := range replies {
		for _, node := range reply.Replaced {
			if !names[node.Name] && !seen[Node(node)] {
				seen[Node(node)], replaced = true, append(replaced, NodeStatus{Node: Node(node)})
			}
		}
	}
	return replaced
}

// ScrapNodes declares that the disks of nodes which have been replaced are wiped or destroyed, so that
// [Client.Unpurged] no longer lists them. It refuses a node that answers or has a seat. It needs the admin right.
func (c *Client) ScrapNodes(ctx context.Context, names ...string) error {
	nodes, err := c.Nodes(ctx)
	if err != nil {
		return err
	}
	for _, node := range nodes {
		if slices.Contains(names, node.Name) && node.State != NodeSilent {
			return fmt.Errorf("%w: node %s is running; `meterline node leave` empties it", route.ErrInvalid, node.Name)
		} else if slices.Contains(names, node.Name) {
			return fmt.Errorf("%w: node %s still has seats; run `meterline node forget %[2]s`, and wait until they are replaced", route.ErrInvalid, node.Name)
		}
	}
	unknown := slices.Clone(names)
	err = persist(ctx, func() error {
		running, err := c.rosterWithLeaders(ctx)
		if err != nil {
			return err
		}
		replies, err := askEach[protocol.ScrapReply](ctx, c, running, protocol.MethodScrap, &protocol.ScrapRequest{Nodes: names})
		for _, reply := range replies {
			for _, name := range reply.Left {
				unknown = slices.DeleteFunc(unknown, func(other string) bool { return other == name })
				err = remote.Unavailable(fmt.Sprintf("a range still lists node %s; see `meterline status`", name))
			}
		}
		return err
	})
	if err == nil && len(unknown) > 0 {
		return fmt.Errorf("%w: no range lists %q as a former holder; see `meterline purge`", route.ErrInvalid, unknown[0])
	}
	return err
}

// askEach returns the replies by node. With an error, some are missing.
func askEach[R any, P interface {
	*R
	msgp.Unmarshaler
}](ctx context.Context, c *Client, nodes roster, method protocol.Method, request msgp.Marshaler) (map[Node]*R, error) {
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(nodesAtOnce)
	replies := map[Node]*R{}
	for addr, node := range nodes {
		group.Go(func() error {
			reply := new(R)
			if err := c.remote.Ask(ctx, addr, remote.QuickAnswer, method, request, P(reply)); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			replies[Node(node.Node)] = reply
			return nil
		})
	}
	return replies, group.Wait()
}
