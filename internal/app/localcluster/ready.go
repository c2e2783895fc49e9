package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"meterline/client"
	"meterline/internal/cluster"
	"meterline/internal/wire/auth"
)

const (
	pollInterval = 50 * time.Millisecond
	pollTimeout  = 5 * time.Second
)

// Failure reports the first node that has exited without being told to, with the end of its log.
func (c *Cluster) Failure() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, n := range c.nodes {
		if !n.dismissed && !n.alive() {
			return fmt.Errorf("node %d (%s) %w", i, c.layout.addr(i), n.failure())
		}
	}
	return nil
}

// poll repeats try until it succeeds, a node dies, or the context ends.
func (c *Cluster) poll(ctx context.Context, try func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, pollTimeout)
		go c.cancelOnFailure(attempt, cancel)
		err := try(attempt)
		cancel()
		if failure := c.Failure(); failure != nil || err == nil {
			return failure
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; the cluster is not ready: %w", ctx.Err(), err)
		case <-time.After(pollInterval):
		}
	}
}

func (c *Cluster) cancelOnFailure(ctx context.Context, cancel func()) {
	for c.Failure() == nil {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
	}
	cancel()
}

func (c *Cluster) found(ctx context.Context) error {
	admin, err := client.New(client.Config{Addrs: c.addrs(cluster.Voters), Credentials: c.config.Credentials})
	if err != nil {
		return err
	}
	defer admin.Close()
	return c.poll(ctx, func(ctx context.Context) error {
		err := admin.Init(ctx, c.config.Init)
		if errors.Is(err, client.ErrInvalid) {
			return nil // An earlier attempt founded it, and its answer was lost.
		}
		return err
	})
}

// WaitReady returns once every running node can route requests and no range is
// unavailable. It fails early if a node dies.
func (c *Cluster) WaitReady(ctx context.Context) error {
	var running []string
	for i, addr := range c.Addrs() {
		if c.PID(i) != 0 {
			running = append(running, addr)
		}
	}
	if len(running) == 0 {
		return errors.Join(errors.New("no node is running"), c.Failure())
	}
	// One probe at a time, each closed after use: a thousand nodes cost no more sockets than five.
	waiting := running
	err := c.poll(ctx, func(ctx context.Context) error {
		for ; len(waiting) > 0; waiting = waiting[1:] {
			if err := c.checkHealth(ctx, waiting[0]); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}

	admin, err := client.New(client.Config{Addrs: running[:min(len(running), cluster.Voters)], Credentials: c.config.Credentials})
	if err != nil {
		return err
	}
	defer admin.Close()
	return c.poll(ctx, func(ctx context.Context) error {
		status, err := admin.Status(ctx)
		if err == nil && (status.Ranges == 0 || status.RangesUnavailable > 0) {
			err = fmt.Errorf("%d of %d ranges are unavailable %q", status.RangesUnavailable, status.Ranges, status.Problems)
		}
		return err
	})
}

func (c *Cluster) checkHealth(ctx context.Context, addr string) error {
	security, err := auth.ForClient(c.config.Credentials, "", nil)
	if err != nil {
		return err
	}
	return security.Request(ctx, http.MethodGet, addr, "/health", new(json.RawMessage))
}
