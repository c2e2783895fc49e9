package admin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meterline/internal/base/format"
	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/wire/protocol"
)

// Upgrade is where the cluster stands between two versions, by the nodes that answer.
type Upgrade struct {
	// Version is the cluster's. Next is the latest that this program or any node's speaks.
	Version int `json:"version"`
	Next    int `json:"next"`
	// OlderNodes and OlderClients run programs that do not speak Next. Clients are named by their machines, and only if they are connected.
	OlderNodes   []string `json:"older_nodes"`
	OlderClients []string `json:"older_clients"`
	// Waiting says, in words, what keeps Version from being in full effect.
	Waiting []string `json:"waiting"`
}

// FinishOptions are those of FinishUpgrade.
type FinishOptions struct {
	// IgnoreClients goes on although OlderClients will be refused.
	IgnoreClients bool
	// Progress, if set, is told what is being waited for.
	Progress func(waiting []string)
}

// Upgrade asks every node.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) {
	_, u, err := c.surveyUpgrade(ctx)
	if err == nil && c.exchangesAreMoving(ctx) {
		u.Waiting = append(u.Waiting, exchangesMoving)
	}
	return u, err
}

func (c *Client) surveyUpgrade(ctx context.Context) (roster, Upgrade, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	nodes, err := c.joinedRoster(ctx)
	if err != nil {
		return nil, Upgrade{}, err
	}
	return nodes, nodes.upgrade(), nil
}

func (r roster) versions() (reached, next format.Version) {
	next = format.Latest
	for _, reply := range r {
		reached, next = max(reached, reply.Upgrade.Version), max(next, reply.Upgrade.Latest)
	}
	return reached, next
}

// programs returns the latest version that each node speaks, by name. A node that only its peers hear counts too.
func (r roster) programs() map[string]protocol.OlderProgram {
	programs := map[string]protocol.OlderProgram{}
	for _, reply := range r {
		for _, peer := range reply.Upgrade.OlderPeers {
			programs[peer.Name] = peer
		}
	}
	for _, reply := range r {
		programs[reply.Node.Name] = protocol.OlderProgram{Name: reply.Node.Name, Addr: reply.Node.Addr, Latest: reply.Upgrade.Latest}
	}
	return programs
}

func (r roster) upgrade() Upgrade {
	reached, next := r.versions()
	u := Upgrade{Version: int(reached), Next: int(next), OlderNodes: []string{}, OlderClients: []string{}, Waiting: []string{}}
	for name, program := range r.programs() {
		// One that an earlier upgrade left behind takes no part, and holds up no later one.
		if program.Latest < next && (program.Latest >= reached || next == reached) {
			u.OlderNodes = append(u.OlderNodes, name)
		}
	}
	var unstored []string
	var behind int
	for _, reply := range r {
		for _, client := range reply.Upgrade.OlderClients {
			u.OlderClients = append(u.OlderClients, client.Addr)
		}
		if own := reply.Upgrade; own.Stored != 0 && own.Stored < reached && own.Latest >= reached {
			unstored = append(unstored, reply.Node.Name)
		}
		behind += reply.Upgrade.RangesBehind
	}
	slices.Sort(u.OlderNodes)
	slices.Sort(u.OlderClients)
	if u.OlderClients = slices.Compact(u.OlderClients); len(unstored) > 0 {
		u.Waiting = append(u.Waiting, fmt.Sprintf("nodes that have yet to store it: %d, such as %s", len(unstored), slices.Min(unstored)))
	}
	if behind > 0 {
		u.Waiting = append(u.Waiting, fmt.Sprintf("ranges that have yet to log it: %d", behind))
	}
	return u
}

// inTouch leaves out the nodes that no chain of partners joins to one that has the cluster's version. Only peers bring that news.
func (r roster) inTouch() roster {
	reached, _ := r.versions()
	partners := map[string][]string{}
	var due []string
	for _, reply := range r {
		name := reply.Node.Name
		for _, partner := range reply.Heard {
			partners[name], partners[partner.Name] = append(partners[name], partner.Name), append(partners[partner.Name], name)
		}
		if reply.Upgrade.Version == reached {
			due = append(due, name)
		}
	}
	joined := map[string]bool{}
	for ; len(due) > 0; due = due[1:] {
		if !joined[due[0]] {
			joined[due[0]], due = true, append(due, partners[due[0]]...)
		}
	}
	nodes := maps.Clone(r)
	maps.DeleteFunc(nodes, func(_ string, reply *protocol.RosterReply) bool { return !joined[reply.Node.Name] })
	return nodes
}

