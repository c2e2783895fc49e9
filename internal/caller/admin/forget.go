package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster"
	"meterline/internal/wire/protocol"
)

// ForgetOptions says which nodes are gone for good.
type ForgetOptions struct {
	Names []string
	// Missing adds every node with a seat that answers neither this client nor any other node.
	Missing bool
	// AcceptLoss restarts their ranges from what is left, even if acknowledged points
	// may be lost. A named node may then be one that runs with an empty disk. Any other must be
	// switched off: three seats that are only cut off go on serving, and the writes that they take are lost.
	AcceptLoss bool
	// DisksAreCurrent says that no remaining disk was rolled back. Without it, nothing is forgotten if a range
	// would depend on disks that have restarted, and have too few partners to vouch for them.
	DisksAreCurrent bool
	// OnVouching, if set, is told what is known of the disks that remain, before anything is forgotten.
	OnVouching func(Vouching)
}

// Forget is ForgetNodes for one node.
func (c *Client) Forget(ctx context.Context, name string, acceptLoss bool) error {
	_, err := c.ForgetNodes(ctx, ForgetOptions{Names: []string{name}, AcceptLoss: acceptLoss})
	return err
}

// ForgetNodes declares nodes gone for good, so that ranges that are waiting to hear from them
// count them as empty disks, and returns their names in order. It refuses if a named node answers, or calls another node.
// A node whose seats have already been replaced may be named too.
//
// The disks that remain are first compared with what their partners have seen of them, and one that is old counts as lost too.
//
// With AcceptLoss it waits for the ranges, and rebuilds the meter directory from what they hold.
// What may have been lost stays marked until Resent. It refuses if it can see that nodes are only cut off, or that one runs on a copied folder.
func (c *Client) ForgetNodes(ctx context.Context, options ForgetOptions) (forgotten []string, err error) {
	nodes, forgotten, err := c.findGone(ctx, options)
	// Word of a node that is kept out outlasts its last call.
	for until := time.Now().Add(protocol.KeptApartLasts + remote.PollInterval); errors.Is(err, errNotGone) && time.Now().Before(until) && remote.Pause(ctx, err) == nil; {
		nodes, forgotten, err = c.findGone(ctx, options)
	}
	if err != nil {
		return nil, err
	}
	if len(forgotten) > 0 {
		compared, err := c.exposeOldDisks(ctx, nodes)
		if err == nil && !options.DisksAreCurrent {
			err = compared.requireVouched(nodes.rangesOf(forgotten))
		}
		if err != nil {
			return nil, err
		} else if options.OnVouching != nil {
			options.OnVouching(compared.vouching())
		}
	}
	order := forgetOrder{names: forgotten, running: nodes.answered(), acceptLoss: options.AcceptLoss}
	requests := order.requests(nodes)
	if err := tell(ctx, c, protocol.MethodForget, requests); err != nil {
		return forgotten, err
	}
	if !options.AcceptLoss {
		return forgotten, c.requireEnoughTold(ctx, order, nodes)
	}
	// An attempt may wait for the very ranges that need the order again.
	repeating, stop := context.WithTimeout(ctx, lossPatience)
	var repeater sync.WaitGroup
	repeater.Go(func() { c.repeatOrder(repeating, order) })
	names, ordered := slices.Compact(slices.Sorted(slices.Values(slices.Concat(options.Names, forgotten)))), time.Now()
	err = persist(ctx, func() error {
		if err := c.refoundLostRanges(ctx, names, ordered); err != nil {
			return err
		}
		return c.mendDirectory(ctx, nodes)
	})
	if err == nil {
		c.awaitCopies(repeating)
	}
	stop()
	repeater.Wait()
	if err != nil && len(requests) == 0 {
		return forgotten, fmt.Errorf("no loss is accepted, as no range has a seat on such a node, and the meter directory is not yet rebuilt; "+
			"name the lost nodes as `meterline status` does: %w", err)
	} else if err != nil {
		return forgotten, fmt.Errorf("the loss is accepted, but the meter directory is not yet rebuilt; "+
			"forget any other lost nodes, and then run this again: %w", err)
	}
	return forgotten, nil
}

// copyPatience is enough for small ranges. Large ones may take hours, and `status` shows those.
const copyPatience = 10 * time.Second

