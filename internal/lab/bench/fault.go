package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meterline/internal/app/localcluster"
	"meterline/internal/lab/bench/report"
)

type fault struct {
	name, deed string
	// victims is how many nodes it strikes, busiest first. Zero means all.
	victims int
	// inflict returns when the fault is over, or soon after the context ends.
	inflict func(ctx context.Context, c *localcluster.Cluster, nodes []int) error
}

var faults = []fault{
	{"kill", "killed", 1, killUntilOver},
	{"pause", "paused", 1, pauseUntilOver},
	{"slow", "slowed", 1, slow},
	{"kill-two", "killed", 2, killUntilOver},
	{"kill-all", "killed and restarted", 0, blackout},
}

func faultNames() (names []string) {
	for _, f := range faults {
		names = append(names, f.name)
	}
	return names
}

func killUntilOver(ctx context.Context, c *localcluster.Cluster, nodes []int) error {
	err := onNodes(nodes, c.Kill)
	<-ctx.Done()
	return errors.Join(err, onNodes(nodes, c.Restart))
}

func pauseUntilOver(ctx context.Context, c *localcluster.Cluster, nodes []int) error {
	err := onNodes(nodes, c.Pause)
	<-ctx.Done()
	return errors.Join(err, onNodes(nodes, c.Resume))
}

// slow lets a node run for 10 ms in every 100: too often to be taken for dead.
func slow(ctx context.Context, c *localcluster.Cluster, nodes []int) (err error) {
	for err == nil && ctx.Err() == nil {
		paused, cancel := context.WithTimeout(ctx, 90*time.Millisecond)
		err = pauseUntilOver(paused, c, nodes)
		cancel()
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func blackout(_ context.Context, c *localcluster.Cluster, nodes []int) error {
	return errors.Join(onNodes(nodes, c.Kill), onNodes(nodes, c.Restart))
}

// onNodes acts on all the nodes at once.
func onNodes(nodes []int, act func(node int) error) error {
	errs := make([]error, len(nodes))
	var acting sync.WaitGroup
	for i, node := range nodes {
		acting.Go(func() { errs[i] = act(node) })
	}
	acting.Wait()
	return errors.Join(errs...)
}

func firstNodes(count int) []int {
	nodes := make([]int, count)
	for i := range nodes {
		nodes[i] = i
	}
	return nodes
}

// inflictFault strikes the nodes that were the busiest in the period before.
func (r *run) inflictFault(ctx context.Context, before *report.Server) error {
	f := faults[slices.Index(faultNames(), r.config.Fault)]
	nodes, whom := firstNodes(r.store.nodes), "all nodes"
	if f.victims > 0 {
		if before != nil {
			slices.SortStableFunc(nodes, func(a, b int) int { return cmp.Compare(before.CPUSeconds[b], before.CPUSeconds[a]) })
		}
		nodes = nodes[:f.victims]
		whom = fmt.Sprint("the busiest of the nodes: ", nodes)
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.FaultFor)
	defer cancel()
	r.crash = r.store.cluster.Failure()
	r.event(f.deed + " " + whom)
	defer r.event("all nodes are running again")
	return f.inflict(ctx, r.store.cluster, nodes)
}

func (r *run) event(what string) {
	r.log.Print(what)
	r.recorder.Event(r.elapsed(), what)
}
