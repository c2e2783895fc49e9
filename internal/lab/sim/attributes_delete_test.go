package sim

import (
	"cmp"
	"context"
	"fmt"
	"testing"
	"time"

	"meterline/internal/caller"
	"meterline/internal/caller/attributes"
	"meterline/internal/caller/read"
	"meterline/internal/caller/route"
	"meterline/internal/caller/settle"
	"meterline/internal/caller/write"
	"meterline/internal/points/attribute"
	"meterline/internal/points/batch"
	"meterline/internal/points/digest"
	"meterline/internal/points/keys"
)

// countdown is a cluster whose operations are counted down. Something else happens before the one that finds none left.
type countdown struct {
	settle.Cluster
	left      int
	meanwhile func()
}

func (c *countdown) count() {
	if c.left--; c.left == -1 {
		c.meanwhile()
	}
}

func (c *countdown) Read(request read.Request, each func(*read.Query) bool) *read.Query {
	c.count()
	return c.Cluster.Read(request, each)
}

func (c *countdown) Write(points *batch.Builder, prepare func(*write.Write), check func(*write.Write, []write.Check)) error {
	c.count()
	return c.Cluster.Write(points, prepare, check)
}

func (c *countdown) Erase(begin func(*caller.Caller, route.Network, time.Duration) *write.Erase) *write.Erase {
	c.count()
	return c.Cluster.Erase(begin)
}

// Before each step of a prepared delete in turn, the row is loaded again, or the delete is given up.
func TestTheIndexHasEveryRowWhereverADeleteIsInterrupted(t *testing.T) {
	t.Parallel()
	c := &clerk{operator: new(operator)}
	row, where := attribute.Row{Meter: meterName(0), Values: []string{"a", "b"}}, attribute.Where{{Name: "phase", Values: []string{"a"}}}
	interrupt := func(ctx context.Context, step int, loads bool) (reached bool, err error) {
		deleting, giveUp := context.WithCancel(ctx)
		defer giveUp()
		cluster := &countdown{Cluster: c.remote.Operations(deleting), left: -1, meanwhile: giveUp}
		if loads {
			cluster.meanwhile = func() { err = c.loadRows(ctx, clerkNames, row) }
		}
		d := attributes.Delete{Store: &attributes.Store{Reader: cluster, Cluster: cluster}, Meters: []string{row.Meter}, Draw: c.rand.Float64}
		if d.Loads, err = d.Reach(); err != nil {
			return false, err
		}
		cluster.left = step
		if failure := d.Run(); failure != nil && (loads || cluster.left >= 0) {
			return false, failure
		}
		all, wrong := c.checkIndex(ctx, where)
		if reached = cluster.left < 0; wrong == nil && (loads || !reached) && reached != (len(all) > 0) {
			wrong = fmt.Errorf("it leaves %v", all)
		}
		return reached, cmp.Or(err, wrong)
	}
	c.run(t, 1, func() {
		for _, loads := range []bool{true, false} {
			for step, reached := 0, true; reached; step++ {
				c.do("load", func(ctx context.Context) error { return c.loadRows(ctx, clerkNames, row) })
				c.do(fmt.Sprint("delete as far as step ", step, ", with a load ", loads), func(ctx context.Context) (err error) {
					if reached, err = interrupt(ctx, step, loads); err != nil {
						return route.Invalid(err)
					}
					return nil
				})
				c.do("delete again", func(ctx context.Context) error { return c.deleteWithNoTrace(ctx, 0) })
			}
		}
	})
}

// deleteWithNoTrace is for the only meter that has attributes.
func (c *clerk) deleteWithNoTrace(ctx context.Context, meter int) error {
	prepared, err := c.client.PrepareDelete(ctx, wholeMeter(meter))
	if err == nil {
		err = prepared.Do(ctx)
	}
	index := read.Request{Spans: []keys.Span{keys.Space(keys.SpaceAttributeIndex)}, From: keys.MinTime, To: keys.MaxTime, Digest: &digest.Spec{Kind: digest.ExchangePoints}}
	left := c.remote.Operations(ctx).Read(index, func(q *read.Query) bool {
		err = cmp.Or(err, route.Invalid(fmt.Errorf("the index still has %v", q.Digested().Series)))
		return false
	})
	return cmp.Or(err, left.Err())
}