// awaitCopies gives the marked ranges' other keepers a while to copy what was salvaged. Until then one disk has it, and changing that is a further loss.
func (c *Client) awaitCopies(ctx context.Context) {
	patience := copyPatience
	if deadline, bounded := ctx.Deadline(); bounded {
		patience = min(patience, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for copying := true; copying && remote.Pause(ctx, nil) == nil; {
		nodes, _ := c.roster(ctx, protocol.RosterRequest{}) // the loss is accepted all the same
		copying = false
		for _, reply := range nodes {
			copying = copying || len(reply.Losses) > 0 && reply.Condition.Unsound == protocol.Copying
		}
	}
}

// rosterToForget waits for the nodes to notice who has just come or gone. Before a loss, it fails if they are divided.
func (c *Client) rosterToForget(ctx context.Context, options ForgetOptions) (roster, error) {
	ask := func() (roster, error) {
		if options.AcceptLoss {
			return c.roster(ctx, protocol.RosterRequest{Names: options.Names, Silent: true, Extents: true, Settings: true, Disk: true})
		}
		return c.patientRoster(ctx, protocol.RosterRequest{Names: options.Names, Silent: options.Missing, Extents: true, Disk: true})
	}
	deadAreMissed := time.Now().Add(hearingLagsBy)
	nodes, err := c.outwaitHearing(ctx, ask, func(nodes roster) bool {
		if options.AcceptLoss && (nodes.divided(options.Names) != nil || nodes.mayRecoverUnaided(nodes.meantBy(options))) {
			return true
		}
		return options.Missing && !c.stayHeard(ctx, nodes, deadAreMissed)
	})
	if options.AcceptLoss {
		err = errors.Join(err, nodes.divided(options.Names))
	} else if err == nil && options.Missing && nodes.isBlank() {
		err = remote.Unavailable("no node that answers has a seat, so none can tell who is missing; ask another node")
	}
	return nodes, err
}

// mayRecoverUnaided reports whether the nodes all run, and a range of theirs rests on unvouched disks, as it does for a moment after a start.
func (r roster) mayRecoverUnaided(names []string) bool {
	running := r.answered()
	return !slices.ContainsFunc(names, func(name string) bool { return !running[name] }) && r.requireVouched(r.rangesOf(names)) != nil
}

var errNotGone = errors.New("is not gone")

// findGone returns the names that the options stand for, in order, unless one of those nodes runs.
func (c *Client) findGone(ctx context.Context, options ForgetOptions) (nodes roster, forgotten []string, err error) {
	if nodes, err = c.rosterToForget(ctx, options); err != nil {
		return nil, nil, err
	}
	if err := nodes.checkCopies(options.AcceptLoss); err != nil {
		return nil, nil, err
	}
	running, forgotten := nodes.answered(), nodes.meantBy(options)
	for _, name := range options.Names {
		switch {
		case options.AcceptLoss: // its seats may all have been replaced by the time that this is run again
		case running[name]:
			return nil, nil, fmt.Errorf("%w: node %q is running; use `meterline node leave` for a node that works", route.ErrInvalid, name)
		case !slices.Contains(forgotten, name):
			return nil, nil, fmt.Errorf("%w: no range knows of a node named %q; compare the name with `meterline node list`. "+
				"If it is right, the node held nothing, and need not be forgotten", route.ErrInvalid, name)
		}
	}
	for _, reply := range nodes {
		for _, apart := range reply.KeptApart {
			if slices.Contains(forgotten, apart.Name) && !running[apart.Name] {
				return nil, nil, fmt.Errorf("%w: node %q %w: %s", route.ErrInvalid, apart.Name, errNotGone, apart.Problem)
			}
		}
	}
	return nodes, forgotten, nil
}

// meantBy returns, in order, the nodes that the options stand for and some range knows.
func (r roster) meantBy(options ForgetOptions) (forgotten []string) {
	running, heard := r.answered(), r.hearers()
	for _, reply := range r {
		if !options.AcceptLoss {
			forgotten = append(forgotten, reply.Replaced...) // repair may have been quicker than the operator
		}
		for _, seat := range reply.Seats {
			if name := seat.Node.Name; slices.Contains(options.Names, name) || options.Missing && !running[name] && heard[name] == "" {
				forgotten = append(forgotten, name)
			}
		}
	}
	slices.Sort(forgotten)
	return slices.Compact(forgotten)
}

// checkCopies refuses an order that would reach only copied folders, or accept a loss beside one.
func (r roster) checkCopies(acceptLoss bool) error {
	var copies []string
	for _, reply := range r {
		if reply.CopyProblem != "" {
			copies = append(copies, fmt.Sprintf("node %s %s", reply.Node.Name, reply.CopyProblem))
		}
	}
	if len(copies) > 0 && (acceptLoss || len(copies) == len(r)) {
		return fmt.Errorf("%w: %s", route.ErrInvalid, slices.Min(copies))
	}
	return nil
}

// forgetOrder is an operator's word on some nodes.
type forgetOrder struct {
	names []string
	// running are the nodes that have answered since it was given. Their seats stay.
	running    map[string]bool
	acceptLoss bool
}

// requests returns each node's part of the order.
func (o forgetOrder) requests(nodes roster) map[string]*protocol.ForgetRequest {
	for _, reply := range nodes {
		o.running[reply.Node.Name] = true
	}
	living := protocol.Nested(nodes.extents())
	gone := slices.DeleteFunc(slices.Clone(o.names), func(name string) bool { return o.running[name] })
	requests := map[string]*protocol.ForgetRequest{}
	for addr, reply := range nodes {
		request := &protocol.ForgetRequest{Nodes: gone, AcceptLoss: o.acceptLoss, Living: living}
		for _, seat := range reply.Seats {
			if _, named := slices.BinarySearch(o.names, seat.Node.Name); !named {
				continue
			}
			if o.running[seat.Node.Name] {
				seat.Seat = 0
			}
			request.Seats = append(request.Seats, protocol.ForgottenSeat{Range: seat.Range, Seat: seat.Seat})
		}
		if len(request.Nodes)+len(request.Seats) > 0 {
			requests[addr] = request
		}
	}
	return requests
}

// requireEnoughTold fails if a range may stay down because running nodes have gone without the order. None takes it from another.
func (c *Client) requireEnoughTold(ctx context.Context, o forgetOrder, nodes roster) error {
	untold := slices.DeleteFunc(slices.Sorted(maps.Keys(nodes.passedOver())), func(name string) bool { return slices.Contains(o.names, name) })
	all := nodes.soundLogs()
	if len(untold) == 0 || !slices.ContainsFunc(nodes.rangesOf(o.names), func(id cluster.RangeID) bool {
		logs := all[id]
		return len(logs) > 0 && len(logs) < cluster.Quorum && !slices.ContainsFunc(logs, func(l soundLog) bool { return l.Led })
	}) || c.fallSilent(ctx, untold) {
		return nil
	}
	return fmt.Errorf("%w: the order has not reached %s, which other nodes hear; their ranges may go on waiting, so run this again",
		route.ErrUnavailable, strings.Join(untold, ", "))
}

// fallSilent reports whether some nodes are soon heard no more, as those that have only just died are not.
func (c *Client) fallSilent(ctx context.Context, names []string) bool {
	for until := time.Now().Add(busyAnswer); time.Now().Before(until) && remote.Pause(ctx, nil) == nil; {
		nodes, err := c.roster(ctx, protocol.RosterRequest{})
		running, heard := nodes.answered(), nodes.hearers()
		if err == nil && !slices.ContainsFunc(names, func(name string) bool { return running[name] || heard[name] != "" }) {
			return true
		}
	}
	return false
}

const repeatOrderEvery = time.Second

// repeatOrder goes on until ctx ends. It reaches the seats that have appeared since, such as those that the survivors'
// last entries split off, and those that had to wait for the root range. Its failures add nothing to those of the rebuild.
func (c *Client) repeatOrder(ctx context.Context, order forgetOrder) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(repeatOrderEvery):
		}
		if nodes, err := c.roster(ctx, protocol.RosterRequest{Names: order.names, Silent: true, Extents: true}); err == nil && nodes.divided(order.names) == nil {
			_ = tell(ctx, c, protocol.MethodForget, order.requests(nodes))
		}
	}
}
