package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"meterline/client"
	"meterline/internal/base/safetext"
)

const (
	// steadyFor outlasts the lag of a status, which can also miss a range that is changing leader.
	steadyFor  = 10 * time.Second
	watchEvery = 500 * time.Millisecond
)

func awaitHealth(ctx context.Context, status func(context.Context) (client.Status, error), progress io.Writer) error {
	return awaitSteady(ctx, "the cluster", progress, func() error {
		s, err := status(ctx)
		if err == nil && !healthy(s) {
			err = errors.New(unhealthy(s))
		}
		return err
	})
}

// unhealthy names the gravest problem too, since it may be one that waits for an admin.
func unhealthy(s client.Status) string {
	text := fmt.Sprintf("%s under-replicated, %d unavailable, %s", count(s.RangesUnderReplicated, "range"), s.RangesUnavailable, count(len(s.SilentNodes), "silent node"))
	if len(s.Problems) > 0 {
		text += "; " + safetext.Line(s.Problems[0])
	}
	return text
}

// awaitNodes goes by the named nodes alone, since in a fleet some other is always away.
func awaitNodes(ctx context.Context, list func(context.Context) ([]client.NodeStatus, error), names []string, progress io.Writer) error {
	return awaitSteady(ctx, strings.Join(names, " or "), progress, func() error {
		nodes, err := list(ctx)
		if err != nil {
			return err
		}
		for _, name := range names {
			at := slices.IndexFunc(nodes, func(n client.NodeStatus) bool { return n.Name == name })
			if at < 0 {
				return fmt.Errorf("no node is named %q", name)
			}
			if reason := nodes[at].Unsound; reason != "" {
				return fmt.Errorf("%s: %s", name, safetext.Line(reason))
			}
		}
		return nil
	})
}

// awaitSteady returns once every check for steadyFor has passed, and says meanwhile what it is waiting for.
func awaitSteady(ctx context.Context, subject string, progress io.Writer, check func() error) error {
	var healthySince time.Time
	var said string
	for {
		reason := fmt.Sprintf("healthy, but not yet for %v", steadyFor)
		switch err := check(); {
		case errors.Is(err, client.ErrDenied):
			return err
		case err != nil:
			reason, healthySince = err.Error(), time.Time{}
		case healthySince.IsZero():
			healthySince = time.Now()
		case time.Since(healthySince) >= steadyFor:
			return nil
		}
		if reason != said && ctx.Err() == nil {
			sayf(progress, "waiting: %s", reason)
			said = reason
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s has not been healthy for %v: %w", subject, steadyFor, ctx.Err())
		case <-time.After(watchEvery):
		}
	}
}
