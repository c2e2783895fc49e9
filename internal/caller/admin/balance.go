package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meterline/internal/caller/remote"
	"meterline/internal/caller/route"
	"meterline/internal/cluster/setting"
	"meterline/internal/points/keys"
	"meterline/internal/wire/protocol"
)

const balanceSetting = "balance"

var balanceValues = map[bool]string{true: "paused", false: "running"}

// Balance says whether the cluster makes the splits and moves that are not repairs.
type Balance struct {
	Paused bool `json:"paused"`
	// Waiting says, in words, what keeps that from being in full effect. If it is empty in a pause, nothing is moving.
	Waiting []string `json:"waiting"`
}

// Balance asks every node. With the admin right, no pause or resumption that had failed by then takes effect afterwards.
func (c *Client) Balance(ctx context.Context) (Balance, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	version, paused, err := c.readPause(ctx, settled)
	if err != nil {
		return Balance{}, err
	}
	nodes, err := c.roster(ctx, protocol.RosterRequest{BalanceVersion: version})
	if err != nil {
		return Balance{}, err
	}
	return Balance{paused, nodes.awaitedFor(version, paused)}, nil
}

func (r roster) awaitedFor(version int64, paused bool) []string {
	var behind []string
	var led, moving keys.Spans
	for _, reply := range r {
		if reply.Condition.Ready && reply.Balancing.Version != version {
			behind = append(behind, reply.Node.Name)
		} else if reply.Balancing.Version == version {
			led, moving = append(led, reply.Balancing.Still...), append(moving, reply.Balancing.Moving...)
		}
	}
	waiting := []string{}
	if len(behind) > 0 {
		return append(waiting, fmt.Sprintf("nodes that have yet to read the setting: %d, such as %s", len(behind), slices.Min(behind)))
	}
	if paused && len(moving) > 0 {
		waiting = append(waiting, fmt.Sprintf("ranges that are still moving: %d", len(moving)))
	}
	if unled := (keys.Spans{keys.Everything}).Without(append(led, moving...).Disjoint()...); paused && len(unled) > 0 {
		waiting = append(waiting, fmt.Sprintf("no leader answers for the keys from %s", unled[0].Start))
	}
	return waiting
}

// PauseBalance holds all splits and moves that are not repairs until ResumeBalance, through restarts too. It returns once
// nothing is moving, and only the context ends that wait. The pause stands even then. It needs the admin right.
func (c *Client) PauseBalance(ctx context.Context) error { return c.SetBalance(ctx, true, nil) }

// ResumeBalance ends a pause, and returns once every node that answers knows. It needs the admin right.
func (c *Client) ResumeBalance(ctx context.Context) error { return c.SetBalance(ctx, false, nil) }

// SetBalance is PauseBalance or ResumeBalance. While it waits it calls progress, unless that is nil.
func (c *Client) SetBalance(ctx context.Context, paused bool, progress func(Balance)) error {
	setCtx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	if err := setting.Set(setCtx, c.remote.Setting(balanceSetting), balanceValues[paused]); err != nil {
		return err
	}
	for {
		b, err := c.Balance(ctx)
		switch {
		case errors.Is(err, route.ErrDenied), errors.Is(err, remote.ErrClosed):
			return err
		case err != nil:
		case b.Paused != paused:
			return fmt.Errorf("someone else has since set balancing to %s: %w", balanceValues[b.Paused], ErrOvertaken)
		case len(b.Waiting) == 0:
			return nil
		default:
			if err = errors.New(strings.Join(b.Waiting, "; ")); progress != nil {
				progress(b)
			}
		}
		if err := remote.Pause(ctx, err); err != nil {
			return fmt.Errorf("balancing is set to %s, but that is not yet in full effect: %w", balanceValues[paused], err)
		}
	}
}

// PrepareBalance changes nothing. Its Do makes the setting, and leaves the waiting to Balance.
func (c *Client) PrepareBalance(ctx context.Context, paused bool) (Prepared, error) {
	ctx, cancel := c.remote.Bounded(ctx)
	defer cancel()
	log := c.remote.Setting(balanceSetting)
	state, err := setting.Get(ctx, log)
	if err != nil {
		return Prepared{}, err
	}
	return Prepared{Fence: fenceOf(fmt.Sprint("pause ", paused, state.Claimed), nil), do: func(ctx context.Context) error {
		ctx, cancel := c.remote.Bounded(ctx)
		defer cancel()
		if err := replaceOnce(ctx, log, state, balanceValues[paused]); err != nil {
			return err
		}
		_, _ = c.Balance(ctx) // which only has the nodes read it sooner
		return nil
	}}, nil
}

// PauseInForce is for nodes, and no part of the public interface. The version is zero only with an error.
func (c *Client) PauseInForce(ctx context.Context) (version int64, paused bool, err error) {
	return c.readPause(ctx, setting.Get)
}

func (c *Client) readPause(ctx context.Context, read remote.SettingReader) (version int64, paused bool, err error) {
	state, err := read(ctx, c.remote.Setting(balanceSetting))
	if err != nil {
		return 0, false, err
	}
	return state.Version, state.Value == balanceValues[true], nil
}