func (u *Upgrade) checkReady(options FinishOptions) error {
	switch {
	case len(u.OlderNodes) > 0:
		return fmt.Errorf("%w: these nodes run a program that does not speak version %d, so upgrade or stop them first: %s", route.ErrInvalid, u.Next, someOf(u.OlderNodes))
	case format.Version(u.Next) > format.Latest:
		return fmt.Errorf("%w: this program does not speak version %d; use the one that the nodes run", route.ErrInvalid, u.Next)
	case len(u.OlderClients) > 0 && !options.IgnoreClients:
		return fmt.Errorf("%w: gateways or clients that do not speak version %d are connected from %s; upgrade them first, or add --ignore-clients to have them refused",
			route.ErrInvalid, u.Next, someOf(u.OlderClients))
	}
	return nil
}

func someOf(names []string) string {
	const most = 10
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// FinishUpgrade raises the cluster's version to the latest that its nodes speak. There is no way back: earlier programs are refused from then on.
// It fails with ErrInvalid, and changes nothing, while one of those runs, or a restore is unfinished at version 6. Nodes that are switched off do not count. It returns once every
// node that answers has stored the version, their ranges have logged it, and exchanges are under their meters. It waits only a few seconds for those that are cut off from their peers,
// which Waiting then names. After any other error, call it again. It needs the admin right.
func (c *Client) FinishUpgrade(ctx context.Context, options FinishOptions) (Upgrade, error) {
	var raised time.Time
	// A node that has just been stopped is still reported by its peers.
	for told, heardUntil := false, time.Now().Add(protocol.KeptApartLasts+remote.PollInterval); ; {
		asked := time.Now() // a silent node makes the survey end long after the others' replies
		nodes, u, err := c.surveyUpgrade(ctx)
		if err == nil && u.Version == u.Next && raised.IsZero() {
			raised = time.Now()
		}
		switch {
		case err != nil:
		case u.Version < u.Next:
			if err = u.checkReady(options); err == nil && u.Version < int(format.V7{}.Version()) {
				err = c.requireNoUnsignedRestore(ctx)
			}
			if err == nil {
				told, err = true, c.raiseVersion(ctx, nodes, u.Next)
			} else if len(u.OlderNodes) > 0 && !nodes.answered()[u.OlderNodes[0]] && asked.Before(heardUntil) {
				err = errors.New("peers still hear from " + u.OlderNodes[0])
			} else if told { // the entry may yet be committed
				return u, fmt.Errorf("%w: the version may still rise: %s", route.ErrUnknown, err.Error())
			}
		case len(u.Waiting) == 0, asked.Sub(raised) > hearingLagsBy && len(nodes.inTouch().upgrade().Waiting) == 0:
			if err = c.finishMovingExchanges(ctx, options); err == nil {
				return u, nil
			}
		default:
			err = errors.New(strings.Join(u.Waiting, "; "))
		}
		if errors.Is(err, route.ErrInvalid) || errors.Is(err, route.ErrDenied) || errors.Is(err, remote.ErrClosed) || !told && nodes == nil {
			return u, err
		}
		if options.Progress != nil {
			options.Progress([]string{err.Error()})
		}
		if err := remote.Pause(ctx, err); err != nil {
			return u, fmt.Errorf("the upgrade is not known to be finished; put no earlier program back, and run this again: %w", err)
		}
	}
}

func (c *Client) finishMovingExchanges(ctx context.Context, options FinishOptions) error {
	if moved, _ := c.remote.ExchangesMoved(ctx); !moved && options.Progress != nil {
		options.Progress([]string{exchangesMoving})
	}
	return c.MoveExchanges(ctx)
}

// raiseVersion tells every node, since any may lead the root range. It always returns what there is to wait for.
func (c *Client) raiseVersion(ctx context.Context, nodes roster, next int) error {
	requests := map[string]*protocol.UpgradeRequest{}
	for addr := range nodes {
		requests[addr] = &protocol.UpgradeRequest{Version: format.Version(next)}
	}
	if err := tell(ctx, c, protocol.MethodUpgrade, requests); err != nil {
		return err
	}
	return errors.New("the root range has yet to log it")
}
