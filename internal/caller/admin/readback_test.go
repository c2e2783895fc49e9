package admin

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"meterline/internal/caller/backup"
)

func TestNodesReadBackOnlyWhatThisMachineCannot(t *testing.T) {
	const parts, onNode = 100, time.Minute
	for name, c := range map[string]struct {
		nodes   int
		here    time.Duration
		err     error
		byNodes int64
	}{
		"a small cluster":     {nodes: 5, here: time.Second},
		"a large cluster":     {nodes: parts, here: time.Second, byNodes: parts - checksAtOnce},
		"a slow link":         {nodes: 5, here: time.Hour, byNodes: parts},
		"files it cannot see": {nodes: 5, err: backup.ErrUnseen, byNodes: parts},
		"damaged files":       {nodes: 5, err: backup.ErrDamaged, byNodes: parts},
	} {
		synctest.Test(t, func(t *testing.T) {
			var byNodes atomic.Int64
			r := new(crew).newBackReader(0)
			r.onNode = func(_ context.Context, _ string, task backup.Task) (backup.Result, error) {
				if !task.Unread {
					byNodes.Add(1)
					time.Sleep(onNode)
				}
				return backup.Result{Unread: task.Unread, Part: backup.Part{Bytes: int64(onNode.Seconds()) * task.Rate}}, nil
			}
			r.here = func(ctx context.Context, _ backup.Task) (backup.Result, error) {
				select {
				case <-time.After(c.here):
					return backup.Result{}, c.err
				case <-ctx.Done():
					return backup.Result{}, ctx.Err()
				}
			}
			began, crew := time.Now(), backup.Crew{Machines: make([]string, c.nodes), Do: r.copy}
			_, err := crew.Run(t.Context(), backup.Task{Action: backup.Copy, Rate: DefaultBackupRate}, make([]backup.Part, parts))
			if limit := time.Duration(parts/c.nodes+2) * onNode; err != nil || byNodes.Load() != c.byNodes || time.Since(began) > limit {
				t.Errorf("with %s, nodes read back %d parts, in %v: %v", name, byNodes.Load(), time.Since(began), err)
			}
		})
	}
}
