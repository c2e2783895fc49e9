package server

import (
	"context"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"meterline/internal/cluster"
	"meterline/internal/cluster/lineage"
	"meterline/internal/node"
	"meterline/internal/wire/protocol"
	"meterline/internal/wire/transport"
)

const (
	// originalPatience is how long a node at a new address listens for its original, which may be starting too.
	originalPatience = 1500 * time.Millisecond
	helloEvery       = 100 * time.Millisecond
	// lineageEvery bounds the age of the stored lineage. A new branch is stored at once.
	lineageEvery = 10 * time.Second
	// stampEvery bounds the age of a copy that can be put back over the same files unnoticed.
	stampEvery = 5 * time.Second
)

// newMember returns the node's side of its connections. It outlives the node's starts, so a process serves one cluster at most.
func newMember(logger *slog.Logger) *transport.Member {
	warning := rate.Sometimes{Interval: time.Minute}
	return transport.NewMember(func(err error) {
		warning.Do(func() {
			logger.Error("turning away a node or client of another cluster; check its --join and --dir", "error", err)
		})
	})
}

// hello asks who is at an address, whatever its cluster.
func hello(ctx context.Context, security transport.Security, addr string) (reply protocol.HelloReply, answered bool) {
	security.Member = nil
	pool := transport.NewPool(security)
	defer pool.Close()
	stream, err := pool.Call(ctx, addr, protocol.MethodHello, nil)
	if err != nil {
		return reply, false
	}
	defer stream.Close()
	frame, err := stream.Recv()
	if err == nil {
		_, err = reply.UnmarshalMsg(frame)
	}
	return reply, err == nil
}

// checkAdvertised fails if a node answers at the address that this one, which does not listen yet, would give as its own.
func checkAdvertised(ctx context.Context, security transport.Security, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, originalPatience/3)
	defer cancel()
	if there, answered := hello(ctx, security, addr); answered {
		return fmt.Errorf("node %q is running at %s, the address given by --advertise; give this node's own; %s", there.Node.Name, addr, lineage.Advice)
	}
	return nil
}

// checkNotCopied fails if the node is running where its folder last knew it to be.
func checkNotCopied(ctx context.Context, security transport.Security, own node.Placement) error {
	ctx, cancel := context.WithTimeout(ctx, originalPatience)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, addr := range own.Former {
		group.Go(func() error {
			for {
				there, answered := hello(ctx, security, addr)
				if answered && there.Node.Name == own.Name && there.Settings.ID == own.Cluster {
					return node.CopyError{Original: there.Node}
				}
				if answered || !sleep(ctx, helloEvery) {
					return nil
				}
			}
		})
	}
	return group.Wait()
}

// keepIdentity stores the node's version and lineage as they advance, and once more at the end. It fails if the node proves to be a copy.
func (r *runner) keepIdentity(ctx context.Context) error {
	var stored lineage.Line
	var dueAt time.Duration
	save := func(force bool) {
		_ = r.node.SaveVersion() // `upgrade finish` waits for it, and names the node
		line, now := r.member.Line(), r.clock()
		// An older line is safe to start from, so a failure only means trying again.
		if (line.Head() != stored.Head() || line.At != stored.At && (force || now >= dueAt)) && r.node.SaveLineage(line) == nil {
			stored, dueAt = line, now+lineageEvery
		}
	}
	defer save(true)
	return r.every(ctx, time.Second, func() error {
		save(false)
		refusal, _ := ask(ctx, r, r.node.Refusal)
		if problem, _ := ask(ctx, r, r.node.CopyProblem); refusal == nil && problem != "" && !r.ready.Load() {
			// A copy may deal with no peer that could tell it of its original's return.
			own, _ := ask(ctx, r, r.node.Placement)
			return checkNotCopied(ctx, r.security, own)
		}
		return refusal
	})
}

// keepStamps renews the folder's stamps: soon after its peers have cleared a copy, now and then, and once more at the end.
func (r *runner) keepStamps(ctx context.Context) error {
	var dueAt time.Duration
	renew := func() {
		// The last ones still stand, so a failure only means trying again.
		if r.member.Cluster() != "" && r.node.OwnsFolder() && r.node.RenewStamps() == nil {
			dueAt = r.clock() + stampEvery
		}
	}
	defer renew()
	return r.every(ctx, time.Second, func() error {
		if r.clock() >= dueAt {
			renew()
		}
		return nil
	})
}

func (s *server) announce(settings cluster.Settings, line lineage.Line) {
	s.guard.Separated.Store(settings.SeparatedAs != "")
	s.member.Set(settings.ID, line)
}
