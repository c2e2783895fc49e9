package admin

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"meterline/internal/caller/backup"
)

const (
	// checksAtOnce parts at the default rate fill a gigabit link. Nodes read back any more themselves, so a large cluster does not wait for one machine.
	checksAtOnce = 16
	// checkSlack is how much longer than a node this machine may take over a part.
	checkSlack = 10 * time.Second
)

// backReader reads a backup's files back on this machine, so that the nodes need not. It has the place's keys
// already, and a gateway must not learn them. If it fails, or is slower than a node, it leaves the rest to the nodes.
type backReader struct {
	onNode func(ctx context.Context, node string, task backup.Task) (backup.Result, error)
	here   func(context.Context, backup.Task) (backup.Result, error)
	// rate is zero for no bound.
	rate   int64
	room   *semaphore.Weighted
	gaveUp atomic.Bool
}

func (w *crew) newBackReader(rate int64) *backReader {
	return &backReader{onNode: w.do, here: new(backup.Worker).Do, rate: rate, room: semaphore.NewWeighted(checksAtOnce)}
}

// copy has a node copy a part, which has been read back if it returns no error. All the steps are one
// task of the crew's, since a part that is mended is read anew, and parts must be read in the crew's order.
func (r *backReader) copy(ctx context.Context, node string, task backup.Task) (backup.Result, error) {
	if task.Unread = !r.gaveUp.Load() && r.room.TryAcquire(1); task.Unread {
		defer r.room.Release(1)
	}
	copied, err := r.onNode(ctx, node, task)
	if err != nil || !copied.Unread {
		return copied, err
	}
	if copied.Part.Holds, err = r.check(ctx, task, copied.Part); err == nil {
		return copied, nil
	} else if !errors.Is(err, backup.ErrDamaged) {
		r.gaveUp.Store(true)
	}
	task.Unread = false
	mended, err := r.onNode(ctx, node, task)
	mended.Moved += copied.Moved
	return mended, err
}

func (r *backReader) check(ctx context.Context, copying backup.Task, part backup.Part) ([]backup.Extent, error) {
	onNode := time.Duration(part.Bytes/min(copying.Rate, DefaultBackupRate)) * time.Second
	ctx, cancel := context.WithTimeout(ctx, onNode+onNode/4+checkSlack)
	defer cancel()
	found, err := r.here(ctx, backup.Task{Action: backup.Check, Place: copying.Place, Backup: copying.Backup, Part: part, Sample: copying.Sample, Rate: r.rate, Moving: copying.Moving})
	return found.Extents, err
}
