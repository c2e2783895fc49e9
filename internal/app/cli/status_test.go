package cli

import (
	"context"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"meterline/client"
)

func TestWaitEndsOnlyAfterUnbrokenHealth(t *testing.T) {
	const timeout = time.Minute
	for name, c := range map[string]struct {
		// The cluster is healthy but for from <= time < to, when it gives status and err.
		from, to time.Duration
		status   client.Status
		err      error
		wantAt   time.Duration
		wantErr  error
	}{
		"healthy throughout":       {wantAt: steadyFor},
		"trouble that shows late":  {from: 3 * time.Second, to: 20 * time.Second, status: client.Status{RangesUnderReplicated: 1}, wantAt: 20*time.Second + steadyFor},
		"a moment with no answer":  {from: 9 * time.Second, to: 10 * time.Second, err: client.ErrUnavailable, wantAt: 10*time.Second + steadyFor},
		"a node that stays silent": {to: time.Hour, status: client.Status{SilentNodes: []string{"db4"}}, wantAt: timeout, wantErr: context.DeadlineExceeded},
		"a wrong token":            {to: time.Hour, err: client.ErrDenied, wantErr: client.ErrDenied},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				began := time.Now()
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				err := awaitHealth(ctx, func(context.Context) (client.Status, error) {
					if now := time.Since(began); c.from <= now && now < c.to {
						return c.status, c.err
					}
					return client.Status{}, nil
				}, io.Discard)
				if at := time.Since(began); at != c.wantAt || !errors.Is(err, c.wantErr) {
					t.Errorf("ended at %v with %v, want %v with %v", at, err, c.wantAt, c.wantErr)
				}
			})
		})
	}
}

// After a long blackout, a retention waits for an admin, and nothing else is wrong.
func TestAWaitForHealthNamesItsProblem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const problem = "set the same period again"
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var said strings.Builder
		err := awaitHealth(ctx, func(context.Context) (client.Status, error) { return client.Status{Problems: []string{problem}}, nil }, &said)
		if err == nil || strings.Count(said.String(), problem) != 1 {
			t.Errorf("it said %q, and ended with %v", said.String(), err)
		}
	})
}

func TestAcceptingALossFirstNamesTheKeysAtRisk(t *testing.T) {
	t.Parallel()
	nodes, u := startCluster(t)
	lost := nodes.Addrs()[2:]
	for i := range lost {
		if err := nodes.Kill(2 + i); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, func() bool {
		stdout, _ := u.run(0, "", "status")
		return strings.Contains(stdout, "2 unavailable")
	})
	u.run(exitFailed, "", "status", "--wait", "--timeout", "1s")
	// There are no spare nodes, so the ranges cannot come back. The list must be out by then.
	stdout, _ := u.run(exitFailed, "", "node", "forget", "--accept-loss", lost[0], "--timeout", "3s")
	u.contains(stdout, "[start, points)")
	u.contains(stdout, "[points, end)")
}
